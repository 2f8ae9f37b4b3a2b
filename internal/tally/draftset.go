package tally

import (
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// Relays consent to one commitment, so a tally that has forgotten its draft needs the same reports again. The keepers tell it
// which those are. It waits for them until getDraftSetDeadline, and takes no others until shortly before.
// See journal/bugs/restored-tally-drafts-another-set.md.

// getDraftSetDeadline leaves the usual voting time to another set, which can succeed if few relays have consented.
func getDraftSetDeadline(round *protocol.Round) time.Time {
	return round.Times.GetExpiryTime().Add(-round.Measurement.Schedule.ReportGrace / 2)
}

// contradictsDraftSet reports whether a record with the given inclusion would keep the tally from rebuilding an earlier draft.
// The refused relays get a quarter of a grace period before the closing, which bounds their delay before a retry.
func (t *Tally) contradictsDraftSet(round *protocol.Round, relayIndex int, inclusion protocol.Inclusion) bool {
	if !t.env.Now().Before(getDraftSetDeadline(round).Add(-round.Measurement.Schedule.ReportGrace / 4)) {
		return false
	}
	set := t.ledger.GetDraftSet(round)
	return set != nil && set.HasRelay(relayIndex) != (inclusion == protocol.Included)
}

// compareWithDraftSet sets isFinal if s includes exactly the relays of set, and otherwise awaitsDraftSet.
func (s *snapshot) compareWithDraftSet(set *protocol.DraftSet) {
	if set == nil || s.isFinal {
		return
	}
	for index, inclusion := range s.inclusions {
		s.awaitsDraftSet = s.awaitsDraftSet || set.HasRelay(index) != (inclusion == protocol.Included)
	}
	s.isFinal = !s.awaitsDraftSet
}
