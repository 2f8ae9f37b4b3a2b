package oracle

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// gapResolution is the precision with which a relay times its sources' goodbye and hello.
const gapResolution = 250 * time.Millisecond

// checkCoverage bounds the difference between what a source handled in a round, by the true time, and what its client
// filed under that round, with which checkTotals compares the result to the last digit. For an included relay, neither
// the missing traffic nor that of other rounds may exceed max_source_gap.
func (o *oracle) checkCoverage(summary *RoundSummary, id protocol.RoundID, inclusions []protocol.Inclusion) {
	missing, foreign := map[int]time.Duration{}, map[int]time.Duration{}
	for _, displacement := range o.record.Displacements {
		switch filed := o.findCountingRound(displacement.Relay, displacement.Crossing); {
		case inclusions[displacement.Relay] != protocol.Included || filed == displacement.Actual:
		case displacement.Actual == id:
			missing[displacement.Relay] += displacement.Duration
		case filed == id:
			foreign[displacement.Relay] += displacement.Duration
		}
	}
	gap := o.plan.GetSchedule().GetMaxSourceGap()
	// A source handles each second's traffic at one instant, so a wrong clock displaces whole seconds.
	limit := (gap + time.Second - 1).Truncate(time.Second) + gapResolution
	listExceeding := func(durations map[int]time.Duration) (relays []string) {
		for _, relayIndex := range slices.Sorted(maps.Keys(durations)) {
			if durations[relayIndex] > limit {
				relays = append(relays, fmt.Sprintf("%s: %s", workload.FormatRelayName(relayIndex), durations[relayIndex].Round(time.Millisecond)))
			}
		}
		return relays
	}
	o.addRelayViolation(summary, listExceeding(missing), fmt.Sprintf("are included although they lack more traffic than max_source_gap %s", gap))
	o.addRelayViolation(summary, listExceeding(foreign), fmt.Sprintf("are included with more traffic of other rounds than max_source_gap %s", gap))
}
