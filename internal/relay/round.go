package relay

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// roundState is the relay's state for one descriptor. It moves through
//
//	described -> masked -> sealed -> reported
//
// and can become excluded until it is reported.
type roundState struct {
	*protocol.Round
	roles      roster.Role
	classifier *event.Classifier
	// enrollDelay separates the opening of the enroll window from the creation of the vector.
	enrollDelay time.Duration
	// masked is the live vector. Once report is set, it is that report's vector and does not change.
	masked     vector.Vector
	maskRetry  node.Retry
	enrollment protocol.Enrollment
	downtimes  []protocol.Downtime
	submission *submission
	// signedEnrollments holds the digests of the enrollments that this run has signed for the round.
	signedEnrollments []codec.Digest
	// needsStoredEnrollment is set while a checkpoint may exist that no stored enrollment contradicts. Restoring it would
	// lose events unnoticed, so the round's ticks are counted but not acknowledged.
	needsStoredEnrollment bool
	// isStartUnverified is set until the tally's clock shows that a run which held the round began before its start.
	// Until then the vector is neither enrolled nor sealed.
	isStartUnverified bool
	// hasStartedAtTally is set once the round has started by the tally's clock. Until then no tick of it is acknowledged.
	hasStartedAtTally bool
	// startWait is how long the relay has run between the round's start by its own clock and that by the tally's.
	startWait time.Duration

	sealAt        time.Time
	report        *protocol.Report
	isReportSaved bool
	// mayBeIncluded is set once a report has been sent without being rejected, and if an earlier run can have sent one.
	mayBeIncluded bool
	// exclusion says why the relay has given up the round. It is final.
	exclusion string
}

func (round *roundState) contains(tick int64) bool {
	return int64(round.ID) <= tick && tick < round.Times.End
}

// isCounting reports whether the round is neither excluded nor sealed, so that ticks are still added to it.
func (round *roundState) isCounting() bool { return round.exclusion == "" && round.report == nil }

// computeRetryLimit keeps retries well inside the enroll window and the grace period.
func (round *roundState) computeRetryLimit() time.Duration {
	return min(round.Measurement.Schedule.ReportGrace, round.Measurement.Schedule.EnrollWindow) / 8
}

func (r *Relay) findRound(tick int64) *roundState {
	if index := slices.IndexFunc(r.rounds, func(round *roundState) bool { return round.contains(tick) }); index >= 0 {
		return r.rounds[index]
	}
	return nil
}

func (r *Relay) insertRound(round *roundState) {
	index, _ := slices.BinarySearchFunc(r.rounds, round.ID, func(other *roundState, id protocol.RoundID) int { return cmp.Compare(other.ID, id) })
	r.rounds = slices.Insert(r.rounds, index, round)
	r.latestDuration = r.rounds[len(r.rounds)-1].Measurement.Schedule.RoundDuration
}

// adoptDescriptor adds a round, or replaces its descriptor. It reports whether anything changed.
func (r *Relay) adoptDescriptor(described *protocol.Round) bool {
	if !r.env.Now().Before(described.Times.EndTime()) {
		r.latestDuration = cmp.Or(r.latestDuration, described.Measurement.Schedule.RoundDuration)
		return false
	}
	for _, round := range r.rounds {
		// Before the start the relay follows its tally. Later, another descriptor costs the round, so it must be
		// one that every collector will prefer.
		hasStarted := r.consumedThrough >= int64(round.ID)
		// A successor's descriptor can have the same body as its predecessor's.
		isSame := round.Digest == described.Digest && round.BelongsTo(r.chain)
		isKept := isSame || round.report != nil || (hasStarted && !described.Supersedes(round.Round))
		if round.Times.Overlaps(described.Times) || (round.ID == described.ID && isKept) {
			return false
		}
	}
	r.dropRounds(func(round *roundState) bool { return round.ID == described.ID })
	if len(r.rounds) >= protocol.MaxHeldRoundCount {
		oldest := r.rounds[0]
		r.dropRounds(func(round *roundState) bool { return round == oldest })
	}
	round := &roundState{Round: described, roles: r.roles, isStartUnverified: true}
	round.enrollDelay = r.drawDelay(round, len(round.RoundKeys)*mask.EncapsulationSize, round.Measurement.Schedule.EnrollWindow)
	r.insertRound(round)
	switch {
	case r.startedAt.After(round.ID.Time()) || r.startedRound >= round.ID:
		r.exclude(round, "the relay has not been running since the round started, and has no checkpoint for it")
	case r.consumedThrough >= int64(round.ID):
		r.exclude(round, "the round's descriptor arrived after its start")
	default:
		r.verifyStart(round)
	}
	return true
}

func (r *Relay) dropRounds(isSelected func(*roundState) bool) {
	count := len(r.rounds)
	r.rounds = slices.DeleteFunc(r.rounds, func(round *roundState) bool {
		if !isSelected(round) {
			return false
		}
		if round.report != nil {
			r.recordStorageOutcome(r.env.Store.Remove(formatReportName(round.ID)))
		}
		r.recordSuccessorRound(round)
		round.exclusion = "the round is closed"
		return true
	})
	if len(r.rounds) < count {
		r.forgetSources()
	}
}

// exclude discards a round's vector and records the reason. A report that the tally has confirmed cannot be withdrawn.
func (r *Relay) exclude(round *roundState, format string, arguments ...any) {
	isReported := round.submission != nil && round.submission.reportedTo != 0
	if round.exclusion != "" || isReported {
		return
	}
	round.exclusion = fmt.Sprintf(format, arguments...)
	if round.report != nil {
		r.env.Delete(formatReportName(round.ID))
	}
	round.masked, round.report = vector.Vector{}, nil
	message := "this relay will not be counted in a round"
	if round.mayBeIncluded {
		message = "the tally may have this relay's report; the result shows whether it is included"
	}
	r.env.Logger.Warn(message, "round", round.ID, "reason", round.exclusion)
	r.env.Wake()
}

// addLayer returns a new vector, base plus fresh masks, and base's enrollment extended by that layer, unsigned.
// Without a base the layer is the first, and carries the noise. The masks are overwritten in place by the sum.
func (r *Relay) addLayer(round *roundState, base vector.Vector, enrollment protocol.Enrollment) (vector.Vector, protocol.Enrollment, error) {
	header := &enrollment.Header
	header.Descriptor, header.Relay, header.Roles = round.Digest, r.env.Key.Public(), round.roles
	request := round.NewLayerRequest(header, !base.IsAllocated())
	layered := vector.New(request.Shape)
	encapsulations, err := r.options.Masker.CreateLayer(request, layered)
	if err != nil {
		layered.Clear()
		return vector.Vector{}, protocol.Enrollment{}, fmt.Errorf("create a mask layer for round %s: %w", round.ID, err)
	}
	if base.IsAllocated() {
		layered.Add(base)
	}
	header.Layers = append(slices.Clip(header.Layers), protocol.NewLayer(encapsulations))
	enrollment.Encapsulations, enrollment.Signature = append(slices.Clip(enrollment.Encapsulations), encapsulations...), nil
	return layered, enrollment, nil
}

// createVector is for a tick that cannot wait for createVectorAhead.
func (r *Relay) createVector(round *roundState) error {
	masked, enrollment, err := r.addLayer(round, vector.Vector{}, protocol.Enrollment{})
	r.installVector(round, masked, enrollment, err)
	return err
}

// createVectorAhead computes without the mutex, so that the previous round's ticks are not delayed.
func (r *Relay) createVectorAhead(round *roundState) {
	masked, enrollment, err := r.addLayer(round, vector.Vector{}, protocol.Enrollment{})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.installVector(round, masked, enrollment, err)
	round.maskRetry.End(r.env, err, round.computeRetryLimit())
	r.env.Wake()
}

func (r *Relay) installVector(round *roundState, masked vector.Vector, enrollment protocol.Enrollment, err error) {
	if err != nil {
		r.env.Logger.Error("cannot mask the counters", "error", err)
	} else if !round.masked.IsAllocated() && round.exclusion == "" {
		round.masked, round.enrollment = masked, enrollment
		r.signEnrollment(round)
	}
}

func (r *Relay) signEnrollment(round *roundState) { r.signEnrollmentInEpoch(round, r.epoch) }

func (r *Relay) signEnrollmentInEpoch(round *roundState, epoch int64) {
	round.enrollment.Header.Lineage = protocol.Lineage{Epoch: epoch, Downtimes: round.downtimes}
	round.submission = &submission{enrollment: round.SignEnrollment(r.env.Key, &round.enrollment)}
	round.signedEnrollments = append(round.signedEnrollments, round.submission.enrollment)
	r.env.Wake()
}

// isSealDue reports whether the round has ended and every source has delivered all of its ticks.
//
// The time that a source needs for its last tick depends on its events, so the relay seals only on a grid of a
// hundredth of the grace period, which hides that time from the tally.
func (r *Relay) isSealDue(round *roundState, alarm *node.Alarm) bool {
	end, grace := round.Times.EndTime(), round.Measurement.Schedule.ReportGrace
	reconnectDelay := min(max(grace/4, 500*time.Millisecond), 5*time.Second)
	// A source that has only just started may still be connecting: after an interruption of the relay, and
	// whenever no other source was running at the round's end.
	waitFrom := r.interruptedAt
	if waitFrom.Before(end) && !slices.ContainsFunc(r.sources, func(source *sourceState) bool { return source.wasRunningAt(round.Times.End) }) {
		waitFrom = end
	}
	if !alarm.IsDue(end) || r.explainWait(round) != "" || !alarm.IsDue(waitFrom.Add(reconnectDelay)) {
		round.sealAt = time.Time{}
		return false
	}
	if round.sealAt.IsZero() {
		slot := max(grace/100, time.Millisecond)
		round.sealAt = end.Add(alarm.Now.Sub(end).Truncate(slot) + slot + r.drawDelay(round, round.Shape.ByteCount(), grace))
	}
	return alarm.IsDue(round.sealAt)
}

func (r *Relay) seal(round *roundState) {
	// A copy of this relay may have resumed from a periodic checkpoint. The next epoch is inside that copy's downtime,
	// so the keepers refuse it even if the tally has lost the copy's enrollment.
	if r.options.CheckpointInterval > 0 {
		r.signEnrollmentInEpoch(round, r.epoch+1)
	}
	round.report, round.classifier = round.SignReport(r.env.Key, round.submission.enrollment, round.masked.Bytes()), nil
}

// isReportSaveDue reports whether a sealed report is overdue, or its round is. Most reports are confirmed and
// published long before that, and never touch the disk. See journal/relay-writes.md.
func (round *roundState) isReportSaveDue(alarm *node.Alarm) bool {
	if round.report == nil || round.isReportSaved {
		return false
	}
	grace := round.Measurement.Schedule.ReportGrace
	isReportOverdue := round.submission.reportedTo == 0 && alarm.IsDue(round.sealAt.Add(grace/2))
	return isReportOverdue || alarm.IsDue(round.ReportDeadline().Add(grace))
}
