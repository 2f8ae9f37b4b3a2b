package simulation

import (
	"slices"
	"time"
)

// tallyFaults apply to one node of a tally that has had three or more from the beginning.
var tallyFaults = []fault{
	{"second run of a tally node at its address", func(s *simulator) bool { return s.injectTallyFault((*host).replaceAtSameAddress) }},
	{"second run of a tally node without an address", func(s *simulator) bool { return s.injectTallyFault((*host).startUnlistedCopy) }},
	{"competing proposers", (*simulator).planCompetingProposers},
	{"tally node that misses the reports, and next node that loses them", (*simulator).planForgottenReports},
}

func (s *simulator) injectTallyFault(inject func(*host)) bool {
	tally := s.collectors[0]
	if tally.replicatedAt > -never {
		return false
	}
	h := drawElement(s, tally.nodes)
	if s.profile.keepsMajorities {
		h = s.selectMinority(h)
	}
	if h != nil {
		inject(h)
	}
	return h != nil
}

// addSuccessorAtSameAddress returns a host with an empty disk or a copy of that of h. It takes the address after downtime.
func (h *host) addSuccessorAtSameAddress(isCopy bool, downtime time.Duration) *host {
	s := h.simulator
	c := h.collector
	successor := s.addNode(c, h.slot, h.settings)
	c.nodes[h.slot] = successor
	successor.address = h.address
	s.writeLog(h.name, "is replaced by %s at the same address", successor.name)
	if successor.stop(downtime, false); isCopy {
		successor.replaceDisk(h.disk.image, stateReverted)
	} else {
		successor.replaceDisk(diskImage{}, successor.getWipeEffect())
	}
	h.holdAddress(drawElement(s, []time.Duration{0, downtime}), unavailable)
	return successor
}

// holdAddress routes the calls to the address of h, which has been replaced, to it for the given duration. Of the hosts
// with one address, the last in the collector's list gets the calls.
func (h *host) holdAddress(duration time.Duration, effect effect) {
	s := h.simulator
	c := h.collector
	route := func(holder *host) {
		s.writeLog(holder.name, "gets the calls to %s", holder.address)
		c.hosts = append(slices.DeleteFunc(c.hosts, func(other *host) bool { return other == holder }), holder)
	}
	route(h)
	s.runFaultStep(duration, func() { route(c.nodes[h.slot]) })
	c.nodes[h.slot].addInterval(effect, s.now, s.now+duration)
}

// replaceAtSameAddress leaves h running, paused or partitioned. The address may return to it for a while.
func (h *host) replaceAtSameAddress() {
	s := h.simulator
	successor := h.addSuccessorAtSameAddress(s.drawChance(0.3), s.drawDuration(0, 3*time.Second))
	drawElement(s, []func(time.Duration){h.pause, h.isolate, func(time.Duration) {}})(s.drawOutage())
	if s.drawChance(0.3) {
		delay := successor.downUntil - s.now + s.drawDuration(0, 3*time.Second)
		s.runFaultStep(delay, func() { h.holdAddress(s.drawDuration(0, 3*time.Second), stateReverted) })
	}
}

// startUnlistedCopy runs a copy of the disk of h on a host that no address leads to. That must cost nothing.
func (h *host) startUnlistedCopy() {
	s := h.simulator
	copied := s.addNode(h.collector, h.slot, h.settings)
	copied.disk.image = h.disk.image
	s.writeLog(h.name, "is copied to %s", copied.name)
	s.runAfter(s.drawDuration(0, 3*time.Second), copied.start)
}

// planCompetingProposers keeps half of the relays from one node around the next round's end, so that two nodes take the
// reports of its shards at once. Its messages to and from its siblings are often retransmitted.
func (s *simulator) planCompetingProposers() bool {
	const leadTime = 3 * time.Second
	return s.planTallyFaultBeforeEnd(leadTime, func(h *host) {
		diverted := slices.DeleteFunc(slices.Clone(s.relays), func(*relayIdentity) bool { return s.drawChance(0.5) })
		duration := leadTime + s.drawDuration(0, 2*time.Second)
		delayProbability := drawElement(s, []float64{0, 0.3, 0.5})
		s.addPartition(duration, func(caller, callee *host, _ bool) bool {
			isBetweenSiblings := caller.collector == callee.collector && (caller == h || callee == h)
			return callee == h && slices.Contains(diverted, caller.identity) || isBetweenSiblings && s.drawChance(delayProbability)
		})
		h.addInterval(unavailable, s.now, s.now+duration)
	})
}

// planForgottenReports crashes one node for the next round's reports. Once that must have rejoined, another restarts with an
// empty disk or with the one that it had before those reports.
func (s *simulator) planForgottenReports() bool {
	return s.planTallyFaultBeforeEnd(2*maxClockSkew, func(first *host) {
		first.stop(s.drawDuration(time.Second/2, time.Second), false)
		second := drawElement(s, slices.DeleteFunc(slices.Clone(first.collector.nodes), func(h *host) bool { return h == first }))
		image := second.disk.image
		effect := stateReverted
		if s.drawChance(0.5) {
			image = diskImage{}
			effect = stateLost
		}
		if delay := first.downUntil + rejoinTime + 2*time.Millisecond - s.now; s.now+delay < s.faultHorizon {
			s.runFaultStep(delay, func() {
				if s.selectMinority(second) == second {
					second.stop(0, false)
					second.replaceDisk(image, effect)
				}
			})
		}
	})
}

// planTallyFaultBeforeEnd calls injectTallyFault leadTime before the end of a round.
func (s *simulator) planTallyFaultBeforeEnd(leadTime time.Duration, inject func(*host)) bool {
	delay := floorTime(s.now+leadTime, s.schedule.RoundDuration) + s.schedule.RoundDuration - leadTime - s.now
	if s.collectors[0].replicatedAt > -never || s.now+delay > s.faultHorizon {
		return false
	}
	s.runFaultStep(delay, func() { s.injectTallyFault(inject) })
	return true
}
