package ledger

import (
	"fmt"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// maxClockOffset is half of the offset at which relays give up a round.
const maxClockOffset = 30 * time.Second

// GetHealth returns the problems and the open rounds as every collector sees them. The role supplies each
// round's counts and detail through describe, and adds its own problems.
func (l *Ledger) GetHealth(describe func(*Entry, *node.RoundProgress)) node.Health {
	now := l.env.Now()
	health := node.Health{Headline: "No round is counting.", Problems: append(l.listChainProblems(), l.listPeerProblems(now)...)}
	for _, entry := range l.ListOpen() {
		info := l.DescribeEntry(entry)
		progress := node.RoundProgress{ID: entry.ID.String(), State: string(info.State), Detail: info.Reason}
		if info.State == Counting {
			health.Headline = fmt.Sprintf("Round %s is counting until %s.", entry.ID, entry.Times.EndTime().Format(time.RFC3339))
		}
		if info.State != Unconfirmed {
			countRelays(entry, &progress)
			describe(entry, &progress)
		}
		if info.State == Closing && isOverdue(entry, now) {
			actionDeadline := entry.Times.ExpiryTime().Add(-entry.Round.Measurement.Schedule.ReportGrace)
			health.Problems = append(health.Problems, node.Problem{
				Kind:        node.RoundOverdue,
				Description: fmt.Sprintf("Round %s has no result yet: %s.", entry.ID, progress.Detail),
				Action:      fmt.Sprintf("Have every collector running with its disk before %s.", actionDeadline.Format(time.RFC3339)),
			})
		}
		health.Rounds = append(health.Rounds, progress)
	}
	return health
}

// isOverdue reports whether entry has no result one report_grace after its report deadline.
func isOverdue(entry *Entry, now time.Time) bool {
	return entry.Round != nil && now.After(entry.Round.ReportDeadline().Add(entry.Round.Measurement.Schedule.ReportGrace))
}

func countRelays(entry *Entry, progress *node.RoundProgress) {
	if entry.Roster == nil {
		return
	}
	if thresholds, err := entry.Round.GetThresholds(entry.Roster.Roster); err == nil {
		progress.ListedCount, progress.RequiredCount = thresholds[0].ListedCount, thresholds[0].MinIncludedCount
	}
}

func (l *Ledger) listPeerProblems(now time.Time) (problems []node.Problem) {
	if !l.IsCaughtUp(protocol.RoundID(now.Unix())) {
		problems = append(problems, node.Problem{
			Kind:        node.CatchingUp,
			Description: "This collector has not heard from a majority of the other keepers since it started, so it neither describes rounds nor votes.",
			Action:      "Wait a moment; if this persists, restore the connections to the keepers.",
		})
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	timing := l.computeTiming()
	for _, p := range l.peers {
		if status := l.getPeerStatus(p); status.LastError != nil {
			problems = append(problems, node.Problem{
				Kind:        node.CollectorUnreachable,
				Description: fmt.Sprintf("%s at %s does not answer: %v.", p.Name, p.Address, status.LastError),
				Action:      "Check the network path and tell its operator: no round is described or published without it.",
			})
		} else if status.ClockOffset.Abs() > min(timing.SyncTimeout, maxClockOffset) {
			problems = append(problems, node.Problem{
				Kind:        node.ClockSkew,
				Description: fmt.Sprintf("The clock of %s differs from this one by %s.", p.Name, status.ClockOffset.Round(time.Second)),
				Action:      "Check time synchronization on both machines.",
			})
		}
	}
	return problems
}
