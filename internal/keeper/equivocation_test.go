package keeper_test

import (
	"flag"
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

var scheduleCount = flag.Int("schedules", 100, "base number of random schedules per test")

// schedule is a cluster under random faults, whose tally asks each process for something else.
type schedule struct {
	*cluster
	proposals []*protocol.Proposal
	chains    []*protocol.PartsRequest
	// heldChains, votes and sums collect what any process has answered.
	heldChains map[int]bool
	votes      map[codec.Digest]bool
	sums       map[string]bool
	hasAborted bool
}

func (s *schedule) sendRandomRequest() {
	p := s.processes[s.random.IntN(len(s.processes))]
	index := s.random.IntN(len(s.proposals))
	var request protocol.Message = s.chains[index]
	switch choice := s.random.IntN(20); {
	case choice < 3:
		request = s.buildAdvance(s.proposals[index], allKeepers)
	case choice < 4:
		advance := s.buildAdvance(nil, 0)
		if s.random.IntN(3) == 0 {
			advance.Evidence.Aborts = s.SignAborts(s.round.Scope, 0b100)
		}
		request = advance
	}
	s.startRequest(p, request, func(answer protocol.Message) {
		if isHeld(answer) {
			s.heldChains[index] = true
		} else if response, isAdvance := answer.(*protocol.AdvanceResponse); isAdvance && response.Release != nil {
			s.sums[string(response.Release.MaskSum)] = true
		}
	})
}

// injectFault fails a process or a link, or heals the links.
func (s *schedule) injectFault() {
	slot, other := s.random.IntN(nodeCount), s.random.IntN(nodeCount)
	switch s.random.IntN(8) {
	case 0:
		s.restartNode(slot, s.nodes[slot].disk)
	case 1:
		s.nodes[slot].roundKeys.DropWorkers()
	case 2:
		p := s.processes[s.random.IntN(len(s.processes))]
		p.isPaused = !p.isPaused
	case 3, 4:
		s.isCut[slot][other] = true
	case 5:
		s.setIsolated(slot, true)
	default:
		s.isCut = [nodeCount][nodeCount]bool{}
	}
}

func (s *schedule) recordSignatures() {
	for _, p := range s.processes {
		if entry := p.GetLedger().Get(roundID); entry != nil {
			if entry.Inventory.Votes.Has(0) {
				s.votes[entry.Inventory.Proposal] = true
			}
			s.hasAborted = s.hasAborted || entry.Inventory.Aborts.Has(0)
		}
	}
}

// One slot loses its disk again and again, and its replaced processes keep running and get requests.
func TestNodesNeverContradictEachOther(t *testing.T) {
	outcomes := map[string]int{}
	// An abort after a vote has a probability of 4%, so fewer schedules would miss its required rate by chance.
	const repetitionCount = 4
	for seed := range uint64(repetitionCount * *scheduleCount) {
		s := &schedule{cluster: newCluster(t, seed, nodeCount), heldChains: map[int]bool{}, votes: map[codec.Digest]bool{}, sums: map[string]bool{}}
		s.describeRound(0)
		s.now = s.now.Add(s.round.Times.GetExpiryTime().Sub(s.now) - 20*clockTick)
		s.runFor(clockTick)
		// The last relay is in no proposal, and has two chains.
		for _, contribution := range s.contributions[:nodetest.RelayCount-1] {
			s.sendRequest(0, s.buildPartsRequest(contribution))
		}
		for deadline := range int64(2) {
			proposal := s.buildProposal(nodetest.RelayCount - 1)
			proposal.Deadline = deadline
			s.SignWithConsents(s.round, proposal, allRelays)
			s.proposals = append(s.proposals, proposal)
			s.chains = append(s.chains, s.buildPartsRequest(nodetest.BuildContribution(t, s.round, nodetest.RelayCount-1, 1)))
		}
		wipedSlot := s.random.IntN(nodeCount)
		for range 150 {
			switch choice := s.random.IntN(40); {
			case choice < 8:
				s.sendRandomRequest()
			case choice < 16:
				s.injectFault()
			case choice < 18:
				s.nodes[wipedSlot].isStopped = choice == 16
				s.startNode(wipedSlot, newDisk())
			case choice < 24:
				s.advanceClock()
			}
			for range s.random.IntN(40) {
				s.runTasks(1)
				s.recordSignatures()
			}
		}
		if len(s.heldChains) > 1 || len(s.votes) > 1 || len(s.sums) > 1 || len(s.sums) > 0 && s.hasAborted {
			t.Fatalf("seed %d: %d chains are held, %d votes signed and %d sums released; hasAborted is %t", seed, len(s.heldChains), len(s.votes), len(s.sums), s.hasAborted)
		}
		outcomes[fmt.Sprintf("%d chains, %d votes, %d sums, abort %t", len(s.heldChains), len(s.votes), len(s.sums), s.hasAborted)]++
	}
	if t.Log(outcomes); min(outcomes["1 chains, 1 votes, 1 sums, abort false"], outcomes["1 chains, 1 votes, 0 sums, abort true"]) < repetitionCount {
		t.Errorf("fewer than %d schedules have a release, or an abort after a vote: %v", repetitionCount, outcomes)
	}
}
