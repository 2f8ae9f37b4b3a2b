package relay

import (
	"cmp"
	"fmt"

	"github.com/kalvane/kalcount/internal/vector"
)

// phase is the state of a round at the relay. Checkpoints store its value.
type phase string

const (
	// described: the relay has no vector for the round's descriptor.
	described phase = "described"
	// enrolling: it counts, and acknowledges nothing until a majority of keepers hold its enrollment.
	enrolling phase = "enrolling"
	// counting: it counts and acknowledges.
	counting phase = "counting"
	// unverified: the vector is a report, which awaits a reading of the collectors' time.
	unverified phase = "unverified"
	// sealed: the vector is a report, which the tally does not have.
	sealed phase = "sealed"
	// reported: the tally has the report.
	reported phase = "reported"
	// withdrawing: the report is incomplete, and the tally may have it. The tally must learn of that, and needs the report to subtract it.
	withdrawing phase = "withdrawing"
	// fencing: it has abandoned the round, and enrolls only to keep out the report of a copy, which would lack this run's events.
	fencing phase = "fencing"
	// excluded: it has abandoned the round, and has nothing to send.
	excluded phase = "excluded"
	// refused: a keeper or the state directory holds the chain of another run. If the round has a source, the tally must learn of that.
	refused phase = "refused"
	// conflicted: the tally has recorded the conflict.
	conflicted phase = "conflicted"
)

// transition maps each phase in which an event has an effect to the next phase. A new descriptor begins anew.
type transition map[phase]phase

var (
	runResumed        = transition{described: described, enrolling: described, counting: described}
	vectorCreated     = transition{described: enrolling}
	enrollmentHeld    = transition{enrolling: counting, fencing: excluded}
	vectorSealed      = transition{counting: sealed, unverified: sealed}
	vectorSealedEarly = transition{counting: unverified}
	reportConfirmed   = transition{sealed: reported}
	reportRefuted     = transition{unverified: withdrawing, sealed: withdrawing, reported: withdrawing}
	countsIncomplete  = transition{described: fencing, enrolling: fencing, counting: excluded}
	reportUnusable    = transition{described: fencing, enrolling: fencing, counting: excluded, unverified: excluded}
	conflictConfirmed = transition{refused: conflicted}
	confirmationLost  = transition{reported: sealed, conflicted: refused}
	chainRefused      = transition{
		described: refused, enrolling: refused, counting: refused, unverified: refused, sealed: refused, withdrawing: refused, fencing: refused,
	}
	roundRejected = transition{
		described: excluded, enrolling: excluded, counting: excluded, unverified: excluded, sealed: excluded, withdrawing: excluded,
		fencing: excluded, refused: excluded,
	}
)

// isCounting reports whether events are still added to the round.
func (p phase) isCounting() bool { return p == described || p == enrolling || p == counting }

// awaitsKeepers reports whether the keepers have yet to hold this run's enrollment.
func (p phase) awaitsKeepers() bool { return p == described || p == enrolling || p == fencing }

// awaitsCollectors withholds acknowledgments, also of uncounted frames: until the collectors have stored this run's
// enrollment or conflict, another run could report the round without them.
func (p phase) awaitsCollectors() bool { return p.awaitsKeepers() || p == refused }

func (p phase) isSealed() bool {
	return p == unverified || p == sealed || p == reported || p == withdrawing
}

func (p phase) isAbandoned() bool { return p == withdrawing || !p.isCounting() && !p.isSealed() }

// applyTransition reports whether event is defined in the round's phase.
func (round *roundState) applyTransition(event transition) bool {
	next, isDefined := event[round.Phase]
	round.Phase = cmp.Or(next, round.Phase)
	return isDefined
}

// abandonRound applies an event after which the relay cannot report the round. It keeps the first reason.
func (r *Relay) abandonRound(round *roundState, event transition, format string, arguments ...any) {
	if !round.applyTransition(event) || round.Exclusion != "" {
		return
	}
	round.Exclusion = fmt.Sprintf(format, arguments...)
	if round.report == nil {
		r.revokeAcknowledgments(round, round.Exclusion)
	} else {
		round.discardedEnrollment = round.report.Enrollment
		r.deleteReport(round)
	}
	round.masked = vector.Vector{}
	round.classifier = nil
	r.env.Logger.Warn("giving up a round", "round", round.ID, "reason", round.Exclusion)
	r.env.Wake()
}

// withdrawReport abandons a round whose report an earlier request or run may have delivered. It keeps the report, for the tally.
func (r *Relay) withdrawReport(round *roundState, reason string) {
	if !round.applyTransition(reportRefuted) {
		return
	}
	round.Exclusion = reason
	r.revokeAcknowledgments(round, reason)
	r.saveReport(round)
	r.env.Logger.Warn("giving up a round", "round", round.ID, "reason", reason)
	r.env.Wake()
}
