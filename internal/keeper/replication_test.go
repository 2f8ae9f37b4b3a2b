package keeper_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// recoveryTime allows for a poll's timeout and the few polls of a join.
const recoveryTime = 12 * clockTick

// nodeFaults affect one slot. oldState is a copy of its state directory from before the round's parts.
var nodeFaults = map[string]func(c *cluster, slot int, oldState *nodetest.Store){
	"destroyed": func(c *cluster, slot int, _ *nodetest.Store) { c.nodes[slot].isStopped = true },
	"paused":    func(c *cluster, slot int, _ *nodetest.Store) { c.nodes[slot].isPaused = true },
	"cut off":   func(c *cluster, slot int, _ *nodetest.Store) { c.setIsolated(slot, true) },
	"deaf": func(c *cluster, slot int, _ *nodetest.Store) {
		c.isCut[(slot+1)%3][slot], c.isCut[(slot+2)%3][slot] = true, true
	},
}

// recoverableFaults leave a running node in the slot.
var recoverableFaults = map[string]func(c *cluster, slot int, oldState *nodetest.Store){
	"restarted": func(c *cluster, slot int, _ *nodetest.Store) { c.restartNode(slot, c.nodes[slot].disk) },
	"wiped":     func(c *cluster, slot int, _ *nodetest.Store) { c.restartNode(slot, newDisk()) },
	"state deleted": func(c *cluster, slot int, _ *nodetest.Store) {
		c.restartNode(slot, disk{nodetest.NewStore(), c.nodes[slot].keys})
	},
	"keys deleted": func(c *cluster, slot int, _ *nodetest.Store) {
		c.restartNode(slot, disk{c.nodes[slot].state, nodetest.NewStore()})
	},
	"old state": func(c *cluster, slot int, old *nodetest.Store) { c.restartNode(slot, disk{old, c.nodes[slot].keys}) },
	"replaced":  func(c *cluster, slot int, _ *nodetest.Store) { c.startNode(slot, newDisk()) },
	"copy of another node": func(c *cluster, slot int, _ *nodetest.Store) {
		other := c.nodes[(slot+1)%3]
		c.restartNode(slot, disk{other.state.Clone(), other.keys.Clone()})
	},
}

// phases are the steps of a round, each of which goes through the given slot.
var phases = []func(c *cluster, slot int){
	(*cluster).describeRound,
	(*cluster).enrollRelays,
	func(c *cluster, slot int) {
		c.runFor(c.round.Times.GetEndTime().Sub(c.now))
		nodetest.RequireRefusal(c.t, c.sendRequest(slot, c.buildAdvance(c.buildProposal(), 0)), "")
	},
	func(c *cluster, slot int) { c.requireRelease(slot, c.buildProposal()) },
}

func TestRoundSurvivesLossOfOneNode(t *testing.T) {
	for name, fault := range nodeFaults {
		for faultPhase := range phases {
			t.Run(fmt.Sprintf("%s before phase %d", name, faultPhase), func(t *testing.T) {
				c := newCluster(t, 1, nodeCount)
				slot := 0
				for index, runPhase := range phases {
					if index == faultPhase {
						fault(c, 0, nil)
						c.runFor(recoveryTime)
						slot = 1 + index%2
					}
					runPhase(c, slot)
					if index < 2 && c.isKeyReportedLost(1, 2) {
						t.Errorf("the key is reported lost after phase %d", index)
					}
				}
				if c.canRebuildKey(0, 1, 2) {
					t.Error("the three disks hold the key after the vote")
				}
			})
		}
	}
}

func TestRoundSurvivesSecondLossAfterRecovery(t *testing.T) {
	for name, fault := range recoverableFaults {
		for faultPhase := range phases {
			t.Run(fmt.Sprintf("%s before phase %d", name, faultPhase), func(t *testing.T) {
				c := newCluster(t, 1, nodeCount)
				slot := 1
				oldState := c.nodes[0].state.Clone()
				for index, runPhase := range phases {
					if index == faultPhase {
						fault(c, 0, oldState)
						c.runFor(recoveryTime)
						c.nodes[1].isStopped = true
						slot = 0
						c.runFor(2 * clockTick)
					}
					runPhase(c, slot)
					if index == 0 && index < faultPhase {
						oldState = c.nodes[0].state.Clone()
					}
				}
			})
		}
	}
}

func TestOneDiskHoldsNoKey(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	for slot := range nodeCount {
		if c.canRebuildKey(slot) || !c.canRebuildKey(slot, (slot+1)%nodeCount) || len(c.nodes[slot].roundKeys.ListWholeKeys()) != 1 {
			t.Errorf("node %d does not hold exactly one share on disk and the key in memory", slot)
		}
	}
}

func TestAbsentNodeGetsShareLater(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.nodes[2].isStopped = true
	c.describeRound(0)
	c.enrollRelays(1)
	c.startNode(2, c.nodes[2].disk)
	c.runFor(roundID.Time().Sub(c.now))
	c.nodes[0].isStopped = true
	c.requireRelease(2, c.buildProposal())
}

func TestCrashedWorkerGetsKeyAgain(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.nodes[2].isStopped = true
	c.nodes[0].roundKeys.DropWorkers()
	c.nodes[1].roundKeys.DropWorkers()
	nodetest.RequireRefusal(t, c.sendRequest(0, c.buildAdvance(c.buildProposal(), 0)), "share of another node")
	c.runFor(2 * clockTick)
	c.requireRelease(0, c.buildProposal())
}

func TestCutOffNodeErasesKeyWhenItLearnsOfBallot(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.setIsolated(2, true)
	c.requireRelease(0, c.buildProposal())
	if answer := c.sendRequest(2, c.buildPartsRequest(c.contributions[0])); answer != nil || len(c.nodes[2].roundKeys.ListWholeKeys()) != 1 {
		t.Fatalf("the isolated node answers %v, expected no answer and the key in its memory", answer)
	}
	c.setIsolated(2, false)
	c.runFor(recoveryTime)
	if names, _ := c.nodes[2].keys.List(nodetest.KeyDirectory); len(names)+len(c.nodes[2].roundKeys.ListWholeKeys()) != 0 {
		t.Errorf("the node still holds its key, with files %q", names)
	}
}

func TestSingleBallotNeitherBlocksTheOthersNorGivesItsSum(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.castLoneBallot(0, c.buildProposal(7))
	c.loseAgreements(1, 2)
	c.setIsolated(0, true)
	if answer := c.sendRequest(0, c.buildAdvance(c.buildProposal(7), 0)); answer != nil {
		t.Fatalf("the isolated node answers %v", answer)
	}
	c.requireRelease(1, c.buildProposal())
	if ballots := c.listBallots(0, 1, 2); len(ballots) != nodeCount || nodetest.CanDecryptSum(ballots[0], ballots, c.listKeyFiles(0, 1, 2)...) {
		t.Errorf("the disks hold %d ballots, expected %d that do not give the sum for the other set", len(ballots), nodeCount)
	}
	c.setIsolated(0, false)
	c.runFor(recoveryTime)
	c.nodes[1].isStopped = true
	c.requireRelease(0, c.buildProposal())
}

func TestNodeThatExpiresAloneStillSupportsTheRelease(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.setIsolated(2, true)
	nodetest.RequireRefusal(t, c.sendRequest(0, c.buildAdvance(c.buildProposal(), 0)), "")
	c.runFor(c.round.Times.GetExpiryTime().Sub(c.now) + recoveryTime)
	c.restartNode(2, c.nodes[2].disk)
	c.nodes[0].isStopped = true
	c.setIsolated(2, false)
	c.runFor(recoveryTime)
	c.requireRelease(2, c.buildProposal())
}

func TestTwoNodesAbortAtExpiry(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.nodes[0].isStopped = true
	c.runFor(c.round.Times.GetExpiryTime().Sub(c.now) + 2*clockTick)
	if c.getAbortCause(1) != protocol.AbortExpired || c.canRebuildKey(0, 1, 2) {
		t.Errorf("abort cause is %q, expected %q and no key", c.getAbortCause(1), protocol.AbortExpired)
	}
}

func TestLostMajorityAbortsRound(t *testing.T) {
	for _, wipedSlots := range [][]int{{0, 1}, {0, 1, 2}} {
		c := newEnrolledCluster(t, 1)
		for _, slot := range wipedSlots {
			c.restartNode(slot, newDisk())
		}
		c.sendRequest(0, c.buildAdvance(nil, 0))
		c.runFor(recoveryTime)
		if !c.isKeyReportedLost(0, 1, 2) || !hasProblem(c.nodes[2].GetHealth(), node.RoundKeyLost) {
			t.Fatalf("the key is not reported lost without nodes %v", wipedSlots)
		}
		c.sendRequest(2, c.buildAdvance(nil, 0))
		if cause := c.getAbortCause(2); cause != protocol.AbortKeyLost {
			t.Errorf("abort cause is %q without nodes %v, expected %q", cause, wipedSlots, protocol.AbortKeyLost)
		}
		nodetest.RequireRefusal(t, c.sendRequest(1, &protocol.RoundKeyRequest{Round: roundID + 60, Measurement: c.Measurement.ComputeDigest()}), "")
	}
}

func hasProblem(health node.Health, kind node.ProblemKind) bool {
	return slices.ContainsFunc(health.Problems, func(problem node.Problem) bool { return problem.Kind == kind })
}

func TestWipedNodeNeedsBothSiblings(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	other := nodetest.BuildContribution(t, c.round, 0, 1)
	c.setIsolated(1, true)
	c.requireRelease(0, c.buildProposal())
	c.setIsolated(1, false)
	c.nodes[0].isStopped = true
	c.restartNode(2, newDisk())
	c.runFor(recoveryTime)
	for slot := 1; slot < nodeCount; slot++ {
		nodetest.RequireRefusal(t, c.sendRequest(slot, c.buildPartsRequest(other)), "round")
		nodetest.RequireRefusal(t, c.sendRequest(slot, c.buildAdvance(c.buildProposal(7), 0)), "round")
	}
	if c.canRebuildKey(1, 2) || c.isKeyReportedLost(1, 2) || c.getAbortCause(1) != "" || c.getAbortCause(2) != "" {
		t.Error("the wiped node has a share, or the keeper has given up while node 0 may return")
	}
}

func TestOldStateDoesNotHoldSecondChain(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.describeRound(0)
	oldState := c.nodes[0].state.Clone()
	c.setIsolated(2, true)
	c.enrollRelays(0)
	c.restartNode(0, disk{oldState, c.nodes[0].keys})
	c.setIsolated(2, false)
	second := c.buildPartsRequest(nodetest.BuildContribution(t, c.round, 0, 1))
	for range recoveryTime / clockTick {
		for _, slot := range []int{2, 0, 1} {
			c.startRequest(c.nodes[slot], second, func(answer protocol.Message) {
				if isHeld(answer) {
					t.Errorf("node %d holds a second chain", slot)
				}
			})
		}
		c.runFor(clockTick)
	}
	if !nodetest.RequireAnswer[protocol.PartsResponse](t, c.sendRequest(0, second)).Tags[0].IsConflict {
		t.Error("the second chain is not refused as a conflict")
	}
	c.requireRelease(2, c.buildProposal())
}

func TestGrowthLeavesDescribedRoundOnOneNode(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.setAddressCount(2)
	c.startNode(1, newDisk())
	c.runFor(recoveryTime)
	nodetest.RequireRefusal(t, c.sendRequest(1, c.buildKeyRequest()), "fewer than three nodes")
	c.describeRound(0)
	c.setAddressCount(nodeCount)
	c.startNode(2, newDisk())
	c.runFor(recoveryTime)
	c.enrollRelays(0)
	c.runFor(roundID.Time().Sub(c.now))
	for slot := 1; slot < nodeCount; slot++ {
		nodetest.RequireRefusal(t, c.sendRequest(slot, c.buildAdvance(c.buildProposal(7), 0)), "has not joined")
		if health := c.nodes[slot].GetHealth(); len(health.Problems) > 0 || c.isKeyReportedLost(slot) {
			t.Errorf("node %d has problems %v, or reports the key lost", slot, health.Problems)
		}
	}
	nodetest.RequireRefusal(t, c.sendRequest(2, &protocol.RoundKeyRequest{Round: roundID + 60, Measurement: c.Measurement.ComputeDigest()}), "")
	if !c.canRebuildKey(1, 2) {
		t.Error("the next round's key is not split")
	}
	c.setIsolated(0, true)
	c.runFor(time.Minute)
	c.requireRelease(0, c.buildProposal())
}

func TestFirstSplitRoundOutlastsTheLastWholeKey(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.describeRound(0)
	c.setAddressCount(nodeCount)
	c.startNode(1, newDisk())
	c.startNode(2, newDisk())
	c.runFor(roundID.Time().Add(time.Minute).Sub(c.now))
	published := c.BuildPublication(t, roundID, protocoltest.Outcome{})
	evidence := &protocol.Evidence{Round: roundID, Result: published.Encoded, Receipts: published.Summary.Receipts}
	assert.RequireNoError(t, c.nodes[0].GetLedger().Merge(evidence))
	c.runFor(recoveryTime)
	for slot := range nodeCount {
		status := nodetest.RequireAnswer[protocol.SyncResponse](t, c.sendRequest(slot, new(protocol.SyncRequest))).Keeper
		if status.FirstSplitRound != roundID+1 || len(status.RoundKeys) > 0 {
			t.Errorf("node %d announces round %d and has %d keys, expected %d and none", slot, status.FirstSplitRound, len(status.RoundKeys), roundID+1)
		}
	}
}
