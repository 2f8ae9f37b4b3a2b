package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

// planOutages makes collectors unavailable around the first round's last grace period and expiry. With every fourth
// seed, too few relays report in that round.
func (w *world) planOutages() {
	end, grace := w.schedule.RoundDuration, w.schedule.ReportGrace
	expiry := end + grace + w.schedule.PublishTimeout
	boundaries := []time.Duration{end - 2*time.Second, end + grace, expiry - 2*grace, expiry - grace, expiry, expiry + grace}
	drawTime := func() time.Duration {
		spread := drawElement(w, []time.Duration{time.Second / 2, time.Second, grace})
		return max(drawElement(w, boundaries)+w.drawDuration(-spread, spread), time.Second)
	}
	for _, h := range w.collectors {
		times := make([]time.Duration, 2*drawElement(w, []int{0, 0, 1, 1, 1, 2}))
		for index := range times {
			times[index] = drawTime()
		}
		if len(times) > 0 && w.drawChance(0.5) {
			times[0] = boundaries[0]
		}
		slices.Sort(times)
		for outage := range slices.Chunk(times, 2) {
			w.faultHorizon = max(w.faultHorizon, outage[1])
			w.runAt(outage[0], func() { h.startOutage(drawElement(w, outageKinds), outage[1]) })
		}
	}
	w.faultHorizon = max(w.faultHorizon, expiry) + propagationDelay
	if w.seed%4 == 0 {
		for _, h := range w.relays[1:] {
			w.runAt(end/2, func() { h.stop(expiry-w.now, false) })
		}
	}
}

var outageKinds = []string{"kill", "pause", "partition"}

// startOutage kills, pauses or partitions the host until the given time.
func (h *host) startOutage(kind string, until time.Duration) {
	w := h.world
	w.statistics["faults"]++
	switch kind {
	case "kill":
		h.stop(until-w.now, false)
		return
	case "pause":
		w.writeLog(h.name, "is paused")
		h.pausedUntil = until
	default:
		w.writeLog(h.name, "is partitioned")
		w.conditions.partitions = append(w.conditions.partitions, partition{[]*host{h}, until})
	}
	w.addDisturbance(h, unavailable, w.now, until)
}

// isUnavailable reports whether one outage of the host begins no later than latestStart and ends no earlier than earliestEnd.
func (h *host) isUnavailable(latestStart, earliestEnd time.Duration) bool {
	return slices.ContainsFunc(h.world.disturbances, func(d disturbance) bool { return d.host == h && d.from <= latestStart && earliestEnd <= d.to })
}

// checkReasons requires that the reason of an aborted round names each keeper that was away from its end until after its
// expiry, and none that has been available since the start of its last grace period. If fewer than two collectors have
// been, no keeper can tell which side was cut off, and any name will do.
func (w *world) checkReasons(round *observedRound) {
	_, end, expiry := round.getTimes()
	available := slices.DeleteFunc(slices.Clone(w.collectors), func(h *host) bool { return h.isUnavailable(w.now, expiry-w.schedule.ReportGrace-maxClockSkew) })
	hasWitness := len(available) >= 2
	w.statistics[fmt.Sprintf("aborted rounds, with a witness: %t", hasWitness)]++
	for _, h := range w.collectors {
		reason := h.process.ledger.DescribeEntry(h.process.ledger.Get(round.ID)).Reason
		for _, keeper := range w.keepers {
			isNamed := strings.Contains(reason, keeper.name)
			if keeper.isUnavailable(end, expiry+time.Second) && !isNamed && (hasWitness || !strings.Contains(reason, "keeper-")) {
				w.reportViolation("keeper named", "%s gives %q for %s, expected the name %s", h.name, reason, round, keeper.name)
			}
			if hasWitness && isNamed && slices.Contains(available, keeper) {
				w.reportViolation("keeper blamed", "%s gives %q for %s, but %s was back in time", h.name, reason, round, keeper.name)
			}
		}
	}
}

// reasonSeeds have given a wrong reason.
var reasonSeeds = []uint64{123, 135, 1850, 2128, 2459, 11488, 11619, 80512, 81360, 81448}

func TestReasons(t *testing.T) {
	var seeds []uint64
	for seed, end := parseSeedRange(t, *seedRange); seed < end; seed++ {
		seeds = append(seeds, seed)
	}
	if *seedRange == defaultSeedRange {
		seeds = append(seeds, reasonSeeds...)
	}
	total := statistics{}
	for _, seed := range seeds {
		w := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, hasOutagesOnly: true})
		for _, round := range w.observations.rounds {
			if w.violation == "" && round.isAborted && w.isPropagated(round) {
				w.checkReasons(round)
			}
		}
		total.addSchedule(t, w)
	}
	total.writeLog(t)
}
