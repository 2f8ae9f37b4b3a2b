package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

// restartAll starts each collector from its store in stores, in the order of the generation.
func (c *cluster) restartAll(stores []*nodetest.Store) {
	for index, collector := range c.peers.Generations[0].ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), stores[index])
	}
}

func (c *cluster) cloneStores() (stores []*nodetest.Store) {
	for _, n := range c.nodes {
		stores = append(stores, n.store.(*nodetest.Store).Clone())
	}
	return stores
}

func (c *cluster) expectFirstRoundFollowsUnknownPeriod(expected bool) {
	c.t.Helper()
	for _, n := range c.nodes {
		rounds, err := n.ListRounds()
		if assert.RequireNoError(c.t, err); rounds[0].FollowsUnknownPeriod != expected {
			c.t.Errorf("%s lists %+v first, expected FollowsUnknownPeriod to be %t", n.address, rounds[0], expected)
		}
	}
}

func TestDisksThatPrecedeTheFirstRoundMarkItsPeriodAsUnknown(t *testing.T) {
	c := newCluster(t, 1)
	c.runFor(10 * time.Second)
	oldDisks := c.cloneStores()
	c.runRound(roundID + 60)
	c.restartAll(oldDisks)
	c.runRound(roundID + 180)
	c.expectReadError(roundID+60, ledger.ErrNoRecord)
	c.expectFirstRoundFollowsUnknownPeriod(true)
}

// These are also the disks of a new network, so the list marks no period.
func TestEmptyDisksDenyNoEarlierRound(t *testing.T) {
	c := newCluster(t, 1)
	emptyDisks := c.cloneStores()
	c.runRound(roundID + 60)
	c.restartAll(emptyDisks)
	c.runRound(roundID + 240)
	c.expectReadError(roundID+60, ledger.ErrNoRecord)
	c.expectReadError(roundID+180, ledger.ErrNotPublished)
	c.expectFirstRoundFollowsUnknownPeriod(false)
}

func TestRestartOfANewNetworkWithinOneRoundIsNoUnknownPeriod(t *testing.T) {
	c := newCluster(t, 1)
	c.runFor(30 * time.Second)
	c.restartAll(c.cloneStores())
	c.runRound(roundID + 120)
	c.expectFirstRoundFollowsUnknownPeriod(false)
}
