package links

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/plan"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

var (
	sweepGrace     = flag.Duration("sweep-grace", 40*time.Second, "report_grace and enroll_window in BenchmarkSweep")
	isSweepSmall   = flag.Bool("sweep-small", false, "use two keepers and reports of 3 KB in BenchmarkSweep, instead of six and 38 KB")
	sweepRoundTrip = flag.Duration("sweep-round-trip", 0, "round trip between any two hosts in BenchmarkSweep")
)

// With a rateFactor, a round lasts at least plannedWindowCount enroll windows, and publish_timeout plannedGraceCount grace periods. At a
// quarter of the planned rate, the enrollments, the reports and the closing each have two of those.
const plannedWindowCount, plannedGraceCount = 2, 8

// BenchmarkSweep runs one round per row, on links with a multiple of the rates that plan states. It fails unless the round has an exact
// result with every relay.
func BenchmarkSweep(b *testing.B) {
	for _, relayCount := range []int{20, 100, 300, 1500, 6500} {
		for _, rateFactor := range []float64{0.25, 0.5, 1, 2, 8} {
			for _, fault := range []string{"healthy", "restarts", "destroy"} {
				runRow(b, fmt.Sprintf("%d/%g/%s", relayCount, rateFactor, fault), scenario{
					relayCount: relayCount, tallyNodeCount: *tallyNodeCount, isSmall: *isSweepSmall, rateFactor: rateFactor, roundTrip: *sweepRoundTrip,
					reportGrace: *sweepGrace, enrollWindow: *sweepGrace, restartsNodes: fault == "restarts", destroysNode: fault == "destroy",
				})
			}
		}
	}
}

// applyPlannedRates sets the rates of the links from rateFactor.
func (r *run) applyPlannedRates(load *workload.Plan) {
	planned := *load.Measurement
	planned.Schedule = measurement.Schedule{RoundDuration: plannedWindowCount * r.enrollWindow, EnrollWindow: r.enrollWindow, ReportGrace: r.reportGrace}
	listed := new(roster.Roster)
	for _, relay := range load.Relays {
		listed.Relays = append(listed.Relays, roster.Relay{Name: relay.Name, Operator: relay.Operator, Roles: relay.Roles, Weight: relay.Weight})
	}
	prediction, err := plan.Compute(&planned, listed, load.Network.KeeperCount)
	assert.RequireNoError(r.t, err)
	r.megabitRate = r.rateFactor * prediction.Links.ReplicatedTally
	if r.tallyNodeCount == 1 {
		r.megabitRate = r.rateFactor * prediction.Links.SingleTally
	}
	r.keeperMegabitRate = r.rateFactor * prediction.Links.Keeper
}
