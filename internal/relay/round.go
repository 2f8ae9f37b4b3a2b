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
	"github.com/kalvane/kalcount/internal/vector"
)

// round is the relay's state for one descriptor. It moves through
//
//	described -> masked -> sealed -> reported
//
// and can become excluded until it is reported.
type round struct {
	*protocol.Round
	classifier *event.Classifier
	// masked is the live vector. Once report is set, it is that report's vector and does not change.
	masked     vector.Vector
	maskRetry  node.Retry
	enrollment protocol.Enrollment
	downtimes  []protocol.Downtime
	submission *submission
	// enrollmentCount is the number of enrollments that this run has signed for the round.
	enrollmentCount int
	// mustRegister is set while a checkpoint may exist that no stored enrollment contradicts. Restoring it would
	// lose events unnoticed, so the round's ticks are counted but not acknowledged.
	mustRegister bool

	sealAt        time.Time
	report        *protocol.Report
	isReportSaved bool
	// exclusion says why the relay will not be in the round's total. It is final.
	exclusion string
}

func (h *round) contains(tick int64) bool { return int64(h.ID) <= tick && tick < h.Times.End }

// computeRetryLimit keeps retries well inside the enroll window and the grace period.
func (h *round) computeRetryLimit() time.Duration {
	return min(h.Measurement.Schedule.ReportGrace, h.Measurement.Schedule.EnrollWindow) / 8
}

func (r *Relay) findRound(tick int64) *round {
	if index := slices.IndexFunc(r.rounds, func(held *round) bool { return held.contains(tick) }); index >= 0 {
		return r.rounds[index]
	}
	return nil
}

func (r *Relay) insertRound(held *round) {
	index, _ := slices.BinarySearchFunc(r.rounds, held.ID, func(other *round, id protocol.RoundID) int { return cmp.Compare(other.ID, id) })
	r.rounds = slices.Insert(r.rounds, index, held)
}

// adoptDescriptor adds a round, or replaces its descriptor. It reports whether anything changed.
func (r *Relay) adoptDescriptor(described *protocol.Round) bool {
	if !r.env.Now().Before(described.Times.EndTime()) {
		return false
	}
	for _, held := range r.rounds {
		// Before the start the relay follows its tally. Later, another descriptor costs the round, so it must be
		// one that every collector will prefer.
		isKept := held.Digest == described.Digest || held.report != nil || r.consumedThrough >= int64(held.ID) && !described.Supersedes(held.Round)
		if held.Times.Overlaps(described.Times) || held.ID == described.ID && isKept {
			return false
		}
	}
	r.dropRounds(func(held *round) bool { return held.ID == described.ID })
	if len(r.rounds) >= protocol.MaxHeldRoundCount {
		oldest := r.rounds[0]
		r.dropRounds(func(held *round) bool { return held == oldest })
	}
	held := &round{Round: described}
	r.insertRound(held)
	switch {
	case r.startedAt.After(held.ID.Time()) || r.startedRound >= held.ID:
		r.exclude(held, "the relay has not been running since the round started, and has no checkpoint for it")
	case r.consumedThrough >= int64(held.ID):
		r.exclude(held, "the round's descriptor arrived after its start")
	}
	return true
}

func (r *Relay) dropRounds(isSelected func(*round) bool) {
	count := len(r.rounds)
	r.rounds = slices.DeleteFunc(r.rounds, func(held *round) bool {
		if !isSelected(held) {
			return false
		}
		if held.report != nil {
			r.noteStorage(r.env.Store.Remove(formatReportName(held.ID)))
		}
		held.exclusion = "the round is closed"
		return true
	})
	if len(r.rounds) < count {
		r.forgetSources()
	}
}

// exclude gives up a round. A report that the tally has confirmed cannot be taken back.
func (r *Relay) exclude(held *round, format string, arguments ...any) {
	if held.exclusion != "" || held.submission != nil && held.submission.reportedTo != 0 {
		return
	}
	held.exclusion = fmt.Sprintf(format, arguments...)
	if held.report != nil {
		r.env.Delete(formatReportName(held.ID))
	}
	held.masked, held.report, held.enrollment = vector.Vector{}, nil, protocol.Enrollment{}
	r.env.Logger.Warn("this relay will not be counted in a round", "round", held.ID, "reason", held.exclusion)
	r.env.Wake()
}

// addLayer returns a new vector, base plus fresh masks, and base's enrollment extended by that layer, unsigned.
// Without a base the layer is the first, and carries the noise. The masks are overwritten in place by the sum.
func (r *Relay) addLayer(held *round, base vector.Vector, enrollment protocol.Enrollment) (vector.Vector, protocol.Enrollment, error) {
	header := &enrollment.Header
	header.Descriptor, header.Relay = held.Digest, r.env.Key.Public()
	request := &mask.LayerRequest{RoundStart: int64(held.ID), Context: header.ComputeContext(len(header.Layers)), RoundKeys: held.RoundKeys, Shape: held.Shape}
	if !base.IsAllocated() {
		request.Slice = &mask.NoiseSlice{Measurement: &held.Measurement, Parameters: held.Noise}
	}
	layered := vector.New(held.Shape)
	encapsulations, err := r.options.Masker.CreateLayer(request, layered)
	if err != nil {
		layered.Clear()
		return vector.Vector{}, protocol.Enrollment{}, fmt.Errorf("create a mask layer for round %s: %w", held.ID, err)
	}
	if base.IsAllocated() {
		layered.Add(base)
	}
	header.Layers = append(slices.Clip(header.Layers), protocol.NewLayer(encapsulations))
	enrollment.Encapsulations, enrollment.Signature = append(slices.Clip(enrollment.Encapsulations), encapsulations...), nil
	return layered, enrollment, nil
}

// createVector is for a tick that cannot wait for createVectorAhead.
func (r *Relay) createVector(held *round) error {
	masked, enrollment, err := r.addLayer(held, vector.Vector{}, protocol.Enrollment{})
	r.installVector(held, masked, enrollment, err)
	return err
}

// createVectorAhead computes without the mutex, so that the previous round's ticks are not held up.
func (r *Relay) createVectorAhead(held *round) {
	masked, enrollment, err := r.addLayer(held, vector.Vector{}, protocol.Enrollment{})
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.installVector(held, masked, enrollment, err)
	held.maskRetry.End(r.env, err, held.computeRetryLimit())
	r.env.Wake()
}

func (r *Relay) installVector(held *round, masked vector.Vector, enrollment protocol.Enrollment, err error) {
	if err != nil {
		r.env.Logger.Error("cannot mask the counters", "error", err)
	} else if !held.masked.IsAllocated() && held.exclusion == "" {
		held.masked, held.enrollment = masked, enrollment
		r.signEnrollment(held)
	}
}

func (r *Relay) signEnrollment(held *round) {
	held.enrollment.Header.Lineage = protocol.Lineage{Epoch: r.epoch, Downtimes: held.downtimes}
	held.submission = &submission{enrollment: held.SignEnrollment(r.env.Key, &held.enrollment)}
	held.enrollmentCount++
	r.env.Wake()
}

// isSealDue reports whether the round has ended and every source has delivered all of its ticks.
//
// The time that a source needs for its last tick depends on its events, so the relay seals only on a grid of a
// hundredth of the grace period, which hides that time from the tally.
func (r *Relay) isSealDue(held *round, alarm *node.Alarm) bool {
	end, grace := held.Times.EndTime(), held.Measurement.Schedule.ReportGrace
	reconnectDelay := min(max(grace/4, 500*time.Millisecond), 5*time.Second)
	// A source that has only just started may still be connecting: after an interruption of the relay, and
	// whenever no other source was running at the round's end.
	waitFrom := r.interruptedAt
	if waitFrom.Before(end) && !slices.ContainsFunc(r.sources, func(from *source) bool { return from.wasRunningAt(held.Times.End) }) {
		waitFrom = end
	}
	if !alarm.IsDue(end) || r.explainWait(held) != "" || !alarm.IsDue(waitFrom.Add(reconnectDelay)) {
		held.sealAt = time.Time{}
		return false
	}
	if held.sealAt.IsZero() {
		slot := max(grace/100, time.Millisecond)
		held.sealAt = end.Add(alarm.Now.Sub(end).Truncate(slot) + slot)
	}
	return alarm.IsDue(held.sealAt)
}

func (r *Relay) seal(held *round) {
	held.report, held.classifier = held.SignReport(r.env.Key, held.submission.enrollment, held.masked.Bytes()), nil
}

// isReportSaveDue reports whether a sealed report is overdue, or its round is. Most reports are confirmed and
// published long before that, and never touch the disk. See journal/relay-writes.md.
func (h *round) isReportSaveDue(alarm *node.Alarm) bool {
	grace := h.Measurement.Schedule.ReportGrace
	return h.report != nil && !h.isReportSaved && (h.submission.reportedTo == 0 && alarm.IsDue(h.sealAt.Add(grace/2)) || alarm.IsDue(h.ReportDeadline().Add(grace)))
}

// submission is what one tally has confirmed of one enrollment and its report.
type submission struct {
	enrollment codec.Digest
	retry      node.Retry
	// enrolledAt and reportedTo are the incarnations of the tally that confirmed, or zero.
	enrolledAt, reportedTo uint64
}
