package configtest

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/roster"
)

// MaintainersKeyNumber is the argument of NewKey for the key that signs rosters.
const MaintainersKeyNumber = 50

// FormatFollowTable returns a table [follow_roster] in which every limit is maxFraction.
func FormatFollowTable(source string, maxFraction float64) string {
	text := fmt.Sprintf("\n[follow_roster]\nsource = %q\npublic_key = \"%s\"\npoll_interval = \"1s\"\n", source, NewKey(MaintainersKeyNumber).Public())
	for _, kind := range []string{"added", "removed", "changed", "new_operator", "moved_weight"} {
		text += fmt.Sprintf("max_%s_fraction = %v\n", kind, maxFraction)
	}
	return text
}

// EnableFollowing appends the result of FormatFollowTable to the file of cfg, and loads that again.
func EnableFollowing(t *testing.T, cfg *config.Config, source string, maxFraction float64) *config.Config {
	t.Helper()
	cfg, err := config.Load(WriteFile(t, cfg.Path, ReadFile(t, cfg.Path)+FormatFollowTable(source, maxFraction)))
	assert.RequireNoError(t, err)
	return cfg
}

// SignRoster returns the result of FormatRoster, as the maintainers sign it at signedAt.
func SignRoster(t *testing.T, relayCount int, signedAt time.Time) string {
	t.Helper()
	relays, err := roster.Parse("roster.csv", []byte(FormatRoster(relayCount)))
	assert.RequireNoError(t, err)
	text, err := relays.Sign(NewKey(MaintainersKeyNumber), signedAt, codec.Digest{})
	assert.RequireNoError(t, err)
	return string(text)
}
