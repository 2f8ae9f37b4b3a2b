package admin

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
)

func TestRosterDatedAheadDoesNotUndoAPersonsLaterApproval(t *testing.T) {
	f := newFollower(t, 1)
	signed := configtest.SignRoster(t, 14, f.now.Add(time.Hour))
	assert.ExpectError(t, f.offer(signed, 12), "ahead of this node's clock")
	assert.RequireNoError(t, approveText(t, f.cfg, approval.Roster, configtest.FormatRoster(13)))
	f.now = f.now.Add(2 * time.Hour)
	assert.ExpectError(t, f.offer(signed, 13), "was published before the latest approval")
}

func TestWithdrawalWithAClockBehindIsNotUndoneByTheSameRoster(t *testing.T) {
	f := newFollower(t, 1)
	signed := f.sign(14)
	assert.RequireNoError(t, f.offer(signed, 14))
	assert.RequireNoError(t, approveText(t, f.cfg, approval.Roster, configtest.FormatRoster(12)))
	assert.ExpectError(t, f.offer(signed, 12), "not after the latest approval")
}
