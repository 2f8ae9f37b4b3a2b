package relay

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// roundProgress is the part of a round's state that a clean restart keeps as it is.
type roundProgress struct {
	Roles roster.Role `cbor:"roles"`
	Phase phase       `cbor:"phase"`
	// Exclusion says why the relay has given up the round.
	Exclusion string `cbor:"exclusion,omitempty"`
	// Chain ends in the latest enrollment that this run, or the one whose checkpoint it resumed, has signed.
	Chain protocol.Chain `cbor:"chain"`
	// Sequence is the number of the next SequenceRequest, and at least that of every earlier one.
	Sequence uint32 `cbor:"sequence,omitempty"`
	// HasTicks is set once a source has closed or lost a tick of the round, empty or not.
	HasTicks bool `cbor:"has_ticks"`
	sourceErrors
	// TimeReadAt is when the collectors' time was read after the round's end, in Unix milliseconds, or 0.
	TimeReadAt int64 `cbor:"time_read_at,omitempty"`
	// IsWithheld is set in the file of an unverified report that lacks a known source's ticks. A crash forgets that source.
	IsWithheld bool `cbor:"is_withheld,omitempty"`
	// SealError is the gaps and the clock error of an unverified report, without the present offset and the sourceErrors.
	SealError time.Duration `cbor:"seal_error,omitempty"`
	// SealedCursors holds, by source ID, the last tick that an unverified report has of each source.
	SealedCursors map[string]int64 `cbor:"sealed_cursors,omitempty"`
	// LearnedCountLimit, if it is set, keeps the daemons that began after the round's end from being required in it.
	LearnedCountLimit *int `cbor:"learned_count_limit,omitempty"`
	// MinSourceCount is the number of daemons that were last required before the round's end. No later change lowers it.
	MinSourceCount int `cbor:"min_source_count,omitempty"`
}

// sourceErrors holds the most by which sources have misdated events against the wall clock. Each kind can take its time from
// the round at another boundary, so they add up.
type sourceErrors struct {
	// SourceLead is for ticks that have run ahead of the wall clock, and SourceLag for a source's clock that is behind it.
	SourceLead time.Duration `cbor:"source_lead"`
	SourceLag  time.Duration `cbor:"source_lag,omitempty"`
	// StartStall and EndStall are for a forwarder's stalls across the round's start and end.
	StartStall time.Duration `cbor:"start_stall,omitempty"`
	EndStall   time.Duration `cbor:"end_stall,omitempty"`
}

func (e *sourceErrors) sumSourceErrors() time.Duration {
	return e.SourceLead + e.SourceLag + e.StartStall + e.EndStall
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
	// masked is the live vector. Once report is set, it is that report's vector and does not change.
	masked    vector.Vector
	maskRetry node.Retry
	// enrollment is nil until this run has signed one for the descriptor.
	enrollment *protocol.Enrollment
	// isHeld is set from the keepers' confirmation of that enrollment until a refusal shows another run.
	isHeld bool
	// isChainUnsaved is set from that confirmation until the write of its chain has ended.
	isChainUnsaved bool
	// isUnlisted is from the latest status. It only informs the operator, because the node may have an earlier revision.
	isUnlisted bool
	submission submission

	// timeRequestCount is the number of readings of the collectors' time that this run may still need before it seals.
	timeRequestCount int
	// blockedAt is when a source began to wait for an acknowledgment that explainMissingTicks withholds.
	blockedAt time.Time
	sealAt    time.Time
	// lateByeAt is the time of the latest withheld or undecided bye after which a source may connect with ticks of the round.
	lateByeAt time.Time
	// sequenceConfirmedAt is when the tally confirmed this run's latest SequenceRequest.
	sequenceConfirmedAt time.Time

	report *protocol.Report
	file   stateFile
	// savedEvidence is that in the file of an unverified report.
	savedEvidence sealEvidence
	isDelayLogged bool
	// isUnconfirmed is set from the seal until the report's first confirmation or the round's result. After a crash that is unknown, and it is not set.
	isUnconfirmed bool
	// isUnsent is set from a seal in this run until the first request with the report.
	isUnsent bool
	// discardedEnrollment is Report.Enrollment of a report that the relay has given up, and that the tally may have taken before.
	discardedEnrollment codec.Digest
	// isIncluded is set once the result is known to have this run's report.
	isIncluded bool
}

// overlaps reports whether the round has one of the ticks from first to last.
func (round *roundState) overlaps(first, last int64) bool {
	return max(first, int64(round.ID)) <= min(last, round.Times.End-1)
}

func (round *roundState) getAllowance() time.Duration {
	return round.Measurement.Schedule.GetMaxSourceGap()
}

// computeReconnectDelay returns the time that a running source may need to connect.
func (round *roundState) computeReconnectDelay() time.Duration {
	return min(max(round.Measurement.Schedule.ReportGrace/4, 500*time.Millisecond), 5*time.Second)
}

func (r *Relay) findRound(tick int64) *roundState {
	if index := slices.IndexFunc(r.rounds, func(round *roundState) bool { return round.overlaps(tick, tick) }); index >= 0 {
		return r.rounds[index]
	}
	return nil
}

func (r *Relay) stepRound(round *roundState, alarm *node.Alarm) {
	// A reading that a wrong wall clock took for one after the end does not count.
	if alarm.Now.Unix() < round.Times.End {
		round.timeRequestCount, round.MinSourceCount = maxTimeRequestCount, r.computeRequiredSourceCount()
		round.TimeReadAt = 0
	}
	switch clockError := r.computeClockError(round); {
	case !round.HasTicks || clockError <= round.getAllowance():
	case clockError-round.StartStall-round.EndStall <= round.getAllowance():
		const format = "a source's stalls across its start and end, with any clock error, exceed max_source_gap (%s); give `kalcount send` enough CPU time"
		r.giveUp(round, countsIncomplete, format, round.getAllowance())
	default:
		r.giveUp(round, countsIncomplete, "this machine's clock differed from the collectors' time by more than max_source_gap (%s); %s", round.getAllowance(), clockAdvice)
	}
	// The proposal of a set below the quorum needs the consent of every included relay. A sealed report may be in the sum already.
	if round.ID <= r.consents.LostThrough {
		r.giveUp(round, consentLost, lostConsentReason)
	}
	if round.Phase.isCounting() {
		r.checkBlockedSources(round, alarm)
	}
	if round.needsVector() && !r.canInheritChain(round, alarm.Now) && r.pollEnrollmentTime(round, alarm) && round.maskRetry.Begin(alarm) {
		r.createVectorAhead(round)
	}
	if round.Phase == unverified && round.file.needsRetry() {
		r.saveMissingRuns(round)
	}
	r.stepSeal(round, alarm)
	if !round.isDelayLogged && round.HasTicks && (round.Phase.isCounting() || round.Phase == unverified) && !alarm.Now.Before(round.GetReportDeadline()) {
		// The delay of a connected source can depend on its events, so it is not logged.
		if reason := r.explainMissingTicks(round, alarm.Now); reason != "" {
			r.env.Logger.Warn("a round has no report at its deadline", "round", round.ID, "reason", reason)
			round.isDelayLogged = true
		}
	}
}

// pollEnrollmentTime requires a source, because a forgotten copy of the relay would otherwise win every round.
func (r *Relay) pollEnrollmentTime(round *roundState, alarm *node.Alarm) bool {
	hasSource := r.sources.countCovering() > 0 || r.options.SourceMode == BatchMode && r.sources.HasHadSource
	// A checkpoint omits the vector of a round without ticks. In batch mode that round is still reported, as zero.
	continuesChain := r.options.SourceMode == BatchMode && len(round.Chain) > 0
	return round.HasTicks || continuesChain || r.hasWaitingSource(round) ||
		alarm.PollDeadline(round.GetEnrollTime().Add(round.enrollDelay)) && hasSource && alarm.Now.Unix() < round.Times.End
}

// pollSealTime reports whether the round has ended and is covered.
//
// The time that a source needs for its last tick depends on its events, so the relay seals only on a grid of a
// hundredth of the grace period, which hides that time from the tally.
func (r *Relay) pollSealTime(round *roundState, alarm *node.Alarm) bool {
	end, grace := round.Times.GetEndTime(), round.Measurement.Schedule.ReportGrace
	// A source that has only just started may still be connecting: after an interruption of the relay, after its refusal
	// or the late bye of its predecessor, and whenever one was missing at the round's end.
	waitFrom := r.interruptedAt
	for _, expectedAt := range []time.Time{r.sourceExpectedAt, round.lateByeAt} {
		if expectedAt.After(waitFrom) && !expectedAt.After(alarm.Now) {
			waitFrom = expectedAt
		}
	}
	if waitFrom.Before(end) && r.sources.countRunningAt(round.Times.End) < max(r.computeRoundSourceCount(round), 1) {
		waitFrom = end
	}
	if !alarm.PollDeadline(end) || r.explainPendingTicks(round, alarm.Now) != "" || !alarm.PollElapsed(waitFrom, round.computeReconnectDelay()) {
		round.sealAt = time.Time{}
		return false
	}
	if round.sealAt.IsZero() {
		slot := max(grace/100, time.Millisecond)
		round.sealAt = end.Add(alarm.Now.Sub(end).Truncate(slot) + slot + round.reportDelay)
	}
	return alarm.PollDeadline(round.sealAt)
}

// pollClockReadingTime reports whether to read the collectors' time for the seal. A relay whose report is delayed reads it
// just before the seal, so that both requests use one socket and one of the node's upload slots.
func (r *Relay) pollClockReadingTime(round *roundState, alarm *node.Alarm) bool {
	if !alarm.PollDeadline(alarm.Now.Add(r.clock.retryAt - r.env.GetUptime())) {
		return false
	}
	if round.reportDelay == 0 || round.Phase == unverified {
		return alarm.PollDeadline(round.Times.GetEndTime())
	}
	return !round.sealAt.IsZero() && alarm.PollDeadline(round.sealAt)
}
