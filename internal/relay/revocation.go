package relay

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
)

const unconfirmedReason = "it has closed, and the tally has confirmed no report of this relay"

// hasAllAcknowledgments reports whether the source will get no further acknowledgment for the round.
func (s *sourceState) hasAllAcknowledgments(round *roundState) bool {
	return s.Start < round.Times.End && s.acknowledged >= round.Times.End-1
}

// revokeAcknowledgments permanently makes the bye negative for each source that has all acknowledgments for the round.
func (r *Relay) revokeAcknowledgments(round *roundState, reason string) {
	for _, source := range r.sources.Known {
		if source.hasAllAcknowledgments(round) {
			source.Revocation = fmt.Sprintf("round %s: %s", round.ID, reason)
		}
	}
}

func (round *roundState) lacksConfirmedReport() bool {
	return !round.isIncluded && (round.HasTicks && round.Phase.isCounting() || round.Phase == unverified || round.Phase == sealed && round.isUnconfirmed)
}

func (round *roundState) hasDiscardedReport() bool {
	return !round.isIncluded && round.discardedEnrollment != codec.Digest{}
}

// revokeDiscardedReport precedes the loss of round.discardedEnrollment, after which no result can show an inclusion.
func (r *Relay) revokeDiscardedReport(round *roundState) {
	if round.hasDiscardedReport() {
		r.revokeAcknowledgments(round, round.Exclusion)
	}
}

// findRevocation returns the source's permanent revocation, or one that a held round's result can still undo, or "".
func (r *Relay) findRevocation(source *sourceState) string {
	for _, round := range r.rounds {
		switch {
		case !source.hasAllAcknowledgments(round):
		case round.hasDiscardedReport():
			return fmt.Sprintf("round %s: %s", round.ID, round.Exclusion)
		case round.Phase.isSealed() && round.lacksConfirmedReport() && r.env.Now().Sub(round.Times.GetExpiryTime()) >= max(r.clock.Offset, 0):
			return fmt.Sprintf("round %s: %s", round.ID, unconfirmedReason)
		}
	}
	return source.Revocation
}

// getSealedEnrollment returns Report.Enrollment of the round's present or discarded report, or zero.
func (round *roundState) getSealedEnrollment() codec.Digest {
	if round.report != nil {
		return round.report.Enrollment
	}
	return round.discardedEnrollment
}

// applyResult overrides the phase. A confirmation may have been lost, or given by a tally that has since lost its disks. A report
// may have been taken before a refusal, or before a crash that has left its file unverified.
func (r *Relay) applyResult(round *roundState, includedEnrollment codec.Digest) {
	if enrollment := round.getSealedEnrollment(); enrollment != (codec.Digest{}) {
		if round.isIncluded, round.isUnconfirmed = enrollment == includedEnrollment, false; !round.isIncluded {
			r.env.Logger.Warn("a round's result lacks this relay's report", "round", round.ID)
			r.revokeAcknowledgments(round, "its result lacks this relay's report")
		}
	}
}

// pollDropTime reports whether the round has expired. One that has had a report also waits for a later status, until the tally's cutoff.
func (r *Relay) pollDropTime(round *roundState, alarm *node.Alarm) bool {
	clockLead := max(r.clock.Offset, 0)
	expiry := round.Times.GetExpiryTime().Add(clockLead)
	awaitsStatus := round.getSealedEnrollment() != codec.Digest{} && slices.ContainsFunc(r.links, func(l *link) bool {
		return l.tally.PublicKey == round.Network.Tally.PublicKey && l.answeredAt.Before(expiry)
	})
	return alarm.PollDeadline(expiry) && (!awaitsStatus || alarm.PollDeadline(round.Times.GetInclusionCutoff().Add(clockLead)))
}
