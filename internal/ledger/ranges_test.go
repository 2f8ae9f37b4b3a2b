package ledger_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// runRound publishes a round at its end.
func (c *cluster) runRound(id protocol.RoundID) {
	assert.RequireNoError(c.t, c.nodes[0].Merge(&protocol.Evidence{Round: id, Descriptor: &c.peers.BuildRound(c.t, id).Signed}))
	c.runFor((id + 60).Time().Sub(c.now))
	c.publishRound(id)
}

func (c *cluster) expectReadError(id protocol.RoundID, expected error) {
	c.t.Helper()
	for _, n := range c.nodes {
		if _, err := n.ReadResult(id); !n.isDown && !errors.Is(err, expected) {
			c.t.Errorf("%s returns the error %v for round %s, expected %v", n.address, err, id, expected)
		}
	}
}

// Of the rounds of newRestoredCluster, skippedID never starts, and lostID is in no backup.
const skippedID, savedID, lostID, laterID = roundID + 120, roundID + 180, roundID + 240, roundID + 360

// newRestoredCluster returns a cluster that has published a round since all of its collectors were restored from old backups.
func newRestoredCluster(t *testing.T) *cluster {
	c := newCluster(t, 1)
	c.runRound(roundID + 60)
	c.runRound(savedID)
	backups := map[*clusterNode]*nodetest.Store{}
	for _, n := range c.nodes {
		assert.RequireNoError(t, checkList(n.Ledger, false))
		backups[n] = n.store.(*nodetest.Store).Clone()
	}
	c.runRound(lostID)
	for n, backup := range backups {
		assert.RequireNoError(t, ledger.MarkRestored(backup))
		n.store = backup
		n.isDown = true
	}
	for _, collector := range c.peers.Generations[0].ListCollectors()[:3] {
		c.startNode(collector, 0, c.peers.BuildSettings(), c.findNode(collector.Address).store)
	}
	c.runFor(5 * time.Second)
	c.expectReadError(lostID, ledger.ErrCatchingUp)
	c.restartLatestGeneration()
	c.runRound(laterID)
	c.expectReadError(lostID, ledger.ErrNoRecord)
	c.expectReadError(skippedID, ledger.ErrNotPublished)
	return c
}

// That every collector has answered is stored, and passed on to an empty node.
func TestNetworkThatIsRestoredFromOldBackupsDeniesNoRound(t *testing.T) {
	c := newRestoredCluster(t)
	c.findNode("keeper-2/0").isDown = true
	c.startNode(c.peers.Generations[0].Tally, 0, c.peers.BuildSettings(), c.findNode("tally/0").store)
	c.runFor(5 * time.Second)
	wiped := c.startNode(c.peers.Generations[0].Keepers[0], 0, c.peers.BuildSettings(), nodetest.NewStore())
	c.runFor(5 * time.Second)
	c.expectOnlyLostRoundUnknown(wiped, false)
}

// The tally restarts at the instant at which one keeper stops and another loses its disk.
func TestSimultaneousFaultsAfterARestoreDenyNoRound(t *testing.T) {
	c := newRestoredCluster(t)
	stopped := c.findNode("keeper-2/0")
	stopped.isDown = true
	c.startNode(c.peers.Generations[0].Tally, 0, c.peers.BuildSettings(), c.findNode("tally/0").store)
	wiped := c.startNode(c.peers.Generations[0].Keepers[0], 0, c.peers.BuildSettings(), nodetest.NewStore())
	for range 100 {
		c.runFor(100 * time.Millisecond)
		for _, n := range c.nodes {
			for _, id := range []protocol.RoundID{savedID, lostID, laterID} {
				if err := n.checkNoDenial(id); !n.isDown && err != nil {
					t.Fatalf("%s, round %s: %v", n.address, id, err)
				}
			}
		}
	}
	c.expectReadError(lostID, ledger.ErrNoRecord)
	c.expectReadError(skippedID, ledger.ErrNotPublished)
	c.expectReadError(savedID, nil)
	c.expectReadError(laterID, nil)
	c.startNode(c.peers.Generations[0].Keepers[2], 0, c.peers.BuildSettings(), stopped.store)
	c.runFor(5 * time.Second)
	// Only one collector has witnessed the time of the faults.
	c.expectOnlyLostRoundUnknown(wiped, true)
}

// expectOnlyLostRoundUnknown checks every node's answer for lostID, and the list of rounds of n.
func (c *cluster) expectOnlyLostRoundUnknown(n *clusterNode, isEndUnknown bool) {
	t := c.t
	t.Helper()
	c.expectReadError(lostID, ledger.ErrNoRecord)
	rounds, err := n.ListRounds()
	if err != nil || len(rounds) != 3 {
		t.Fatalf("the list is %v with the error %v, expected 3 rounds", rounds, err)
	}
	for _, round := range rounds {
		if round.FollowsUnknownPeriod != (round.Times.ID == laterID) || round.PrecedesUnknownPeriod != (isEndUnknown && round.Times.ID == laterID) {
			t.Errorf("the list has %+v, expected an unknown period only before round %s", round, laterID)
		}
	}
}

// revertAfterRound publishes round id, and returns each collector's disk from before its descriptor or before its result.
func (c *cluster) revertAfterRound(id protocol.RoundID, hasDescriptor bool) (oldDisks []*nodetest.Store) {
	c.runRound(id - 120)
	if hasDescriptor {
		assert.RequireNoError(c.t, c.nodes[0].Merge(&protocol.Evidence{Round: id, Descriptor: &c.peers.BuildRound(c.t, id).Signed}))
		c.runFor((id + 65).Time().Sub(c.now))
		// The start of a later round makes each node store its ranges.
		assert.RequireNoError(c.t, c.nodes[0].Merge(&protocol.Evidence{Round: id + 60, Descriptor: &c.peers.BuildRound(c.t, id+60).Signed}))
		c.runFor(5 * time.Second)
	}
	for _, n := range c.nodes {
		oldDisks = append(oldDisks, n.store.(*nodetest.Store).Clone())
	}
	c.runRound(id)
	for _, n := range c.nodes {
		n.isDown = true
	}
	return oldDisks
}

func TestOldDisksDenyNoRoundThatAStoppedCollectorHas(t *testing.T) {
	const publishedID = roundID + 180
	for _, hasDescriptor := range []bool{false, true} {
		c := newCluster(t, 1)
		oldDisks := c.revertAfterRound(publishedID, hasDescriptor)
		collectors := c.peers.Generations[0].ListCollectors()
		for index, collector := range collectors[:3] {
			c.startNode(collector, 0, c.peers.BuildSettings(), oldDisks[index])
		}
		c.runFor(10 * time.Second)
		for _, collector := range collectors[:3] {
			if err := c.findNode(collector.Address).checkNoDenial(publishedID); err != nil {
				t.Errorf("with the descriptor: %t, %s: %v", hasDescriptor, collector.Name, err)
			}
		}
		c.startNode(collectors[3], 0, c.peers.BuildSettings(), c.findNode(collectors[3].Address).store)
		c.runFor(10 * time.Second)
		c.expectReadError(publishedID, nil)
	}
}

// These are also the disks after an outage of all collectors, in which the round has not run.
func TestRoundIsUnknownIfEveryCollectorHasADiskThatPrecedesIt(t *testing.T) {
	const lostID = roundID + 180
	c := newCluster(t, 1)
	oldDisks := c.revertAfterRound(lostID, false)
	for index, collector := range c.peers.Generations[0].ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), oldDisks[index])
	}
	c.runFor(10 * time.Second)
	c.expectReadError(lostID, ledger.ErrNoRecord)
	assert.RequireNoError(t, checkList(c.nodes[0].Ledger, true))
}

func TestOnlyAKeeperWithItsStateCanDenyAResult(t *testing.T) {
	for cause, expected := range map[protocol.AbortCause]struct {
		state                       ledger.State
		readError, errorAfterResult error
	}{
		protocol.AbortStateLost: {ledger.Unknown, ledger.ErrNoRecord, nil},
		protocol.AbortExpired:   {ledger.Aborted, ledger.ErrNotPublished, ledger.ErrNotPublished},
	} {
		c := newCluster(t, 1)
		published := c.peers.BuildPublication(t, roundID-600, protocoltest.Outcome{})
		id := published.Round.ID
		aborts := []protocol.Abort{{Cause: protocol.AbortStateLost}, {Cause: cause}}
		for index := range aborts {
			published.Round.SignAbort(c.peers.GetKeeperKey(index), &aborts[index])
		}
		assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: id, Descriptor: &published.Result.Descriptor, Aborts: aborts}))
		c.runFor(time.Minute)
		c.expectReadError(id, expected.readError)
		if rounds, err := c.nodes[1].ListRounds(); err != nil || rounds[0].State != expected.state {
			t.Errorf("with the cause %s, the list is %+v with the error %v, expected the state %s", cause, rounds, err, expected.state)
		}
		_ = c.nodes[0].Merge(&protocol.Evidence{Round: id, Result: published.Encoded, Attestation: published.Attestation}) // expectReadError checks the effect.
		c.runFor(time.Minute)
		c.expectReadError(id, expected.errorAfterResult)
	}
}

func TestTallyWithADroppedSuccessorDeniesNoRound(t *testing.T) {
	for _, startOffset := range []int64{-60, 0, 600} {
		c := newCluster(t, 1)
		dropped := *c.appendSuccessor(func(g *network.Generation) { g.Keepers = g.Keepers[:2] })
		first := c.peers.Generations[0]
		dropped.Keepers = first.Keepers[1:]
		dropped.Start += startOffset
		settings := c.peers.BuildSettings()
		settings.Generations = network.Generations{first, &dropped}
		tally := c.startNode(first.Tally, 0, settings, nodetest.NewStore())
		c.runFor(3 * time.Minute)
		if _, err := tally.ReadResult(roundID + 60); !errors.Is(err, ledger.ErrCatchingUp) || !tally.LacksSuccessor() {
			t.Errorf("with startOffset %d, the error is %v, expected %v and a missing successor", startOffset, err, ledger.ErrCatchingUp)
		}
		assert.ExpectText(t, tally.GetHealth(nil).Headline, "run no round with this node")
	}
}

func TestCollectorWithARefusedKeyDeniesNoRound(t *testing.T) {
	c := newCluster(t, 1)
	c.runRound(roundID + 60)
	// A read quorum has two collectors.
	for index, expected := range []error{ledger.ErrNotPublished, ledger.ErrCatchingUp} {
		c.nodes[index].refusesKeys = true
		c.runFor(time.Minute)
		if _, err := c.findNode("keeper-2/0").ReadResult(roundID + 120); !errors.Is(err, expected) {
			t.Errorf("with %d refusals, the error is %v, expected %v", index+1, err, expected)
		}
	}
}

func TestOutageOfEachCollectorInTurnIsNoUnknownPeriod(t *testing.T) {
	c := newCluster(t, 1)
	c.runRound(roundID + 60)
	for _, collector := range c.peers.Generations[0].ListCollectors() {
		stopped := c.findNode(collector.Address)
		stopped.isDown = true
		c.runFor(2 * time.Minute)
		c.startNode(collector, 0, stopped.settings, stopped.store)
		c.runFor(5 * time.Second)
	}
	c.expectReadError(roundID+600, ledger.ErrNotPublished)
	assert.RequireNoError(t, checkList(c.nodes[0].Ledger, false))
}

func TestDenialAwaitsAPollThatFollowsTheRequest(t *testing.T) {
	c := newCluster(t, 3)
	// The round ends after the creation of the state directories, so that its period is complete.
	c.runFor(time.Minute)
	published := c.peers.BuildPublication(t, roundID, protocoltest.Outcome{})
	id := published.Round.ID
	result := published.Result
	certificate := &protocol.Evidence{Round: id, Descriptor: &result.Descriptor, Proposal: result.Proposal, Votes: result.Votes}
	assert.RequireNoError(t, c.nodes[0].Merge(certificate))
	c.runFor(2 * time.Second)
	reader := c.findNode("keeper-2/1")
	expectRead := func(duration time.Duration, expected error) {
		t.Helper()
		outcome := errors.New("the read is pending")
		reader.ConfirmRead(id, func(err error) { outcome = err })
		if c.runFor(duration); outcome == nil {
			_, outcome = reader.ReadResult(id)
		}
		if !errors.Is(outcome, expected) {
			t.Fatalf("the read gives the error %v, expected %v", outcome, expected)
		}
	}
	expectRead(0, ledger.ErrNotPublished)
	for _, n := range c.nodes {
		if n != reader {
			assert.RequireNoError(t, n.Merge(&protocol.Evidence{Round: id, Result: published.Encoded, Receipts: published.Summary.Receipts}))
			n.hasHung = true
		}
	}
	expectRead(2*time.Second, ledger.ErrCatchingUp)
	if _, err := reader.ReadResult(id); !errors.Is(err, ledger.ErrNotPublished) {
		t.Errorf("an unconfirmed read gives the error %v, so the test does not exercise the poll", err)
	}
}

// A copy of the reader has taken its part in the round.
func TestOnlyNodeOfACollectorDeniesNoRoundWithoutAPoll(t *testing.T) {
	for _, address := range []string{"tally/0", "keeper-0/0"} {
		c := newCluster(t, 1)
		c.runFor(time.Minute)
		published := c.peers.BuildPublication(t, roundID, protocoltest.Outcome{})
		assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: roundID, Descriptor: &published.Result.Descriptor}))
		c.runFor(2 * time.Second)
		reader := c.findNode(address)
		for _, n := range c.nodes {
			if n != reader {
				assert.RequireNoError(t, n.Merge(&protocol.Evidence{Round: roundID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
			}
		}
		isConfirmed := false
		reader.ConfirmRead(roundID, func(err error) { isConfirmed = err == nil })
		reader.cannotDial = true
		c.runFor(0)
		if _, err := reader.ReadResult(roundID); isConfirmed && errors.Is(err, ledger.ErrNotPublished) {
			t.Errorf("%s denies the round although no peer has answered", address)
		}
		reader.cannotDial = false
		c.runFor(5 * time.Second)
		c.expectReadError(roundID, nil)
	}
}

// The tally that answers lacks the result, like a copy of the one that has published it.
func TestTallyIsNoWitnessThatACertifiedRoundIsUnpublished(t *testing.T) {
	c := newCluster(t, 1)
	c.runFor(time.Minute)
	published := c.peers.BuildPublication(t, roundID, protocoltest.Outcome{})
	result := published.Result
	certificate := &protocol.Evidence{Round: roundID, Descriptor: &result.Descriptor, Proposal: result.Proposal, Votes: result.Votes}
	assert.RequireNoError(t, c.nodes[0].Merge(certificate))
	c.runFor(2 * time.Second)
	holder := c.findNode("keeper-0/0")
	assert.RequireNoError(t, holder.Merge(&protocol.Evidence{Round: roundID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
	holder.hasHung = true
	var outcome error
	c.findNode("keeper-2/0").ConfirmRead(roundID, func(err error) { outcome = err })
	c.runFor(3 * time.Second)
	if !errors.Is(outcome, ledger.ErrCatchingUp) {
		t.Errorf("the read gives the error %v, expected %v", outcome, ledger.ErrCatchingUp)
	}
}

// Node 0 of each keeper is down. If the round has run there alone, the nodes that were added later may lack its certificate.
func TestAddedNodesAreNoWitnessesOfARoundThatPrecedesTheirKeepersGrowth(t *testing.T) {
	for firstSplitRound, expected := range map[protocol.RoundID]error{0: ledger.ErrCatchingUp, roundID + 1: ledger.ErrCatchingUp, roundID: nil} {
		c := newCluster(t, 3)
		assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: roundID, Descriptor: &c.peers.BuildRound(t, roundID).Signed}))
		for _, keeper := range c.peers.Generations[0].Keepers {
			c.setKeeperStatus(keeper.Name, protocol.KeeperStatus{FirstSplitRound: firstSplitRound})
		}
		c.runFor(62 * time.Second)
		for _, keeper := range c.peers.Generations[0].Keepers {
			c.findNode(keeper.Address).isDown = true
		}
		outcome := errors.New("the read has not ended")
		c.findNode("tally/2").ConfirmRead(roundID, func(err error) { outcome = err })
		c.runFor(3 * time.Second)
		if !errors.Is(outcome, expected) {
			t.Errorf("with the first split round %d, the read gives the error %v, expected %v", firstSplitRound, outcome, expected)
		}
	}
}
