package ledger_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestRestoredCollectorsListRoundsAfterAGenerationWithoutRounds(t *testing.T) {
	c := newCluster(t, 1)
	successor := c.rekeyCollectors(4)
	c.restartLatestGeneration()
	c.runFor(10 * time.Minute)
	for _, collector := range c.peers.Chain[0].ListCollectors() {
		c.findNode(collector.Address).isDown = true
	}
	c.runFor(time.Minute)
	_, err := c.findNode(successor.Tally.Address).ListRounds()
	assert.RequireNoError(t, err)

	// A restored state directory lacks this file.
	for _, collector := range successor.ListCollectors() {
		assert.RequireNoError(t, c.findNode(collector.Address).store.Remove(ledger.FilesInUseName))
	}
	c.restartLatestGeneration()
	c.runFor(10 * time.Minute)
	_, violation := c.findNode(successor.Tally.Address).ListRounds()
	knownissue.ExpectFailure(t, "empty-generation-blocks-round-list", violation)
}
