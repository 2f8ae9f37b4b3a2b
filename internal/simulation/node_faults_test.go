package simulation

import (
	"maps"
	"slices"
	"time"
)

// writeFaultDuration is the time for which a fault waits for its write.
const writeFaultDuration = 3 * time.Second

var (
	// availabilityFaults and diskFaults apply to one node.
	availabilityFaults = map[string]func(*host){
		"crash":            func(h *host) { h.stop(h.simulator.drawOutage(), false) },
		"power loss":       func(h *host) { h.powerOff(h.simulator.drawOutage()) },
		"pause":            func(h *host) { h.pause(h.simulator.drawOutage()) },
		"partition":        func(h *host) { h.partition(h.simulator.drawOutage()) },
		"crash at a write": func(h *host) { h.scheduleDiskFault(&h.disk.crashCountdown, 8) },
		"storage error":    func(h *host) { h.scheduleDiskFault(&h.disk.errorCountdown, 3) },
		"worker crash":     (*host).crashWorkers,
		"long outage":      (*host).startLongOutage,
	}
	diskFaults = map[string]func(*host){
		"wipe":         func(h *host) { h.wipeDisk(h.simulator.drawOutage()) },
		"old state":    (*host).revertState,
		"corrupt file": (*host).corruptFile,
		"destruction":  (*host).destroy,
		"replacement":  (*host).replace,
	}

	nodeFaults = slices.Concat(listNodeFaults(availabilityFaults, false), listNodeFaults(diskFaults, true), tallyFaults, []fault{
		{"collector clock step", (*simulator).stepCollectorClock},
		{"loss of a relay and the node that confirmed its report", (*simulator).loseConfirmingNode},
		{"wipe of a node and loss of the next", (*simulator).loseNodesInTurn},
	})
)

func listNodeFaults(byName map[string]func(*host), losesState bool) (faults []fault) {
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		faults = append(faults, fault{"node " + name, func(s *simulator) bool {
			nodes := s.selectNodes(losesState)
			for _, h := range nodes {
				byName[name](h)
			}
			return len(nodes) > 0
		}})
	}
	return faults
}

// selectNodes returns nodes of one collector, or of all.
func (s *simulator) selectNodes(losesState bool) (nodes []*host) {
	collectors := []*collector{drawElement(s, []*collector{s.collectors[0], drawElement(s, s.collectors[1:])})}
	if len(s.focus) > 0 && s.drawChance(0.8) {
		collectors[0] = s.focus[0].collector
	}
	if s.drawChance(0.15) || s.profile.keepsMajorities && s.drawChance(0.5) {
		collectors = s.collectors
	}
	for _, c := range collectors {
		preferred := drawElement(s, c.nodes)
		if len(s.focus) > 0 {
			if h := drawElement(s, s.focus); h.collector == c {
				preferred = c.nodes[h.slot]
			}
		}
		switch {
		case s.profile.keepsMajorities || losesState && !c.mayLoseState:
			if h := s.selectMinority(preferred); h != nil && (!losesState || !h.mustKeepState()) {
				nodes = append(nodes, h)
			}
		case s.drawChance(0.4):
			nodes = append(nodes, slices.DeleteFunc(slices.Clone(c.nodes), func(h *host) bool { return h != preferred && s.drawChance(0.3) })...)
		default:
			nodes = append(nodes, preferred)
		}
	}
	return nodes
}

// selectMinority returns preferred unless another node of its collector is faulty, then that node, and nil if a fault of
// any node would cost the collector its majority.
func (s *simulator) selectMinority(preferred *host) *host {
	c := preferred.collector
	faulty := s.listNodeIntervals(c).filter(anyEffect, s.now-rejoinTime-time.Millisecond, never)
	for _, h := range c.nodes {
		if s.now < h.disk.armedUntil {
			faulty = append(faulty, &faultInterval{index: h.slot})
		}
	}
	switch {
	case len(c.nodes) == 1 || len(faulty) > 0 && faulty.findSecondSlot() != nil:
		return nil
	case len(faulty) > 0:
		return c.nodes[faulty[0].index]
	}
	return preferred
}

func (h *host) scheduleDiskFault(countdown *int, maxWriteCount int) {
	s := h.simulator
	*countdown = 1 + s.random.IntN(maxWriteCount)
	h.disk.armedUntil = s.now + writeFaultDuration
	s.runFaultStep(writeFaultDuration, func() {})
}

// crashWorkers leaves a node of a replicated keeper with its share alone.
func (h *host) crashWorkers() {
	if h.process != nil && h.process.keys != nil {
		h.simulator.writeLog(h.name, "loses its workers")
		h.process.keys.DropWorkers()
		h.addInterval(unavailable, h.simulator.now, h.simulator.now)
	}
}

func (h *host) startLongOutage() {
	s := h.simulator
	h.stop(s.computeNextExpiry()-s.now+s.drawDuration(-time.Second, 3*time.Second), false)
}

// partition blocks the host's packets or connections in one direction or both, to all hosts or to one side of its collector.
func (h *host) partition(duration time.Duration) {
	s := h.simulator
	kinds := map[string]func(isCaller, isRequest bool, peer *host) bool{
		"all packets":          func(_, _ bool, _ *host) bool { return true },
		"outbound packets":     func(isCaller, isRequest bool, _ *host) bool { return isCaller == isRequest },
		"inbound packets":      func(isCaller, isRequest bool, _ *host) bool { return isCaller != isRequest },
		"outbound connections": func(isCaller, _ bool, _ *host) bool { return isCaller },
		"inbound connections":  func(isCaller, _ bool, _ *host) bool { return !isCaller },
		"its collector":        func(_, _ bool, peer *host) bool { return peer.collector == h.collector },
		"other collectors":     func(_, _ bool, peer *host) bool { return peer.collector != h.collector && peer.role != relayRole },
	}
	name := drawElement(s, []string{"all packets", drawElement(s, slices.Sorted(maps.Keys(kinds)))})
	// An only node that reaches keepers but no relays cannot tell that from the relays' absence.
	if h.role == tallyRole && name == "inbound connections" && !s.profile.keepsMajorities {
		s.addNetworkInterval(degraded, s.now+duration)
	}
	s.writeLog(h.name, "is partitioned: %s", name)
	s.addPartition(duration, func(caller, callee *host, isRequest bool) bool {
		return caller != callee && (caller == h && kinds[name](true, isRequest, callee) || callee == h && kinds[name](false, isRequest, caller))
	})
	h.addInterval(unavailable, s.now, s.now+duration)
}

func (h *host) isolate(duration time.Duration) {
	s := h.simulator
	s.writeLog(h.name, "is partitioned: all packets")
	s.addPartition(duration, func(caller, callee *host, _ bool) bool { return (caller == h) != (callee == h) })
	h.addInterval(unavailable, s.now, s.now+duration)
}

// stepCollectorClock sets the clock of one node or of all nodes of a collector wrong, while all other clocks are right.
func (s *simulator) stepCollectorClock() bool {
	isOtherWrong := func(interval *faultInterval) bool { return interval.collector != nil }
	if slices.ContainsFunc(s.intervals.filter(clockWrong, s.now-rejoinTime, never), isOtherWrong) {
		return false
	}
	nodes := drawElement(s, []*collector{s.collectors[0], drawElement(s, s.collectors)}).nodes
	if s.drawChance(0.5) {
		nodes = []*host{drawElement(s, nodes)}
	}
	step, duration := s.drawClockStep(), s.drawDuration(0, 3*s.schedule.RoundDuration)
	for _, h := range nodes {
		h.stepClock(step, duration)
	}
	return true
}
