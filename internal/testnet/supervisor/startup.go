package supervisor

import (
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// startupTimeout bounds each stage of the start of a network.
	startupTimeout = 3 * time.Minute
	// scheduleTime is the time to set failpoints and tell the sources the first round.
	scheduleTime = 200 * time.Millisecond
	// connectTime and connectTimePerRelay estimate the time from the tally's start until all relays are connected.
	connectTime         = 1200 * time.Millisecond
	connectTimePerRelay = 200 * time.Microsecond
)

// runStage calls stage, and fails the run if that takes longer than startupTimeout.
func (r *run) runStage(goal string, stage func()) {
	timer := time.AfterFunc(startupTimeout, func() { r.failIfError(fmt.Errorf("timeout after %s while waiting for %s", startupTimeout, goal)) })
	defer timer.Stop()
	if r.ctx.Err() == nil {
		stage()
	}
}

func (r *run) startProcesses(roles ...workload.Target) {
	r.runStage(fmt.Sprintf("the processes of %s to start", roles), func() {
		var group errgroup.Group
		group.SetLimit(4 * runtime.NumCPU())
		for _, p := range r.listProcesses(roles...) {
			group.Go(func() error {
				if r.ctx.Err() != nil {
					return nil
				}
				return p.update(func() {})
			})
		}
		r.failIfError(group.Wait())
	})
}

// startNetwork starts this host's processes, and sets the first round to one whose enroll window opens after all of
// them are connected.
func (r *run) startNetwork() error {
	if r.options.Placement.IsLate {
		r.record.FirstRound = r.options.Placement.FirstRound
		r.recordKeyFiles()
		r.startProcesses(workload.Keeper, workload.Tally, workload.Relay)
		for _, p := range r.listProcesses(workload.Source) {
			p.startCommand.Sources.DownSince = r.getOutageStart()
		}
		r.startProcesses(workload.Source)
		return context.Cause(r.ctx)
	}
	r.startProcesses(workload.Keeper, workload.Relay)
	r.startProcesses(workload.Source)
	schedule := r.plan.GetSchedule()
	firstRound := r.options.Placement.FirstRound
	// The tally describes the first round whose enroll window is still ahead. It starts late enough that this is
	// the workload's first round, so that no round without traffic precedes that.
	expectedRound := firstRound
	if firstRound == 0 {
		expectedRound = findRoundEnrollingAfter(schedule, truetime.Now().Add(connectTime+connectTimePerRelay*time.Duration(len(r.plan.Relays))))
	}
	if len(r.listProcesses(workload.Tally)) > 0 {
		sleepUntil(r.ctx, expectedRound.Time().Add(-schedule.EnrollWindow-schedule.RoundDuration))
		r.startProcesses(workload.Tally)
	}
	var describedRound protocol.RoundID
	r.runStage("the relays to connect and the tally to describe a round", func() {
		for _, p := range r.listProcesses(workload.Relay) {
			waitForChannel(r.ctx, p.connected)
		}
		describedRound = r.waitForFirstDescriptor()
		forEach(r.processes, func(p *process) { p.sampleUsage(&p.usage.Connected) })
	})
	if r.ctx.Err() != nil {
		return context.Cause(r.ctx)
	}
	earliestRound := max(findRoundEnrollingAfter(schedule, truetime.Now().Add(scheduleTime)), describedRound)
	if firstRound != 0 && firstRound < earliestRound {
		return fmt.Errorf("the nodes were not ready before the enroll window of round %s: choose a later start", firstRound)
	}
	r.record.FirstRound = max(firstRound, earliestRound)
	return nil
}

// waitForFirstDescriptor returns the first round that any tally node lists.
func (r *run) waitForFirstDescriptor() protocol.RoundID {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	var first atomic.Int64
	forEach(workload.ListIndexes(r.layout.TallyNodeCount), func(index int) {
		pollUntil(ctx, pollInterval/4, func() bool {
			entries, _ := r.clients[workload.Node{Index: index}].ListRounds(ctx)
			if len(entries) > 0 {
				first.Store(int64(entries[0].RoundID()))
				cancel()
			}
			return len(entries) > 0
		})
	})
	return protocol.RoundID(first.Load())
}

// findRoundEnrollingAfter returns the first round whose enroll window opens after instant.
func findRoundEnrollingAfter(schedule measurement.Schedule, instant time.Time) protocol.RoundID {
	seconds := int64(schedule.RoundDuration / time.Second)
	return protocol.RoundID((instant.Add(schedule.EnrollWindow).Unix()/seconds + 1) * seconds)
}
