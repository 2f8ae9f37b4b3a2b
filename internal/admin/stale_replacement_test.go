package admin

import (
	"errors"
	"io"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// The two other nodes may have stored a withdrawal while this one was down. They are lost with their disks.
func TestMajorityThatIsReplacedFromOneNodeHasNoPendingApproval(t *testing.T) {
	stale := configtest.NewNode(t, config.Keeper, 1)
	assert.RequireNoError(t, approveText(t, stale, approval.Roster, configtest.FormatRoster(13)))
	generations := configtest.NewGenerations()
	generations[0].Keepers[0].OtherAddresses = []string{"127.0.0.10:1", "127.0.0.11:1"}
	assert.RequireNoError(t, installed.WriteNetwork(stale.Network, generations))
	var directory string
	for slot := 1; slot <= 2; slot++ {
		directory = filepath.Join(t.TempDir(), "node")
		assert.RequireNoError(t, ReplaceNode(t.Context(), io.Discard, stale, slot, NodeOptions{Directory: directory}))
	}
	replacement, err := config.Load(filepath.Join(directory, config.FileName))
	assert.RequireNoError(t, err)
	var violation error
	if countRosters(t, replacement) > 1 {
		violation = errors.New("the new majority signs the pending roster")
	}
	knownissue.ExpectFailure(t, "replaced-majority-forgets-withdrawal", violation, "signs the pending roster")
}
