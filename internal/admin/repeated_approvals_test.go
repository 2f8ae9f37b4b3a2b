package admin

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/follow"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/installed/installedtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// Each roster is named by its number of relays. 12 is in use, and a restore has dropped 13 and 14.
func TestDroppedApprovalsCanBeRepeatedInTheirOrder(t *testing.T) {
	for _, test := range []struct{ approved, expected []int }{
		{[]int{13, 14}, []int{12, 13, 14}},
		{[]int{13, 14, 14}, []int{12, 13, 14}},
		{[]int{13, 14, 13}, []int{12, 13}},
		{[]int{13, 14, 12}, []int{12}},
		{[]int{14, 13}, []int{12, 13}},
		{[]int{14, 13, 14}, []int{12, 14}},
		{[]int{15, 14}, []int{12, 14}},
	} {
		cfg := configtest.NewNode(t, config.Keeper, 1)
		installedtest.RecordUsage(t, cfg, approval.Roster, approval.Version{Digest: parseTestRoster(t, 12).ComputeDigest()}, nil)
		installedtest.ApproveRosters(t, cfg, 13, 14)
		restored := restoreCopy(t, cfg, io.Discard)
		installedtest.ApproveRosters(t, restored, test.approved...)
		settings, err := installed.LoadSettings(restored)
		assert.RequireNoError(t, err)
		var actual []int
		for _, signable := range settings.Rosters {
			actual = append(actual, len(signable.Content.Relays))
		}
		if !slices.Equal(actual, test.expected) {
			t.Errorf("after the approvals of %v the collector signs %v, expected %v", test.approved, actual, test.expected)
		}
	}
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
