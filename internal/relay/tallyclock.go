package relay

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// maxClockError is the round trip above which a status is too imprecise to overrule the relay's own clock.
const maxClockError = time.Second

// maxStartDelay bounds the time for which a wrong or dishonest clock can make sources hold raw events.
const maxStartDelay = time.Minute

// tallyClock bounds the start of this run by the tally's clock, without reading the relay's own. A run acknowledges a round's ticks
// only after the round's start on that clock, and reports a new vector only if it began before that start. So no
// run that has ended can have acknowledged a tick that a later run's new vector lacks. See journal/lost-acknowledgments.md.
type tallyClock struct {
	// earliestStart and latestStart bound the tally's time at uptime zero. Both are zero before the first status.
	earliestStart, latestStart time.Time
	// isRepeating is set while the relay waits for a status that it has requested for its time alone.
	isRepeating bool
}

// recordTallyTime takes the time in a status, which the tally has read since the link's latest poll.
func (r *Relay) recordTallyTime(l *link, tallyTime time.Time) {
	c, uptime := &r.tallyClock, r.options.GetUptime()
	isFirst := c.latestStart.IsZero()
	// The lower bound is replaced, so that it accumulates neither drift nor a transient error of the tally's clock.
	c.earliestStart = tallyTime.Add(-uptime)
	// Status.Time is rounded down to a millisecond.
	if latest := tallyTime.Add(time.Millisecond - l.pollUptime); c.latestStart.IsZero() || latest.Before(c.latestStart) {
		c.latestStart = latest
	}
	// A pause of either side makes the bounds wide, and the next change of the status may be a round away.
	needsPreciseTime := isFirst || r.env.Now().Sub(tallyTime) > maxClockError ||
		slices.ContainsFunc(r.rounds, func(round *roundState) bool { return round.isStartUnverified && round.exclusion == "" })
	c.isRepeating = needsPreciseTime && uptime-l.pollUptime > maxClockError && !c.isRepeating
	if c.isRepeating {
		l.token = 0
	} else {
		r.disconnectResumedSources()
	}
	for _, round := range r.rounds {
		r.verifyStart(round)
	}
	if isFirst {
		// The random part distinguishes two runs that get the same time.
		r.raiseEpoch(tallyTime.UnixNano() + int64(r.env.Random()%uint64(time.Millisecond)))
	}
}

// disconnectResumedSources takes the checkpoint's connections to have lasted until this run began, by the later of the two
// clocks. If the checkpoint is outdated, those sources may have had ticks acknowledged in any round that had started by then.
func (r *Relay) disconnectResumedSources() {
	for _, source := range r.sources {
		if source.session == nil && source.DisconnectedAt == 0 {
			source.DisconnectedAt = max(r.startedAt.Unix(), r.tallyClock.latestStart.Unix(), source.Cursor+1)
		}
	}
}

// raiseEpoch moves the run to a later epoch before it sends its first enrollment, and extends its latest downtime to
// there. The epochs of successive runs are thereby ordered whatever the relay's clock says, so none escapes a claim.
func (r *Relay) raiseEpoch(epoch int64) {
	if epoch <= r.epoch {
		return
	}
	r.epoch = epoch
	for _, round := range r.rounds {
		if !round.isCounting() {
			continue
		}
		if index := slices.IndexFunc(round.downtimes, func(downtime protocol.Downtime) bool { return downtime.To == r.resumedEpoch }); index >= 0 {
			round.downtimes = slices.Clone(round.downtimes)
			round.downtimes[index].To = epoch
		}
		if round.masked.IsAllocated() {
			round.signedEnrollments = nil
			r.signEnrollment(round)
		}
	}
	if r.options.CheckpointInterval > 0 {
		r.writePeriodicCheckpoint()
	}
}

// verifyStart excludes a round with a new vector if this run began after its start, by the tally's clock.
func (r *Relay) verifyStart(round *roundState) {
	switch c := &r.tallyClock; {
	case !round.isStartUnverified || c.latestStart.IsZero():
	case c.latestStart.Before(round.ID.Time()):
		round.isStartUnverified = false
	case !c.isRepeating:
		r.exclude(round, "by the tally's clock the relay has not been running since the round started, and it has no checkpoint for it")
	}
}

// awaitStart schedules a Step for the round's start by the tally's clock, or excludes the round after maxStartDelay.
func (r *Relay) awaitStart(round *roundState, alarm *node.Alarm) {
	delay := r.computeStartDelay(round)
	if delay > 0 && !alarm.Now.Before(round.ID.Time()) {
		// A pause does not count, because a status that is read after it is stale.
		round.startWait += r.stepDuration
	}
	if delay == 0 || r.consumedThrough < int64(round.ID) {
		return
	}
	if !r.tallyClock.latestStart.IsZero() && round.startWait > maxStartDelay {
		r.exclude(round, "the relay's clock is more than %s ahead of the tally's", maxStartDelay)
		return
	}
	alarm.IsDue(alarm.Now.Add(min(delay, stepInterval)))
}

// getEarliestTallyTime returns a lower bound of the tally's current time.
func (r *Relay) getEarliestTallyTime() time.Time {
	return r.tallyClock.earliestStart.Add(r.options.GetUptime())
}

// computeStartDelay returns the longest time until the round starts by the tally's clock, or zero once it has.
func (r *Relay) computeStartDelay(round *roundState) time.Duration {
	if round.hasStartedAtTally {
		return 0
	}
	delay := max(round.ID.Time().Sub(r.getEarliestTallyTime()), 0)
	round.hasStartedAtTally = delay == 0
	return delay
}
