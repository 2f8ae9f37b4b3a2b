package simulation

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

var relayFaults = append([]fault{
	newRelayFault("relay crash", nil, func(h *host) { h.stop(h.simulator.drawOutage(), false) }),
	newRelayFault("relay clean restart", nil, func(h *host) { h.stop(h.simulator.drawOutage(), true) }),
	newRelayFault("relay crash at a write", nil, func(h *host) { h.scheduleDiskFault(&h.disk.crashCountdown, 3) }),
	newRelayFault("relay storage error", nil, func(h *host) { h.scheduleDiskFault(&h.disk.errorCountdown, 3) }),
	newRelayFault("relay pause", nil, func(h *host) { h.pause(h.simulator.drawOutage()) }),
	newRelayFault("relay partition", nil, func(h *host) { h.isolate(h.simulator.drawOutage()) }),
	newRelayFault("relay reboot", nil, func(h *host) { h.reboot(func(time.Duration) {}) }),
	newRelayFault("relay reboot with a clock step", nil, (*host).rebootWithStep),
	newRelayFault("relay that misses a boot", func(h *host) bool { return len(h.followers) > 0 }, (*host).skipBoot),
	newRelayFault("relay move with its directory and a clock step", nil, (*host).moveWithStep),
	newRelayFault("relay power loss with a clock step", isContinuous, (*host).losePowerWithStep),
	newRelayFault("relay crash with its daemons", isContinuous, (*host).crashMachine),
	newRelayFault("relay crash after a late enrollment", nil, (*host).crashAfterLateEnrollment),
	newRelayFault("relay memory snapshot", func(h *host) bool { return h.process != nil }, (*host).revertMemory),
	newRelayFault("relay memory snapshot with advancing clocks", isContinuous, (*host).revertMemoryWithAdvancingClocks),
	newRelayFault("relay disk wipe", nil, func(h *host) { h.wipeDisk(h.simulator.drawOutage()) }),
	newRelayFault("relay old disk", nil, (*host).revertState),
	newRelayFault("relay corrupt disk", nil, (*host).corruptFile),
	newRelayFault("relay disk snapshot", nil, (*host).revertToShutdown),
	newRelayFault("relay old disk with a clock behind", nil, (*host).revertAcrossStart),
	newRelayFault("relay move", isContinuous, (*host).moveDaemons),
	newDaemonFault("daemon clean restart", isContinuous, func(d *daemon) { d.restart(d.stop, nil) }),
	newDaemonFault("daemon crash", isContinuous, func(d *daemon) { d.restart(d.kill, nil) }),
	newDaemonFault("daemon with a wrong socket", isContinuous, (*daemon).restartUnreachable),
	newDaemonFault("daemon stall", nil, (*daemon).stall),
	newDaemonFault("daemon replay", nil, (*daemon).replayFrames),
	newDaemonFault("daemon buffer loss", isContinuous, (*daemon).discardFrames),
	newDaemonFault("daemon with a damaged frame", isContinuous, (*daemon).corruptFrame),
	newDaemonFault("daemon with repeated frames", isContinuous, (*daemon).repeatFrames),
	newDaemonFault("daemon with a new run file", isContinuous, (*daemon).replaceRunFile),
	newDaemonFault("daemon that overlaps its successor", isContinuous, (*daemon).overlapSuccessor),
	newDaemonFault("daemon memory image", isContinuous, (*daemon).restoreImage),
	newDaemonFault("follower crash", func(h *host) bool { return len(h.followers) > 0 }, (*daemon).crashFollower),
	newDaemonFault("batch daemon crash", func(h *host) bool { return h.identity.isBatch && hasHadNoFault(h) }, func(d *daemon) {
		d.host.identity.reservedUntil = never
		d.kill()
	}),
}, relayClockFaults...)

// copyFaults need a tally that both machines can reach, because the only evidence of the second is its notice.
var copyFaults = []fault{newRelayFault("relay copy with traffic", canRunCopy, (*host).runCopy)}

func isContinuous(h *host) bool { return !h.identity.isBatch }

func hasHadNoFault(h *host) bool {
	return len(h.identity.listIntervals()) == 0 && h.disk.armedUntil == -never
}

// newRelayFault prefers the first relays, so that faults coincide on one. isEligible may be nil.
func newRelayFault(name string, isEligible func(*host) bool, inject func(*host)) fault {
	return fault{name, func(s *simulator) bool {
		h := s.relays[min(s.random.IntN(3), s.random.IntN(3))].host
		if len(s.focus) > 0 && s.focus[1].role == relayRole && s.drawChance(0.3) {
			h = s.focus[1].identity.host
		}
		if s.now < h.identity.reservedUntil || isEligible != nil && !isEligible(h) {
			return false
		}
		inject(h)
		return true
	}}
}

func newDaemonFault(name string, isEligible func(*host) bool, inject func(*daemon)) fault {
	hasDaemons := func(h *host) bool {
		for _, d := range h.daemons {
			if d == nil || d.isStopping || h.simulator.now < d.stalledUntil {
				return false
			}
		}
		return isEligible == nil || isEligible(h)
	}
	return newRelayFault(name, hasDaemons, func(h *host) { inject(drawElement(h.simulator, h.daemons)) })
}

// drawClockFaultDuration sometimes outlasts the round's report.
func (s *simulator) drawClockFaultDuration() time.Duration {
	return drawElement(s, []time.Duration{s.drawOutage(), s.drawDuration(0, 2*s.schedule.RoundDuration)})
}

// stopTimeout is the time for which a reboot waits for a relay that has crashed or is paused while it stops.
const stopTimeout = 1100 * time.Millisecond

// rebootWithStep steps the clock while nothing runs, and corrects it later.
func (h *host) rebootWithStep() {
	step := h.simulator.drawClockStep()
	h.reboot(func(downtime time.Duration) { h.stepClock(step, downtime+h.simulator.drawClockFaultDuration()) })
}

// skipBoot reboots twice. Only the daemons run in between, and write to their logs.
func (h *host) skipBoot() {
	s := h.simulator
	h.reboot(func(downtime time.Duration) {
		untilReboot := downtime + s.drawDuration(time.Second, 4*time.Second)
		h.stop(untilReboot+time.Second, true)
		s.runFaultStep(untilReboot, func() {
			if s.now >= h.identity.reservedUntil {
				h.reboot(func(time.Duration) {})
			}
		})
	})
}

// moveWithStep is a reboot into a machine that has been running for some time.
func (h *host) moveWithStep() {
	s := h.simulator
	step := s.drawClockStep()
	h.reboot(func(downtime time.Duration) {
		h.rawOffset += s.drawDuration(0, min(step.Abs(), 2*s.schedule.RoundDuration)).Truncate(time.Second)
		h.stepClock(step, downtime+s.drawClockFaultDuration())
	})
}

// losePowerWithStep crashes the machine, which boots at once with a wrong clock.
func (h *host) losePowerWithStep() {
	s := h.simulator
	if slices.ContainsFunc(h.daemons, func(d *daemon) bool { return d == nil || d.isStopping }) {
		return
	}
	h.crashMachine()
	h.beginBoot(0)
	h.stepClock(s.drawClockStep(), s.drawClockFaultDuration())
}

func (h *host) beginBoot(downtime time.Duration) {
	if now := h.simulator.now; !h.hasStartedInBoot && h.role == relayRole && !h.identity.isBatch {
		h.addInterval(bootUnseen, min(h.bootedAt, now), now)
	}
	h.hasStartedInBoot, h.bootedAt = false, h.simulator.now+downtime
	h.bootCount++
	h.rawOffset -= h.readRawClock() + downtime
	h.addInterval(rebooting, h.simulator.now, h.simulator.now+downtime)
	for _, follower := range h.followers {
		follower.resend()
	}
}

// reboot stops the daemons and then the relay, and calls onPowerOff.
func (h *host) reboot(onPowerOff func(downtime time.Duration)) {
	s := h.simulator
	var stopped []int
	for index, d := range h.daemons {
		if d != nil {
			stopped = append(stopped, index)
		}
	}
	if len(stopped) < len(h.daemons) && !h.identity.isBatch {
		return
	}
	h.identity.reservedUntil = never
	powerOff := sync.OnceFunc(func() {
		downtime := s.drawDuration(0, drawElement(s, []time.Duration{time.Second, time.Second, 6 * time.Second}))
		h.stop(downtime+s.drawDuration(0, 2*time.Second), true)
		h.beginBoot(downtime)
		onPowerOff(downtime)
		for _, index := range stopped {
			h.startDaemon(index, downtime, nil)
		}
		h.identity.reservedUntil = s.now
	})
	// A job would wait for its outcome without a timeout.
	if h.identity.isBatch && len(stopped) > 0 {
		s.runAfter(exitTimeout, h.daemons[0].kill)
	}
	h.stopDaemons(func() {
		if p := h.process; p != nil && s.now >= h.pausedUntil {
			p.execute(func() { p.relay.PrepareShutdown(func() { s.runAfter(0, powerOff) }) })
			s.runAfter(stopTimeout, powerOff)
		} else {
			powerOff()
		}
	})
	s.runFaultStep(exitTimeout+stopTimeout, func() {})
}

// loseExecution takes a snapshot of the running machine and reverts to it after the duration that it returns. Nothing on the
// machine keeps a trace of the time in between, which is therefore a pause in which the daemons' events are lost.
func (h *host) loseExecution() time.Duration {
	s := h.simulator
	duration := time.Second + s.drawDuration(0, drawElement(s, []time.Duration{4 * time.Second, s.schedule.RoundDuration})).Truncate(time.Second)
	h.pause(duration)
	h.identity.reverts = append(h.identity.reverts, &faultInterval{effect: stateReverted, from: s.now, to: s.now + duration})
	h.revertedUntil, h.identity.reservedUntil = s.now+duration, s.now+duration
	for _, d := range h.daemons {
		if d != nil {
			d.stallUntil(h.revertedUntil)
		}
	}
	return duration
}

func (r *relayIdentity) recordHiddenRevert(from, to time.Duration) {
	r.hiddenReverts = append(r.hiddenReverts, &faultInterval{effect: stateReverted, from: from, to: to})
}

func (h *host) revertMemoryWithAdvancingClocks() {
	h.identity.recordHiddenRevert(h.simulator.now, h.simulator.now+h.loseExecution())
}

// revertMemory is loseExecution with clocks that stand still. The wall clock is corrected by a step, at once or later, or by a slew.
func (h *host) revertMemory() {
	s, duration := h.simulator, h.loseExecution()
	h.revertedTime += duration
	// Time that the uptime has missed counts in full, like that of a reboot.
	h.addInterval(rebooting, s.now, s.now+duration)
	for _, d := range h.daemons {
		if d != nil && d.producer != nil {
			d.addInterval(sourceAbsent, s.now, s.now+duration)
		}
	}
	delay := duration + drawElement(s, []time.Duration{0, s.drawClockFaultDuration()})
	if s.drawChance(0.6) {
		h.stepClock(-duration, delay)
		return
	}
	h.applyClockStep(-duration)
	h.addClockInterval(delay + duration)
	if s.drawChance(0.5) {
		h.isolate(delay + duration)
	}
	// All but the raw clock gain a second in each second, which the daemons cannot notice.
	for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Second {
		s.runFaultStep(delay+elapsed, func() {
			h.revertedTime, h.slewedTime = h.revertedTime-time.Second, h.slewedTime+time.Second
			h.correctClock(-time.Second)
		})
	}
}

// revertToShutdown restores the disk of a clean stop after the relay has resumed from it, or has run without its files.
func (h *host) revertToShutdown() {
	s := h.simulator
	h.stop(s.drawDuration(0, time.Second), true)
	snapshot := h.disk.image
	if s.drawChance(0.2) {
		h.replaceDisk(diskImage{}, stateLost)
	}
	delay := s.drawDuration(time.Second, s.schedule.RoundDuration)
	h.addInterval(0, s.now, s.now+delay)
	if s.drawChance(0.3) {
		h.isolate(delay)
	}
	s.runFaultStep(delay, func() {
		h.stop(s.drawDuration(0, time.Second), s.drawChance(0.5))
		h.replaceDisk(snapshot, stateReverted)
	})
}

// revertAcrossStart restarts the relay after a round's start, with a disk and a clock from before the start.
func (h *host) revertAcrossStart() {
	s := h.simulator
	snapshot := h.disk.image
	elapsed := s.drawSeconds(1, 2, 3, 5)
	delay := floorTime(s.now, s.schedule.RoundDuration) + s.schedule.RoundDuration + elapsed - s.now
	h.addInterval(0, s.now, s.now+delay)
	s.runFaultStep(delay, func() {
		h.stop(s.drawDuration(0, time.Second/2), false)
		h.replaceDisk(snapshot, stateReverted)
		h.stepClock(-elapsed-2*time.Second, s.drawOutage())
	})
}

// startCopy starts a second machine with the relay's key, and with an empty disk, a copy of the running one or a copy of
// the same shutdown checkpoint.
func (h *host) startCopy() *host {
	s := h.simulator
	copied := s.addRelayHost(h.identity, fmt.Sprint(h.identity.name, "-", len(s.hosts)), h.settings)
	switch s.random.IntN(3) {
	case 0:
		h.stop(s.drawDuration(0, time.Second), true)
		fallthrough
	case 1:
		copied.disk.image = h.disk.image
	}
	s.runAfter(s.drawDuration(0, time.Second), copied.start)
	return copied
}

// moveDaemons moves the traffic to a copy. The old relay keeps running for a while, or for good.
func (h *host) moveDaemons() {
	s := h.simulator
	r := h.identity
	copied := h.startCopy()
	r.reservedUntil = never
	h.areDaemonsRetired = true
	h.stopDaemons(func() {
		r.host = copied
		r.reservedUntil = s.now
		copied.addInterval(stateLost, s.now-exitTimeout, s.now+2*time.Second)
		copied.startDaemons()
		if s.drawChance(0.5) {
			s.runAfter(s.drawOutage(), func() { h.stop(never, s.drawChance(0.5)) })
		}
	})
	s.runFaultStep(exitTimeout, func() {})
}

// noticeTime is how long a copy needs to start, to be refused and to tell the tally, while one node is faulty.
const noticeTime = 7 * time.Second

// canRunCopy requires that neither machine is kept from the tally before the other has reported.
func canRunCopy(h *host) bool {
	s := h.simulator
	timeToEnd := s.schedule.RoundDuration - (s.now - floorTime(s.now, s.schedule.RoundDuration))
	isInTime := timeToEnd >= noticeTime || timeToEnd <= time.Second
	return isInTime && !s.hasRoundDurationChange && hasHadNoFault(h) && s.collectors[0].replicatedAt.Abs() == never
}

// runCopy runs a second machine with daemons of its own.
func (h *host) runCopy() {
	s := h.simulator
	h.identity.reservedUntil = never
	copied := h.startCopy()
	duration := noticeTime + s.drawDuration(0, s.schedule.RoundDuration)
	copied.startDaemons()
	h.addInterval(stateLost, s.now, s.now+duration+exitTimeout)
	s.runFaultStep(duration, func() {
		copied.areDaemonsRetired = true
		copied.stopDaemons(func() { copied.stop(never, s.drawChance(0.5)) })
	})
}
