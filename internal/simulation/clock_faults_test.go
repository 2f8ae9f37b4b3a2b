package simulation

import (
	"sync"
	"time"
)

var relayClockFaults = []fault{
	newRelayFault("relay clock step", nil, func(h *host) { h.stepClock(h.simulator.drawClockStep(), h.simulator.drawClockFaultDuration()) }),
	newRelayFault("relay clock steps in a row", nil, func(h *host) { h.scheduleClockSteps(h.simulator.drawClockFaultDuration()) }),
	newRelayFault("relay clock steps around a clean restart", nil, func(h *host) { h.stepAroundOutage(func(d time.Duration) { h.stop(d, true) }) }),
	newRelayFault("relay clock steps around a crash", nil, func(h *host) { h.stepAroundOutage(func(d time.Duration) { h.stop(d, false) }) }),
	newRelayFault("relay clock steps around a pause", nil, func(h *host) { h.stepAroundOutage(h.pause) }),
	newRelayFault("relay clock steps around a partition", nil, func(h *host) { h.stepAroundOutage(h.isolate) }),
	newRelayFault("relay clock that is wrong only between two reboots", isContinuous, (*host).stepBetweenReboots),
	newRelayFault("relay clock that is ahead only in a downtime across a round's end", isContinuous, (*host).stepInDowntime),
	newInnerClockFault("relay clock that is wrong inside a round, and a daemon's restart", isContinuous, func(h *host, step, duration time.Duration) {
		h.stepClock(step, duration)
		h.simulator.runFaultStep(duration+time.Second, func() {
			if d := h.daemons[0]; d != nil && !d.isStopping && h.simulator.now >= h.identity.reservedUntil {
				d.restart(d.stop, nil)
			}
		})
	}),
	newInnerClockFault("relay clock that is wrong inside a round, after a reboot or a move", nil, func(h *host, step, duration time.Duration) {
		s := h.simulator
		h.reboot(func(downtime time.Duration) {
			if s.drawChance(0.5) {
				h.rawOffset += s.drawDuration(0, step.Abs()).Truncate(time.Second)
			}
			if s.drawChance(0.5) {
				h.isolate(downtime + duration)
			}
			h.stepClock(step, downtime+duration)
		})
	}),
}

// newInnerClockFault injects early in the next round, with a brief step into an adjacent one. Random times rarely miss both boundaries.
func newInnerClockFault(name string, isEligible func(*host) bool, inject func(h *host, step, duration time.Duration)) fault {
	return newRelayFault(name, isEligible, func(h *host) {
		s := h.simulator
		roundDuration := s.schedule.RoundDuration
		delay := floorTime(s.now, roundDuration) + roundDuration + s.drawDuration(1100*time.Millisecond, 2*time.Second) - s.now
		h.addInterval(0, s.now, s.now+delay)
		s.runFaultStep(delay, func() {
			if s.now >= h.identity.reservedUntil && h.identity.host == h {
				inject(h, drawElement(s, []time.Duration{roundDuration, -roundDuration}), s.drawDuration(2*time.Second, 4*time.Second))
			}
		})
	})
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
		h.applyClockStep(step)
		h.addClockInterval(uptime + exitTimeout + stopTimeout)
		correct := sync.OnceFunc(func() { h.correctClock(step) })
		s.runFaultStep(uptime, func() {
			if s.now >= h.identity.reservedUntil {
				h.reboot(func(time.Duration) { correct() })
			}
		})
		s.runFaultStep(uptime+exitTimeout+stopTimeout, correct)
	})
}

// stepClock adds step to the host's wall clock, and takes it back after duration.
func (h *host) stepClock(step, duration time.Duration) {
	h.applyClockStep(step)
	h.addClockInterval(duration)
	h.simulator.runAfter(duration, func() { h.correctClock(step) })
}

func (h *host) correctClock(step time.Duration) {
	// Other errors may remain, and be larger without this one.
	if h.applyClockStep(-step); h.role == relayRole && h.clockOffset.Abs() > maxClockSkew {
		h.addClockInterval(0)
	}
}

func (h *host) applyClockStep(step time.Duration) {
	h.simulator.writeLog(h.name, "clock steps by %s", step)
	h.clockOffset += step
	h.clockStepSum += step
	h.clockStepTimes = append(h.clockStepTimes, h.simulator.now)
}

func (h *host) addClockInterval(duration time.Duration) {
	h.addInterval(clockWrong, h.simulator.now, h.simulator.now+duration)
}
