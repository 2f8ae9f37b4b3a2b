package admin

import (
	"io"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
)

func TestRosterOfAnotherNetworkIsNotFollowed(t *testing.T) {
	f := newFollower(t, 1)
	directory := t.TempDir()
	other := configtest.NewGenerations()
	other[0].Name = "staging"
	assert.RequireNoError(t, installed.WriteNetwork(directory+"/other.toml", other))
	assert.RequireNoError(t, installed.WriteKey(directory+"/key", configtest.NewKey(configtest.MaintainersKeyNumber)))
	signRoster := func(relayCount int, networkPath string) string {
		f.now = f.now.Add(time.Hour)
		path := configtest.WriteFile(t, directory+"/roster.csv", configtest.FormatRoster(relayCount))
		assert.RequireNoError(t, SignRoster(io.Discard, path, directory+"/key", networkPath, directory+"/signed.csv", f.now))
		return configtest.ReadFile(t, directory+"/signed.csv")
	}
	assert.ExpectError(t, f.offer(signRoster(13, directory+"/other.toml"), 12), "is signed for the network")
	assert.RequireNoError(t, f.offer(signRoster(14, ""), 14))
	assert.RequireNoError(t, f.offer(signRoster(15, f.cfg.Network), 15))
	assert.ExpectError(t, f.offer(signRoster(16, ""), 15), "names no network")
	assert.RequireNoError(t, f.offer(signRoster(17, f.cfg.Network), 17))
}
