package admin

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/follow"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestTwoDroppedApprovalsCanBothBeRepeated(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	installedtest.RecordUsage(t, cfg, approval.Roster, approval.Version{Digest: parseTestRoster(t, 12).ComputeDigest()}, nil)
	installedtest.ApproveRosters(t, cfg, 13, 14)
	restored := restoreCopy(t, cfg, io.Discard)
	installedtest.ApproveRosters(t, restored, 13, 14)
	var violation error
	if countRosters(t, restored) < 3 {
		violation = errors.New("the second approval has withdrawn the first")
	}
	knownissue.ExpectFailure(t, "repeated-approvals-withdraw-each-other", violation, "has withdrawn the first")
}

func TestOneWrongClockAtAnApprovalDelaysNoSignedRoster(t *testing.T) {
	f := newFollower(t, 1)
	f.cfg = restoreCopy(t, f.cfg, io.Discard)
	setForTest(t, &commandClockLag, 720*time.Hour)
	startNode(t, configtest.NewNode(t, config.Tally, 0), configtest.NewGenerations()[0].Tally.Address)
	assert.RequireNoError(t, approveText(t, f.cfg, approval.Roster, configtest.FormatRoster(configtest.RelayCount)))
	signed := f.sign(13)
	_, violation := follow.ApproveSigned(f.cfg, []byte(signed), f.now, nil)
	knownissue.ExpectFailure(t, "median-of-two-clocks", violation, "ahead of this node's clock")
}
