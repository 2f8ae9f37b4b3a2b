package supervisor

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// repeatRequests fires a replay or a resubmission. It has fired once it has reached a target, and every target without
// another fault: a killed relay, for one, has no report to resubmit.
func (r *run) repeatRequests(faultIndex int, targets []*process) {
	fault := &r.plan.Faults[faultIndex]
	began := truetime.Now()
	round := r.rounds[fault.Round-1]
	ctx, cancel := context.WithCancel(r.ctx)
	var timeout sync.WaitGroup
	defer timeout.Wait()
	defer cancel()
	timeout.Go(func() {
		waitForChannel(ctx, round.closed)
		sleepUntil(ctx, truetime.Now().Add(abortTimeout))
		cancel()
	})
	var reachedCount, missedCount atomic.Int64
	forEach(targets, func(p *process) {
		expected := []int{-1}
		if !fault.Target.IsCollector() {
			expected = slices.DeleteFunc(slices.Clone(p.indexes), func(index int) bool { return !slices.Contains(r.plan.RelayFaults[index], faultIndex) })
		}
		pending := p.repeatRequests(ctx, &control.Repeat{FaultIndex: faultIndex, Action: fault.Action, Round: round.times.ID}, expected)
		reachedCount.Add(int64(len(expected) - len(pending)))
		if slices.ContainsFunc(pending, func(relayIndex int) bool { return !r.hasFaultWithDuration(p, relayIndex) }) {
			missedCount.Add(1)
		}
	})
	if reachedCount.Load() > 0 && missedCount.Load() == 0 {
		r.setFaultSpan(faultIndex, began, began)
		r.progress.printLine("fault: %s", fault)
	} else if missedCount.Load() > 0 && r.ctx.Err() == nil {
		r.addViolation("fault %d did not reach every target without another fault: %s", faultIndex+1, fault)
	}
}

// repeatRequests returns those of relayIndexes that have not completed repeat when ctx ends. A process that is down,
// or restarts meanwhile, gets the command again.
func (p *process) repeatRequests(ctx context.Context, repeat *control.Repeat, relayIndexes []int) (pending []int) {
	pending = slices.Clone(relayIndexes)
	var commanded *child
	pollUntil(ctx, 5*fastPollInterval, func() bool {
		if running := p.getChild(); running != nil && running != commanded {
			commanded = running
			running.send(control.Command{Repeat: repeat})
		}
		pending = slices.DeleteFunc(pending, func(relayIndex int) bool {
			_, isDone := p.repetitions.Load(control.Repetition{FaultIndex: repeat.FaultIndex, Relay: relayIndex})
			return isDone
		})
		return len(pending) == 0
	})
	return pending
}

// hasFaultWithDuration reports whether a fault with a duration selects a relay, or for relayIndex -1 the node of p.
func (r *run) hasFaultWithDuration(p *process, relayIndex int) bool {
	if relayIndex >= 0 {
		return slices.ContainsFunc(r.plan.RelayFaults[relayIndex], func(index int) bool { return !r.plan.Faults[index].Action.IsInstant() })
	}
	return slices.ContainsFunc(r.plan.Faults, func(fault workload.Fault) bool {
		return !fault.Action.IsInstant() && slices.Contains(fault.SelectedNodes, p.node)
	})
}
