package ledger_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func (c *cluster) publishRound(id protocol.RoundID) {
	published := c.peers.BuildPublication(c.t, id, protocoltest.Outcome{})
	assert.RequireNoError(c.t, c.nodes[0].Merge(&protocol.Evidence{Round: id, Result: published.Encoded, Receipts: published.Summary.Receipts}))
	c.runFor(5 * time.Second)
}

func TestCollectorsWithoutHistoryDoNotEndEachOthersCatchUp(t *testing.T) {
	const publishedID = roundID - 600
	c := newCluster(t, 1)
	c.publishRound(publishedID)
	collectors := c.peers.Chain[0].ListCollectors()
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
	successor := c.appendSuccessor(func(g *network.Generation) {
		for _, collector := range []*network.Collector{&g.Tally, &g.Keepers[0], &g.Keepers[1], &g.Keepers[2]} {
			key := protocoltest.NewKey("new " + collector.Name)
			collector.PublicKey, collector.Address, c.peers.Keys[key.Public()] = key.Public(), "new "+collector.Address, key
		}
	})
	c.publishRound(publishedID)
	c.runFor(time.Minute)
	for _, collector := range successor.ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	for _, expected := range []error{ledger.ErrCatchingUp, nil} {
		for _, collector := range c.peers.Chain[0].ListCollectors() {
			c.findNode(collector.Address).isDown = expected != nil
		}
		c.runFor(5 * time.Second)
		for _, collector := range successor.ListCollectors() {
			if _, err := c.findNode(collector.Address).ReadResult(publishedID); !errors.Is(err, expected) {
				t.Errorf("%s returns the error %v for a round of the previous generation, expected %v", collector.Address, err, expected)
			}
		}
	}
}

func TestWipedNodeAwaitsItsSiblingsIfNoOtherCollectorHasTheHistory(t *testing.T) {
	const publishedID = roundID - 600
	c := newCluster(t, 3)
	c.publishRound(publishedID)
	siblings := []*clusterNode{c.findNode("tally/1"), c.findNode("tally/2")}
	for _, collector := range c.peers.Chain[0].ListCollectors() {
		for slot, address := range collector.ListAddresses() {
			if !slices.Contains(siblings, c.findNode(address)) {
				c.startNode(collector.At(address), slot, c.peers.BuildSettings(), nodetest.NewStore())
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
