package ledger_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func (c *cluster) publishRound(id protocol.RoundID) {
	published := c.peers.BuildPublication(c.t, id, protocoltest.Outcome{})
	assert.RequireNoError(c.t, c.nodes[0].Merge(&protocol.Evidence{Round: id, Result: published.Encoded, Receipts: published.Summary.Receipts}))
	c.runFor(5 * time.Second)
}

// describeLaterRound gives n a round of the successor, which can mark an unknown period.
func (c *cluster) describeLaterRound(n *clusterNode) {
	round := c.peers.BuildRound(c.t, roundID+600)
	assert.RequireNoError(c.t, n.Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed}))
}

// rekeyCollectors appends a successor in which the last count collectors have new keys and addresses.
func (c *cluster) rekeyCollectors(count int) *network.Generation {
	return c.appendSuccessor(func(g *network.Generation) {
		for _, collector := range []*network.Collector{&g.Tally, &g.Keepers[0], &g.Keepers[1], &g.Keepers[2]}[4-count:] {
			key := protocoltest.NewKey("new " + collector.Name)
			collector.PublicKey = key.Public()
			collector.Address = "new " + collector.Address
			c.peers.Keys[key.Public()] = key
		}
	})
}

func TestCollectorsWithoutHistoryDoNotEndEachOthersCatchUp(t *testing.T) {
	const publishedID = roundID - 600
	c := newCluster(t, 1)
	c.publishRound(publishedID)
	collectors := c.peers.Generations[0].ListCollectors()
	holder := c.findNode(collectors[3].Address)
	holder.isDown = true
	expectError := func(expected error) {
		t.Helper()
		c.runFor(5 * time.Second)
		for _, n := range c.nodes {
			if _, err := n.ReadResult(publishedID); n != holder && !errors.Is(err, expected) {
				t.Errorf("%s returns the error %v, expected %v", n.address, err, expected)
			}
		}
	}
	for _, collector := range collectors[:3] {
		c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	expectError(ledger.ErrCatchingUp)
	// A later descriptor and a restart do not end that state.
	assert.RequireNoError(t, c.findNode(collectors[0].Address).Merge(&protocol.Evidence{Round: roundID + 60, Descriptor: &c.peers.BuildRound(t, roundID+60).Signed}))
	c.runFor(5 * time.Second)
	for _, collector := range collectors[:3] {
		c.startNode(collector, 0, c.peers.BuildSettings(), c.findNode(collector.Address).store)
	}
	expectError(ledger.ErrCatchingUp)
	holder.isDown = false
	expectError(nil)

	holder.isDown = true
	for _, collector := range collectors[:3] {
		c.startNode(collector, 0, c.peers.BuildSettings(), c.findNode(collector.Address).store)
	}
	c.runFor(5 * time.Second)
	if _, err := c.findNode(collectors[0].Address).ListRounds(); err != nil {
		t.Errorf("after a restart with the history, a read quorum gives the error %v", err)
	}
}

func TestNewCollectorsFetchTheHistoryAfterTheirGenerationHasStarted(t *testing.T) {
	const publishedID = roundID - 600
	c := newCluster(t, 1)
	successor := c.rekeyCollectors(4)
	c.publishRound(publishedID)
	c.runFor(time.Minute)
	for _, collector := range successor.ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	for _, expected := range []error{ledger.ErrCatchingUp, nil} {
		for _, collector := range c.peers.Generations[0].ListCollectors() {
			c.findNode(collector.Address).isDown = expected != nil
		}
		c.runFor(5 * time.Second)
		for _, collector := range successor.ListCollectors() {
			if _, err := c.findNode(collector.Address).ReadResult(publishedID); !errors.Is(err, expected) {
				t.Errorf("%s returns the error %v for a round of the previous generation, expected %v", collector.Address, err, expected)
			}
			if rounds, err := c.findNode(collector.Address).ListRounds(); !errors.Is(err, expected) {
				t.Errorf("%s lists %d rounds with the error %v, expected %v", collector.Address, len(rounds), err, expected)
			}
		}
	}
}

func TestWipedNodeAwaitsItsSiblingsIfNoOtherCollectorHasTheHistory(t *testing.T) {
	const publishedID = roundID - 600
	c := newCluster(t, 3)
	c.publishRound(publishedID)
	siblings := []*clusterNode{c.findNode("tally/1"), c.findNode("tally/2")}
	for _, collector := range c.peers.Generations[0].ListCollectors() {
		for slot, address := range collector.ListAddresses() {
			if !slices.Contains(siblings, c.findNode(address)) {
				c.startNode(collector.WithAddress(address), slot, c.peers.BuildSettings(), nodetest.NewStore())
			}
		}
	}
	for _, expected := range []error{ledger.ErrCatchingUp, nil} {
		siblings[0].isDown, siblings[1].isDown = expected != nil, expected != nil
		c.runFor(5 * time.Second)
		wiped := c.findNode("tally/0")
		if _, err := wiped.ReadResult(publishedID); !errors.Is(err, expected) || wiped.HasHistoryAfter(0) != (expected == nil) {
			t.Errorf("the error is %v, expected %v, and HasHistoryAfter is %t", err, expected, wiped.HasHistoryAfter(0))
		}
	}
}

func TestCollectorsThatAllLackTheHistoryAwaitNoDepartedOneForever(t *testing.T) {
	for name, test := range map[string]struct {
		rekeyedCount int
		hasRound     bool
	}{"one keeper re-keyed before the first round": {1, false}, "restored after every collector was re-keyed": {4, true}} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			successor := c.rekeyCollectors(test.rekeyedCount)
			if test.hasRound {
				c.publishRound(roundID - 600)
			}
			c.runFor(time.Minute)
			for _, collector := range successor.ListCollectors() {
				c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
			}
			if test.hasRound {
				c.runFor(5 * time.Second)
			}
			stores := map[string]node.Store{}
			for _, n := range c.nodes {
				stores[n.address] = n.store
				n.isDown = true
			}
			for _, collector := range successor.ListCollectors() {
				assert.RequireNoError(t, ledger.MarkRestored(stores[collector.Address]))
				c.startNode(collector, 0, c.peers.BuildSettings(), stores[collector.Address])
			}
			c.runFor(5 * time.Second)
			c.findNode(successor.Keepers[2].Address).isDown = true
			restarted := c.startNode(successor.Tally, 0, c.peers.BuildSettings(), stores[successor.Tally.Address])
			c.runFor(5 * time.Second)
			c.describeLaterRound(restarted)
			_, err := restarted.ListRounds()
			assert.RequireNoError(t, err)
		})
	}
}

func TestRoundThatOnlyAStoppedDepartedCollectorHasIsNotDenied(t *testing.T) {
	const publishedID = roundID - 600
	c := newCluster(t, 1)
	successor := c.rekeyCollectors(1)
	c.publishRound(publishedID)
	c.runFor(time.Minute)
	c.findNode("keeper-2/0").isDown = true
	for _, collector := range successor.ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	for restartCount := range 2 {
		c.restartLatestGeneration()
		if _, err := c.findNode("tally/0").ReadResult(publishedID); !errors.Is(err, ledger.ErrCatchingUp) {
			t.Errorf("after %d restarts, a published round gives the error %v, expected ErrCatchingUp", restartCount, err)
		}
	}
}

func TestCollectorsWithoutHistoryMaySignTheFirstRoundOfASuccessor(t *testing.T) {
	c := newCluster(t, 1)
	successor := c.rekeyCollectors(1)
	c.findNode("keeper-2/0").isDown = true
	collectors := successor.ListCollectors()
	for index, collector := range collectors {
		c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
		c.findNode(collector.Address).isDown = index == len(collectors)-1
	}
	for _, expected := range []bool{false, true} {
		c.findNode(successor.Keepers[2].Address).isDown = !expected
		c.runFor(5 * time.Second)
		tally := c.findNode("tally/0")
		if tally.HasHistoryAfter(0) != expected || tally.IsReadable() || c.now.Unix() >= successor.Start {
			t.Errorf("HasHistoryAfter is %t and IsReadable is %t, expected %t and false before the start", tally.HasHistoryAfter(0), tally.IsReadable(), expected)
		}
	}
}

// The tally's disk is reverted to before a round that only keeper 2 still has.
func TestPeersWithoutHistoryDoNotEndTheReplayOfApprovals(t *testing.T) {
	const missedID = roundID - 600
	c := newCluster(t, 1)
	generation := c.peers.Generations[0]
	assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: missedID - 600, Descriptor: &c.peers.BuildRound(t, missedID-600).Signed}))
	c.runFor(5 * time.Second)
	oldStore := c.findNode("tally/0").store.(*nodetest.Store).Clone()
	c.publishRound(missedID)
	reverted := c.startNode(generation.Tally, 0, c.peers.BuildSettings(), oldStore)
	for _, keeper := range generation.Keepers[:2] {
		c.startNode(keeper, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	for _, isHolderDown := range []bool{true, false} {
		c.findNode("keeper-2/0").isDown = isHolderDown
		c.runFor(5 * time.Second)
		if hasHistory := reverted.HasHistoryAfter(missedID - 600); hasHistory == isHolderDown || (protocol.RoundID(reverted.GetProgress().Descriptor) == missedID) == isHolderDown {
			t.Errorf("with isHolderDown %t, HasHistoryAfter is %t and the latest round is %s", isHolderDown, hasHistory, protocol.RoundID(reverted.GetProgress().Descriptor))
		}
	}
}

// The restarted node has the history up to its stop, so only the catch-up of this run decides.
func TestRestartedNodeCatchesUpOnlyByFetchingFromTheTallyAndMostKeepers(t *testing.T) {
	const missedID = roundID - 600
	for name, test := range map[string]struct {
		downAddress                         string
		cannotFetch, isCaughtUp, hasHistory bool
	}{
		"all answer":     {isCaughtUp: true, hasHistory: true},
		"fetches fail":   {cannotFetch: true},
		"tally is down":  {downAddress: "tally/0", isCaughtUp: true},
		"keeper is down": {downAddress: "keeper-1/0"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			c.publishRound(missedID - 600)
			assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: roundID + 60, Descriptor: &c.peers.BuildRound(t, roundID+60).Signed}))
			c.runFor(5 * time.Second)
			stopped := c.findNode("keeper-0/0")
			stopped.isDown = true
			c.publishRound(missedID)
			restarted := c.startNode(c.peers.Generations[0].Keepers[0], 0, c.peers.BuildSettings(), stopped.store)
			restarted.cannotFetch, c.findNode(test.downAddress).isDown = test.cannotFetch, true
			c.runFor(5 * time.Second)
			if isCaughtUp, hasHistory := restarted.IsCaughtUp(missedID), restarted.HasHistoryAfter(0); isCaughtUp != test.isCaughtUp || hasHistory != test.hasHistory {
				t.Errorf("IsCaughtUp is %t and HasHistoryAfter is %t, expected %t and %t", isCaughtUp, hasHistory, test.isCaughtUp, test.hasHistory)
			}
		})
	}
}

// startGenerationWithoutPredecessors returns the new tally of a wholly re-keyed network, whose previous collectors are down.
func (c *cluster) startGenerationWithoutPredecessors() *ledger.Ledger {
	successor := c.rekeyCollectors(4)
	c.runFor(time.Second)
	c.publishRound(roundID - 600)
	c.runFor(time.Minute)
	for _, n := range c.nodes {
		n.isDown = true
	}
	for _, collector := range successor.ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	c.runFor(10 * time.Minute)
	return c.findNode(successor.Tally.Address).Ledger
}

func TestWaitForThePreviousGenerationIsAProblem(t *testing.T) {
	c := newCluster(t, 1)
	tally := c.startGenerationWithoutPredecessors()
	for _, isHolderDown := range []bool{true, false} {
		c.findNode("keeper-0/0").isDown = isHolderDown
		c.runFor(time.Minute)
		problems := tally.GetHealth(func(*ledger.Entry, *node.RoundProgress) {}).Problems
		hasProblem := slices.ContainsFunc(problems, func(problem node.Problem) bool { return problem.Kind == node.CatchingUp })
		if _, err := tally.ListRounds(); hasProblem != isHolderDown || (err != nil) != isHolderDown {
			t.Errorf("with isHolderDown %t, the list has the error %v, and the problems are %v", isHolderDown, err, problems)
		}
	}
}

func TestRoundsAreListedAfterThePreviousGenerationHasStoppedPermanently(t *testing.T) {
	c := newCluster(t, 1)
	tally := c.startGenerationWithoutPredecessors()
	for index := range protocol.RoundID(7) {
		if problems := c.findNode("new tally/0").listProblems(node.CatchingUp); len(problems) == 0 {
			t.Errorf("after %d rounds, the unknown period is no problem", index)
		}
		published := c.peers.BuildPublication(t, roundID+120+60*index, protocoltest.Outcome{})
		evidence := &protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Receipts: published.Summary.Receipts}
		assert.RequireNoError(t, tally.Merge(evidence))
	}
	rounds, err := tally.ListRounds()
	if err != nil || len(rounds) != 7 || !rounds[0].FollowsUnknownPeriod || rounds[1].FollowsUnknownPeriod {
		t.Errorf("the list is %v with the error %v, expected 7 rounds after an unknown period", rounds, err)
	}
	if problems := c.findNode("new tally/0").listProblems(node.CatchingUp); len(problems) > 0 {
		t.Errorf("the problems %q outlast 7 rounds", problems)
	}
}

// The keeper is restored, so it claims the history only once it reaches the others. The tally has fetched only its latest round.
func TestEarlierRoundThatAPeerHasAnnouncedIsNotDenied(t *testing.T) {
	c := newCluster(t, 1)
	latest := c.peers.BuildRound(t, roundID-300)
	tally := c.startGenerationWithoutPredecessors()
	for _, n := range c.nodes {
		n.cannotFetch = true
	}
	store := c.findNode("keeper-0/0").store
	assert.RequireNoError(t, ledger.MarkRestored(store))
	restored := c.startNode(c.peers.Generations.GetLatest().Keepers[0], 0, c.peers.BuildSettings(), store)
	restored.cannotDial = true
	c.runFor(5 * time.Second)
	assert.RequireNoError(t, tally.Merge(&protocol.Evidence{Round: latest.ID, Descriptor: &latest.Signed}))
	for _, expected := range []error{ledger.ErrCatchingUp, nil} {
		for _, n := range c.nodes {
			n.cannotFetch = expected != nil
		}
		restored.cannotDial = expected != nil
		c.runFor(5 * time.Second)
		if _, err := tally.ReadResult(roundID - 600); !errors.Is(err, expected) {
			t.Errorf("the published round gives the error %v, expected %v", err, expected)
		}
		assert.RequireNoError(t, checkEarlierList(tally, expected != nil))
	}
}

func TestNodeThatFetchesEarlierRoundsAdvisesWaiting(t *testing.T) {
	c := newCluster(t, 1)
	successor := c.rekeyCollectors(1)
	c.publishRound(roundID - 600)
	c.runFor(time.Minute)
	restored := c.startNode(successor.Tally, 0, c.peers.BuildSettings(), nodetest.NewStore())
	restored.cannotFetch = true
	c.runFor(5 * time.Second)
	problems := restored.GetHealth(func(*ledger.Entry, *node.RoundProgress) {}).Problems
	problems = slices.DeleteFunc(problems, func(problem node.Problem) bool { return problem.Kind != node.CatchingUp })
	if len(problems) == 0 || slices.ContainsFunc(problems, func(problem node.Problem) bool { return !strings.HasPrefix(problem.Action, "Wait") }) {
		t.Errorf("the problems are %v, expected only the advice to wait", problems)
	}
}

func TestEmptyTallyAwaitsOneRoundBeforeItDescribesALaterOne(t *testing.T) {
	c := newCluster(t, 1)
	c.publishRound(roundID - 600)
	empty := c.startNode(c.peers.Generations[0].Tally, 0, c.peers.BuildSettings(), nodetest.NewStore())
	for _, canFetch := range []bool{false, true} {
		empty.cannotFetch = !canFetch
		c.runFor(5 * time.Second)
		if isCaughtUp := empty.IsCaughtUp(roundID + 600); isCaughtUp != canFetch {
			t.Errorf("with the earlier round: %t, the tally is caught up: %t", canFetch, isCaughtUp)
		}
	}
}
