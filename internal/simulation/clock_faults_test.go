package simulation

import (
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// deferredStepInterval is the time after which a deferred clock step is tried again.
const deferredStepInterval = 100 * time.Millisecond

var relayClockFaults = []fault{
	newRelayFault("relay clock step", nil, func(h *host) { h.stepClock(h.simulator.drawClockStep(), h.simulator.drawClockFaultDuration()) }),
	newRelayFault("relay clock steps in a row", nil, func(h *host) { h.scheduleClockSteps(h.simulator.drawClockFaultDuration()) }),
	newRelayFault("relay clock steps around a clean restart", nil, func(h *host) { h.stepAroundOutage(func(d time.Duration) { h.stop(d, true) }) }),
	newRelayFault("relay clock steps around a crash", nil, func(h *host) { h.stepAroundOutage(func(d time.Duration) { h.stop(d, false) }) }),
	newRelayFault("relay clock steps around a pause", nil, func(h *host) { h.stepAroundOutage(h.pause) }),
	newRelayFault("relay clock steps around a partition", nil, func(h *host) { h.stepAroundOutage(h.isolate) }),
	newRelayFault("relay clock that is wrong only between two reboots", isContinuous, (*host).stepBetweenReboots),
	newRelayFault("relay clock that is ahead only in a downtime across a round's end", isContinuous, (*host).stepInDowntime),
}

// scheduleClockSteps makes the clock wrong one to three times within period. The errors add up while they overlap.
func (h *host) scheduleClockSteps(period time.Duration) {
	s := h.simulator
	h.addInterval(0, s.now, s.now+period)
	for range 1 + s.random.IntN(3) {
		delay := s.drawDuration(0, period)
		step := drawElement(s, []time.Duration{s.drawClockStep(), s.drawSeconds(-2, -1, 1, 2)})
		s.runFaultStep(delay, func() { h.stepClock(step, s.drawDuration(0, period-delay)) })
	}
}

// stepAroundOutage puts steps in an outage, and sometimes just before and after it.
func (h *host) stepAroundOutage(interrupt func(time.Duration)) {
	s := h.simulator
	duration, margin := s.drawDuration(time.Second, s.schedule.RoundDuration), s.drawSeconds(0, 0, 1, 3)
	h.scheduleClockSteps(duration + 2*margin)
	s.runFaultStep(margin, func() { interrupt(duration) })
}

// stepInDowntime makes the daemons file a round's last seconds under the next round, while the relay is stopped.
func (h *host) stepInDowntime() {
	s := h.simulator
	step := s.drawSeconds(3, 4, 5)
	delay := floorTime(s.now+step, s.schedule.RoundDuration) + s.schedule.RoundDuration - step - s.now
	h.addInterval(0, s.now, s.now+delay)
	s.runFaultStep(delay, func() {
		h.stop(2*step+s.drawDuration(0, time.Second), true)
		h.stepClock(step, step)
	})
}

// stepBetweenReboots gives the machine a wrong clock for one boot, in which the relay often cannot reach the tally.
func (h *host) stepBetweenReboots() {
	s := h.simulator
	step, uptime := s.drawClockStep(), s.drawDuration(3*time.Second, s.schedule.RoundDuration)
	if s.drawChance(0.7) {
		h.isolate(uptime + 4*time.Second)
	}
	h.reboot(func(time.Duration) {
		if !h.hasClockWitness() {
			return
		}
		h.applyClockStep(step)
		h.addClockInterval(step, uptime+goodbyeTimeout+stopTimeout)
		correct := sync.OnceFunc(func() { h.correctClock(step) })
		s.runFaultStep(uptime, func() {
			if s.now >= h.identity.reservedUntil {
				h.reboot(func(time.Duration) { correct() })
			}
		})
		s.runFaultStep(uptime+goodbyeTimeout+stopTimeout, correct)
	})
}

// stepClock adds step to the host's wall clock, and takes it back after duration. It omits the first of these and defers
// the second while the present offset has no witness.
func (h *host) stepClock(step, duration time.Duration) {
	if h.hasClockWitness() {
		h.applyClockStep(step)
		h.addClockInterval(step, duration)
		h.simulator.runAfter(duration, func() { h.correctClock(step) })
	}
}

func (h *host) correctClock(step time.Duration) {
	hasWitness := h.hasClockWitness()
	if p := h.process; !hasWitness && p != nil && p != h.stepWitness && h.simulator.now >= h.pausedUntil {
		// The relay sees the correction itself.
		hasWitness = true
		p.Wake()
	}
	if hasWitness {
		// Other errors may remain, and be larger without this one.
		if h.applyClockStep(-step); h.role == relayRole && h.clockOffset.Abs() > maxClockSkew {
			h.addClockInterval(0, 0)
		}
		return
	}
	h.simulator.statistics["intervals by which a clock step was deferred"]++
	if h.downUntil < never {
		h.addClockInterval(step, deferredStepInterval)
		h.simulator.runFaultStep(deferredStepInterval, func() { h.correctClock(step) })
	}
}

func (h *host) applyClockStep(step time.Duration) {
	s := h.simulator
	s.writeLog(h.name, "clock steps by %s", step)
	if h.clockOffset.Abs() > maxClockSkew {
		h.correctedAt = s.now
	}
	h.clockOffset += step
	h.steppedAt, h.stepWitness, h.isOffsetSeen = s.now, h.process, false
	if s.now < h.revertedUntil {
		h.stepWitness = nil
	}
}

// hasClockWitness reports whether a relay's wrong clock is sure to leave evidence if it steps now: the relay has seen the offset
// and has kept its disk, or its clients report steps and one is running after a revert, or a running client's ID shows an
// offset beyond maxWaitedStep. Otherwise the relay's inputs can equal those with a right clock. See journal/clock-error.md.
func (h *host) hasClockWitness() bool {
	if h.role != relayRole || h.clockOffset.Abs() <= maxClockSkew || h.isOffsetSeen {
		return true
	}
	if !h.hasReleasedClients && h.steppedAt >= h.revertedUntil {
		return true
	}
	hasKeptState := !h.identity.listIntervals().overlaps(stateLost|stateReverted, h.steppedAt, never)
	return slices.ContainsFunc(h.daemons, func(d *daemon) bool {
		if d == nil || d.isStopping || d.reachableAt == never {
			return false
		}
		// An ID that begins far behind is evidence only beside its predecessor.
		hasPredecessor := hasKeptState || len(d.sources) > 1 && !d.sources[len(d.sources)-2].hasStopped
		return !h.hasReleasedClients || h.clockOffset.Abs() > 2*maxWaitedStep*time.Second && (h.clockOffset > 0 || hasPredecessor)
	})
}

// needsClockRecord reports whether a client of v0.1.0 may still resend a tick that it opened before its clock's correction.
// The relay's disk then has the only evidence of a correction.
func (h *host) needsClockRecord() bool {
	hasEarlierTick := func(s *source) bool {
		return !s.hasStopped && slices.ContainsFunc(s.ticks, func(t *recordedTick) bool { return t.last > s.acknowledged && t.openedAt <= h.correctedAt })
	}
	return h.hasReleasedClients && slices.ContainsFunc(h.daemons, func(d *daemon) bool { return d != nil && slices.ContainsFunc(d.sources, hasEarlierTick) })
}

// observeTimeReadings returns a callback that notes a reading of the collectors' time, and then calls done.
func (p *process) observeTimeReadings(done func(protocol.Message, error)) func(protocol.Message, error) {
	sentAt := p.simulator.now
	return func(response protocol.Message, err error) {
		switch response.(type) {
		case *protocol.Status, *protocol.TimeResponse:
			p.isOffsetSeen = p.isOffsetSeen || sentAt > p.steppedAt && p.simulator.now-sentAt < time.Second/4
		}
		done(response, err)
	}
}
