package ledger_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/vector"
)

// newCertifiedCluster returns a cluster with a certified round, and two valid results that differ in the release of keeper 2.
func newCertifiedCluster(t *testing.T, nodeCount int) (c *cluster, round *protocol.Round, results [2]*protocol.Result) {
	return newGrownCertifiedCluster(t, nodeCount, nodeCount)
}

// newGrownCertifiedCluster is newCertifiedCluster for a round that was described when the tally had nodeCount of its presentCount nodes.
func newGrownCertifiedCluster(t *testing.T, nodeCount, presentCount int) (c *cluster, round *protocol.Round, results [2]*protocol.Result) {
	c = newCluster(t, presentCount)
	c.runFor(time.Minute)
	descriptor := c.peers.BuildRound(t, roundID).Descriptor
	descriptor.TallyNodeCount, descriptor.ShardCount = nodeCount, nodeCount
	round = c.peers.SignRound(t, descriptor)
	signed := c.peers.SignResult(round, protocoltest.Outcome{})
	shift := vector.New(round.Shape)
	shift.GetCounters()[0] = 1
	shift.SetChecksums()
	maskSum, err := vector.FromBytes(round.Shape, bytes.Clone(signed.Releases[2].MaskSum))
	assert.RequireNoError(t, err)
	maskSum.Subtract(shift)
	otherReleases := append(slices.Clone(signed.Releases[:2]), round.SignRelease(c.peers.GetKeeperKey(2), signed.Proposal.ComputeDigest(), maskSum.Bytes()))
	for index, releases := range [][]*protocol.Release{signed.Releases, otherReleases} {
		results[index], err = round.AssembleResult(c.peers.Roster, signed.Proposal, signed.Votes, releases)
		assert.RequireNoError(t, err)
	}
	assert.RequireNoError(t, c.nodes[0].Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed, Proposal: signed.Proposal, Votes: signed.Votes}))
	c.runFor(2 * time.Second)
	return c, round, results
}

// expectOneResult runs the cluster, and requires that all nodes then serve the same bytes.
func (c *cluster) expectOneResult() {
	c.t.Helper()
	c.runFor(10 * time.Second)
	expected, _ := c.nodes[0].ReadResult(roundID)
	for _, n := range c.nodes {
		if actual, err := n.ReadResult(roundID); err != nil || !bytes.Equal(actual, expected) {
			c.t.Errorf("%s serves other bytes than %s, or has the error %v", n.address, c.nodes[0].address, err)
		}
	}
}

// Keeper 2 gives keeper 1 a second result with its receipt, before the tally's arrives.
func TestKeeperThatSignsTwiceCannotSplitTheResult(t *testing.T) {
	c, round, results := newCertifiedCluster(t, 1)
	tally := c.findNode("tally/0")
	tally.AddResult(tally.Get(roundID), results[0].Releases, func(err error) { assert.RequireNoError(t, err) })
	encoded := results[1].Encode()
	evidence := tally.SelectEvidence(tally.Get(roundID), protocol.Inventory{})
	evidence.Result = encoded
	evidence.Receipts = []protocol.Signature{2: round.SignReceipt(c.peers.GetKeeperKey(2), codec.HashValue(results[1].Summarize(encoded)))}
	assert.ExpectError(t, c.findNode("keeper-1/0").Merge(&evidence), "attestation")
	c.expectOneResult()
}

func TestAttestedResultIsPublishedWithoutTheTally(t *testing.T) {
	c, _, results := newCertifiedCluster(t, 1)
	tally := c.findNode("tally/0")
	tally.AddResult(tally.Get(roundID), results[0].Releases, func(err error) { assert.RequireNoError(t, err) })
	for _, n := range c.nodes {
		n.cannotFetch = true
	}
	c.runFor(time.Second)
	for _, n := range c.nodes {
		n.cannotFetch = false
	}
	assert.RequireNoError(t, c.findNode("keeper-0/0").Merge(new(tally.SelectEvidence(tally.Get(roundID), protocol.Inventory{}))))
	c.nodes = c.nodes[1:]
	c.expectOneResult()
}

// Keeper 2 gives two nodes of the tally different releases.
func TestNodesOfTheTallyAssembleOnlyOneOfTwoResults(t *testing.T) {
	c, _, results := newCertifiedCluster(t, 3)
	var errs [2]error
	for slot, result := range results {
		c.nodes[slot].AddResult(c.nodes[slot].Get(roundID), result.Releases, func(err error) { errs[slot] = err })
	}
	if c.expectOneResult(); errs[0] != nil || !errors.Is(errs[1], ledger.ErrNotReserved) {
		t.Errorf("the nodes have the errors %v, expected none and %v", errs, ledger.ErrNotReserved)
	}
}

// The tally has grown from three nodes to five.
func TestReservationNeedsAMajorityOfTheRoundsNodes(t *testing.T) {
	for downSlots, expected := range map[[3]int]error{{2, 3, 4}: nil, {1, 2, 2}: ledger.ErrNotReserved} {
		c, _, results := newGrownCertifiedCluster(t, 3, 5)
		for _, slot := range downSlots {
			c.nodes[slot].isDown = true
		}
		actual := errors.ErrUnsupported
		c.nodes[0].AddResult(c.nodes[0].Get(roundID), results[0].Releases, func(err error) { actual = err })
		if c.runFor(time.Second); !errors.Is(actual, expected) {
			t.Errorf("without the nodes %v the error is %v, expected %v", downSlots, actual, expected)
		}
	}
}

// Node 0 stores its result with the reservation of node 1, and is then cut off. Node 1 restarts.
func TestReservationOfAResultSurvivesARestart(t *testing.T) {
	err := assembleSecondResult(t, func(store node.Store) node.Store { return store })
	if !errors.Is(err, ledger.ErrNotReserved) {
		t.Errorf("the second result has the error %v, expected %v", err, ledger.ErrNotReserved)
	}
}

func TestReservationOfAResultSurvivesALostDisk(t *testing.T) {
	err := assembleSecondResult(t, func(node.Store) node.Store { return nodetest.NewStore() })
	if !errors.Is(err, ledger.ErrNotReserved) {
		t.Errorf("the second result has the error %v, expected %v", err, ledger.ErrNotReserved)
	}
}

// The tally has one node. It and keeper 0 lose their disks after the first result, so only keeper 1 is honest and remembers.
func TestOneCollectorWithItsDiskRefusesASecondResult(t *testing.T) {
	c, round, results := newCertifiedCluster(t, 1)
	for _, n := range c.nodes {
		n.cannotFetch = true
	}
	errs := [2]error{errors.ErrUnsupported, errors.ErrUnsupported}
	for index, result := range results {
		tally := c.findNode("tally/0")
		assert.RequireNoError(t, tally.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed, Proposal: result.Proposal, Votes: result.Votes}))
		tally.AddResult(tally.Get(roundID), result.Releases, func(err error) { errs[index] = err })
		c.runFor(time.Second)
		generation := c.peers.Generations[0]
		for _, wiped := range []network.Collector{generation.Tally, generation.Keepers[0], generation.Keepers[2]} {
			c.startNode(wiped, 0, c.peers.BuildSettings(), nodetest.NewStore()).cannotFetch = true
		}
	}
	if errs[0] != nil || !errors.Is(errs[1], ledger.ErrNotReserved) {
		t.Errorf("the results have the errors %v, expected none and %v", errs, ledger.ErrNotReserved)
	}
}

// assembleSecondResult returns the error of AddResult at node 2, after node 1 has restarted with the result of selectStore.
func assembleSecondResult(t *testing.T, selectStore func(node.Store) node.Store) error {
	c, _, results := newCertifiedCluster(t, 3)
	first, restarted, second := c.nodes[0], c.nodes[1], c.nodes[2]
	for _, n := range c.nodes {
		n.cannotFetch = true
	}
	errs := [2]error{errors.ErrUnsupported, errors.ErrUnsupported}
	second.isDown = true
	first.AddResult(first.Get(roundID), results[0].Releases, func(err error) { errs[0] = err })
	c.runFor(time.Second)
	assert.RequireNoError(t, errs[0])
	first.isDown, second.isDown = true, false
	c.startNode(c.peers.Generations[0].Tally.WithAddress(restarted.address), 1, restarted.settings, selectStore(restarted.store))
	second.AddResult(second.Get(roundID), results[1].Releases, func(err error) { errs[1] = err })
	c.runFor(time.Second)
	return errs[1]
}
