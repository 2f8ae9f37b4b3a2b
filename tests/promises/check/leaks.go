package check

import (
	"maps"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	// maxMatchChance is the probability with which other numbers in the files may be taken for a leak.
	maxMatchChance = 1e-9
	// densityRadius is the distance, in multiples, within which the counts around a number give its chance to equal one.
	densityRadius = 2000
)

// checkSightings checks that no file has held a relay's pooled count: that of one second, or its sum since the round's start.
func (c *checker) checkSightings() {
	if len(c.Setup.Rosters) == 0 {
		return
	}
	isCount := map[int64]bool{}
	sums := map[[2]string]int64{}
	for _, tick := range slices.SortedStableFunc(slices.Values(c.Ticks), compareTickTimes) {
		key := [2]string{tick.Relay, c.findRoundAt(tick.Time).id}
		for _, event := range tick.Events {
			sums[key] += event.Pooled / record.PooledUnit
			isCount[event.Pooled/record.PooledUnit], isCount[sums[key]] = true, true
		}
	}
	leaks := slices.DeleteFunc(slices.Clone(c.Sightings), func(sighting record.Sighting) bool { return !isCount[sighting.Multiple] })
	c.report.Counts["numbers_like_counts"], c.report.Counts["numbers_equal_to_counts"] = len(c.Sightings), len(leaks)
	if computeMatchChance(c.Sightings, isCount, len(leaks)) < maxMatchChance {
		c.addViolation("no-relay-counts", "files have held %d counts of single relays, such as %+v", len(leaks), leaks[0])
	}
	if len(c.totals) > 0 && c.Setup.Liar == "" && !c.hasSightedTotal() {
		c.addViolation("no-relay-counts", "the scan has found no published total in any file, so it cannot find a relay's count")
	}
}

// computeMatchChance bounds the probability that at least matchCount unrelated sightings equal a count. For an expected
// number m of matches, that is at most m^matchCount / matchCount!.
func computeMatchChance(sightings []record.Sighting, isCount map[int64]bool, matchCount int) float64 {
	counts := slices.Sorted(maps.Keys(isCount))
	var expectedCount float64
	for _, sighting := range sightings {
		first, _ := slices.BinarySearch(counts, sighting.Multiple-densityRadius)
		end, _ := slices.BinarySearch(counts, sighting.Multiple+densityRadius)
		expectedCount += float64(end-first) / (2 * densityRadius)
	}
	chance := 1.0
	for index := range matchCount {
		chance *= expectedCount / float64(index+1)
	}
	return chance
}

func (c *checker) hasSightedTotal() bool {
	for _, totals := range c.totals {
		for _, counter := range totals.Counters {
			if strings.HasPrefix(counter.Statistic, record.PooledPrefix) && slices.ContainsFunc(c.Sightings, func(sighting record.Sighting) bool {
				return sighting.Multiple == (counter.Value+record.PooledUnit/2)/record.PooledUnit
			}) {
				return true
			}
		}
	}
	return false
}
