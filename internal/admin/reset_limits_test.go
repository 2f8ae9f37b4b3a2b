package admin

import (
	"io"
	"testing"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
)

// The backup's baseline has 12 relays. A person then approves 11, and a followed roster returns to 12.
func TestResetKeepsTheLimitsOfAFollowedRoster(t *testing.T) {
	f := newFollower(t, 0.25)
	restored := restoreCopy(t, f.cfg, io.Discard)
	recordUsage := func(cfg *config.Config, versionNumber uint64, relayCount int) {
		inUse := approval.Version{Number: versionNumber, Digest: parseTestRoster(t, relayCount).ComputeDigest()}
		installedtest.RecordUsage(t, cfg, approval.Roster, inUse, []byte(configtest.FormatRoster(relayCount)))
	}
	assert.RequireNoError(t, approveText(t, f.cfg, approval.Roster, configtest.FormatRoster(11)))
	recordUsage(f.cfg, 1, 11)
	assert.RequireNoError(t, f.offer(f.sign(12), 12))
	recordUsage(f.cfg, 2, 12)
	signed := f.sign(15)
	assert.ExpectError(t, f.offer(signed, 12), "added relays: 4, but max_added_fraction allows 2")

	recordUsage(restored, 2, 12)
	f.cfg = restored
	assert.ExpectError(t, f.offer(signed, 12), "waits for a person")
}
