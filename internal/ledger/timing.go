package ledger

import (
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Timing holds the intervals of the exchange between collectors. They scale with the schedule.
type Timing struct {
	// SyncInterval separates two SyncRequests to one peer, and bounds the delay before a retry.
	SyncInterval time.Duration
	// SyncTimeout bounds a SyncRequest. A peer whose latest answer is older than it counts as unreachable.
	SyncTimeout time.Duration
	// RequestTimeout bounds the requests that make a keeper compute or write.
	RequestTimeout time.Duration
	// QueueDelay is the time that a poll lately spends in the queues of this node's link and a sibling's. It falls to 0 before each expiry.
	QueueDelay time.Duration
}

// GetTiming returns the intervals for the shortest schedule among the open rounds that have not expired, the
// measurement in use and the newest approved one.
func (l *Ledger) GetTiming() Timing {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.computeTiming()
}

// GetPollSchedule returns a schedule without commitments. The interval is half a grace period, or 1 s, which
// leaves a relay that the tally has forgotten the other half to report again.
func (l *Ledger) GetPollSchedule() node.PollSchedule {
	timing := l.GetTiming()
	now := l.env.Now()
	schedule := node.PollSchedule{Interval: timing.SyncTimeout, LastPollWindow: timing.SyncInterval}
	keepEarliest := func(wait *time.Duration, instant time.Time) {
		if instant.After(now) && (*wait == 0 || instant.Sub(now) < *wait) {
			*wait = instant.Sub(now)
		}
	}
	for _, entry := range l.ListOpen() {
		if entry.Round != nil {
			keepEarliest(&schedule.TimeToBurst, entry.Round.GetEnrollTime())
			keepEarliest(&schedule.TimeToBurst, entry.Times.GetEndTime())
			// The tally drafts no descriptor in the last two intervals before a start. The next round may have none yet.
			for _, start := range []time.Time{entry.ID.Time(), entry.Times.GetEndTime()} {
				keepEarliest(&schedule.TimeToLastPoll, start.Add(-timing.SyncInterval*3/2))
			}
		}
	}
	return schedule
}

func (l *Ledger) computeTiming() Timing {
	interval := protocol.MaxSyncInterval
	if approved := l.env.GetSettings().Measurements; len(approved) > 0 {
		interval = protocol.ComputeSyncInterval(approved[len(approved)-1].Content.Schedule)
	}
	if witness := l.usages[approval.Measurement].Witness; witness != nil {
		interval = min(interval, protocol.ComputeSyncInterval(witness.Measurement.Schedule))
	}
	now := l.env.Now().Unix()
	for _, entry := range l.open {
		if entry.Round != nil && now <= entry.Times.Expiry {
			interval = min(interval, protocol.ComputeSyncInterval(entry.Round.Measurement.Schedule))
		}
	}
	syncTimeout := max(5*interval, time.Second)
	return Timing{SyncInterval: interval, SyncTimeout: syncTimeout, RequestTimeout: 10 * syncTimeout, QueueDelay: l.GetQueueDelay()}
}
