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
		enrollWindow, reportGrace time.Duration
		groups                    []Threshold
		single, replicated        float64
	}{
		"40 MB of reports in 50 s":    {time.Hour, 100 * time.Second, groups, 9.6, 4.8},
		"9 MB of enrollments in 10 s": {20 * time.Second, time.Hour, groups, 10.8, 5.4},
		"results of 7 MB in 10 s":     {time.Hour, 20 * time.Second, []Threshold{{ListedCount: 10, SegmentBytes: 1e6}}, 50.4, 67.2},
	} {
		links := predictLinks(measurement.Schedule{EnrollWindow: test.enrollWindow, ReportGrace: test.reportGrace}, test.groups, 6)
		if math.Abs(links.SingleTally-test.single) > 1e-9 || math.Abs(links.ReplicatedTally-test.replicated) > 1e-9 {
			t.Errorf("%s: links are %+v, expected %g and %g Mbit/s for the tally", name, links, test.single, test.replicated)
		}
	}
}

func TestTableStatesTheLinks(t *testing.T) {
	p, table := computePlan(t, measurement.Default(), 6500)
	assert.ExpectText(t, table, "Links for 58.5 MB of enrollments", "each of three tally nodes "+formatNumber(&p.Links.ReplicatedTally))
}
