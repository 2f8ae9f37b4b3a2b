package oracle

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// checkCoverage bounds the difference between what a source handled in a round, by the true time, and what its client
// filed under that round, with which checkTotals compares the result to the last digit. For an included relay, neither
// the missing traffic nor that of other rounds may exceed max_source_gap.
func (o *oracle) checkCoverage(summary *RoundSummary, id protocol.RoundID, inclusions []protocol.Inclusion) {
	missingSeconds, foreignSeconds := map[int]int{}, map[int]int{}
	for _, displacement := range o.record.Displacements {
		switch {
		case inclusions[displacement.Relay] != protocol.Included:
		case displacement.Actual == id:
			missingSeconds[displacement.Relay] += displacement.SecondCount
		case displacement.Filed == id:
			foreignSeconds[displacement.Relay] += displacement.SecondCount
		}
	}
	gap := o.plan.GetSchedule().GetMaxSourceGap()
	// A source handles each second's traffic at one instant, so a gap can hold one instant per started second.
	maxSeconds := int((gap + time.Second - 1) / time.Second)
	listExceeding := func(seconds map[int]int) (relays []string) {
		for _, relayIndex := range slices.Sorted(maps.Keys(seconds)) {
			if seconds[relayIndex] > maxSeconds {
				relays = append(relays, fmt.Sprintf("%s: %ds", workload.FormatRelayName(relayIndex), seconds[relayIndex]))
			}
		}
		return relays
	}
	o.addRelayViolation(summary, listExceeding(missingSeconds), fmt.Sprintf("are included although they lack more traffic than max_source_gap %s", gap))
	o.addRelayViolation(summary, listExceeding(foreignSeconds), fmt.Sprintf("are included with more traffic of other rounds than max_source_gap %s", gap))
}
