package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// startThirdGeneration re-keys the last rekeyedCount collectors, stops those that they replace, and runs past the start.
func (c *cluster) startThirdGeneration(rekeyedCount int) {
	previous := c.peers.Generations.GetLatest()
	third := *previous
	third.Start = c.now.Add(time.Minute).Unix()
	third.Previous = previous.ComputeDigest()
	third.Keepers = slices.Clone(previous.Keepers)
	for _, collector := range []*network.Collector{&third.Tally, &third.Keepers[0], &third.Keepers[1], &third.Keepers[2]}[4-rekeyedCount:] {
		c.findNode(collector.Address).isDown = true
		key := protocoltest.NewKey("third " + collector.Name)
		collector.PublicKey = key.Public()
		collector.Address = "third " + collector.Name
		c.peers.Keys[key.Public()] = key
	}
	c.peers.Generations = append(slices.Clone(c.peers.Generations), &third)
	c.restartLatestGeneration()
	c.runFor(2 * time.Minute)
}

// restartLatestGeneration gives a collector that has never run an empty store.
func (c *cluster) restartLatestGeneration() {
	for _, collector := range c.peers.Generations.GetLatest().ListCollectors() {
		store := c.findNode(collector.Address).store
		if store == nil {
			store = nodetest.NewStore()
		}
		c.startNode(collector, 0, c.peers.BuildSettings(), store)
	}
	c.runFor(5 * time.Second)
}

func TestThirdGenerationDoesNotEndTheWaitForTheFirst(t *testing.T) {
	c := newCluster(t, 1)
	c.startGenerationWithoutPredecessors()
	c.startThirdGeneration(1)
	assert.RequireNoError(t, c.checkEarlierRound(ledger.ErrCatchingUp))
	c.restartLatestGeneration()
	assert.RequireNoError(t, c.checkEarlierRound(ledger.ErrCatchingUp))
	c.findNode("keeper-0/0").isDown = false
	c.runFor(time.Minute)
	assert.RequireNoError(t, c.checkEarlierRound(nil))
}

func TestThirdGenerationWithTheHistoryDoesNotAwaitTheFirst(t *testing.T) {
	c := newCluster(t, 1)
	c.startGenerationWithoutPredecessors()
	c.findNode("keeper-0/0").isDown = false
	c.runFor(time.Minute)
	c.findNode("keeper-0/0").isDown = true
	c.startThirdGeneration(1)
	assert.RequireNoError(t, c.checkEarlierRound(nil))

	// The keepers are restored from backups, and the tally loses its disk.
	third := c.peers.Generations.GetLatest()
	for _, keeper := range third.Keepers {
		assert.RequireNoError(t, ledger.MarkRestored(c.findNode(keeper.Address).store))
	}
	c.findNode(third.Tally.Address).store = nodetest.NewStore()
	c.restartLatestGeneration()
	assert.RequireNoError(t, c.checkEarlierRound(nil))
}

func TestFirstGenerationDoesNotEndTheWaitForTheSecond(t *testing.T) {
	c := newCluster(t, 1)
	c.startGenerationWithoutPredecessors()
	c.startThirdGeneration(4)
	c.findNode("keeper-0/0").isDown = false
	c.runFor(time.Minute)
	// No collector of the second generation has answered.
	tally := c.findNode(c.peers.Generations.GetLatest().Tally.Address)
	assert.RequireNoError(t, checkList(tally.Ledger, true))
	_, err := tally.ReadResult(roundID + 300)
	assert.ExpectError(t, err, "catching up")
}
