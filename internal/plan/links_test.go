package plan

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
)

func TestLinksFollowTheBusiestPhase(t *testing.T) {
	groups := []Threshold{{ListedCount: 1000, SegmentBytes: 2000}, {ListedCount: 500, SegmentBytes: 76_000}}
	for name, test := range map[string]struct {
		enrollWindow, reportGrace         time.Duration
		groups                            []Threshold
		keeperCount                       int
		single, replicated, keeper, polls float64
	}{
		"58 MB of reports in 50 s":     {time.Hour, 100 * time.Second, groups, 6, 13.92, 6.96, 1.44, 0.0378},
		"36 MB of enrollments in 10 s": {20 * time.Second, time.Hour, groups, 24, 43.2, 21.6, 3.6, 0.675},
		"results of 7 MB in 10 s":      {time.Hour, 20 * time.Second, []Threshold{{ListedCount: 10, SegmentBytes: 1e6}}, 6, 50.4, 67.2, 25.2, 0.189},
	} {
		links := predictLinks(measurement.Schedule{RoundDuration: 24 * time.Hour, EnrollWindow: test.enrollWindow, ReportGrace: test.reportGrace}, test.groups, test.keeperCount, documentSizes{})
		isNear := func(rate, expected float64) bool { return math.Abs(rate-test.polls-expected) <= 1e-9 }
		const settingsRate = 0.036
		if !isNear(links.SingleTally, test.single) || !isNear(links.ReplicatedTally-settingsRate, test.replicated) || !isNear(links.Keeper-settingsRate, test.keeper) {
			t.Errorf("%s: links are %+v, expected %g, %g and %g Mbit/s, plus %g for polls and %g for those of siblings", name, links, test.single, test.replicated, test.keeper, test.polls, settingsRate)
		}
	}
}

func TestLinksCarryAHandshakeFromEachRelay(t *testing.T) {
	schedule := measurement.Schedule{RoundDuration: 24 * time.Hour, EnrollWindow: time.Hour, ReportGrace: 80 * time.Second}
	links := predictLinks(schedule, []Threshold{{ListedCount: 3000, SegmentBytes: 100}}, 2, documentSizes{})
	// A quarter of the rate carries 3 KB per relay in 10 s.
	if minRate := 4 * 8e-6 * 3000 * 3000 / 10; links.SingleTally < minRate || links.ReplicatedTally < minRate/3 {
		t.Errorf("links are %+v, expected at least %.1f Mbit/s for one node, and a third of that for three", links, minRate)
	}
}

func TestTableStatesTheLinks(t *testing.T) {
	p, table := computePlan(t, measurement.NewDefault(), 6500)
	assert.ExpectText(t, table, "Links for 58.5 MB of enrollments", "each of three tally nodes "+formatNumber(&p.Links.ReplicatedTally))
}

func TestLinksCarryEveryRelaysDescriptorAndTables(t *testing.T) {
	const relayCount, itemCount = 6500, 40_000
	var hosts, ranges []string
	for index := range itemCount {
		hosts = append(hosts, fmt.Sprintf("'site-%07d.example.org'", index))
		ranges = append(ranges, fmt.Sprintf("'10.%d.%d.0/30'", index>>8, index&255))
	}
	for _, keys := range []string{
		"where.host = { match = 'suffix', values = [" + strings.Join(hosts, ",") + "] }",
		"group_by = 'client'\nmatch = 'cidr'\nclasses.listed = [" + strings.Join(ranges, ",") + "]",
	} {
		m, err := measurement.Parse("m.toml", []byte("schedule.round_duration = '1h'\nprivacy = {epsilon = 1, delta = 1e-9}\n"+
			"[[statistic]]\nname = 'a'\nevent = 'a'\nuser_bound = 1\n"+keys))
		assert.RequireNoError(t, err)
		size := len(codec.Encode(m))
		for _, table := range m.ListDetachedTables(measurement.AllRoles) {
			size += table.Size
		}
		p, _ := computePlan(t, m, relayCount)
		if minRate := 8e-6 * relayCount * float64(size) / 1800; p.Links.SingleTally < minRate || p.Links.ReplicatedTally < minRate/2 {
			t.Errorf("%.20s: links are %+v, expected at least %.1f Mbit/s for %d bytes per relay", keys, p.Links, minRate, size)
		}
	}
}
