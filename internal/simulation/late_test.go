package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
)

const lateReturnRelayCount = 20

var measuresLateReturns = flag.Bool("late-returns", false, "count the relays that a collector's late return excludes, for each return time and seed")

// lateReturnSchedule has the default report_grace, and therefore the default retry intervals. The other durations are
// shorter, but an outage is long enough for the retry delays to reach their limits.
var lateReturnSchedule = measurement.Schedule{RoundDuration: 20 * time.Minute, EnrollWindow: 10 * time.Minute, ReportGrace: 10 * time.Minute, PublishTimeout: 20 * time.Minute}

// lateReturn is an outage of one collector, from just before the first round's end until timeToExpiry before its expiry.
type lateReturn struct {
	role         role
	kind         string
	timeToExpiry time.Duration
}

// planLateReturn also kills one relay, so that the tally cannot propose early because every relay has reported.
func (w *world) planLateReturn() {
	end := w.schedule.RoundDuration
	w.faultHorizon = end + w.schedule.ReportGrace + w.schedule.PublishTimeout
	// Checkpoints every few seconds would take most of the run's time.
	for _, relay := range w.relays {
		relay.checkpointInterval *= 60
	}
	h := w.collectors[0]
	if w.lateReturn.role == keeperRole {
		h = drawElement(w, w.keepers)
	}
	w.runAt(end/2, func() { w.relays[0].stop(w.faultHorizon-w.now, false) })
	w.runAt(end-10*time.Second, func() { h.startOutage(w.lateReturn.kind, w.faultHorizon-w.lateReturn.timeToExpiry) })
}

// runLateReturn returns whether the first round is published, and the number of relays without a fault that it excludes.
func runLateReturn(t *testing.T, seed uint64, outage lateReturn) (isPublished bool, excludedCount int) {
	w := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, hasOutagesOnly: true, lateReturn: &outage})
	if w.violation != "" {
		t.Fatalf("seed %d: %s", seed, w.violation)
	}
	round := w.observations.rounds[0]
	if start := convertTick(round.ID); start != 0 {
		t.Fatalf("seed %d: the first round starts at %s, expected 0s", seed, start)
	}
	if round.result == nil {
		return false, 0
	}
	return true, len(slices.DeleteFunc(slices.Clone(w.relays[1:]), round.includesRelay))
}

func TestLateCollectorExcludesNoRelay(t *testing.T) {
	for _, role := range []role{tallyRole, keeperRole} {
		outage := lateReturn{role, "kill", lateReturnSchedule.ReportGrace * 3 / 10}
		if isPublished, excludedCount := runLateReturn(t, 0, outage); !isPublished || excludedCount != 0 {
			t.Errorf("outage %+v gives isPublished %t and %d excluded relays, expected true and 0", outage, isPublished, excludedCount)
		}
	}
}

func TestLateReturnsAreMeasured(t *testing.T) {
	if !*measuresLateReturns {
		t.Skip("needs -late-returns")
	}
	first, end := parseSeedRange(t, *seedRange)
	for name, role := range map[string]role{"tally": tallyRole, "keeper": keeperRole} {
		for _, seconds := range []time.Duration{450, 330, 240, 150, 90, 45, 15} {
			for _, kind := range outageKinds {
				outage := lateReturn{role, kind, seconds * time.Second}
				t.Run(name+"/"+kind+"/"+outage.timeToExpiry.String(), func(t *testing.T) {
					var excludedCounts []int
					for seed := first; seed < end; seed++ {
						if isPublished, excludedCount := runLateReturn(t, seed, outage); isPublished {
							excludedCounts = append(excludedCounts, excludedCount)
						}
					}
					t.Logf("%d of %d rounds are published, and exclude %v relays", len(excludedCounts), end-first, excludedCounts)
				})
			}
		}
	}
}
