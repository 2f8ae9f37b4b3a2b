package relay

import (
	"math"
	"time"

	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A run that knows a round to lack events keeps every later run from reporting it. It tells the collectors and its state
// directory, and Options.LossMarkers if that directory fails or stalls. Any one of the three suffices.

var earlierLossProblem = coverage.NewProblem("look for the cause in the relay's log", "an earlier run of the relay has given it up")

// LossMarkers is a set of rounds outside the state directory.
type LossMarkers interface {
	AddRound(protocol.RoundID) error
	ListRounds() []protocol.RoundID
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

// markerState is the state of a round's loss marker. The zero value says that there is none.
type markerState struct {
	isStored bool
	// retryAt is the uptime from which the marker may be written again. It is never reached while a write is running.
	retryAt time.Duration
}

// markLoss writes the marker of a loss that is neither confirmed nor known to be stored. A write that stalls has no error.
func (r *Relay) markLoss(round *roundState) {
	isLossUnconfirmed := round.Phase == fencing || round.needsNotice()
	mayBeUnstored := r.storage.err != nil || r.chains.records[round.ID].IsLost && r.chains.file.isStale ||
		round.Phase == withdrawing && r.reportFile.isStale
	marker := r.lossMarkers[round.ID]
	isDue := !marker.isStored && (r.isStopped || r.env.GetUptime() >= marker.retryAt)
	if !isLossUnconfirmed || !mayBeUnstored || !isDue || r.options.LossMarkers == nil {
		return
	}
	r.lossMarkers[round.ID] = markerState{retryAt: math.MaxInt64}
	var err error
	r.runFileOperation(func() { err = r.options.LossMarkers.AddRound(round.ID) }, func() {
		r.lossMarkers[round.ID] = markerState{isStored: err == nil, retryAt: r.env.GetUptime() + stepInterval}
	})
}

// removeLossMarker keeps the marker of a round that a revision continues, or whose report a failing disk may still have.
func (r *Relay) removeLossMarker(round *roundState) {
	if r.lossMarkers[round.ID].isStored && r.findStorageError() == nil && round.Coverage.LatestReading >= round.Coverage.End {
		delete(r.lossMarkers, round.ID)
		r.runFileOperation(func() { r.options.LossMarkers.RemoveRound(round.ID) }, func() {})
	}
}

func (r *Relay) loadLossMarkers() {
	r.lossMarkers = map[protocol.RoundID]markerState{}
	if r.options.LossMarkers != nil {
		for _, id := range r.options.LossMarkers.ListRounds() {
			r.lossMarkers[id] = markerState{isStored: true}
		}
	}
}

// restoreLoss applies what earlier runs have recorded to a round that the relay begins to hold.
func (r *Relay) restoreLoss(round *roundState) {
	if r.lossMarkers[round.ID].isStored || r.chains.records[round.ID].IsLost {
		round.Coverage.Fail(earlierLossProblem)
	}
}
