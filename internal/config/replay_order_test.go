package config_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Round 120 was signed with roster 12 before round 60 was signed with roster 13: the tally has withheld the one, or
// revised the other. Nobody has approved roster 12 again.
func TestRestartRevivesNoFileOfALaterRoundThatWasSignedEarlier(t *testing.T) {
	for _, hasSeenNewRoster := range []bool{true, false} {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		var missed []config.Usage
		for index, size := range []int{13, 12} {
			content := parseRoster(t, size)
			missed = append(missed, config.Usage{Round: protocol.RoundID(60 * (index + 1)), Digest: content.ComputeDigest(), Content: content, RoundDuration: time.Minute})
		}
		assert.RequireNoError(t, cfg.RecordUsage(config.RosterKind, parseRoster(t, 12), 1))
		if approveRoster(t, cfg, 13, time.Now()); hasSeenNewRoster {
			assert.RequireNoError(t, cfg.RecordUsage(config.RosterKind, missed[0].Content, missed[0].Round))
			missed = missed[1:]
		}
		assert.RequireNoError(t, cfg.ReplayUsage(config.RosterKind, missed, nil))
		expectRosters(t, cfg, 13)
	}
}
