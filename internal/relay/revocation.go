package relay

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/node"
)

const unconfirmedReason = "it has closed, and the tally has confirmed no report of this relay"

// revocation names a round that was lost after a run's frames had been acknowledged in it.
type revocation struct {
	Run    string `cbor:"run"`
	Reason string `cbor:"reason"`
	// From is the end of that round, in Unix milliseconds.
	From int64 `cbor:"from"`
}

// revokeAcknowledgments marks the later acknowledgments of each run that is at a cursor of the round.
func (r *Relay) revokeAcknowledgments(round *roundState, reason string) {
	for _, cursor := range round.Coverage.ListCursors() {
		if known := r.history.Revocations[cursor.Source]; known.Run != cursor.Run || round.Coverage.End < known.From {
			r.history.Revocations[cursor.Source] = revocation{cursor.Run, round.formatReason(reason), round.Coverage.End}
		}
	}
}

func (round *roundState) formatReason(reason string) string {
	return fmt.Sprintf("round %s: %s", round.ID, reason)
}

func (round *roundState) lacksConfirmedReport() bool {
	isCounting := round.hasSource() && round.Phase.isCounting()
	awaitsConfirmation := round.Phase == unverified || round.Phase == sealed && round.isUnconfirmed
	return !round.isIncluded && (isCounting || awaitsConfirmation)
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

// findRevocation returns the permanent revocation of h's run, or one that a later input or a result can still undo, or "".
func (r *Relay) findRevocation(h coverage.Heartbeat) string {
	for _, round := range r.rounds {
		hasExpired := r.env.Now().Sub(round.Times.GetExpiryTime()) >= r.computeClockLead()
		switch {
		case !round.Coverage.HasRun(h.Source, h.Run) || h.GetCorrectedDate() < round.Coverage.End:
		case round.hasDiscardedReport():
			return round.formatReason(round.Exclusion)
		case round.Phase.isSealed() && round.lacksConfirmedReport() && hasExpired:
			return round.formatReason(unconfirmedReason)
		case round.Phase.isCounting() && r.explainLoss(round) != "":
			return r.explainLoss(round)
		}
	}
	if revoked := r.history.Revocations[h.Source]; revoked.Run == h.Run && h.GetCorrectedDate() >= revoked.From {
		return revoked.Reason
	}
	return ""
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
	r.recordPublication(round)
	round.isOmitted = includedEnrollment == codec.Digest{}
	if includedEnrollment != (codec.Digest{}) && includedEnrollment != round.getSealedEnrollment() {
		r.invalidateCheckpoint(round)
		r.abandonRound(round, chainRefused, conflictReason)
	}
	if enrollment := round.getSealedEnrollment(); enrollment != (codec.Digest{}) {
		round.isIncluded, round.isUnconfirmed = enrollment == includedEnrollment, false
		if !round.isIncluded {
			r.env.Logger.Warn("a round's result lacks this relay's report", "round", round.ID)
			r.revokeAcknowledgments(round, "its result lacks this relay's report")
		}
	}
}

// needsNotice reports whether the tally has yet to learn that any report of this relay lacks events of the round.
func (round *roundState) needsNotice() bool {
	return round.Phase == withdrawing || round.Phase == refused && round.hasSource()
}

// pollDropTime reports whether the round has expired. Until the tally's cutoff it stays for a notice, and for a later status that
// would show whose report the result has.
func (r *Relay) pollDropTime(round *roundState, alarm *node.Alarm) bool {
	clockLead := r.computeClockLead()
	expiry := round.Times.GetExpiryTime().Add(clockLead)
	needsResult := round.getSealedEnrollment() != codec.Digest{} || round.hasSource() && round.Phase.awaitsKeepers()
	awaitsStatus := needsResult && slices.ContainsFunc(r.links, func(l *link) bool {
		return l.tally.PublicKey == round.Network.Tally.PublicKey && l.answeredAt.Before(expiry)
	})
	awaitsTally := awaitsStatus || round.needsNotice()
	return alarm.PollDeadline(expiry) && (!awaitsTally || alarm.PollDeadline(round.Times.GetInclusionCutoff().Add(clockLead)))
}
