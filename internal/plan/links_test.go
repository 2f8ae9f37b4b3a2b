package plan

import (
	"math"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
)

func TestLinksFollowTheBusiestPhase(t *testing.T) {
	groups := []Threshold{{ListedCount: 1000, SegmentBytes: 2000}, {ListedCount: 500, SegmentBytes: 76_000}}
	for name, test := range map[string]struct {
		enrollWindow, reportGrace         time.Duration
		groups                            []Threshold
		single, replicated, keeper, polls float64
	}{
		"40 MB of reports in 50 s":    {time.Hour, 100 * time.Second, groups, 9.6, 4.8, 0.39312, 0.0378},
		"9 MB of enrollments in 10 s": {20 * time.Second, time.Hour, groups, 10.8, 5.4, 3.6, 0.189},
		"results of 7 MB in 10 s":     {time.Hour, 20 * time.Second, []Threshold{{ListedCount: 10, SegmentBytes: 1e6}}, 50.4, 67.2, 25.2, 0.189},
	} {
		links := predictLinks(measurement.Schedule{EnrollWindow: test.enrollWindow, ReportGrace: test.reportGrace}, test.groups, 6)
		isNear := func(rate, expected float64) bool { return math.Abs(rate-test.polls-expected) <= 1e-9 }
		if !isNear(links.SingleTally, test.single) || !isNear(links.ReplicatedTally, test.replicated) || !isNear(links.Keeper, test.keeper) {
			t.Errorf("%s: links are %+v, expected %g, %g and %g Mbit/s, plus %g for polls", name, links, test.single, test.replicated, test.keeper, test.polls)
		}
	}
}

func TestTableStatesTheLinks(t *testing.T) {
	p, table := computePlan(t, measurement.NewDefault(), 6500)
	assert.ExpectText(t, table, "Links for 58.5 MB of enrollments", "each of three tally nodes "+formatNumber(&p.Links.ReplicatedTally))
}
