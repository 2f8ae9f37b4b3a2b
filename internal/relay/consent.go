package relay

import (
	"github.com/kalvane/kalcount/internal/protocol"
)

// The relay consents to one proposal per round. A tally with an old disk, or a copy of it, cannot know of another proposal, and
// two masked sums would differ by single relays' counts.
//
// The relay need not have a report. After a round's end it takes no descriptor of it, so a later run holds the round only
// through the report's file or the checkpoint, and both have the consent.

// applyCommitment consents to the first commitment that the tally shows for a round.
func (r *Relay) applyCommitment(round *roundState, commitment protocol.Commitment) {
	if commitment == (protocol.Commitment{}) || round.consent != (protocol.Commitment{}) {
		return
	}
	if round.consent = commitment; round.report != nil {
		r.startReportUpdate(round)
	}
}

// getStoredConsent returns the zero value while the report's file may lack the consent.
func (round *roundState) getStoredConsent() protocol.Commitment {
	if round.report != nil && !round.file.isCurrent {
		return protocol.Commitment{}
	}
	return round.consent
}
