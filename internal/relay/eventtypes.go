package relay

import (
	"slices"

	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/measurement"
)

// listDeclaredTypes returns event_types, or the types that every daemon and job reports without that key.
func (r *Relay) listDeclaredTypes() []string {
	if r.declaration.EventTypes == nil {
		return measurement.StandardEventTypes
	}
	return r.declaration.EventTypes
}

// compileClassifier makes the round's classifier warn of the types that are neither measured nor declared.
func (r *Relay) compileClassifier(round *roundState) {
	round.classifier = round.NewClassifier(round.Roles)
	round.classifier.DeclareTypes(r.listDeclaredTypes())
	for _, table := range round.tables {
		round.classifier.AttachTable(table.Digest, table.decoded)
	}
}

// requireEventTypes costs the round if it measures a type that the event_types of owner lack, since that would count as zero.
// Nil claims every type.
func (round *roundState) requireEventTypes(listed []string, owner string) {
	if listed == nil {
		return
	}
	if round.eventTypes == nil {
		round.eventTypes = round.listEventTypes()
	}
	for _, eventType := range round.eventTypes {
		if !slices.Contains(listed, eventType) {
			round.Coverage.Fail(coverage.NewProblem("let its daemon send every event of that type, and list it",
				"the event_types of %s lack %q, which the round measures", owner, eventType))
		}
	}
}

// listEventTypes returns the types that the relay's vector counts.
func (round *roundState) listEventTypes() (eventTypes []string) {
	m := &round.Measurement
	layout := m.ComputeLayout(round.Roles)
	// The last statistic is rejected_events.
	for index, statistic := range m.Statistics[:len(m.Statistics)-1] {
		if layout.FirstCounters[index] != measurement.Absent {
			eventTypes = append(eventTypes, statistic.Event)
		}
	}
	for index, distinct := range m.Distincts {
		if layout.FirstWords[index] != measurement.Absent {
			eventTypes = append(eventTypes, distinct.Event)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(eventTypes)))
}

// listIntervalStatistics returns the statistics with an interval that the relay's vector counts.
func (round *roundState) listIntervalStatistics() (statistics []*measurement.Statistic) {
	layout := round.Measurement.ComputeLayout(round.Roles)
	for index := range round.Measurement.Statistics {
		if statistic := &round.Measurement.Statistics[index]; statistic.Interval > 0 && layout.FirstCounters[index] != measurement.Absent {
			statistics = append(statistics, statistic)
		}
	}
	return statistics
}

// hasIntervalOf reports whether a statistic with an interval reads one of eventTypes at this relay.
func (round *roundState) hasIntervalOf(eventTypes []string) bool {
	return slices.ContainsFunc(round.intervalStatistics, func(statistic *measurement.Statistic) bool {
		return slices.Contains(eventTypes, statistic.Event)
	})
}

// listIntervals returns the milliseconds of each interval.
func (round *roundState) listIntervals() (intervals []int64) {
	for _, statistic := range round.intervalStatistics {
		intervals = append(intervals, statistic.Interval.Milliseconds())
	}
	return intervals
}
