package supervisor

import (
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// listTargets returns the processes on this host that a fault acts on.
func (r *run) listTargets(fault *workload.Fault) (targets []*process) {
	roles := []workload.Target{fault.Target}
	switch {
	case fault.Target.IsCollector():
		return slices.DeleteFunc(r.listProcesses(fault.Target), func(p *process) bool { return !slices.Contains(fault.SelectedNodes, p.node) })
	case fault.Target == workload.Source || fault.Action == workload.Replay:
		roles[0] = workload.Source
	case fault.Action == workload.Skew: // A relay and its source share a machine and its clock.
		roles = []workload.Target{workload.Relay, workload.Source}
	default:
		roles[0] = workload.Relay
	}
	isSelected := func(index int) bool {
		_, found := slices.BinarySearch(fault.Selected, index)
		return found
	}
	for _, p := range r.listProcesses(roles...) {
		if slices.ContainsFunc(p.indexes, isSelected) {
			targets = append(targets, p)
		}
	}
	return targets
}

// fireFault applies a fault to its targets. If the fault has a duration, r.faults includes its end.
func (r *run) fireFault(faultIndex int) {
	fault := &r.plan.Faults[faultIndex]
	targets := r.listTargets(fault)
	if fault.Action.IsInstant() {
		r.faults.Go(func() { r.repeatRequests(faultIndex, targets) })
		return
	}
	if fault.Action == workload.Rollback && !waitForChannel(r.ctx, r.snapshots[faultIndex]) {
		return
	}
	began := truetime.Now()
	r.setFaultSpan(faultIndex, began, time.Time{})
	var mutex sync.Mutex
	var endFunctions []func() error
	forEach(targets, func(p *process) {
		end, err := p.beginFault(faultIndex)
		r.failIfError(err)
		mutex.Lock()
		defer mutex.Unlock()
		endFunctions = append(endFunctions, end)
	})
	r.progress.printLine("fault: %s", fault)
	if fault.Duration == nil {
		return
	}
	r.faults.Go(func() {
		if sleepUntil(r.ctx, began.Add(fault.Duration.Duration)) {
			forEach(endFunctions, func(end func() error) { r.failIfError(end()) })
			r.setFaultSpan(faultIndex, began, truetime.Now())
			r.progress.printLine("fault ended: %s", fault)
		}
	})
}

// takeSnapshot saves the files that a rollback restores.
func (r *run) takeSnapshot(faultIndex int) {
	defer close(r.snapshots[faultIndex])
	forEach(r.listTargets(&r.plan.Faults[faultIndex]), func(p *process) {
		r.failIfError(p.copyState(func(name string) string { return r.getSnapshotPath(faultIndex, name) }))
	})
}
