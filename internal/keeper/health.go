package keeper

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
)

// GetHealth returns the keeper's problems and its progress in each open round.
func (k *Keeper) GetHealth() node.Health {
	var problems []node.Problem
	health := k.ledger.GetHealth(func(entry *ledger.Entry, progress *node.RoundProgress) {
		keeperIndex := entry.Network.FindKeeper(k.env.Key.Public())
		switch {
		case keeperIndex < 0:
			progress.Detail = "run by other keepers"
		case entry.Outline.HasResult():
			progress.Detail = "result stored; waiting for the other keepers' receipts"
		case entry.Outline.Aborts.Has(keeperIndex):
			progress.Detail = "voted to abort"
		case k.findBallot(entry.ID) != nil:
			progress.Detail = "voted and erased the round key; waiting for the other collectors"
		case k.hasKey(entry.Round, keeperIndex):
			progress.Detail = "holding the round key; waiting for the tally's proposal"
			if entry.Roster != nil {
				progress.EnrolledCount = k.countEnrolled(entry.Round, entry.Roster, keeperIndex)
			}
		default:
			progress.Detail = "round key lost"
			problems = append(problems, node.Problem{
				Kind:        node.RoundKeyLost,
				Description: fmt.Sprintf("This keeper does not hold its key for round %s.", entry.ID),
				Action:      "Keep the keeper running: a round that has not started gets a new key, and one that has is aborted. Find out what removed the key.",
			})
		}
	})
	health.Problems = append(health.Problems, problems...)
	isScheduledOrCounting := func(round node.RoundProgress) bool {
		return round.State == string(ledger.Scheduled) || round.State == string(ledger.Counting)
	}
	if !slices.ContainsFunc(health.Rounds, isScheduledOrCounting) {
		health.Problems = append(health.Problems, node.Problem{
			Kind:        node.NoDescriptor,
			Description: "No round is scheduled or counting.",
			Action:      "Check that every collector is running and that all approve one measurement file and one roster.",
		})
	}
	return health
}
