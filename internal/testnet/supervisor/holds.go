package supervisor

import (
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

type installedHold struct {
	control.Hold
	process *process
	// reached is shared by the nodes of a collector, of which any one may be the only one that gets the request.
	reached *latch
}

// latch is a channel that several goroutines may close.
type latch struct {
	done  chan struct{}
	close func()
}

func newLatch() *latch {
	done := make(chan struct{})
	return &latch{done, sync.OnceFunc(func() { close(done) })}
}

// installHolds sets the failpoints that keep a phase from ending before its faults have landed.
func (r *run) installHolds(t *trigger) {
	switch t.phase {
	case workload.Enrolling, workload.Reporting:
		r.installBurstHolds(t)
	case workload.Voting, workload.Releasing:
		// Any tally node may drive both phases, so holding the requests of all of them holds every node. If the tally is
		// the only target, it is held after keeper 0 has voted, where a new proposal would be wrong.
		step := control.StepProposed
		isOtherTarget := func(index int) bool { return r.plan.Faults[index].Target != workload.Tally }
		if t.phase == workload.Releasing {
			step = control.StepCertified
		} else if len(t.delayed)+len(t.snapshots) == 0 && !slices.ContainsFunc(t.immediate, isOtherTarget) {
			step = control.StepFirstVote
		}
		if tallies := r.listProcesses(workload.Tally); len(tallies) == r.layout.TallyNodeCount {
			for _, p := range tallies {
				r.installHold(t, p, step, 0)
			}
		}
	}
}

func (r *run) installBurstHolds(t *trigger) {
	step := control.StepEnroll
	if t.phase == workload.Reporting {
		step = control.StepReport
	}
	for _, index := range t.immediate {
		targets := r.listTargets(&r.plan.Faults[index])
		if r.plan.Faults[index].Target == workload.Keeper && t.phase == workload.Reporting {
			targets = r.listProcesses(workload.Tally) // A keeper receives no reports.
		}
		for _, p := range targets {
			if p.role == workload.Tally {
				r.installHold(t, p, step, r.countPreferringRelays()[p.node.Index]/2) // The middle of the burst.
			} else if p.role != workload.Source {
				r.installHold(t, p, step, 0)
			}
		}
	}
}

// computePreferringRelayCounts returns, for each tally node, the number of relays that try it first.
func (r *run) computePreferringRelayCounts() []int {
	if r.layout.TallyNodeCount == 1 {
		return []int{len(r.plan.Relays)}
	}
	counts := make([]int, r.layout.TallyNodeCount)
	for _, relay := range r.plan.Relays {
		counts[protocol.HashRelay(r.layout.DeriveIdentity(relay.Name).Public())%len(counts)]++
	}
	return counts
}

func (r *run) installHold(t *trigger, p *process, step control.Step, passCount int) {
	installed := installedHold{control.Hold{Round: r.rounds[t.round-1].times.ID, Step: step, PassCount: passCount}, p, newLatch()}
	for _, other := range t.holds {
		if other.process == p {
			return
		}
		if p.role.IsCollector() && other.process.role == p.role && other.process.node.Collector == p.node.Collector {
			installed.reached = other.reached
		}
	}
	t.holds = append(t.holds, installed)
	p.reached.Store(installed.Hold, installed.reached)
	r.failIfError(p.update(func() { p.holds = append(p.holds, installed.Hold) }))
}

// removeHold does not restart a process that a storage fault has ended.
func (p *process) removeHold(hold control.Hold) {
	p.mutex.Lock()
	p.holds = slices.DeleteFunc(p.holds, func(other control.Hold) bool { return other == hold })
	isRunning := p.child != nil
	p.mutex.Unlock()
	if isRunning {
		p.run.failIfError(p.update(func() {}))
	}
}

// waitForHolds waits until the running targets have reached their failpoints, for at most half of the phase.
func (r *run) waitForHolds(t *trigger, phaseStart time.Time) {
	schedule := r.plan.GetSchedule()
	duration := schedule.ReportGrace
	if t.phase == workload.Enrolling {
		duration = schedule.EnrollWindow
	}
	ctx, cancel := withDeadline(r.ctx, phaseStart.Add(duration/2))
	defer cancel()
	for _, hold := range t.holds {
		if hold.process.isResponsive() {
			waitForChannel(ctx, hold.reached.done)
		}
	}
}
