package relay

import (
	"github.com/kalvane/kalcount/internal/protocol"
)

// consentState makes the relay consent to one proposal per round. A tally that has lost its disks cannot know that it has
// proposed before, and two masked sums would differ by single relays' counts.
type consentState struct {
	// given never changes once it is set. It is stored in the report's file, so no run has the report without it.
	given protocol.Consent
	// recipient is the incarnation of the tally to which this run has first sent the report, or 0.
	recipient uint64
	// hasOtherRecipient is set if another incarnation may have the report too.
	hasOtherRecipient bool
}

func (c *consentState) recordRecipient(incarnation uint64) {
	if c.recipient == 0 {
		c.recipient = incarnation
	}
	c.hasOtherRecipient = c.hasOtherRecipient || incarnation != c.recipient
}

// applyCommitment consents to the first commitment that the tally shows for a round whose report it may have.
func (r *Relay) applyCommitment(round *roundState, commitment protocol.Commitment, incarnation uint64) {
	c := &round.consent
	if commitment == (protocol.Commitment{}) || c.given != (protocol.Consent{}) || round.Phase != sealed && round.Phase != reported {
		return
	}
	isSoleRecipient := c.recipient == incarnation && !c.hasOtherRecipient
	c.given = protocol.Consent{Commitment: commitment, IsTimely: isSoleRecipient || r.env.Now().Before(round.GetConsentCutoff())}
	r.startReportUpdate(round)
}

// getStoredConsent returns the zero value until the consent is durable.
func (round *roundState) getStoredConsent() protocol.Consent {
	if round.report == nil || !round.file.isCurrent {
		return protocol.Consent{}
	}
	return round.consent.given
}
