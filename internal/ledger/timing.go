package ledger

import "time"

// Timing holds the intervals of the exchange between collectors. They scale with the schedule.
type Timing struct {
	// SyncInterval separates two SyncRequests to one peer, and bounds the delay before a retry.
	SyncInterval time.Duration
	// SyncTimeout bounds a SyncRequest. A peer whose latest answer is older than it counts as unreachable.
	SyncTimeout time.Duration
	// RequestTimeout bounds the requests that make a keeper compute or write.
	RequestTimeout time.Duration
	// RelayPollInterval is how long a relay's connection may stay suspended. It leaves a relay that a tally has
	// forgotten half a grace period to report again.
	RelayPollInterval time.Duration
}

// GetTiming returns the intervals for the shortest schedule among the measurement in use and the newest approved one.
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
	if inUse := l.measurementInUse.Content; inUse != nil {
		shortest = min(shortest, inUse.Schedule.ReportGrace, inUse.Schedule.EnrollWindow)
	}
	syncTimeout := max(shortest/2, time.Second)
	return Timing{SyncInterval: max(shortest/10, 50*time.Millisecond), SyncTimeout: syncTimeout, RequestTimeout: 10 * syncTimeout, RelayPollInterval: shortest / 2}
}
