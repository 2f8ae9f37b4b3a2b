package check

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	otherBin = "other"
	// minRoleFraction is the default of min_role_fraction.
	minRoleFraction = 0.6
	// maxIntervalWidths bounds a distinct count's error, in multiples of the distance to the farther end of its 95% interval:
	// about 8 standard errors. distinctSlack is for groups of a few identifiers, whose errors are not normal.
	maxIntervalWidths, distinctSlack = 4, 10
)

type binKey struct{ statistic, bin string }

// breakdowns holds what the events of one result must add up to, by the definitions of the manual.
type breakdowns struct {
	version   int
	roster    record.Roster
	sums      map[binKey]int64
	addresses map[binKey]map[netip.Addr]bool
	// hasBridgeTotals is false if the measurement has no such statistics, or if their role must be withheld.
	hasBridgeTotals bool
}

// computeBreakdowns adds up ticks, which are those that the result's tick bins hold. It also checks what totals withholds.
func (c *checker) computeBreakdowns(r round, totals *api.Totals, ticks []record.Tick) *breakdowns {
	b := &breakdowns{
		version: c.findVersion(totals, record.MeasurementFile), roster: c.findRoster(totals),
		sums: map[binKey]int64{}, addresses: map[binKey]map[netip.Addr]bool{},
	}
	if b.version < 0 {
		return b
	}
	c.checkWithheld(totals, b)
	for _, tick := range ticks {
		for _, event := range tick.Events {
			b.addEvent(tick.Relay, event)
		}
	}
	for index := range c.Setup.RelayCount {
		c.matchIntervals(r, totals, index, ticks, b)
	}
	return b
}

func countIncluded(totals *api.Totals, relays []string) int {
	return len(slices.DeleteFunc(slices.Clone(relays), func(relay string) bool { return !slices.Contains(totals.Included, relay) }))
}

func computeBridgeThreshold(roster record.Roster) float64 {
	listedCount := float64(len(roster.Bridges))
	return max(math.Ceil(minRoleFraction*listedCount), math.Ceil(record.MaxColludingFraction*listedCount)+3)
}

// mayLackBridges reports whether the result of r has fewer bridges than their threshold or, without a result, whether the faults
// up to closingTime permit that in a roster that r can have used. A role that only overlaps another does not extend the deadline.
func (c *checker) mayLackBridges(r round, closingTime time.Time) bool {
	if totals := c.totals[r.id]; totals != nil {
		roster := c.findRoster(totals)
		return len(totals.Withheld) > 0 && float64(countIncluded(totals, roster.Bridges)) < computeBridgeThreshold(roster)
	}
	for version := c.findDueVersion(record.RosterFile, r); version < len(c.Setup.Rosters); version++ {
		roster := c.Setup.Rosters[version]
		if approvedTime, _ := c.findCommonApproval(record.RosterFile, version); len(roster.Bridges) == 0 || !approvedTime.Before(r.start) {
			continue
		}
		required := slices.DeleteFunc(slices.Clone(roster.Bridges), func(relay string) bool { return !c.isRelayRequired(relay, r, closingTime) })
		if float64(len(required)) < computeBridgeThreshold(roster) {
			return true
		}
	}
	return false
}

func (c *checker) checkWithheld(totals *api.Totals, b *breakdowns) {
	listedCount := float64(len(b.roster.Bridges))
	requiredCount := computeBridgeThreshold(b.roster)
	includedCount := float64(countIncluded(totals, b.roster.Bridges))
	// All relays count the bridges' events, so the difference of the totals is that of the other relays.
	otherCount := float64(len(totals.Included)) - includedCount
	isSeparable := otherCount == 0 || otherCount >= math.Ceil(record.MaxColludingFraction*float64(c.Setup.CountListedRelays()))+3
	var expected []string
	b.hasBridgeTotals = b.version > 0 && includedCount >= requiredCount && isSeparable
	if b.hasBridgeTotals {
		c.report.Counts["role_totals"]++
		if coverage := totals.Coverage[record.BridgeRole]; math.Abs(coverage-includedCount/listedCount) > 1e-9 {
			c.addViolation("relays-named", "round %s has bridge coverage %v, expected %v", totals.Round, coverage, includedCount/listedCount)
		}
	} else if b.version > 0 {
		c.report.Counts[map[bool]string{true: "roles_below_threshold", false: "overlapping_roles"}[includedCount < requiredCount]]++
		expected = []string{record.BridgeDistinct, record.BridgeStatistic}
	}
	hasValue := slices.ContainsFunc(totals.Counters, func(counter api.Counter) bool { return counter.Statistic == record.BridgeStatistic }) ||
		slices.ContainsFunc(totals.Distinct, func(distinct api.Distinct) bool { return distinct.Statistic == record.BridgeDistinct })
	if hasValue != b.hasBridgeTotals || !slices.Equal(slices.Sorted(slices.Values(totals.Withheld)), expected) {
		c.addViolation("withheld", "round %s includes %v bridges, of which %v are required, and %v other relays, but withholds %q, and has values of bridges: %t",
			totals.Round, includedCount, requiredCount, otherCount, totals.Withheld, hasValue)
	}
}

func (b *breakdowns) addEvent(relay string, event record.Event) {
	relayBin := strings.TrimPrefix(relay, record.RelayPrefix)
	address := parseAddress(event.Address)
	country := b.findCountry(address)
	b.sums[binKey{fmt.Sprint(record.PooledPrefix, b.version), ""}] += event.Pooled
	b.addAddress(binKey{record.CountryDistinct, ""}, address)
	b.addAddress(binKey{record.CountryDistinct, country}, address)
	if b.matchesFilters(event) {
		b.sums[binKey{record.FilteredStatistic, relayBin + "|" + country}] += event.Value
	}
	if b.hasBridgeTotals && slices.Contains(b.roster.Bridges, relay) {
		b.sums[binKey{record.BridgeStatistic, relayBin}] += event.Value
		portBin := otherBin
		if event.Port != nil && slices.Contains(record.BridgePorts, *event.Port) {
			portBin = strconv.Itoa(*event.Port)
		}
		b.addAddress(binKey{record.BridgeDistinct, portBin}, address)
	}
}

func (b *breakdowns) addAddress(key binKey, address netip.Addr) {
	if b.addresses[key] == nil {
		b.addresses[key] = map[netip.Addr]bool{}
	}
	b.addresses[key][address] = true
}

func parseAddress(text string) netip.Addr {
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return withPort.Addr().Unmap()
	}
	return netip.MustParseAddr(text).Unmap()
}

func (b *breakdowns) findCountry(address netip.Addr) string {
	for _, item := range record.ListCountryRanges(b.version) {
		if item.Prefix.Contains(address) {
			return item.Country
		}
	}
	return otherBin
}

func (b *breakdowns) matchesFilters(event record.Event) bool {
	if event.Port == nil || event.Host == nil {
		return false
	}
	host, _, _ := strings.Cut(strings.ToLower(*event.Host), ":")
	hasSuffix := strings.HasSuffix("."+strings.TrimSuffix(host, "."), "."+record.FilteredDomain)
	return hasSuffix && slices.ContainsFunc(record.ListFilteredPorts(b.version), func(ports record.PortRange) bool {
		return ports.First <= *event.Port && *event.Port <= ports.Last
	})
}

// matchIntervals sets the truth of a relay's interval bins. Up to each boundary between intervals, they must hold every event
// that precedes it by over the manual's limit on a date's error, and none that follows it by as much.
func (c *checker) matchIntervals(r round, totals *api.Totals, relayIndex int, ticks []record.Tick, b *breakdowns) {
	relay := record.FormatRelayName(relayIndex)
	sumBefore := func(limit time.Time) (sum int64) {
		for _, tick := range ticks {
			if tick.Relay == relay && tick.Time.Unix() < limit.Unix() {
				sum += tick.Sum
			}
		}
		return sum
	}
	tolerance := c.maxSourceGap + time.Second
	var previousSum int64
	for offset := time.Duration(0); offset < c.roundDuration; offset += record.Interval {
		key := binKey{record.IntervalStatistic, fmt.Sprint(relayIndex, "|", time.Time{}.Add(offset).Format(time.TimeOnly))}
		boundary := r.start.Add(offset + record.Interval)
		sum := sumBefore(never)
		index := slices.IndexFunc(totals.Counters, func(counter api.Counter) bool { return binKey{counter.Statistic, counter.Bin} == key })
		if boundary.Before(r.end) && index >= 0 && sum > 0 {
			published := previousSum + (totals.Counters[index].Value+record.Unit/2)/record.Unit*record.Unit
			sum = min(max(published, sumBefore(boundary.Add(-tolerance))), sumBefore(boundary.Add(tolerance)))
			c.report.Counts[map[bool]string{true: "exact_intervals", false: "shifted_intervals"}[sum == sumBefore(boundary)]]++
		}
		b.sums[key], previousSum = sum-previousSum, sum
	}
}

// checkIntervalShifts rejects a shift that is within the tolerance, but is the rule: only a fault or a stall at a round's start causes one.
func (c *checker) checkIntervalShifts() {
	if exactCount, shiftedCount := c.report.Counts["exact_intervals"], c.report.Counts["shifted_intervals"]; shiftedCount > 0 && shiftedCount >= 9*exactCount {
		c.addViolation("intervals", "%d boundaries between intervals are shifted, and only %d are exact", shiftedCount, exactCount)
	}
}

// checkDistinctGroups compares each group with its true number of addresses.
func (c *checker) checkDistinctGroups(totals *api.Totals, b *breakdowns) {
	for _, distinct := range totals.Distinct {
		if distinct.Statistic == record.ClientDistinct {
			continue
		}
		key := binKey{distinct.Statistic, distinct.Bin}
		truth, high := float64(len(b.addresses[key])), math.Inf(1)
		delete(b.addresses, key)
		if distinct.High != nil {
			high = *distinct.High
		}
		c.report.Counts[map[bool]string{true: "groups_in_interval", false: "groups_outside_interval"}[distinct.Low <= truth && truth <= high]]++
		limit := maxIntervalWidths*max(distinct.Estimate-distinct.Low, high-distinct.Estimate) + distinctSlack
		if distinct.Saturated || distinct.Implausible || !(math.Abs(distinct.Estimate-truth) <= limit) {
			c.addViolation("distinct-groups", "round %s: %s[%s] is %.0f, from %.0f to %.0f, saturated %t and implausible %t, expected %.0f",
				totals.Round, key.statistic, key.bin, distinct.Estimate, distinct.Low, high, distinct.Saturated, distinct.Implausible, truth)
		}
	}
	for key := range b.addresses {
		c.addViolation("distinct-groups", "round %s lacks %s[%s]", totals.Round, key.statistic, key.bin)
	}
}
