package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Node 0 has only the record beside its share to tell the replaced process from its successor.
func TestReplacedProcessGetsNoMajority(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	replaced := c.nodes[2]
	oldState := c.nodes[0].state.Clone()
	replaced.isPaused = true
	c.startNode(2, newDisk())
	c.runFor(recoveryTime)
	c.nodes[1].isPaused, c.nodes[2].isPaused, replaced.isPaused = true, true, false
	c.restartNode(0, disk{oldState, c.nodes[0].keys})
	replaced.Handle(c.Generations[0].Tally.PublicKey, c.buildAdvance(c.buildProposal(7), 0), func(protocol.Message) {})
	c.runFor(recoveryTime)
	for _, p := range []*process{replaced, c.nodes[0]} {
		if p.GetLedger().Get(roundID).Inventory.Votes != 0 {
			t.Fatalf("node %d has a vote for the ballot of the replaced process", p.slot)
		}
	}
	c.nodes[1].isPaused, c.nodes[2].isPaused = false, false
	c.runFor(recoveryTime)
	c.nodes[1].isStopped = true
	c.requireRelease(2, c.buildProposal())
}

// Only the tally has the abort vote, and only node 0 remembers its acceptance.
func TestSuccessorOfAbortingNodeSupportsNoRelease(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	proposal := c.buildProposal()
	nodetest.RequireRefusal(t, c.sendRequest(0, c.buildAdvance(proposal, 0)), "")
	c.setIsolated(1, true)
	c.sendRequest(1, c.buildAdvance(proposal, allKeepers))
	abort := c.buildAdvance(nil, 0)
	abort.Evidence.Aborts = c.SignAborts(c.round.Scope, 0b100)
	c.startRequest(c.nodes[2], abort, func(protocol.Message) {})
	for c.getAbortCause(2) == "" {
		// Node 0 learns of the other keeper's abort from the request for its acceptance, and takes no step of its own.
		c.nodes[0].isPaused = c.nodes[0].GetLedger().Get(roundID).Inventory.Aborts != 0
		if c.runTasks(1) {
			t.Fatal("node 2 has not aborted")
		}
	}
	c.restartNode(2, newDisk())
	c.restartNode(0, c.nodes[0].disk)
	c.setIsolated(1, false)
	c.sendRequest(0, c.buildAdvance(proposal, allKeepers))
	c.runFor(recoveryTime)
	for slot := range nodeCount {
		if response, isAdvance := c.sendRequest(slot, c.buildAdvance(proposal, allKeepers)).(*protocol.AdvanceResponse); isAdvance && response.Release != nil {
			t.Errorf("node %d releases after the keeper's abort vote", slot)
		}
	}
}

func TestOneNodeAloneSignsNoDescriptor(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.describeRound(0)
	c.nodes[1].isStopped, c.nodes[2].isStopped = true, true
	draft := protocol.SignedDescriptor{Body: c.round.Signed.Body, Signatures: c.round.Signed.Signatures[:1]}
	nodetest.RequireRefusal(t, c.sendRequest(0, &protocol.DescribeRequest{Draft: draft}), "no other node consents")
}

func TestOnlySiblingsGetShares(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	request := &protocol.ReplicaRequest{Times: c.round.Times, Sender: protocol.ReplicaState{Placement: protocol.Placement{Slot: 1}}, Poll: new(protocol.ReplicaPoll)}
	nodetest.RequireRefusal(t, c.sendRequest(0, request), "not that of this keeper")
}
