package workload

import (
	"math"

	"github.com/kalvane/kalcount/internal/measurement"
)

// defaultEventsPerRound is the traffic for which the default measurement states its bounds and expected totals.
const defaultEventsPerRound = 4e9

// buildMeasurement returns the default measurement with the workload's schedule and number of counters, and with
// bounds that give the workload's traffic about the relative error of a real day.
func (w *Workload) buildMeasurement() *measurement.Measurement {
	m := measurement.Default()
	m.Schedule, m.Privacy.MinIncludedFraction = w.GetSchedule(), measurement.NewDecimal(w.Privacy.MinIncludedFraction)
	if w.Network.CounterCount > 0 {
		m.Statistics = resizeStatistics(m.Statistics, w.Network.CounterCount)
	}
	scale := float64(w.Traffic.EventsPerRound) / defaultEventsPerRound
	for index := range m.Statistics {
		statistic := &m.Statistics[index]
		statistic.UserBound = uint64(max(math.Round(float64(statistic.UserBound)*scale), 1))
		if statistic.ExpectedTotal != "" {
			statistic.ExpectedTotal = measurement.NewDecimal(max(math.Round(statistic.ExpectedTotal.Float()*scale), 1))
		}
	}
	for index := range m.Distincts {
		m.Distincts[index].ExpectedTotal = measurement.NewDecimal(float64(max(w.Traffic.ClientCount, 1)))
	}
	return m
}

// resizeStatistics returns statistics with exactly counterCount bins. It keeps the statistics of fixed size that
// fit, and gives the remaining bins to those with one bin per port.
func resizeStatistics(statistics []measurement.Statistic, counterCount int) []measurement.Statistic {
	const minPortBinCount = 2 // One port and "other".
	var resized, perPort []measurement.Statistic
	lastIndex := len(statistics) - 1
	remainingCount := counterCount - 1
	for _, statistic := range statistics[:lastIndex] {
		if len(statistic.Values.Ranges) > 0 {
			perPort = append(perPort, statistic)
		} else if rest := remainingCount - statistic.GetBinCount(); rest == 0 || rest >= minPortBinCount {
			resized, remainingCount = append(resized, statistic), rest
		}
	}
	perPort = perPort[:min(len(perPort), remainingCount/minPortBinCount)]
	for index, statistic := range perPort {
		binCount := remainingCount / (len(perPort) - index)
		statistic.Values = measurement.ValueSet{Ranges: []measurement.Range{{Low: 1, High: int64(binCount - 1)}}}
		resized, remainingCount = append(resized, statistic), remainingCount-binCount
	}
	return append(resized, statistics[lastIndex])
}
