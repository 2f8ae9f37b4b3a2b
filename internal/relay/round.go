package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// roundProgress is the part of a round's state that a clean restart keeps as it is.
type roundProgress struct {
	Roles roster.RoleSet `cbor:"roles"`
	Phase phase          `cbor:"phase"`
	// Exclusion says why the relay has abandoned the round.
	Exclusion string `cbor:"exclusion,omitempty"`
	// Chain ends in the latest enrollment that this run, or the one whose checkpoint it resumed, has signed.
	Chain protocol.EnrollmentChain `cbor:"chain"`
	// Sequence is the number of the next SequenceRequest, and at least that of every earlier one.
	Sequence uint32 `cbor:"sequence,omitempty"`
	// IsHeld is set from the keepers' confirmation of the latest enrollment until a refusal shows another run.
	IsHeld bool `cbor:"is_held"`
	// Coverage may be nil in a migrated record. No heartbeat can refute such a report.
	Coverage *coverage.Round `cbor:"coverage"`
	// HasOtherSource is set once a batch or a daemon without heartbeats has connected in the round, with or without events.
	// A relay without sources sets it in every round in which it runs, and any relay for frames that have preceded the descriptor.
	HasOtherSource bool      `cbor:"has_other_source"`
	Batches        *batchSet `cbor:"batches"`
}

// roundState is the relay's state for one round ID.
type roundState struct {
	*protocol.Round
	roundProgress
	// enrollDelay follows the opening of the enroll window, and reportDelay the round's end.
	// Both are delayFraction of an interval that the tally announces.
	enrollDelay, reportDelay time.Duration
	delayFraction            float64

	classifier *event.Classifier
	// tables has the detached address tables of the relay's roles. tableDeadline is the uptime at which it stops waiting for one, or 0.
	tables        []*tableState
	tableDeadline time.Duration
	// eventTypes caches listEventTypes.
	eventTypes []string
	// intervalStatistics is the result of listIntervalStatistics.
	intervalStatistics []*measurement.Statistic
	// masked is the live vector. Once report is set, it is that report's vector and does not change.
	masked    vector.Vector
	maskRetry node.Retry
	// enrollment is nil until this run has signed one for the descriptor.
	enrollment *protocol.Enrollment
	// isChainUnsaved is set from the keepers' confirmation until the write of its chain has ended.
	isChainUnsaved bool
	// isScheduled is set while the file scheduleName may have the round.
	isScheduled bool
	// isUnlisted and isBlocked are from the latest status. They only inform the operator, because either can change.
	isUnlisted, isBlocked bool
	submission            submission

	sealTiming
	// sequenceConfirmedAt is when the tally confirmed this run's latest SequenceRequest.
	sequenceConfirmedAt time.Time

	report *protocol.Report
	saved  savedReport
	// isProblemLogged is set from the warning of a problem until its end. The warning of a delay is logged once.
	isProblemLogged, isDelayLogged bool
	// isUnconfirmed is set from the seal until the report's first confirmation or the round's result. After a crash that is unknown, and it is not set.
	isUnconfirmed bool
	// discardedEnrollment is Report.Enrollment of a report that the relay has abandoned, and that the tally may have taken before.
	discardedEnrollment codec.Digest
	// isIncluded is set once the result is known to have this run's report.
	isIncluded bool
	// isOmitted is set once the result is known to have no report of this relay.
	isOmitted bool
	// heldAt is the uptime at which the keepers have confirmed this run's enrollment.
	heldAt time.Duration
}

// overlaps reports whether the round has one of the Unix seconds from first to last.
func (round *roundState) overlaps(first, last int64) bool {
	return max(first, int64(round.ID)) <= min(last, round.Times.End-1)
}

func (round *roundState) getAllowance() time.Duration {
	return round.Measurement.Schedule.GetMaxSourceGap()
}

// computeMaxStaleTime returns two sync timeouts. By then a node of the tally has noticed a pause of its machine, or lacks recent votes.
func (round *roundState) computeMaxStaleTime() time.Duration {
	return max(10*protocol.ComputeSyncInterval(round.Measurement.Schedule), 2*time.Second)
}

// computeReconnectDelay returns the time that a running source may need to connect.
func (round *roundState) computeReconnectDelay() time.Duration {
	return min(max(round.Measurement.Schedule.ReportGrace/4, 500*time.Millisecond), 5*time.Second)
}

func (r *Relay) findRound(second int64) *roundState {
	if index := slices.IndexFunc(r.rounds, func(round *roundState) bool { return round.overlaps(second, second) }); index >= 0 {
		return r.rounds[index]
	}
	return nil
}

// findCurrentRound returns the round to which a batch would belong, or nil.
func (r *Relay) findCurrentRound() *roundState { return r.findRound(r.clock.now.GetFurthest() / 1000) }

// hasSource reports whether a daemon or a batch has run in the round. The collectors must then learn of this run.
func (round *roundState) hasSource() bool {
	return round.HasOtherSource || round.Coverage.HasHeartbeat || round.hasCursor()
}

func (round *roundState) hasCursor() bool { return len(round.Coverage.ListCursors()) > 0 }

// hasStarted reports whether the round has started by now, by a reading or by its inputs.
func (round *roundState) hasStarted(now coverage.Moment) bool {
	return now.HasProbablyReached(round.Coverage.Start) || round.Coverage.HasStarted || round.HasOtherSource || round.hasCursor()
}

// failStartedRounds makes problem, unless it is nil, cost every round that has started and has no report.
func (r *Relay) failStartedRounds(problem *coverage.Problem) {
	for _, round := range r.rounds {
		if round.hasStarted(r.clock.now) && !round.Phase.isSealed() {
			round.Coverage.Fail(problem)
		}
	}
}

func (r *Relay) stepRound(round *roundState, alarm *node.Alarm) {
	if round.Phase.isCounting() && round.hasStarted(r.clock.now) {
		round.requireEventTypes(r.declaration.EventTypes, "config.toml")
		// By the declaration alone, so that the exclusion does not show whether a batch has had such an event.
		if r.isBatchOnly() && round.hasIntervalOf(r.listDeclaredTypes()) {
			round.Coverage.Fail(undatedBatchProblem)
		}
	}
	if round.Coverage.Opening == nil && round == r.findCurrentRound() {
		r.tracker.ExplainRefusedCommit(round.Coverage) // It records the time from which batches can commit.
	}
	r.enforceTableTimeout(round)
	r.applyFailure(round)
	r.markLoss(round)
	// The proposal of a set below the quorum needs the consent of every included relay. A sealed report may be in the sum already.
	if round.ID <= r.consents.LostThrough {
		r.abandonRound(round, reportUnusable, lostConsentReason)
	}
	if round.needsVector() && !r.canInheritChain(round) && r.pollEnrollmentTime(round, alarm) && round.maskRetry.Begin(alarm) {
		r.createVectorAhead(round)
	}
	r.stepSeal(round, alarm)
	if !round.hasSource() || !round.Phase.isCounting() && round.Phase != unverified {
		return
	}
	r.logProblem(round)
	if !round.isDelayLogged && r.clock.now.HasProbablyReached(round.GetReportDeadline().UnixMilli()) {
		// The delay of a connected source can depend on its events, so it is not logged.
		if problem := cmp.Or(r.tracker.FindProblem(round.Coverage), r.findAbsentSource(round), r.findUnconfirmedBatch(round)); problem != nil {
			r.env.Logger.Warn("a round has no report at its deadline", "round", round.ID, "reason", problem.String())
			round.isDelayLogged = true
		}
	}
}

// logProblem logs when a problem of the round begins, and when it ends.
func (r *Relay) logProblem(round *roundState) {
	problem := r.tracker.FindProblem(round.Coverage)
	if problem != nil && !round.isProblemLogged {
		r.env.Logger.Warn("a round is not expected to count", "round", round.ID, "reason", problem.String())
	} else if problem == nil && round.isProblemLogged {
		r.env.Logger.Info("a round is expected to count again", "round", round.ID)
	}
	round.isProblemLogged = problem != nil
}

// pollEnrollmentTime requires a running daemon, because a forgotten copy of the relay would otherwise win every round. A relay without
// sources enrolls on schedule, or the time of its enrollment would show that of a batch.
func (r *Relay) pollEnrollmentTime(round *roundState, alarm *node.Alarm) bool {
	expectsSource := slices.ContainsFunc(r.sessions, (*Session).isLive) || r.isBatchOnly()
	// A checkpoint omits the vector of a round without a source. Without declared ones its enrollment goes on.
	continuesChain := r.isBatchOnly() && len(round.Chain) > 0
	if continuesChain || round.hasCursor() {
		return true
	}
	// From an enrollment on, a power loss costs the round. So a clock that is ahead must not cause one.
	now := r.clock.now
	enrollTime := round.GetEnrollTime()
	if !round.hasSource() {
		enrollTime = enrollTime.Add(round.enrollDelay)
	}
	isDue := r.tracker.Timeline.HasReading() && alarm.PollDeadline(r.convertToWallTime(enrollTime, now.GetEstimate()))
	return isDue && (round.hasSource() || expectsSource && !now.HasProbablyReached(round.Coverage.End))
}
