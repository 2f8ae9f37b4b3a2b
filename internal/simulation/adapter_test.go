package simulation

import (
	"testing"
	"time"
)

const (
	statisticInterval = 4 * time.Second
	// timedStatisticIndex is that of intervalStatisticTemplate, which follows the statistics of measurementTemplate.
	timedStatisticIndex       = 4
	intervalStatisticTemplate = `
[[statistic]]
name = "timed_events"
event = "stream"
sum = ["digit"]
user_bound = 1
group_by = "bin"
value_ranges = ["0-%d"]
interval = "%s"
`
)

// adaptersProfile has sources without dates beside a statistic with an interval.
var adaptersProfile = &profile{name: "adapters", layout: newSmallLayout(1, 1, 1), hasInterval: true, plan: (*simulator).planAdapterStalls}

// planAdapterStalls stalls and restarts the adapters of two relays. A stall ends early in a second, or after the second's event
// and so over 0.5 s late. In between, that event may count before a boundary.
func (s *simulator) planAdapterStalls() {
	s.setHorizon(2)
	for _, r := range s.relays[:2] {
		r.usesAdapter = true
		for range 1 + s.random.IntN(4) {
			s.runAt(s.drawDuration(-time.Second, 2*s.schedule.RoundDuration), func() {
				d := r.host.daemons[0]
				if d == nil || d.isStopping {
					return
				}
				s.statistics["faults"]++
				if s.drawChance(0.2) {
					d.restart(d.stop, nil)
					return
				}
				d.stallUntil(floorTime(s.now, time.Second) + s.drawSeconds(1, 1, 2) + drawElement(s, []time.Duration{startPhase, 3 * startPhase}))
				d.addInterval(eventsLost, s.now-time.Second, d.stalledUntil)
			})
		}
	}
}

// subtractTimedEvent takes the event with the given index out of the interval in which it occurred.
func (s *simulator) subtractTimedEvent(round *observedRound, counters []uint64, index int) {
	event := s.events[index]
	start, end, _ := round.getTimes()
	bin, shift := locateEvent(index)
	intervalCount := int((end - start) / statisticInterval)
	counter := &counters[bin*intervalCount+min(max(int((event.at-start)/statisticInterval), 0), intervalCount-1)]
	if *counter>>shift&3 != 1 {
		s.reportWrongTotal("%s has the event of %s at %s in another interval", round, event.daemon.host.name, event.at)
	}
	*counter -= 1 << shift
	if event.daemon.host.identity.usesAdapter {
		s.statistics["timed events of adapters"]++
	}
}

// expectSchedulesToReach runs seedCount schedules of p, and requires no violation and a count for each of the statistics.
func expectSchedulesToReach(t *testing.T, p *profile, seedCount uint64, names ...string) {
	total := statistics{}
	for seed := range seedCount {
		s := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, profile: p})
		if s.violation != "" {
			t.Errorf("seed %d: %s", seed, s.violation)
		}
		for _, name := range names {
			total[name] += s.statistics[name]
		}
	}
	for _, name := range names {
		if total[name] == 0 {
			t.Errorf("%d schedules have no %s", seedCount, name)
		}
	}
}

func TestAdaptersEventsCountInTheirIntervals(t *testing.T) {
	expectSchedulesToReach(t, adaptersProfile, 8, "timed events of adapters")
}
