package keeper_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func TestHealthAfterVoteNamesAwaitedKeeper(t *testing.T) {
	f := newEnrolledFixture(t, 0)
	if progress := f.keeper.GetHealth().Rounds[0]; progress.EnrolledCount != nodetest.RelayCount {
		t.Errorf("progress before the vote is %+v, expected %d enrolled relays", progress, nodetest.RelayCount)
	}
	f.sendProposal(f.buildProposal(), 0)
	f.startKeeper(f.runtime.Now().Add(time.Second))
	absent := f.Generations[0].Keepers[2]
	f.runtime.RunUntilIdle(f.keeper, func(peer network.Collector, _ protocol.Message) protocol.Message {
		if peer.Equal(absent) {
			return nil
		}
		return &protocol.SyncResponse{Time: f.runtime.Now().UnixMilli()}
	})
	progress := f.keeper.GetHealth().Rounds[0]
	if !strings.HasSuffix(progress.Detail, "waiting for "+absent.Name) || progress.EnrolledCount != nodetest.RelayCount || progress.ReportedCount != nodetest.RelayCount {
		t.Errorf("progress after the vote is %+v, expected all relays and only %s", progress, absent.Name)
	}
}

// A keeper cannot tell whether the tally lacks reports.
func TestOverdueAdviceNamesTheRelaysUntilThereIsAProposal(t *testing.T) {
	f := newEnrolledFixture(t, 0)
	f.runFor(f.round.Measurement.Schedule.ReportGrace + time.Second)
	for _, hasProposal := range []bool{false, true} {
		if hasProposal {
			f.sendProposal(f.buildProposal(), 0)
		}
		problems := f.keeper.GetHealth().Problems
		index := slices.IndexFunc(problems, func(problem node.Problem) bool { return problem.Kind == node.RoundOverdue })
		if index < 0 || strings.Contains(problems[index].Action, "enough relays") == hasProposal {
			t.Errorf("hasProposal is %t, and the problems are %v", hasProposal, problems)
		}
	}
}

// The keeper is as after the restoring of a backup that precedes the approval of the roster in use.
func TestHealthAsksForMissingApproval(t *testing.T) {
	f := newScheduledFixture(t, 1)
	f.Roster = protocoltest.NewRoster(9)
	later := f.SignRound(t, f.DraftDescriptor(t, roundID+60))
	f.RoundKeys[f.index] = new(nodetest.RoundKeys)
	f.restartKeeper()
	f.sendEvidence(protocol.Evidence{Round: later.ID, Descriptor: &later.Signed})
	f.synchronize()
	health := f.keeper.GetHealth()
	if !hasProblem(health, node.ApprovalMissing) || !hasProblem(health, node.RoundKeyLost) {
		t.Fatalf("problems are %v, expected a missing approval and lost keys", health.Problems)
	}
	for _, problem := range health.Problems {
		if !strings.Contains(problem.Action, "kalcount approve FILE") || !strings.Contains(problem.Action, later.Roster.String()[:16]) {
			t.Errorf("the action for %s is %q, expected the approval of the roster", problem.Kind, problem.Action)
		}
	}
	f.settings.Rosters = append(f.settings.Rosters, node.ApproveRoster(f.Roster))
	if hasProblem(f.keeper.GetHealth(), node.ApprovalMissing) {
		t.Error("the problem persists after the approval")
	}
}

func TestHealthShowsNodeWithoutShare(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.isCut[0][2], c.isCut[2][0] = true, true
	c.restartNode(2, newDisk())
	c.runFor(recoveryTime)
	// Node 1 reaches both others.
	if health := c.nodes[1].GetHealth(); !hasProblem(health, node.RedundancyLost) || hasProblem(health, node.RoundKeyLost) {
		t.Errorf("problems are %v, expected lost redundancy and no lost key", health.Problems)
	}
	c.setIsolated(2, false)
	c.runFor(recoveryTime)
	for slot, p := range c.nodes {
		if problems := p.GetHealth().Problems; len(problems) > 0 {
			t.Errorf("node %d has problems %v after the join", slot, problems)
		}
	}
}

// Whenever a wiped node knows the round and reports no lost redundancy, a sibling can be lost.
func TestNodeWithoutProblemsCanReplaceAnother(t *testing.T) {
	for seed := range uint64(20) {
		c := newEnrolledCluster(t, seed)
		if seed%2 == 1 {
			nodetest.RequireRefusal(t, c.sendRequest(0, c.buildAdvance(c.buildProposal(), 0)), "")
		}
		c.restartNode(2, newDisk())
		assert.RequireNoError(t, c.nodes[2].GetLedger().Merge(&protocol.Evidence{Round: roundID, Descriptor: &c.round.Signed}))
		c.waitForRedundancy(2)
		c.nodes[0].isStopped = true
		c.runFor(recoveryTime)
		if seed%2 == 0 {
			c.enrollRelays(2)
		}
		c.requireRelease(2, c.buildProposal())
	}
}

func TestSiblingReportsLostRedundancyUntilNodeHasJoined(t *testing.T) {
	for seed := range uint64(20) {
		c := newEnrolledCluster(t, seed)
		c.nodes[2].isStopped = true
		c.runFor(recoveryTime)
		c.startNode(2, newDisk())
		assert.RequireNoError(t, c.nodes[2].GetLedger().Merge(&protocol.Evidence{Round: roundID, Descriptor: &c.round.Signed}))
		c.waitForRedundancy(0)
		if !c.canRebuildKey(1, 2) {
			t.Errorf("seed %d: node 0 reports no lost redundancy while node 2 has no share", seed)
		}
	}
}

// waitForRedundancy returns after the first task after which a slot reports no lost redundancy.
func (c *cluster) waitForRedundancy(slot int) {
	for timeout := c.now.Add(recoveryTime); hasProblem(c.nodes[slot].GetHealth(), node.RedundancyLost); {
		if c.runTasks(1) {
			c.advanceClock()
		}
		if c.now.After(timeout) {
			c.t.Fatalf("node %d reports lost redundancy for over %s", slot, recoveryTime)
		}
	}
}

// describeWithoutNode2 gives every node the descriptor of a key that node 2, which is one clockTick late, has yet to obtain.
func (c *cluster) describeWithoutNode2() {
	c.nodes[2].isPaused = true
	c.startRequest(c.nodes[0], c.buildKeyRequest(), func(protocol.Message) {})
	c.runFor(clockTick)
	c.round = c.draftRound(0)
	for _, p := range c.nodes {
		assert.RequireNoError(c.t, p.GetLedger().Merge(&protocol.Evidence{Round: roundID, Descriptor: &c.round.Signed}))
	}
	c.nodes[2].isPaused = false
}

// isRedundancyLostAfterAnyTask runs the tasks that are due.
func (c *cluster) isRedundancyLostAfterAnyTask() (isLost bool) {
	for isIdle := false; !isIdle; isIdle = c.runTasks(1) {
		isLost = isLost || slices.ContainsFunc(c.nodes[:], func(p *process) bool { return hasProblem(p.GetHealth(), node.RedundancyLost) })
	}
	return isLost
}

func TestJoiningANewRoundIsAProblemOnlyAfterARestart(t *testing.T) {
	for seed := range uint64(20) {
		c := newCluster(t, seed, nodeCount)
		hasRestarted := seed%2 == 1
		c.runFor(recoveryTime)
		if hasRestarted {
			c.restartNode(2, newDisk())
			c.runFor(clockTick)
		}
		c.describeWithoutNode2()
		if isLost := c.isRedundancyLostAfterAnyTask(); isLost != hasRestarted {
			t.Errorf("seed %d: lost redundancy is reported: %t, expected %t", seed, isLost, hasRestarted)
		}
	}
}

// Node 2 runs no Step after the description.
func TestNodeThatDoesNotJoinANewRoundIsReportedAfterTheTimeout(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.runFor(recoveryTime)
	c.describeWithoutNode2()
	c.nodes[2].isPaused = true
	c.runFor(c.nodes[2].GetLedger().GetTiming().SyncTimeout)
	problems := c.nodes[2].GetHealth().Problems
	if !slices.ContainsFunc(problems, func(problem node.Problem) bool { return strings.Contains(problem.Description, "has not joined") }) {
		t.Errorf("problems are %v, expected that node 2 has not joined", problems)
	}
}

// Node 2 answers the ledger's polls, and has yet to get its share.
func TestHealthDoesNotCreditAWipedSiblingWithItsPredecessorsShare(t *testing.T) {
	hasLostRedundancy := func(problem node.Problem) bool { return problem.Kind == node.RedundancyLost }
	for seed := range uint64(10) {
		c := newEnrolledCluster(t, seed)
		c.restartNode(2, newDisk())
		hasPolled := false
		c.nodes[0].GetLedger().PollSiblings(func(err error) { hasPolled = err == nil })
		for isIdle := false; !isIdle; isIdle = c.runTasks(1) {
			if hasPolled && len(c.listKeyFiles(2)) == 0 && !slices.ContainsFunc(c.nodes[0].GetHealth().Problems, hasLostRedundancy) {
				t.Fatalf("seed %d: node 0 reports no lost redundancy while node 2 has no share", seed)
			}
		}
		if c.runFor(recoveryTime); !hasPolled || slices.ContainsFunc(c.nodes[0].GetHealth().Problems, hasLostRedundancy) {
			t.Errorf("seed %d: hasPolled is %t, and the problems are %v, expected none after the join", seed, hasPolled, c.nodes[0].GetHealth().Problems)
		}
	}
}
