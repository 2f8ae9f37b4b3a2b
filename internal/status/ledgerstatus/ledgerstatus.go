// Package ledgerstatus fills the part of a collector's status report that comes from its ledger. It is separate from
// package status because a relay runs no ledger.
package ledgerstatus

import (
	"slices"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/status"
)

// AddToReport sets the approved files and the history of report.
func AddToReport(report *status.Report, evidence *ledger.Ledger) {
	approvals := evidence.GetApprovals()
	for _, digest := range node.ListDigests(approvals.Measurements) {
		report.Measurements = append(report.Measurements, digest.String())
	}
	for _, digest := range node.ListDigests(approvals.Rosters) {
		report.Rosters = append(report.Rosters, digest.String())
	}
	if rounds, err := evidence.ListRounds(); err == nil {
		report.History = summarizeRounds(rounds)
	}
}

func summarizeRounds(rounds []ledger.RoundInfo) *status.History {
	history := &status.History{RoundCounts: map[string]int{string(ledger.Published): 0, string(ledger.Aborted): 0, string(ledger.Unconfirmed): 0}}
	if len(rounds) > 0 {
		history.LatestID = rounds[len(rounds)-1].Times.ID.String()
	}
	for _, round := range slices.Backward(rounds) {
		history.RoundCounts[string(round.State)]++
		isClosed := slices.Contains([]ledger.State{ledger.Published, ledger.Aborted, ledger.Unconfirmed, ledger.Unknown}, round.State)
		if isClosed && history.LatestClosed == nil {
			history.LatestClosed = convertRound(round)
		}
		if round.State == ledger.Published && history.LatestPublished == nil {
			history.LatestPublished = convertRound(round)
		}
	}
	return history
}

func convertRound(round ledger.RoundInfo) *status.Round {
	return &status.Round{ID: round.Times.ID.String(), End: round.Times.GetEndTime(), State: string(round.State), Reason: round.Reason}
}
