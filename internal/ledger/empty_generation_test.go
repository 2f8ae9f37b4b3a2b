package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
)

func TestRestoredCollectorsListRoundsAfterAGenerationWithoutRounds(t *testing.T) {
	c := newCluster(t, 1)
	successor := c.rekeyCollectors(4)
	c.restartLatestGeneration()
	c.runFor(10 * time.Minute)
	for _, collector := range c.peers.Generations[0].ListCollectors() {
		c.findNode(collector.Address).isDown = true
	}
	c.runFor(time.Minute)
	_, err := c.findNode(successor.Tally.Address).ListRounds()
	assert.RequireNoError(t, err)

	for _, collector := range successor.ListCollectors() {
		assert.RequireNoError(t, ledger.MarkRestored(c.findNode(collector.Address).store))
	}
	c.restartLatestGeneration()
	c.runFor(10 * time.Minute)
	_, err = c.findNode(successor.Tally.Address).ListRounds()
	assert.RequireNoError(t, err)
}
