package tally

import (
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// Relays consent to one commitment, so a tally that has forgotten its draft needs the same reports again. The keepers tell it
// which those are. It waits for them until getDraftSetDeadline, and takes no others until shortly before.
// See journal/bugs/restored-tally-drafts-another-set.md.

// getDraftSetDeadline leaves another set, which can succeed if few relays have consented, as much time as a collector's latest
// return would. A tally that is restored about then has half a grace period, outside the usual voting time.
func (c *collection) getDraftSetDeadline() time.Time {
	halfGrace, openedAt := c.round.Measurement.Schedule.ReportGrace/2, c.env.Now().Add(c.openedAt-c.env.GetUptime())
	return findLatest(getPartialJoinTime(c.round), findEarliest(openedAt.Add(halfGrace), c.round.Times.GetExpiryTime().Add(-halfGrace)))
}

// contradictsDraftSet reports whether a record with the given inclusion would keep the tally from rebuilding an earlier draft.
// The refused relays get a quarter of a grace period before the closing, which bounds their delay before a retry.
func (t *Tally) contradictsDraftSet(c *collection, relayIndex int, inclusion protocol.Inclusion) bool {
	if !t.env.Now().Before(c.getDraftSetDeadline().Add(-c.round.Measurement.Schedule.ReportGrace / 4)) {
		return false
	}
	set := t.ledger.GetDraftSet(c.round)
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
