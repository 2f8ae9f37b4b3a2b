package keeper

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// GetHealth returns the keeper's problems and its progress in each open round.
func (k *Keeper) GetHealth() node.Health {
	if health, isStalled := k.findStalledHealth(); isStalled {
		return health
	}
	approvalProblems := k.listApprovalProblems()
	var problems []node.Problem
	health := k.ledger.GetHealth(func(entry *ledger.Entry, progress *node.RoundProgress) {
		k.countParticipants(entry, progress)
		progress.Shortfall = k.findShortfall(entry)
		problems = append(problems, k.fillRoundProgress(entry, progress)...)
	})
	isScheduledOrCounting := func(round node.RoundProgress) bool {
		return round.State == string(ledger.Scheduled) || round.State == string(ledger.Counting)
	}
	if !slices.ContainsFunc(health.Rounds, isScheduledOrCounting) && !k.ledger.LacksSuccessor() {
		problems = append(problems, node.Problem{
			Kind:        node.NoDescriptor,
			Description: "No round is scheduled or counting.",
			Action:      "Check that every collector is running and that all approve one measurement file and one roster.",
		})
	}
	// Without the approval no round gets a new key or descriptor, so waiting would not help.
	for index := range problems {
		if len(approvalProblems) > 0 {
			problems[index].Action = approvalProblems[0].Action
		}
	}
	health.Problems = slices.Concat(approvalProblems, health.Problems, k.listKeyProblems(), k.listUnconfirmedSiblings(), k.audits.ListProblems(), problems)
	return health
}

// listUnconfirmedSiblings reports the siblings without a recent answer at their present address. The ledger reports a
// node only once a poll has failed, which can take that poll's whole timeout.
func (k *Keeper) listUnconfirmedSiblings() (problems []node.Problem) {
	for _, status := range k.listSiblings() {
		if k.splitsKeys() && !status.IsReachable && status.LastError == nil {
			problems = append(problems, node.Problem{
				Kind:        node.RedundancyLost,
				Description: fmt.Sprintf("Node %d of this keeper at %s has not answered its latest poll yet.", status.Slot, status.Address),
				Action:      "Check that it is running at that address. Until it answers, stop no other node.",
			})
		}
	}
	return problems
}

// listKeyProblems reports a keyFailure for as long as the tally's retries repeat it.
func (k *Keeper) listKeyProblems() []node.Problem {
	failure := k.lastKeyFailure.Load()
	if failure == nil || k.env.GetUptime() > failure.uptime+2*k.ledger.GetTiming().SyncTimeout {
		return nil
	}
	return []node.Problem{{
		Kind:        node.StorageFailing,
		Description: fmt.Sprintf("This node cannot create or use a round key: %s.", failure.text),
		Action:      "Check round_key_directory, and the limits on this node's processes and open files.",
	}}
}

// fillRoundProgress sets the detail of progress, and returns the round's problems.
func (k *Keeper) fillRoundProgress(entry *ledger.Entry, progress *node.RoundProgress) []node.Problem {
	keeperIndex := k.findOwnIndex(entry)
	known, isKnown := (*k.summaries.Load())[entry.ID]
	switch {
	case keeperIndex < 0:
		progress.Detail = "run by other keepers"
	case entry.Inventory.HasResult():
		progress.Detail = "result stored; waiting for the other keepers' receipts"
	case entry.Inventory.Aborts.Has(keeperIndex):
		progress.Detail = "voted to abort"
	case k.hasOwnVote(entry):
		progress.Detail = "voted and erased the round key; waiting for " + k.formatAwaitedCollectors(entry)
	case known.hasBallot:
		progress.Detail = "stored a ballot; waiting for another node of this keeper"
	case known.isOutside:
		progress.Detail = "run by node 0 of this keeper alone"
	case known.isKeyLost:
		progress.Detail = "round key lost"
		return []node.Problem{{
			Kind:        node.RoundKeyLost,
			Description: fmt.Sprintf("This keeper does not hold its key for round %s.", entry.ID),
			Action:      "Keep the keeper running: a round that has not started gets a new key, and one that has is aborted. Find out what removed the key.",
		}}
	case k.hasKey(entry.Round, keeperIndex) && entry.Proposal != nil:
		progress.Detail = "holding the round key and the proposal; has not voted yet"
	case k.hasKey(entry.Round, keeperIndex):
		progress.Detail = "holding the round key; waiting for the tally's proposal"
	default:
		progress.Detail = "joining through the other nodes of this keeper"
	}
	if !k.isUndecided(entry) {
		return nil
	}
	if !isKnown && k.splitsKeys() && !k.hasKey(entry.Round, keeperIndex) {
		// No Step has seen the round yet.
		known.joiningSlots = []int{k.env.NodeIndex}
		known.describedAt = k.env.Now()
	}
	// The ledger reports the nodes that are down.
	siblings := k.listSiblings()
	joiningSlots := slices.Clone(known.joiningSlots)
	for _, status := range siblings {
		// The answer of an earlier process says nothing of one that may have an empty disk.
		if runID := known.runIDs[status.Slot]; runID != 0 && runID != status.RunID {
			joiningSlots = append(joiningSlots, status.Slot)
		}
	}
	joiningSlots = slices.DeleteFunc(joiningSlots, func(slot int) bool {
		return slices.ContainsFunc(siblings, func(status ledger.PeerStatus) bool { return status.Slot == slot && status.LastError != nil })
	})
	if known.isSingle || len(joiningSlots) == 0 || !k.isJoinDue(entry.Round, known.describedAt, siblings) {
		return nil
	}
	return []node.Problem{{
		Kind:        node.RedundancyLost,
		Description: fmt.Sprintf("Node %d of this keeper has not joined round %s, so it cannot replace another node.", joiningSlots[0], entry.ID),
		Action:      "Have all three nodes running and connected: a node gets its share and the enrollments from both others.",
	}}
}

// isJoinDue reports whether every node should have joined round. A description awaits only two nodes, so the third has
// one SyncTimeout from describedAt. It has none in the enroll window, or after a recent start or outage of any node.
func (k *Keeper) isJoinDue(round *protocol.Round, describedAt time.Time, siblings []ledger.PeerStatus) bool {
	now := k.env.Now()
	timeout := k.ledger.GetTiming().SyncTimeout
	hasRecentOutage := slices.ContainsFunc(siblings, func(status ledger.PeerStatus) bool {
		return !status.IsReachable || describedAt.Sub(status.ReachableSince) < timeout
	})
	return hasRecentOutage || now.Sub(describedAt).Abs() >= timeout || !now.Before(round.GetEnrollTime())
}

// formatAwaitedCollectors names the keepers that have not voted, or the tally.
func (k *Keeper) formatAwaitedCollectors(entry *ledger.Entry) string {
	var awaited, unreachable []string
	for index, keeper := range entry.Network.Keepers {
		if entry.Inventory.Votes.Has(index) {
			continue
		}
		if awaited = append(awaited, keeper.Name); !k.ledger.IsReachable(keeper.PublicKey) {
			unreachable = append(unreachable, keeper.Name)
		}
	}
	switch {
	case len(unreachable) > 0:
		return strings.Join(unreachable, ", ")
	case len(awaited) > 0:
		return strings.Join(awaited, ", ")
	}
	return entry.Network.Tally.Name
}

// countParticipants takes the counts from the proposal, because the parts are of no use after the vote. They are
// unknown at a node that does not hold the parts.
func (k *Keeper) countParticipants(entry *ledger.Entry, progress *node.RoundProgress) {
	if entry.Proposal == nil {
		known := (*k.summaries.Load())[entry.ID]
		if log := k.findPartLog(entry.ID); log != nil && !known.isOutside && (known.isSingle || !slices.Contains(known.joiningSlots, k.env.NodeIndex)) {
			progress.EnrolledCount = log.countRelays()
		} else {
			progress.ListedCount, progress.RequiredCount = 0, 0
		}
		return
	}
	for _, inclusion := range entry.Proposal.Inclusions {
		if inclusion != protocol.NotEnrolled {
			progress.EnrolledCount++
		}
		if inclusion == protocol.Included {
			progress.ReportedCount++
		}
	}
}

// findShortfall returns what a node of the tally reports of a round with too few relays, or "". A keeper sees no reports.
func (k *Keeper) findShortfall(entry *ledger.Entry) string {
	for _, status := range k.ledger.ListNodes(entry.Network.Tally.PublicKey) {
		if text := status.Shortfalls[entry.ID.String()]; text != "" && status.IsReachable && entry.Proposal == nil {
			return fmt.Sprintf("The tally reports: %.300q", text)
		}
	}
	return ""
}

// findLatestRound returns the descriptor of the latest round, or nil.
func (k *Keeper) findLatestRound() *protocol.Round {
	if times := k.ledger.ListTimesFrom(k.env.Now()); len(times) > 0 {
		if entry := k.ledger.Get(times[len(times)-1].ID); entry != nil && entry.Round != nil {
			return entry.Round
		}
	}
	round, _ := k.ledger.LoadLatestSummary()
	return round
}

// listApprovalProblems names the files of the latest round that this node does not approve, as after the restoring of
// a backup that precedes their approval. The other collectors have retired the earlier files.
func (k *Keeper) listApprovalProblems() (problems []node.Problem) {
	round := k.findLatestRound()
	approvals := k.ledger.GetApprovals()
	if round == nil || round.Network.FindKeeper(k.env.Key.Public()) < 0 {
		return nil
	}
	addProblem := func(fileKind string, digest fmt.Stringer) {
		problems = append(problems, node.Problem{
			Kind:        node.ApprovalMissing,
			Description: fmt.Sprintf("Round %s uses %s %.16s, which this node does not approve, so it signs no later round.", round.ID, fileKind, digest),
			Action:      fmt.Sprintf("Approve the %s file with digest %.16s again: run kalcount approve FILE.", fileKind, digest),
		})
	}
	// A descriptor retires the earlier files just before its round becomes the latest.
	installed := k.env.GetSettings()
	if node.FindApproved(slices.Concat(approvals.Measurements, installed.Measurements), round.MeasurementDigest) == nil {
		addProblem("measurement", round.MeasurementDigest)
	}
	if node.FindApproved(slices.Concat(approvals.Rosters, installed.Rosters), round.Roster) == nil {
		addProblem("roster", round.Roster)
	}
	return problems
}
