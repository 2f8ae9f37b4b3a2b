package ledger

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// GetHealth returns the problems and the open rounds as every collector sees them. The role supplies each
// round's counts and detail through describe, and adds its own problems.
func (l *Ledger) GetHealth(describe func(*Entry, *node.RoundProgress)) node.Health {
	now := l.env.Now()
	health := node.Health{Headline: "No round is counting.", Problems: l.listOwnProblems(now)}
	health.Network = l.GetGenerations()[0].Name
	lacksSuccessor := l.LacksSuccessor()
	if generations := l.GetGenerations(); lacksSuccessor {
		health.Headline = "The other collectors have changed their network file, and run no round with this node."
	} else if last := generations.FindEntryGeneration(l.key, math.MaxInt64); last != nil && last.Start < generations.FindByRoundStart(now.Unix()).Start {
		health.Headline = fmt.Sprintf("This collector is in no round from %s on.", generations[slices.Index(generations, last)+1].FormatStart())
	}
	l.addNodeHealth(now, &health)
	health.Problems = append(health.Problems, l.listMissingApprovals(now)...)
	for _, entry := range l.ListOpen() {
		info := l.BuildRoundInfo(entry)
		progress := node.RoundProgress{ID: entry.ID.String(), State: string(info.State), Detail: info.Reason}
		if info.State == Counting && entry.Network.HasCollector(l.key) && !lacksSuccessor {
			health.Headline = fmt.Sprintf("Round %s is counting until %s.", entry.ID, entry.Times.GetEndTime().Format(time.RFC3339))
		}
		if info.State != Unconfirmed {
			l.countRelays(entry, &progress)
			describe(entry, &progress)
		}
		// After the proposal, the role names the collectors whose signatures it awaits.
		if names := l.ListDownCollectors(entry.Network); info.State == Closing && entry.Proposal == nil && len(names) > 0 {
			progress.Detail += "; no answer from " + strings.Join(names, ", ")
		}
		if info.State == Closing && isOverdue(entry, now) {
			actionDeadline := entry.Times.GetExpiryTime().Add(-entry.Round.Measurement.Schedule.ReportGrace)
			action := fmt.Sprintf("Have every collector running with its disk before %s.", actionDeadline.Format(time.RFC3339))
			if entry.Proposal == nil {
				action += " The round also needs enough relays to report by then: kalcount status at the tally says whether they have."
			}
			health.Problems = append(health.Problems, node.Problem{
				Kind:        node.RoundOverdue,
				Description: fmt.Sprintf("Round %s has no result yet: %s.", entry.ID, progress.Detail),
				Action:      action,
			})
		}
		if info.State == Unconfirmed && entry.Network == l.GetGenerations().FindByRoundStart(now.Unix()) && !lacksSuccessor {
			health.Problems = append(health.Problems, node.Problem{
				Kind:        node.RoundOverdue,
				Description: fmt.Sprintf("Round %s is unconfirmed: %s.", entry.ID, info.Reason),
				Action:      "Have every collector running. The round is then published if all keepers had voted, and otherwise aborted.",
			})
		}
		health.Rounds = append(health.Rounds, progress)
	}
	return health
}

// isOverdue reports whether entry has no result one report_grace after its report deadline.
func isOverdue(entry *Entry, now time.Time) bool {
	return entry.Round != nil && now.After(entry.Round.GetReportDeadline().Add(entry.Round.Measurement.Schedule.ReportGrace))
}

// countRelays leaves the counts unknown in a round of other collectors, whose enrollments this one never sees.
func (l *Ledger) countRelays(entry *Entry, progress *node.RoundProgress) {
	if entry.Roster == nil || !entry.Network.HasCollector(l.key) {
		return
	}
	if thresholds, err := entry.Round.GetThresholds(entry.Roster.Roster); err == nil {
		progress.ListedCount = thresholds[0].ListedCount
		progress.RequiredCount = thresholds[0].MinIncludedCount
	}
}

func (l *Ledger) listOwnProblems(now time.Time) (problems []node.Problem) {
	addProblem := func(isPresent bool, kind node.ProblemKind, description, action string) {
		if isPresent {
			problems = append(problems, node.Problem{Kind: kind, Description: description, Action: action})
		}
	}
	refusal := l.generationState.Load().refusal
	addProblem(refusal != nil, node.SettingsInvalid,
		fmt.Sprint("the node keeps its previous collectors: ", refusal),
		"copy the previous network file back before the next restart; the node reloads it by itself")
	l.mutex.Lock()
	unconfirmed, replacement := l.findUnconfirmedAddresses(), l.findReportedReplacement()
	// Other collectors can report an added node before the sibling that confirms it answers.
	awaitsSibling := len(l.listSiblings()) > 0 && now.Sub(l.unconfirmedSince).Abs() < l.computeTiming().SyncTimeout
	l.mutex.Unlock()
	addProblem(replacement != nil && !l.IsReplaced(), node.SettingsInvalid,
		fmt.Sprintf("Other collectors list this keeper's nodes as %q, so another holder of its identity key has replaced this node.", replacement),
		"If this keeper was resumed from a backup or a deposit, stop this node and delete its directory. Otherwise re-key the collector.")
	addProblem(unconfirmed != nil && !awaitsSibling && !l.hasInstalledReportedMembership() && !l.IsReplaced(), node.SettingsInvalid,
		fmt.Sprintf("Other collectors list this keeper's nodes as %q, which this node's files do not confirm, so it runs no round.", unconfirmed),
		"If this persists, stop the node, and restore it with --sibling for each other node. If an address is not yours, also re-key the collector.")
	addProblem(unconfirmed == nil && !l.IsCaughtUp(protocol.RoundID(now.Unix())), node.CatchingUp,
		"This collector has not heard from a majority of the other keepers since it started, so it neither describes rounds nor votes.",
		"Wait a moment; if this persists, restore the connections to the keepers.")
	addProblem(l.hasRecentUnsearchedPeriod(), node.CatchingUp,
		"This node may lack rounds from before its generation's start, and lists that period as unknown.",
		"Wait while it fetches them. If this persists, start or restore a present or former collector that has them.")
	addProblem(l.LacksSuccessor(), node.SettingsInvalid,
		"A generation that this node lacks is in force at other collectors, so it cannot verify their rounds.",
		"Get their network file. If it has replaced this collector, stop this node; otherwise run kalcount network install on it.")
	addProblem(l.IsReplaced() || l.IsSuperseded(), node.SettingsInvalid,
		fmt.Sprintf("Another node has replaced this one in slot %d.", l.env.NodeIndex),
		"Stop this node and delete its directory, which holds the collector's identity key. If it is the right one, stop the other.")
	return problems
}

// unknownPeriodAlertRounds is the number of rounds for which an unknown period is a problem. Its collectors may be gone.
const unknownPeriodAlertRounds = 7

// hasRecentUnsearchedPeriod reports whether a collector has yet to answer for a recent period of an earlier generation.
func (l *Ledger) hasRecentUnsearchedPeriod() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var since int64
	if index := len(l.entries) - len(l.open) - unknownPeriodAlertRounds; index >= 0 {
		since = int64(l.entries[index].ID)
	}
	// A round that has waited for a lost keeper stays open for good, and the node lists it.
	return l.listUnsearchedPeriods().Subtract(listPeriods(l.entries, false)).Overlaps(since, l.getGeneration().Start)
}
