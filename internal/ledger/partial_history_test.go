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

// newPartialHistoryCluster returns a wholly new generation in which one keeper has fetched only the latest earlier round,
// from a collector that the others have never polled.
func newPartialHistoryCluster(t *testing.T) *cluster {
	c := newCluster(t, 1)
	latest := c.peers.BuildRound(t, roundID-300)
	c.startGenerationWithoutPredecessors()
	keeper := c.findNode(c.peers.Chain.GetLatest().Keepers[1].Address)
	assert.RequireNoError(t, keeper.Merge(&protocol.Evidence{Round: latest.ID, Descriptor: &latest.Signed}))
	c.runFor(5 * time.Second)
	return c
}

// checkEarlierRound fails unless every present collector returns expected for the previous generation's published round.
func (c *cluster) checkEarlierRound(expected error) error {
	for _, collector := range c.peers.Chain.GetLatest().ListCollectors() {
		n := c.findNode(collector.Address)
		_, resultErr := n.ReadResult(roundID - 600)
		if _, listErr := n.ListRounds(); !errors.Is(resultErr, expected) || !errors.Is(listErr, expected) {
			return fmt.Errorf("%s returns the errors %v for the result and the list, expected %v", n.address, []error{resultErr, listErr}, []error{expected, expected})
		}
	}
	return nil
}

func TestCopyOfAPartialHistoryDoesNotEndTheWait(t *testing.T) {
	for generationIndex, name := range []string{"former collector is restored", "present collector is restored"} {
		t.Run(name, func(t *testing.T) {
			c := newPartialHistoryCluster(t)
			assert.RequireNoError(t, c.checkEarlierRound(ledger.ErrCatchingUp))
			store := c.findNode("keeper-0/0").store
			assert.RequireNoError(t, store.Remove(ledger.FilesInUseName))
			c.startNode(c.peers.Chain[generationIndex].Keepers[0], 0, c.peers.BuildSettings(), store)
			c.runFor(time.Minute)
			assert.RequireNoError(t, c.checkEarlierRound(nil))
		})
	}
}

func TestRestartWithAPartialHistoryDoesNotEndTheWait(t *testing.T) {
	c := newPartialHistoryCluster(t)
	tally := c.peers.Chain.GetLatest().Tally
	c.startNode(tally, 0, c.peers.BuildSettings(), c.findNode(tally.Address).store)
	c.runFor(5 * time.Second)
	knownissue.ExpectFailure(t, "partial-history-ends-wait", c.checkEarlierRound(ledger.ErrCatchingUp))
}

// The tally opens with the latest earlier round, so only the announcement of an older one makes it wait.
func TestRestartedNodeDoesNotDenyAnOlderRoundThatAPeerHasAnnounced(t *testing.T) {
	c := newPartialHistoryCluster(t)
	generation, store := c.peers.Chain.GetLatest(), c.findNode("keeper-0/0").store
	assert.RequireNoError(t, store.Remove(ledger.FilesInUseName))
	c.startNode(generation.Tally, 0, c.peers.BuildSettings(), c.findNode(generation.Tally.Address).store)
	// The tally catches up with keeper 0 before its restore, and with keeper 2 after it.
	lastKeeper := c.findNode(generation.Keepers[2].Address)
	lastKeeper.isDown = true
	c.runFor(5 * time.Second)
	for _, n := range c.nodes {
		n.cannotFetch = true
	}
	c.startNode(generation.Keepers[0], 0, c.peers.BuildSettings(), store).cannotDial = true
	c.runFor(5 * time.Second)
	lastKeeper.isDown = false
	c.runFor(5 * time.Second)
	if _, err := c.findNode(generation.Tally.Address).ReadResult(roundID - 600); !errors.Is(err, ledger.ErrCatchingUp) {
		t.Fatalf("the announced round gives the error %v, expected %v", err, ledger.ErrCatchingUp)
	}
	for _, n := range c.nodes {
		n.cannotFetch, n.cannotDial = false, false
	}
	c.runFor(5 * time.Second)
	assert.RequireNoError(t, c.checkEarlierRound(nil))
}
