package check

import (
	"slices"
	"strings"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// minLeakCount is the number of distinct counts that make a leak. A network of 10 relays has about 2,000 such counts among
// 10^7 multiples, and its files have about 100 other numbers near a multiple, so five match by chance with probability 3e-11.
const minLeakCount = 5

// checkSightings checks that no file has held a relay's pooled count: that of one second, or its sum since the round's start.
func (c *checker) checkSightings() {
	if len(c.Setup.Rosters) == 0 {
		return
	}
	isCount, sums := map[int64]bool{}, map[[2]string]int64{}
	for _, tick := range slices.SortedStableFunc(slices.Values(c.Ticks), func(a, b record.Tick) int { return a.Time.Compare(b.Time) }) {
		key := [2]string{tick.Relay, c.findRoundAt(tick.Time).id}
		for _, event := range tick.Events {
			sums[key] += event.Pooled / record.PooledUnit
			isCount[event.Pooled/record.PooledUnit], isCount[sums[key]] = true, true
		}
	}
	leaks := slices.DeleteFunc(slices.Clone(c.Sightings), func(sighting record.Sighting) bool { return !isCount[sighting.Multiple] })
	c.report.Counts["numbers_like_counts"], c.report.Counts["numbers_equal_to_counts"] = len(c.Sightings), len(leaks)
	if len(leaks) >= minLeakCount {
		c.addViolation("no-relay-counts", "files have held %d counts of single relays, such as %+v", len(leaks), leaks[:minLeakCount])
	}
	if len(c.totals) > 0 && c.Setup.Liar == "" && !c.hasSightedTotal() {
		c.addViolation("no-relay-counts", "the scan has found no published total in any file, so it cannot find a relay's count")
	}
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
