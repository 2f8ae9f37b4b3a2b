package relay_test

import (
	"fmt"
	"slices"
	"testing"
)

// Without events, a torn line runs into the next heartbeat. With them, it runs into an event.
func TestTornLineHasTheSameEffectWithAndWithoutEvents(t *testing.T) {
	for _, tornLine := range []string{`{"type":"ex`, `["heartbeat",{"sou`} {
		for _, second := range []float64{30.2, 58.2, 59.2} {
			var observations [2][]string
			for eventCount := range observations {
				f := newDescribedFixture(t, oneSource)
				d := f.startDaemon(func(d *daemon) { d.eventCount = eventCount })
				f.advanceTo(second)
				d.log = append(d.log, tornLine...)
				for elapsed := range 4 {
					f.advanceTo(second + float64(elapsed))
					observations[eventCount] = append(observations[eventCount], fmt.Sprint(f.relay.GetHealth(), len(f.tally.nodes[0].requests)))
				}
				f.requireCounts(noReport)
			}
			if !slices.Equal(observations[0], observations[1]) {
				t.Errorf("after %s at second %v, an idle relay shows\n%q\nand a busy one\n%q", tornLine, second, observations[0], observations[1])
			}
		}
	}
}
