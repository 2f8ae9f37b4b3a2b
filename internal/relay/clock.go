package relay

import (
	"time"

	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// maxSamplingDelay is the most by which the wall clock and the uptime of one sample may be apart.
	maxSamplingDelay = 20 * time.Millisecond
	// minOffsetTolerance is the most by which the collectors' time differs from their clocks before they adjust it.
	minOffsetTolerance = 500 * time.Millisecond
	// offsetToleranceDivisor gives the part of max_source_gap from which a possible clock error causes further readings.
	offsetToleranceDivisor = 8
	// minProbeIntervalLimit bounds the tally's load from a relay whose clock stays wrong in short rounds.
	minProbeIntervalLimit = 8 * time.Second
)

var restoredProcessProblem = coverage.NewProblem("stop the relay before a snapshot or a migration of its container",
	"the relay's process was restored from a memory snapshot")

// clockState is what the relay has observed of its own clocks in this run. Its times are values of GetUptime.
type clockState struct {
	// start is when this run began, and startWallLead the wall clock minus the machine's uptime then, in milliseconds.
	start         coverage.Instant
	startWallLead int64
	// interruptedAt is the end of the relay's latest downtime or pause.
	observedAt, interruptedAt time.Duration
	// restoreCount is the result of Options.CountRestores, which is due again at restoreCheckAt.
	restoreCount   uint64
	restoreCheckAt time.Duration
	// resumedAt is the machine's uptime in milliseconds at the end of the latest pause, or 0.
	resumedAt int64
	// now is the present as of the latest observeClock or reading. Every decision about a round's time takes it, never the wall clock.
	now coverage.Moment
	// probedOffset is the clock offset that has last caused a reading. The next is due at probeAt, probeInterval later.
	probedOffset, probeAt, probeInterval time.Duration
}

func convertMilliseconds(milliseconds int64) time.Duration {
	const limit = int64(100 * 365 * 24 * time.Hour / time.Millisecond)
	return time.Duration(min(max(milliseconds, -limit), limit)) * time.Millisecond
}

// readMachineUptime returns the milliseconds of the clock that heartbeats state.
func (r *Relay) readMachineUptime() int64 {
	if r.env.RawClock.Read == nil {
		return r.env.GetUptime().Milliseconds()
	}
	return r.env.RawClock.Read().Milliseconds()
}

// observeClock returns the wall clock, after it has advanced the timeline and noted any pause since the previous call.
func (r *Relay) observeClock() time.Time {
	before := r.readMachineUptime()
	now := r.env.Now()
	after := r.readMachineUptime()
	// A pause between the two clocks would look like an offset.
	if convertMilliseconds(after-before) > maxSamplingDelay {
		now = r.env.Now()
	}
	r.tracker.Timeline.Advance(after, now.UnixMilli())
	r.clock.now = r.tracker.GetNow()
	uptime := r.env.GetUptime()
	if pause := uptime - r.clock.observedAt; pause > stepInterval+pauseThreshold {
		// A revert to a memory snapshot with which all clocks advance looks like a pause, also one that SIGCONT ends.
		r.tracker.AddStall(pause.Milliseconds())
		r.clock.interruptedAt, r.clock.resumedAt = uptime, after
		r.expectDescriptors()
	}
	r.clock.observedAt = uptime
	r.checkRestores(uptime)
	return now
}

// checkRestores notices a revert of the relay's process alone. Its sources may send their frames again, but no batch is.
func (r *Relay) checkRestores(uptime time.Duration) {
	c := &r.clock
	if r.options.CountRestores == nil || uptime < c.restoreCheckAt {
		return
	}
	count := r.options.CountRestores()
	if count != c.restoreCount && c.restoreCheckAt > 0 {
		r.failStartedRounds(restoredProcessProblem)
	}
	// The number of calls does not depend on the events, because a Step begins each second.
	c.restoreCount, c.restoreCheckAt = count, uptime.Truncate(stepInterval)+stepInterval
}

// convertToWallTime returns what the wall clock shows at collectorTime, if it shows the present for presentTime.
func (r *Relay) convertToWallTime(collectorTime time.Time, presentTime int64) time.Time {
	return collectorTime.Add(convertMilliseconds(r.tracker.Timeline.WallTime - presentTime))
}

// recordReading takes the collectors' time from the answer to a request of the machine's uptime sentAt.
// A tally that doubts its time answers 0.
func (r *Relay) recordReading(response *protocol.TimeResponse, sentAt int64) {
	r.observeClock()
	if response.Time <= 0 || response.Time >= coverage.Unbounded {
		return
	}
	if response.Uptime > 0 && response.Uptime < coverage.Unbounded {
		r.tracker.CompareUptime(sentAt, response.Time, response.Incarnation, response.Uptime)
	}
	if !response.MayBeStale {
		r.tracker.AddReading(sentAt, response.Time)
		r.tracker.ApplySustainedReadings()
	} else if !r.tracker.DiscardStaleReading(sentAt, response.Time) {
		r.tracker.AddReading(sentAt, response.Time)
	}
	r.clock.now = r.tracker.GetNow()
}

// computeClockLead returns the most by which the wall clock is ahead of the collectors' time.
func (r *Relay) computeClockLead() time.Duration {
	_, highest := r.tracker.Timeline.ComputeClockOffset()
	return convertMilliseconds(max(highest, 0))
}

// computeRecentClockLead is computeClockLead by the readings that a cut in the next half of a round may still use. A status that
// has waited on a suspended connection is stale, and is all that remains once the latest prompt answer is a round old.
func (r *Relay) computeRecentClockLead() time.Duration {
	timeline := &r.tracker.Timeline
	maxAge := r.rounds[len(r.rounds)-1].Measurement.Schedule.RoundDuration / 2
	return convertMilliseconds(timeline.WallTime - timeline.ComputeEarliest(timeline.GetNow(), maxAge.Milliseconds()))
}

// isStartInDoubt reports whether the current round would refuse a batch for over a second, only for lack of a reading.
func (r *Relay) isStartInDoubt() bool {
	round := r.findCurrentRound()
	return round != nil && !r.clock.now.HasCertainlyReached(round.Coverage.Start-time.Second.Milliseconds())
}

// repeatUnconfirmedReading requests statuses, at doubling intervals, while the readings do not confirm the wall clock. After a
// suspension, a slow answer or a stale one, the next round would otherwise begin without a bound that its sources can meet.
func (r *Relay) repeatUnconfirmedReading() {
	if !r.tracker.Timeline.HasReading() {
		return
	}
	c := &r.clock
	uptime := r.env.GetUptime()
	var allowance time.Duration
	if len(r.rounds) > 0 {
		allowance = r.rounds[len(r.rounds)-1].getAllowance()
	}
	tolerance := max(allowance/offsetToleranceDivisor, minOffsetTolerance)
	_, highest := r.tracker.Timeline.ComputeClockOffset()
	offset := convertMilliseconds(highest)
	switch {
	case (offset - c.probedOffset).Abs() > min(tolerance, time.Second):
		// The next cut needs a reading that confirms a new offset. The status also repeats the descriptors that seemed to have ended.
		c.probeInterval = stepInterval
	case len(r.rounds) > 0 && uptime >= c.probeAt && (max(offset.Abs(), r.computeRecentClockLead()) > tolerance || r.isStartInDoubt()):
		c.probeInterval = min(2*c.probeInterval, max(allowance, minProbeIntervalLimit))
	default:
		return
	}
	c.probedOffset = offset
	c.probeAt = uptime + c.probeInterval
	r.refreshStatuses()
}
