package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
)

// newPartialHistoryCluster returns a wholly new generation in which one keeper has fetched only the latest earlier round,
// from a collector that the others have never polled.
func newPartialHistoryCluster(t *testing.T) *cluster {
	c := newCluster(t, 1)
	latest := c.peers.BuildRound(t, roundID-300)
	c.startGenerationWithoutPredecessors()
	keeper := c.findNode(c.peers.Generations.GetLatest().Keepers[1].Address)
	assert.RequireNoError(t, keeper.Merge(&protocol.Evidence{Round: latest.ID, Descriptor: &latest.Signed}))
	c.runFor(5 * time.Second)
	return c
}

// checkEarlierRound fails unless every present collector returns expected for the previous generation's published round.
// With an error, its list must mark an unknown period.
func (c *cluster) checkEarlierRound(expected error) error {
	for _, collector := range c.peers.Generations.GetLatest().ListCollectors() {
		n := c.findNode(collector.Address)
		if _, err := n.ReadResult(roundID - 600); !errors.Is(err, expected) {
			return fmt.Errorf("the actual and the expected error of %s for the result are %v", n.address, []error{err, expected})
		}
		if err := checkEarlierList(n.Ledger, expected != nil); err != nil {
			return fmt.Errorf("%s: %w", n.address, err)
		}
	}
	return nil
}

// checkEarlierList is checkList that allows an unknown period after the last round. The new collectors are younger than
// their generation, so they do not know its first seconds.
func checkEarlierList(evidence *ledger.Ledger, mayLackRounds bool) error {
	if mayLackRounds {
		return checkList(evidence, true)
	}
	rounds, err := evidence.ListRounds()
	if slices.ContainsFunc(rounds, func(r ledger.RoundInfo) bool { return r.FollowsUnknownPeriod }) {
		return fmt.Errorf("the list %+v has an unknown period", rounds)
	}
	return err
}

// checkList fails unless the list shows exactly if it may lack rounds. Only an empty list does that with an error.
func checkList(evidence *ledger.Ledger, mayLackRounds bool) error {
	rounds, err := evidence.ListRounds()
	if mayLackRounds && len(rounds) == 0 && errors.Is(err, ledger.ErrCatchingUp) {
		return nil
	}
	isMarked := slices.ContainsFunc(rounds, func(r ledger.RoundInfo) bool { return r.FollowsUnknownPeriod || r.PrecedesUnknownPeriod })
	if err == nil && isMarked != mayLackRounds {
		err = fmt.Errorf("isMarked is %t for the list %+v", isMarked, rounds)
	}
	return err
}

func TestCopyOfAPartialHistoryDoesNotEndTheWait(t *testing.T) {
	for generationIndex, name := range []string{"former collector is restored", "present collector is restored"} {
		t.Run(name, func(t *testing.T) {
			c := newPartialHistoryCluster(t)
			assert.RequireNoError(t, c.checkEarlierRound(ledger.ErrCatchingUp))
			store := c.findNode("keeper-0/0").store
			assert.RequireNoError(t, ledger.MarkRestored(store))
			c.startNode(c.peers.Generations[generationIndex].Keepers[0], 0, c.peers.BuildSettings(), store)
			c.runFor(time.Minute)
			assert.RequireNoError(t, c.checkEarlierRound(nil))
		})
	}
}

func TestRestartWithAPartialHistoryDoesNotEndTheWait(t *testing.T) {
	c := newPartialHistoryCluster(t)
	tally := c.peers.Generations.GetLatest().Tally
	c.startNode(tally, 0, c.peers.BuildSettings(), c.findNode(tally.Address).store)
	c.runFor(5 * time.Second)
	assert.RequireNoError(t, c.checkEarlierRound(ledger.ErrCatchingUp))
}

// The tally opens with the latest earlier round, so only the announcement of an older one makes it wait.
func TestRestartedNodeDoesNotDenyAnOlderRoundThatAPeerHasAnnounced(t *testing.T) {
	c := newPartialHistoryCluster(t)
	generation := c.peers.Generations.GetLatest()
	store := c.findNode("keeper-0/0").store
	assert.RequireNoError(t, ledger.MarkRestored(store))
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
