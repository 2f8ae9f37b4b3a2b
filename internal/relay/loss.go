package relay

import (
	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A run that knows a round to lack events keeps every later run from reporting it. It tells the collectors and its state
// directory, and Options.LossMarkers if that directory fails. Any one of the three suffices.

var earlierLossProblem = coverage.NewProblem("look for the cause in the relay's log", "an earlier run of the relay has given it up")

// LossMarkers is a set of rounds outside the state directory.
type LossMarkers interface {
	AddRound(protocol.RoundID) error
	HasRound(protocol.RoundID) bool
	RemoveRound(protocol.RoundID)
}

// applyFailure abandons a round that no later input can save, and withdraws a report that a later input has refuted.
func (r *Relay) applyFailure(round *roundState) {
	if round.Phase.isSealed() {
		if problem := round.Coverage.FindUnknownProducer(); problem != nil {
			r.withdrawReport(round, problem.String())
		}
		return
	}
	problem := round.Coverage.Failure
	if problem == nil {
		return
	}
	record := r.chains.records[round.ID]
	r.abandonRound(round, countsIncomplete, "%s", problem)
	if round.Phase != fencing || len(record.Held) > 0 {
		return
	}
	if !record.IsLost {
		r.saveChain(round, nil)
	}
	// The run after a crash would count a round without sources anew. Unlike an enrollment, a conflict notice needs no keeper.
	if len(round.Coverage.Sources) == 0 {
		round.applyTransition(chainRefused)
	}
}

func (r *Relay) markLoss(round *roundState) {
	isLossUnconfirmed := round.Phase == fencing || round.needsNotice()
	if isLossUnconfirmed && r.storage.err != nil && !round.isLossMarked && r.options.LossMarkers != nil {
		round.isLossMarked = r.options.LossMarkers.AddRound(round.ID) == nil
	}
}

// restoreLoss applies what earlier runs have recorded to a round that the relay begins to hold.
func (r *Relay) restoreLoss(round *roundState) {
	round.isLossMarked = r.options.LossMarkers != nil && r.options.LossMarkers.HasRound(round.ID)
	if round.isLossMarked || r.chains.records[round.ID].IsLost {
		round.Coverage.Fail(earlierLossProblem)
	}
}
