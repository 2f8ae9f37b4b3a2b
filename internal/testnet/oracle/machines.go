package oracle

import (
	"slices"

	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// addMachineFaults returns copies of plan and observed in which each fault of a machine is a fault of its relays. The
// oracle is not told of the faults of a collector's machine, so they excuse nothing.
func addMachineFaults(plan workload.Plan, observed record.Record) (*workload.Plan, *record.Record) {
	plan.RelayFaults = slices.Clone(plan.RelayFaults)
	for _, fault := range observed.MachineFaults {
		_, groups := plan.ListShare(fault.Host, observed.HostCount)
		for _, relayIndex := range slices.Concat(groups...) {
			plan.RelayFaults[relayIndex] = append(slices.Clip(plan.RelayFaults[relayIndex]), len(plan.Faults))
		}
		plan.Faults = append(slices.Clip(plan.Faults), workload.Fault{Target: workload.Relay, Action: fault.Action, Amount: workload.Amount{Duration: fault.Amount}})
		observed.Faults = append(slices.Clip(observed.Faults), fault.FaultSpan)
	}
	return &plan, &observed
}
