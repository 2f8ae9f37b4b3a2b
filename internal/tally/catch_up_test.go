package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The keepers answer the polls, but the fetch of an earlier result, on which the blocks depend, lasts until just before the
// extended deadline. Relay 7 retries last.
func TestReportsThatAreRefusedDuringACatchUpMoveTheDeadline(t *testing.T) {
	f := newEnrolledFixture(t)
	inventory := protocol.Inventory{Times: protocol.Times{ID: roundID - 600, End: int64(roundID) - 540}, Summary: codec.Digest{1}}
	f.tamper = func(_ int, answer protocol.Message) protocol.Message {
		switch answer := answer.(type) {
		case *protocol.SyncResponse:
			answer.Inventories = []protocol.Inventory{inventory}
		case *protocol.Evidence, *protocol.AdvanceResponse:
			return nil
		}
		return answer
	}
	f.restartTally()
	for f.runtime.Now().Before(f.round.GetReportDeadline().Add(9 * time.Second)) {
		f.advanceTo(f.runtime.Now().Add(time.Second))
		nodetest.RequireRefusal(t, f.sendFromRelay(7, f.contributions[7].Report), "catching up")
	}
	f.tamper = nil
	advanceBriefly := func() { f.advanceTo(f.runtime.Now().Add(100 * time.Millisecond)) }
	for range 20 {
		if _, isRefused := f.sendFromRelay(0, f.contributions[0].Report).(*protocol.Refusal); isRefused {
			advanceBriefly()
		}
	}
	f.sendReports(0x7f)
	for range 20 {
		advanceBriefly()
	}
	f.sendReports(0x80)
	f.requireTotal(0xff)
}
