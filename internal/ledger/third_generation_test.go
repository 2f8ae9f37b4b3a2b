package ledger_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
)

func TestFurtherSuccessorDoesNotEndTheWaitForEarlierRounds(t *testing.T) {
	c := newCluster(t, 1)
	c.startGenerationWithoutPredecessors()
	second := c.peers.Generations.GetLatest()
	third := *second
	third.Start = c.now.Add(time.Minute).Unix()
	third.Previous = second.ComputeDigest()
	third.Keepers = second.Keepers[:2]
	c.peers.Generations = append(c.peers.Generations, &third)
	for _, collector := range second.ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), c.findNode(collector.Address).store)
	}
	for _, expected := range []error{ledger.ErrCatchingUp, nil} {
		c.findNode("keeper-0/0").isDown = expected != nil
		c.runFor(2 * time.Minute)
		tally := c.findNode(third.Tally.Address)
		if _, err := tally.ReadResult(roundID - 600); !errors.Is(err, expected) {
			t.Errorf("the published round gives the error %v, expected %v", err, expected)
		}
		if _, err := tally.ListRounds(); !errors.Is(err, expected) {
			t.Errorf("the list gives the error %v, expected %v", err, expected)
		}
	}
}
