package ledger

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/roster"
)

// GetApprovals returns the installed settings without the files that the latest descriptor has retired.
func (l *Ledger) GetApprovals() node.Settings {
	approvals := *l.env.GetSettings()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A descriptor that this collector did not sign approves nothing on its behalf.
	if l.latest == nil || !l.latest.Network.HasCollector(l.env.Key.Public()) {
		return approvals
	}
	approvals.Measurements = node.RetireOlder(approvals.Measurements,
		node.Approved[*measurement.Measurement]{Digest: l.latest.MeasurementDigest, Content: &l.latest.Measurement})
	if l.latestRoster != nil {
		approvals.Rosters = node.RetireOlder(approvals.Rosters, node.Approved[*node.Roster]{Digest: l.latest.Roster, Content: l.latestRoster})
	}
	return approvals
}

// findRoster returns the roster with the given digest from memory, the approved files or the store, or nil.
func (l *Ledger) findRoster(digest codec.Digest) *node.Roster {
	if known := l.findStoredRoster(digest); known != nil {
		return known
	}
	if approved := node.FindApproved(l.env.GetSettings().Rosters, digest); approved != nil {
		return approved
	}
	stored := new(roster.Roster)
	if !l.env.Load(rosterDirectory+"/"+digest.String(), stored) {
		return nil
	}
	return &node.Roster{Roster: stored, Indexes: stored.IndexByKey()}
}

// findStoredRoster returns the roster with the given digest if the latest or an open round uses it.
func (l *Ledger) findStoredRoster(digest codec.Digest) *node.Roster {
	if l.latestRoster != nil && l.latest.Roster == digest {
		return l.latestRoster
	}
	for _, entry := range l.open {
		if entry.Roster != nil && entry.Round.Roster == digest {
			return entry.Roster
		}
	}
	return nil
}

// saveRoster keeps a copy of the roster of entry, since the operator may replace the approved file while the
// round is open. It deletes the copies that no round needs any more.
func (l *Ledger) saveRoster(entry *Entry) {
	if entry.Roster == nil || l.findStoredRoster(entry.Round.Roster) != nil {
		return
	}
	needed := []string{entry.Round.Roster.String()}
	l.env.Save(rosterDirectory+"/"+needed[0], entry.Roster.Roster)
	if l.latest != nil {
		needed = append(needed, l.latest.Roster.String())
	}
	for _, other := range l.open {
		if other.Round != nil {
			needed = append(needed, other.Round.Roster.String())
		}
	}
	for _, name := range l.env.ListFiles(rosterDirectory) {
		if !slices.Contains(needed, name) {
			l.env.Delete(rosterDirectory + "/" + name)
		}
	}
}

// Timing holds the intervals of the exchange between collectors. They scale with the schedule.
type Timing struct {
	// SyncInterval separates two SyncRequests to one peer, and bounds the delay before a retry.
	SyncInterval time.Duration
	// SyncTimeout bounds a SyncRequest. A peer whose latest answer is older than it counts as unreachable.
	SyncTimeout time.Duration
	// RequestTimeout bounds the requests that make a keeper compute or write.
	RequestTimeout time.Duration
}

// GetTiming returns the intervals for the shortest schedule among the latest round and the newest approved file.
func (l *Ledger) GetTiming() Timing {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.computeTiming()
}

func (l *Ledger) computeTiming() Timing {
	shortest := 10 * time.Minute
	if approved := l.env.GetSettings().Measurements; len(approved) > 0 {
		schedule := approved[len(approved)-1].Content.Schedule
		shortest = min(shortest, schedule.ReportGrace, schedule.EnrollWindow)
	}
	if l.latest != nil {
		shortest = min(shortest, l.latest.Measurement.Schedule.ReportGrace, l.latest.Measurement.Schedule.EnrollWindow)
	}
	syncTimeout := max(shortest/2, time.Second)
	return Timing{SyncInterval: max(shortest/10, 50*time.Millisecond), SyncTimeout: syncTimeout, RequestTimeout: 10 * syncTimeout}
}
