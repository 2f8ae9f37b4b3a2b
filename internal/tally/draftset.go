package tally

import (
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// Relays consent to one commitment, so a tally that has forgotten its draft needs the same reports again. The keepers tell it
// which those are. It takes no others and waits for all, until getDraftSetDeadline.
// See journal/bugs/restored-tally-drafts-another-set.md.

// getDraftSetDeadline leaves the usual voting time to another set, which can succeed if few relays have consented.
func getDraftSetDeadline(round *protocol.Round) time.Time {
	return round.Times.GetExpiryTime().Add(-round.Measurement.Schedule.ReportGrace / 2)
}

// isOutsideDraftSet reports whether the relay's report would keep the tally from rebuilding an earlier draft.
func (t *Tally) isOutsideDraftSet(round *protocol.Round, relayIndex int) bool {
	if !t.env.Now().Before(getDraftSetDeadline(round)) {
		return false
	}
	set := t.ledger.GetDraftSet(round)
	return set != nil && !set.HasRelay(relayIndex)
}

// compareWithDraftSet sets isFinal if s includes exactly the relays of set, and awaitsDraftSet if further reports can make it so.
func (s *snapshot) compareWithDraftSet(set *protocol.DraftSet) {
	if set == nil || s.isFinal {
		return
	}
	isComplete := true
	for index, inclusion := range s.inclusions {
		if set.HasRelay(index) == (inclusion == protocol.Included) {
			continue
		}
		if (relayRecord{inclusion: inclusion}).isFinal() {
			return
		}
		isComplete = false
	}
	s.isFinal, s.awaitsDraftSet = isComplete, !isComplete
}
