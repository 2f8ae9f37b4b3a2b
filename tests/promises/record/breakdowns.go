package record

import (
	"fmt"
	"net/netip"
	"strings"
	"time"
)

// The statistics that a scenario with breakdowns adds. All read the events of TickStatistic, so the
// bins of that statistic show which events each of them must have.
const (
	// FilteredStatistic has two filters, and a bin for each relay and country.
	FilteredStatistic = "filtered_sum"
	// IntervalStatistic has a bin for each relay and Interval.
	IntervalStatistic = "interval_sum"
	// BridgeStatistic has a bin for each relay, and BridgeDistinct a group for each of BridgePorts. Only BridgeRole counts
	// them, from measurement version 1 on.
	BridgeStatistic = "bridge_sum"
	BridgeDistinct  = "bridge_addresses"
	// CountryDistinct counts the addresses of each country.
	CountryDistinct = "addresses_by_country"
	// PooledPrefix and the measurement's version name a statistic with one bin for all relays. No result shows a relay's
	// part of it, so no file may hold that part.
	PooledPrefix = "pooled_sum_"

	BridgeRole = "bridge"
	Interval   = 5 * time.Second
	// FilteredDomain is the suffix that FilteredStatistic requires.
	FilteredDomain = "example.org"
	// AddressPrefix begins every Event.Address.
	AddressPrefix = "10.77."
	// PooledUnit divides every Event.Pooled. It is prime, so the multiples of Unit rarely resemble such a value.
	PooledUnit = 1_000_003
	// MaxPooledMultiple limits an honest daemon's Event.Pooled in one second, in PooledUnit.
	MaxPooledMultiple = 1 << 20

	// paddingRangeCount makes the address table so large that relays fetch it by its digest.
	paddingRangeCount = 1500
)

var (
	// BridgePorts are the groups of BridgeDistinct, apart from "other".
	BridgePorts = []int{80, 443}
	// Countries are the classes of the address table.
	Countries = []string{"xa", "xb", "xc"}
)

// Event holds the fields of one event that the breakdowns read, as they were sent. A nil field is sent as null.
type Event struct {
	Value   int64   `json:"value"`
	Pooled  int64   `json:"pooled"`
	Port    *int    `json:"port"`
	Host    *string `json:"host"`
	Address string  `json:"address"`
}

// PortRange includes both ends.
type PortRange struct{ First, Last int }

// CountryRange is one item of the address table.
type CountryRange struct {
	Prefix  netip.Prefix
	Country string
}

// ListFilteredPorts returns the ports that FilteredStatistic requires in a version of the measurement.
func ListFilteredPorts(version int) []PortRange {
	if version%2 == 0 {
		return []PortRange{{80, 80}, {443, 443}, {8000, 8080}}
	}
	return []PortRange{{443, 443}, {6881, 6999}}
}

// ListCountryRanges returns the ranges that can match an event, the narrowest first. Each version moves every range to another country.
func ListCountryRanges(version int) (ranges []CountryRange) {
	for index, prefix := range []string{"0.0/24", "0.0/18", "64.0/18", "128.0/18"} {
		ranges = append(ranges, CountryRange{netip.MustParsePrefix(AddressPrefix + prefix), Countries[(index+version)%len(Countries)]})
	}
	return ranges
}

// FormatBreakdowns returns the tables that a version of the measurement adds to the text of FormatMeasurement.
func FormatBreakdowns(relayCount, version int, roundDuration time.Duration) string {
	var ports []string
	for _, portRange := range ListFilteredPorts(version) {
		ports = append(ports, fmt.Sprintf(`"%d-%d"`, portRange.First, portRange.Last))
	}
	relayBins := fmt.Sprintf(`value_ranges = ["0-%d"]`, relayCount-1)
	const countryBins = "match = \"cidr\"\ntable = \"countries\""
	var text strings.Builder
	addTable := func(kind, name string, lines ...string) {
		fmt.Fprintf(&text, "\n[[%s]]\nname = %q\nevent = %q\n%s\n", kind, name, TickStatistic, strings.Join(lines, "\n"))
	}
	const valueSum, addressCount = "sum = [\"value\"]\nuser_bound = 1", "field = \"address\"\nepsilon = 4\nbits = 65536\nexpected_total = 2000"
	pooledTotal := int64(relayCount) * int64(roundDuration.Seconds()) * PooledUnit * MaxPooledMultiple / 2
	addTable("statistic", fmt.Sprint(PooledPrefix, version), `sum = ["pooled"]`, "user_bound = 1", fmt.Sprint("expected_total = ", pooledTotal))
	addTable("statistic", IntervalStatistic, valueSum, fmt.Sprintf("interval = %q", Interval), `group_by = "relay"`, relayBins)
	addTable("statistic", FilteredStatistic, valueSum, "where.port = ["+strings.Join(ports, ", ")+"]",
		fmt.Sprintf(`where.host = { match = "suffix", values = [%q] }`, FilteredDomain),
		"[[statistic.group]]", `by = "relay"`, relayBins, "[[statistic.group]]", `by = "address"`, countryBins)
	addTable("distinct", CountryDistinct, addressCount, `group_by = "address"`, countryBins)
	if version > 0 {
		role := fmt.Sprintf("role = %q", BridgeRole)
		addTable("statistic", BridgeStatistic, role, valueSum, `group_by = "relay"`, relayBins)
		addTable("distinct", BridgeDistinct, role, addressCount, `group_by = "port"`, fmt.Sprintf("values = [%d, %d]", BridgePorts[0], BridgePorts[1]))
	}
	return text.String() + "\n[audit]\nenabled = true\n" + formatCountryTable(version)
}

func formatCountryTable(version int) string {
	items := map[string][]string{}
	for _, item := range ListCountryRanges(version) {
		items[item.Country] = append(items[item.Country], item.Prefix.String())
	}
	for index := range paddingRangeCount {
		country := Countries[index%len(Countries)]
		items[country] = append(items[country], fmt.Sprintf("10.200.%d.%d", index/100, 2*(index%100)))
	}
	text := "\n[table.countries]\n"
	for _, country := range Countries {
		text += fmt.Sprintf("%s = [\"%s\"]\n", country, strings.Join(items[country], `", "`))
	}
	return text
}
