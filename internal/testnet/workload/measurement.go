package workload

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/measurement"
)

// defaultEventsPerRound is the traffic for which the default measurement states its bounds and expected totals.
const defaultEventsPerRound = 4e9

// BridgeRole is the role of the relays of bridge_fraction.
const BridgeRole = "bridge"

// Transports are the values of a bridge connection's field "transport", in ascending order.
var Transports = []string{"meek", "obfs4", "snowflake", "webtunnel"}

// optionalParts is a measurement file with the parts that a workload's keys add to the default one.
const optionalParts = `[privacy]
epsilon = 0.3
delta = 1e-11
noise_fraction = %#v
[[statistic]]
name = "bridge_connections_by_transport"
event = "bridge_connection"
role = "bridge"
user_bound = 12
expected_total = 5e8
group_by = "transport"
values = ["%s"]
[[distinct]]
name = "guard_clients"
event = "guard_connection"
role = "guard"
field = "client"
epsilon = 0.5
expected_total = 1
bits = 2_097_152
group_by = "client"
match = "cidr"
`

// ListCountryPrefixes returns the addresses of the country with the given rank, from 1.
func ListCountryPrefixes(rank int) []string {
	return []string{fmt.Sprintf("%d.0.0.0/8", rank), fmt.Sprintf("2001:db8:%02x00::/40", rank)}
}

// addOptionalParts applies noise_fraction, bridge_fraction and countries to m.
func (w *Workload) addOptionalParts(m *measurement.Measurement) error {
	text := fmt.Appendf(nil, optionalParts, w.Privacy.NoiseFraction, strings.Join(Transports, `", "`))
	for rank := 1; rank <= max(w.Network.CountryCount, 1); rank++ {
		text = fmt.Appendf(text, "classes.c%03d = ['%s']\n", rank, strings.Join(ListCountryPrefixes(rank), "', '"))
	}
	parts, err := measurement.Parse("generated measurement", text)
	if err != nil {
		return err
	}
	m.Privacy.NoiseFraction = parts.Privacy.NoiseFraction
	if w.Network.BridgeFraction > 0 {
		m.Statistics = slices.Insert(m.Statistics, len(m.Statistics)-1, parts.Statistics[0])
	}
	if w.Network.CountryCount > 0 {
		m.Distincts = parts.Distincts
	}
	return nil
}

// buildMeasurement returns the default measurement with audits, the workload's schedule and number of counters, and with
// bounds that give the workload's traffic about the relative error of a real day.
func (w *Workload) buildMeasurement() (*measurement.Measurement, error) {
	m := measurement.NewDefault().EnableAudit()
	m.Schedule = w.GetSchedule()
	m.Privacy.MinIncludedFraction = measurement.NewDecimal(w.Privacy.MinIncludedFraction)
	if err := w.addOptionalParts(m); err != nil {
		return nil, err
	}
	if w.Network.CounterCount > 0 {
		m.Statistics = resizeStatistics(m.Statistics, w.Network.CounterCount)
	}
	scale := float64(w.Traffic.EventsPerRound) / defaultEventsPerRound
	for index := range m.Statistics {
		statistic := &m.Statistics[index]
		statistic.UserBound = uint64(max(math.Round(float64(statistic.UserBound)*scale), 1))
		if statistic.ExpectedTotal != "" {
			statistic.ExpectedTotal = measurement.NewDecimal(max(math.Round(statistic.ExpectedTotal.ToFloat()*scale), 1))
		}
	}
	for index := range m.Distincts {
		m.Distincts[index].ExpectedTotal = measurement.NewDecimal(float64(max(w.Traffic.ClientCount, 1)))
	}
	return m, m.Validate()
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
			resized = append(resized, statistic)
			remainingCount = rest
		}
	}
	perPort = perPort[:min(len(perPort), remainingCount/minPortBinCount)]
	for index, statistic := range perPort {
		binCount := remainingCount / (len(perPort) - index)
		statistic.Values = measurement.ValueSet{Ranges: []measurement.Range{{Low: 1, High: int64(binCount - 1)}}}
		resized = append(resized, statistic)
		remainingCount = remainingCount - binCount
	}
	return append(resized, statistics[lastIndex])
}
