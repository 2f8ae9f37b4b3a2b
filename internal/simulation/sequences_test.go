package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// The faults in this file are sequences that independent faults would form too rarely.

// isConfirmation reports whether response confirms a call whose request has the type Request.
func isConfirmation[Request protocol.Message](c *call, response protocol.Message) bool {
	_, hasType := c.request.(Request)
	_, isConfirmed := response.(*protocol.Confirmation)
	return hasType && isConfirmed
}

// loseConfirmingNode kills the next relay whose report is confirmed, and one of the nodes that can hold the report.
func (s *simulator) loseConfirmingNode() bool {
	s.callHooks = append(s.callHooks, func(c *call, response protocol.Message) bool {
		if !isConfirmation[*protocol.Report](c, response) {
			return false
		}
		s.runFaultStep(s.drawDuration(0, 50*time.Millisecond), func() {
			if r := c.caller.identity; r.host == c.caller.host && s.now >= r.reservedUntil {
				r.host.stop(s.schedule.ReportGrace+3*time.Second, false)
			}
			nodes := c.callee.collector.nodes
			h := drawElement(s, []*host{nodes[c.callee.slot], drawElement(s, nodes)})
			if s.profile.keepsMajorities {
				h = s.selectMinority(h)
			}
			if h != nil {
				diskFaults[drawElement(s, slices.Sorted(maps.Keys(diskFaults)))](h)
			}
		})
		return true
	})
	return true
}

// loseNodesInTurn wipes or replaces nodes, and destroys other nodes of their collectors as soon as they must have rejoined.
func (s *simulator) loseNodesInTurn() bool {
	nodes := s.selectNodes(true)
	for _, first := range nodes {
		c := first.collector
		drawElement(s, []func(){first.replace, func() { first.wipeDisk(s.drawDuration(0, time.Second)) }})()
		if delay := c.nodes[first.slot].downUntil + rejoinTime + 2*time.Millisecond - s.now; delay < s.faultHorizon-s.now {
			s.runFaultStep(delay, func() {
				if second := s.selectMinority(c.nodes[(first.slot+1+s.random.IntN(2))%len(c.nodes)]); second != nil && !second.mustKeepState() {
					second.destroy()
				}
			})
		}
	}
	return len(nodes) > 0
}

// crashAfterLateEnrollment holds back the relay's next enrollment until the round's first tick is complete. The machine
// then crashes, either at once or just after the confirmation, and is back within about max_source_gap.
func (h *host) crashAfterLateEnrollment() {
	s := h.simulator
	s.callHooks = append(s.callHooks, func(c *call, response protocol.Message) bool {
		request, isEnrollment := c.request.(*protocol.EnrollRequest)
		if !isEnrollment || c.caller.host != h || response != nil || convertTick(request.Round) < s.now || s.now < h.identity.reservedUntil {
			return false
		}
		delay := convertTick(request.Round) + time.Second + 2*maxClockSkew - s.now
		h.isolate(delay)
		h.identity.reservedUntil = s.now + delay
		s.runFaultStep(delay, drawElement(s, []func(){h.crashMachine, h.crashAfterEnrollment}))
		return true
	})
}

// crashAfterEnrollment also wipes a node of each keeper, if possible the one that has answered for the enrollment.
func (h *host) crashAfterEnrollment() {
	s := h.simulator
	until := h.simulator.now + time.Second
	answering := map[*collector]int{}
	s.callHooks = append(s.callHooks, func(c *call, response protocol.Message) bool {
		if _, isParts := response.(*protocol.PartsResponse); isParts {
			answering[c.callee.collector] = c.callee.slot
		}
		if s.now > until || c.caller.host != h || !isConfirmation[*protocol.EnrollRequest](c, response) {
			return s.now > until
		}
		s.runFaultStep(3*maxLatency, func() {
			h.crashMachine()
			for _, keeper := range s.collectors[1:] {
				if wiped := s.selectMinority(keeper.nodes[answering[keeper]]); wiped != nil && keeper.role == keeperRole && !wiped.mustKeepState() {
					wiped.wipeDisk(s.drawDuration(0, time.Second))
				}
			}
		})
		return true
	})
}

// crashMachine kills the relay with its daemons, and starts them again at once.
func (h *host) crashMachine() {
	if s := h.simulator; h.identity.host != h || s.now < h.identity.reservedUntil {
		return
	}
	h.stop(0, false)
	for index, d := range h.daemons {
		if d != nil && !d.isStopping {
			d.onExit = func() { h.startDaemon(index, 0, nil) }
			d.kill()
		}
	}
}

// hideTallyWrites keeps one node of the tally from the next reports. It then wipes a second node and partitions the third,
// so that the two which run are a majority that knows nothing.
func (s *simulator) hideTallyWrites() bool {
	tally := s.collectors[0]
	delay := floorTime(s.now, s.schedule.RoundDuration) + s.schedule.RoundDuration - 2*maxClockSkew - s.now
	if len(tally.nodes) == 1 || s.now+delay > s.faultHorizon {
		return false
	}
	order := s.random.Perm(len(tally.nodes))
	duration := s.drawDuration(time.Second, reportTime)
	s.runFaultStep(delay, func() { tally.nodes[order[0]].isolate(duration) })
	s.runFaultStep(delay+duration, func() {
		tally.nodes[order[1]].wipeDisk(0)
		tally.nodes[order[2]].isolate(s.drawDuration(time.Second, s.schedule.ReportGrace+3*time.Second))
	})
	return true
}

// splitTallySlot replaces a node of the tally that keeps running without learning of it. Across the next report deadline,
// it and its successor each reach another part of the tally. An absent relay keeps the tally from proposing earlier.
//
// If keepsAddress is set, the successor gets the same address, which returns to the predecessor meanwhile. That needs a
// tally without other faults: a run that has not voted before would be a node with an old disk while a peer is away.
func (s *simulator) splitTallySlot(keepsAddress bool) bool {
	tally := s.collectors[0]
	delay := s.computeNextExpiry() - s.schedule.PublishTimeout - s.drawDuration(0, 2*time.Second) - s.now
	if tally.replicatedAt > -never || tally.membershipVersion > 0 || delay < rejoinTime || s.now+delay > s.faultHorizon || keepsAddress && len(s.listNodeIntervals(tally)) > 0 {
		return false
	}
	order := s.random.Perm(len(tally.nodes))
	splitAt := s.now + delay
	duration := delay + s.schedule.ReportGrace
	predecessor, itsPeer := tally.nodes[order[0]], tally.nodes[order[1]]
	s.relays[len(s.relays)-1].host.stop(delay, false)
	s.runFaultStep(delay-rejoinTime, func() {
		if tally.membershipVersion > 0 || tally.nodes[predecessor.slot] != predecessor {
			return
		}
		run := predecessor.process
		isFaultFree := !s.listNodeIntervals(tally).overlaps(anyEffect, -never, s.now)
		predecessor.isolate(rejoinTime)
		if !keepsAddress {
			predecessor.addSuccessor()
			return
		}
		predecessor.addSuccessorAtSameAddress(false, s.drawDuration(0, 3*time.Second))
		s.runFaultStep(rejoinTime, func() {
			if isFaultFree && predecessor.process == run {
				predecessor.holdAddress(s.schedule.ReportGrace, unavailable)
			}
		})
	})
	s.addPartition(duration, func(caller, callee *host, _ bool) bool {
		isSplitOff := func(h *host) bool { return h == predecessor || h == itsPeer }
		return s.now >= splitAt && caller.collector == tally && callee.collector == tally && isSplitOff(caller) != isSplitOff(callee)
	})
	for _, h := range tally.nodes {
		h.addInterval(unavailable, splitAt, splitAt+s.schedule.ReportGrace)
	}
	return true
}
