package ledger_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// A keeper has fetched only the latest earlier round from a collector that the tally has never polled.
func TestCopyOfAPartialHistoryDoesNotEndTheWait(t *testing.T) {
	c := newCluster(t, 1)
	latest := c.peers.BuildRound(t, roundID-300)
	tally := c.startGenerationWithoutPredecessors()
	keeper := c.findNode(c.peers.Chain.GetLatest().Keepers[1].Address)
	assert.RequireNoError(t, keeper.Merge(&protocol.Evidence{Round: latest.ID, Descriptor: &latest.Signed}))
	c.runFor(5 * time.Second)
	var violation error
	if _, err := tally.ReadResult(roundID - 600); errors.Is(err, ledger.ErrNotPublished) {
		violation = fmt.Errorf("a published round gives the error %w", err)
	}
	knownissue.ExpectFailure(t, "partial-history-ends-wait", violation)
}
