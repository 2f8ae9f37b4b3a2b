package measurement

import "cmp"

// assumedEventBound is a user's most events of one type if no statistic counts them: the largest such bound in DefaultTOML.
const assumedEventBound = 30_000

// BoundsAllEvents reports whether the user_bound limits a user's events of the statistic's type. With a filter it does not:
// the statistic protects a user whose matching events are within the bound, however many others there are.
func (s *Statistic) BoundsAllEvents() bool { return len(s.Where) == 0 }

// deriveRejectedEventsBound returns the largest bound on a user's events of one type. A defective source or a wrong
// role can have all of them rejected, and rejected_events then counts what that type's statistics protect.
func deriveRejectedEventsBound(statistics []Statistic, distincts []Distinct) (bound uint64) {
	// isCounted has the types that a statistic bounds. It is false for those that have only sums.
	isCounted := map[string]bool{}
	for _, statistic := range statistics {
		if statistic.BoundsAllEvents() {
			isCounted[statistic.Event] = isCounted[statistic.Event] || len(statistic.Sum) == 0
		}
	}
	// A malformed line has no type, so it counts as rejected even if no statistic bounds its events.
	assumeBound := func(eventType string) {
		if _, isBounded := isCounted[eventType]; !isBounded {
			bound = max(bound, assumedEventBound)
		}
	}
	for _, statistic := range statistics {
		assumeBound(statistic.Event)
		if len(statistic.Sum) == 0 {
			bound = max(bound, statistic.UserBound)
		} else if !isCounted[statistic.Event] {
			// An event that adds to a sum adds at least 1.
			bound = max(bound, min(statistic.UserBound, assumedEventBound))
		}
	}
	for _, distinct := range distincts {
		assumeBound(distinct.Event)
	}
	return cmp.Or(bound, assumedEventBound)
}

// HasDefaultRejectedEventsBound reports whether the user_bound of rejected_events is that of a file without the key.
func (m *Measurement) HasDefaultRejectedEventsBound() bool {
	lastIndex := len(m.Statistics) - 1
	return m.Statistics[lastIndex].UserBound == deriveRejectedEventsBound(m.Statistics[:lastIndex], m.Distincts)
}
