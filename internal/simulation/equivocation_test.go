package simulation

import (
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

const equivocationDuration = 12 * time.Second

// equivocator has the tally's key, and offers two proposals for one round to the keepers' nodes.
type equivocator struct {
	*process
	round     *observedRound
	proposals [2]*protocol.Proposal
	// votes holds the votes that it has obtained for each proposal.
	votes [2][]protocol.Signature
	until time.Duration
	// chooseProposal returns the index of the next proposal to offer, and onVote runs for each new vote of keeper 0.
	chooseProposal func() int
	onVote         func()
}

// planEquivocation takes over from the tally when its first proposal leaves it.
func (s *simulator) planEquivocation() {
	s.setHorizon(1)
	s.faultHorizon += s.schedule.RoundDuration
	s.onProposal = func(round *observedRound, proposal *protocol.Proposal) {
		s.onProposal = nil
		s.statistics["faults"]++
		tally := s.collectors[0]
		h := s.addNode(tally, 0, tally.nodes[0].settings)
		h.process = newProcess(h)
		other := *proposal
		other.Deadline++
		round.SignProposal(tally.key, &other)
		e := &equivocator{process: h.process, round: round, proposals: [2]*protocol.Proposal{proposal, &other}, until: s.now + equivocationDuration}
		e.chooseProposal = func() int { return s.random.IntN(2) }
		e.onVote = func() {}
		s.addNetworkInterval(tallyDuplicated, e.until)
		s.addPartition(s.drawDuration(time.Second, equivocationDuration), func(caller, callee *host, _ bool) bool {
			return caller != h && (caller.collector == tally) != (callee.collector == tally)
		})
		s.runAfter(0, e.begin)
	}
}

func (e *equivocator) begin() {
	s := e.simulator
	first := e.simulator.collectors[1]
	switch variant := s.random.IntN(4); {
	case len(first.nodes) > 1 && variant == 0:
		e.planSecondMajority(first)
	case len(first.nodes) > 1 && variant == 1:
		e.planPredecessorVote(first)
		return
	case len(first.nodes) > 1 && variant == 2:
		e.planLoneBallot(first)
	default:
		if s.drawChance(0.5) {
			for _, h := range first.nodes {
				e.offerProposal(h)
			}
		}
		e.planNodeFaults(first)
	}
	e.offerRepeatedly()
}

// planNodeFaults lets any nodes of keeper 0 fail while the proposals are on offer.
func (e *equivocator) planNodeFaults(keeper *collector) {
	s := e.simulator
	for range s.random.IntN(6) {
		s.runFaultStep(s.drawDuration(0, drawElement(s, []time.Duration{100 * time.Millisecond, equivocationDuration / 2})), func() {
			kinds := drawElement(s, []map[string]func(*host){availabilityFaults, diskFaults})
			s.statistics["faults"]++
			kinds[drawElement(s, slices.Sorted(maps.Keys(kinds)))](drawElement(s, keeper.nodes))
		})
	}
}

// planSecondMajority keeps one node of keeper 0 from the first ballot. Once the other two have voted, it hides one of them
// and gives the other's slot to an empty node, which can then reach only the node that still has its share.
func (e *equivocator) planSecondMajority(keeper *collector) {
	s := e.simulator
	order := s.random.Perm(len(keeper.nodes))
	isolated, hidden, replaced := keeper.nodes[order[0]], keeper.nodes[order[1]], keeper.nodes[order[2]]
	blocked := []*host{isolated}
	s.addPartition(equivocationDuration, func(caller, callee *host, _ bool) bool {
		return caller != callee && (slices.Contains(blocked, caller) || slices.Contains(blocked, callee))
	})
	for _, h := range keeper.nodes {
		h.addInterval(unavailable, s.now, e.until)
	}
	e.chooseProposal = func() int { return 0 }
	e.onVote = func() {
		e.chooseProposal = func() int { return 1 }
		e.onVote = func() {}
		s.statistics["second majorities attempted"]++
		s.writeLog(e.name, "hides %s, and lets %s return", hidden.name, isolated.name)
		blocked = []*host{hidden, replaced}
		drawElement(s, []func(){replaced.replace, replaced.revertState, func() { replaced.wipeDisk(0) }})()
		if keeper.nodes[replaced.slot] == replaced {
			blocked = blocked[:1]
		}
	}
}

// planLoneBallot isolates the first node of keeper 0 that sends a ballot. Its siblings restart without the agreements
// that they have stored, and are offered the other proposal.
func (e *equivocator) planLoneBallot(keeper *collector) {
	s := e.simulator
	e.chooseProposal = func() int { return 0 }
	s.callHooks = append(s.callHooks, func(c *call, _ protocol.Message) (isDone bool) {
		if request, isReplica := c.request.(*protocol.ReplicaRequest); !isReplica || request.Ballot == nil || c.caller.collector != keeper {
			return false
		}
		s.statistics["lone ballots attempted"]++
		e.chooseProposal = func() int { return 1 }
		c.caller.isolate(equivocationDuration / 2)
		s.runFaultStep(0, func() {
			for _, h := range keeper.nodes {
				if h != c.caller.host {
					h.stop(time.Second/2, false)
					image := maps.Clone(h.disk.image)
					delete(image, "agreements/"+e.round.ID.String())
					for _, name := range image.listNames(keyDirectory) {
						image[name] = file{nodetest.RemoveGrants(image[name][0])}
					}
					h.replaceDisk(image, stateReverted)
				}
			}
		})
		return true
	})
}

// planPredecessorVote replaces a node of keeper 0 that keeps running without learning of it. Once the successor has had time
// to join, each of the two can reach another sibling, and is offered another proposal.
func (e *equivocator) planPredecessorVote(keeper *collector) {
	s := e.simulator
	order := s.random.Perm(len(keeper.nodes))
	predecessor := keeper.nodes[order[0]]
	itsSibling := keeper.nodes[order[1]]
	splitAt := s.now + rejoinTime
	s.addPartition(equivocationDuration, func(caller, callee *host, _ bool) bool {
		isSplitOff := func(h *host) bool { return h == predecessor || h == itsSibling && s.now >= splitAt }
		isTallyCall := caller.role == tallyRole && callee.collector == keeper || callee.role == tallyRole && caller.collector == keeper
		return caller != e.host && (isSplitOff(caller) != isSplitOff(callee) || isTallyCall || s.now < splitAt+2*maxLatency && isSplitOff(caller))
	})
	for _, h := range keeper.nodes {
		h.addInterval(unavailable, s.now, e.until)
	}
	predecessor.addSuccessor()
	s.runFaultStep(rejoinTime, func() {
		s.statistics["votes of predecessors attempted"]++
		for index, h := range []*host{predecessor, keeper.nodes[predecessor.slot]} {
			e.chooseProposal = func() int { return index }
			e.offerProposal(h)
		}
		e.chooseProposal = func() int { return s.random.IntN(2) }
		s.runAfter(time.Second, e.offerRepeatedly)
	})
}

func (e *equivocator) offerRepeatedly() {
	s := e.simulator
	if s.now < e.until {
		keeper := drawElement(s, []*collector{s.collectors[1], s.collectors[1], drawElement(s, s.collectors[1:])})
		e.offerProposal(drawElement(s, keeper.hosts))
		s.runAfter(s.drawDuration(0, 300*time.Millisecond), e.offerRepeatedly)
	}
}

func (e *equivocator) offerProposal(h *host) {
	index := e.chooseProposal()
	round := e.round
	proposal := e.proposals[index]
	request := &protocol.AdvanceRequest{
		Inventory:    protocol.Inventory{Times: round.Times, Revision: round.Revision, Descriptor: round.Digest, HasRoster: true, Proposal: proposal.ComputeDigest()},
		Evidence:     protocol.Evidence{Round: round.ID, Descriptor: &round.Signed, Proposal: proposal, Votes: e.votes[index]},
		NeedsRelease: true,
	}
	e.callHost(h, request, equivocationDuration, func(message protocol.Message, _ error) {
		response, isAdvance := message.(*protocol.AdvanceResponse)
		if !isAdvance || response.Inventory.Proposal != request.Inventory.Proposal {
			return
		}
		known := protocol.CollectSigners(e.votes[index])
		if protocol.CollectSigners(response.Evidence.Votes)&^known != 0 {
			e.votes[index] = response.Evidence.Votes
			if known == 0 {
				e.onVote()
			}
		}
	})
}
