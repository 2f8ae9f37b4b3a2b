package keeper_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// newEscrowCluster returns an enrolled cluster at the round's start, whose node 2 has been stopped since before the key existed.
func newEscrowCluster(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, seed, nodeCount)
	c.nodes[2].isStopped = true
	c.describeRound(0)
	c.enrollRelays(0)
	c.runFor(roundID.Time().Sub(c.now))
	return c
}

func (c *cluster) requireNoKey() {
	c.t.Helper()
	if c.canRebuildKey(0, 1, 2) {
		c.t.Error("the three disks give a key after the vote")
	}
}

func TestKeyCreatedWithoutOneNodeSurvivesLossOfAnother(t *testing.T) {
	for name, prepare := range map[string]func(c *cluster, holder int){
		"runs":            func(*cluster, int) {},
		"restarts":        func(c *cluster, holder int) { c.restartNode(holder, c.nodes[holder].disk) },
		"loses its state": func(c *cluster, holder int) { c.restartNode(holder, disk{nodetest.NewStore(), c.nodes[holder].keys}) },
		"has cast a ballot": func(c *cluster, holder int) {
			c.castLoneBallot(holder, c.buildProposal())
			c.isCut = [nodeCount][nodeCount]bool{}
			c.restartNode(holder, c.nodes[holder].disk)
		},
	} {
		for holder := range 2 {
			t.Run(fmt.Sprintf("node %d %s", holder, name), func(t *testing.T) {
				c := newEscrowCluster(t, 1)
				prepare(c, holder)
				c.nodes[1-holder].isStopped = true
				c.startNode(2, c.nodes[2].disk)
				c.sendRequest(2, c.buildAdvance(nil, 0))
				c.runFor(recoveryTime)
				c.requireRelease(2*holder, c.buildProposal())
				c.requireNoKey()
			})
		}
	}
}

func TestEscrowSurvivesAWipedSiblingAndRestartsAfterAnyTask(t *testing.T) {
	for seed := range uint64(60) {
		c := newEscrowCluster(t, seed)
		c.nodes[1].isStopped = true
		if seed%2 == 0 {
			c.startNode(1, newDisk())
		}
		for range 3 {
			c.restartNode(2, c.nodes[2].disk)
			c.advanceClock()
			c.runTasks(c.random.IntN(60))
		}
		c.restartNode(0, c.nodes[0].disk)
		c.restartNode(2, c.nodes[2].disk)
		c.runFor(recoveryTime)
		c.nodes[1].isStopped = true
		c.requireRelease(2, c.buildProposal())
		c.requireNoKey()
	}
}

func TestNodeThatStopsBetweenProbeAndOfferGetsItsShare(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.startRequest(c.nodes[0], c.buildKeyRequest(), func(protocol.Message) {})
	for len(c.listKeyFiles(0)) == 0 {
		c.runTasks(1)
	}
	c.nodes[2].isStopped = true
	c.runUntilIdle()
	c.describeRound(0)
	c.enrollRelays(0)
	c.nodes[0].isStopped = true
	c.startNode(2, c.nodes[2].disk)
	c.runFor(roundID.Time().Sub(c.now))
	c.requireRelease(2, c.buildProposal())
	c.requireNoKey()
}

// Node 1 returns to what its disk held just after the write of its share.
func TestNodeThatCrashesAfterStoringItsShareHasTheEscrow(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.nodes[2].isStopped = true
	var crashed disk
	c.wrapKeys = func(store node.Store) node.Store {
		return observedStore{store, func(name string) {
			if crashed.keys == nil && strings.HasPrefix(name, nodetest.KeyDirectory+"/") {
				crashed = disk{c.nodes[1].state.Clone(), c.nodes[1].keys.Clone()}
			}
		}}
	}
	c.restartNode(1, c.nodes[1].disk)
	c.wrapKeys = nil
	c.runFor(2 * clockTick)
	c.requireKey(0)
	c.restartNode(1, crashed)
	c.runFor(2 * clockTick)
	c.describeRound(0)
	c.enrollRelays(0)
	c.nodes[0].isStopped = true
	c.startNode(2, c.nodes[2].disk)
	c.runFor(roundID.Time().Sub(c.now))
	c.requireRelease(2, c.buildProposal())
}

// Node 0 has never met the present disk of node 2.
func TestCreatorTakesTheEscrowKeyFromItsSibling(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.nodes[0].isStopped = true
	c.restartNode(2, newDisk())
	c.runFor(2 * clockTick)
	c.nodes[2].isStopped = true
	c.restartNode(1, c.nodes[1].disk)
	c.startNode(0, c.nodes[0].disk)
	c.runFor(2 * clockTick)
	c.describeRound(0)
	c.enrollRelays(0)
	c.nodes[1].isStopped = true
	c.startNode(2, c.nodes[2].disk)
	c.runFor(roundID.Time().Sub(c.now))
	c.requireRelease(2, c.buildProposal())
}

// The first ballot of node 2 erases the escrow key to which the later rounds' shares are sealed too.
func TestReturningNodeOpensEveryRoundBeforeItsFirstBallot(t *testing.T) {
	for seed := range uint64(10) {
		c := newEscrowCluster(t, seed)
		request := &protocol.RoundKeyRequest{Round: roundID + 60, Measurement: c.Measurement.ComputeDigest()}
		laterKey := nodetest.RequireAnswer[protocol.RoundKeyResponse](t, c.sendRequest(0, request)).PublicKey
		c.nodes[1].isStopped = true
		c.startNode(2, c.nodes[2].disk)
		for c.advanceClock(); !c.holdsShare(2, laterKey) && !c.holdsShare(2, c.round.RoundKeys[0]); {
			if c.runTasks(1) {
				c.advanceClock()
			}
		}
		if !c.holdsShare(2, laterKey) || !c.holdsShare(2, c.round.RoundKeys[0]) {
			t.Fatalf("seed %d: node 2 has opened only one of two rounds", seed)
		}
		// Node 2 stops at once, and a third key is created without it.
		c.nodes[2].isStopped = true
		c.startNode(1, c.nodes[1].disk)
		c.runFor(recoveryTime)
		request.Round += 60
		thirdKey := nodetest.RequireAnswer[protocol.RoundKeyResponse](t, c.sendRequest(1, request)).PublicKey
		c.nodes[1].isStopped = true
		// A start after the expiry of the first two rounds would erase these keys before any poll.
		firstRounds, err := c.nodes[2].roundKeys.ListEscrowKeys()
		assert.RequireNoError(t, err)
		for _, firstRound := range firstRounds {
			if firstRound <= roundID+60 {
				assert.RequireNoError(t, c.nodes[2].roundKeys.EraseEscrowKey(firstRound))
			}
		}
		c.startNode(2, c.nodes[2].disk)
		if c.runFor(recoveryTime); !c.holdsShare(2, thirdKey) {
			t.Errorf("seed %d: node 2 lacks its share of the third key", seed)
		}
	}
}

func TestReplacedNodeGetsNoShareFromTheEscrow(t *testing.T) {
	c := newEscrowCluster(t, 1)
	former := c.nodes[2].disk
	c.startNode(2, newDisk())
	c.runFor(recoveryTime)
	c.nodes[1].isStopped = true
	c.restartNode(2, former)
	if c.runFor(recoveryTime); len(c.listKeyFiles(2)) > 0 || c.canRebuildKey(0, 2) {
		t.Error("the former disk of slot 2 has a share, or gives the key together with node 0")
	}
}

// Its share file had the successors that the node has recorded.
func TestNodeOpensAnEscrowOnlyOnce(t *testing.T) {
	c := newEscrowCluster(t, 1)
	c.nodes[1].isStopped = true
	c.startNode(2, c.nodes[2].disk)
	c.runFor(recoveryTime)
	assert.RequireNoError(t, c.nodes[2].roundKeys.Erase(c.getKeyInfo(2).KeyID))
	c.restartNode(2, c.nodes[2].disk)
	if c.runFor(recoveryTime); len(c.listKeyFiles(2)) > 0 {
		t.Error("node 2 has a share again, although node 1 is down")
	}
}

// The tally offers both proposals to every process, while node 2 returns and any slot is replaced.
func TestEscrowGivesNoSecondVoteAndNoKeyAfterTheVote(t *testing.T) {
	voteCount := 0
	for seed := range uint64(*scheduleCount) / 2 {
		s := &schedule{cluster: newEscrowCluster(t, seed), votes: map[codec.Digest]bool{}, sums: map[string]bool{}, heldChains: map[int]bool{}}
		s.proposals = []*protocol.Proposal{s.buildProposal(), s.buildProposal(7)}
		s.chains = []*protocol.PartsRequest{s.buildPartsRequest(s.contributions[0]), s.buildPartsRequest(s.contributions[1])}
		replacedSlot := s.random.IntN(nodeCount)
		replacementStep := s.random.IntN(60)
		returnStep := s.random.IntN(40)
		disks := []disk{s.nodes[0].disk, s.nodes[1].disk, s.nodes[2].disk}
		for step := range 100 {
			if step == returnStep {
				s.startNode(2, disks[2])
			}
			if step == replacementStep {
				disks = append(disks, newDisk())
				s.startNode(replacedSlot, disks[nodeCount])
			}
			switch choice := s.random.IntN(10); {
			case choice < 4:
				s.sendRandomRequest()
			case choice < 6 && step >= returnStep:
				s.injectFault()
			case choice < 8:
				s.advanceClock()
			}
			for range s.random.IntN(40) {
				s.runTasks(1)
				s.recordSignatures()
			}
			if len(s.votes) > 0 && nodetest.CanRebuildKey(s.listSharesOnDisks(disks)...) {
				t.Fatalf("seed %d: the disks give the key after the vote", seed)
			}
		}
		if voteCount += len(s.votes); len(s.votes) > 1 || len(s.sums) > 0 && s.hasAborted {
			t.Fatalf("seed %d: %d votes are signed and %d sums released; hasAborted is %t", seed, len(s.votes), len(s.sums), s.hasAborted)
		}
	}
	if voteCount == 0 {
		t.Error("no schedule has a vote")
	}
}

func TestPollOmitsTheEscrowKeysThatItsSenderKnows(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	fetchKeys := func(known *protocol.EscrowKeySet) *protocol.EscrowKeySet {
		answer := c.sendAsSibling(0, &protocol.SyncRequest{EscrowKeys: known.ComputeDigest()})
		return nodetest.RequireAnswer[protocol.SyncResponse](t, answer).Keeper.EscrowKeys
	}
	keys := fetchKeys(nil)
	if keys == nil || fetchKeys(keys) != nil || fetchKeys(&protocol.EscrowKeySet{Incarnation: keys.Incarnation}) == nil {
		t.Error("expected the escrow keys in exactly the answers to the requests with another digest")
	}
}
