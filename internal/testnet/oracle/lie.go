package oracle

import (
	"slices"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

func (f firedFault) isLie() bool { return f.Action == workload.Lie }

// listLiars returns the names of the included relays that were lying at some time between the round's end and its close.
func (o *oracle) listLiars(inclusions []protocol.Inclusion, times roundTimes) (names []string) {
	corruptsReport := func(fault firedFault) bool { return fault.isLie() && fault.ended.After(times.end) }
	for index, inclusion := range inclusions {
		if inclusion == protocol.Included && slices.ContainsFunc(o.listOverlapping(o.plan.RelayFaults[index], times), corruptsReport) {
			names = append(names, workload.FormatRelayName(index))
		}
	}
	return names
}
