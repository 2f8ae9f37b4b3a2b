package results

import (
	"fmt"
	"slices"
	"time"
)

// minClosingTime is the least time after its last deadline for which a round may close without being overdue.
const minClosingTime = time.Minute

// FormatStaleness returns a warning if the round after the latest published one has failed or is overdue, and else "".
func FormatStaleness(entries []RoundEntry, now time.Time) string {
	for _, latest := range slices.Backward(entries) {
		if latest.State != StatePublished {
			continue
		}
		if next := FindNextRound(entries, latest, now); next == nil || next.isOnTime(now) {
			break
		}
		return fmt.Sprintf("The latest figures are old: their round ended %s ago, and this collector has no later result.",
			formatAge(now.Sub(latest.End)))
	}
	return ""
}

// isOnTime allows a second report_grace, for which the tally waits before it withholds a role.
func (e RoundEntry) isOnTime(now time.Time) bool {
	grace := max(e.ReportDeadline.Sub(e.End), 0)
	return e.IsInProgress() && now.Sub(e.End) <= max(e.End.Sub(e.Start)/4, 2*grace+minClosingTime)
}

// formatAge returns a duration in its largest unit that gives at least 2, rounded down.
func formatAge(age time.Duration) string {
	for _, unit := range []struct {
		duration time.Duration
		name     string
	}{{24 * time.Hour, "days"}, {time.Hour, "hours"}, {time.Minute, "minutes"}} {
		if age >= 2*unit.duration {
			return fmt.Sprintf("%d %s", age/unit.duration, unit.name)
		}
	}
	return fmt.Sprintf("%d seconds", age/time.Second)
}
