package supervisor

import (
	"context"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// trigger is the work at the start of one phase of one round.
type trigger struct {
	round int
	phase workload.Phase
	// The slices hold fault indexes. immediate faults have no offset.
	immediate, delayed, snapshots []int
	holds                         []installedHold
}

type installedHold struct {
	control.Hold
	process *process
	reached <-chan struct{}
}

// scheduleFaults sets the failpoints of all rounds and starts one goroutine in r.faults per phase with work.
func (r *run) scheduleFaults() {
	var triggers []*trigger
	getTrigger := func(round int, phase workload.Phase) *trigger {
		index := slices.IndexFunc(triggers, func(t *trigger) bool { return t.round == round && t.phase == phase })
		if index < 0 {
			index, triggers = len(triggers), append(triggers, &trigger{round: round, phase: phase})
		}
		return triggers[index]
	}
	r.snapshots = make([]chan struct{}, len(r.plan.Faults))
	for index := range r.plan.Faults {
		fault := &r.plan.Faults[index]
		if len(r.listTargets(fault)) == 0 {
			continue
		}
		if t := getTrigger(fault.Round, fault.Phase); fault.Offset == nil {
			t.immediate = append(t.immediate, index)
		} else {
			t.delayed = append(t.delayed, index)
		}
		if fault.Action == workload.Rollback {
			// The phase before enrolling is the preceding round's counting.
			round, phase := fault.Round-1, workload.Counting
			if fault.Phase != workload.Enrolling {
				round, phase = fault.Round, workload.Phases[slices.Index(workload.Phases, fault.Phase)-1]
			}
			t := getTrigger(round, phase)
			t.snapshots, r.snapshots[index] = append(t.snapshots, index), make(chan struct{})
		}
	}
	forEach(triggers, r.installHolds)
	for _, t := range triggers {
		r.faults.Go(func() { r.runTrigger(t) })
	}
}

// installHolds sets the failpoints that keep a phase from ending before its faults have landed.
func (r *run) installHolds(t *trigger) {
	place := func(p *process, step control.Step, passCount int) {
		if !slices.ContainsFunc(t.holds, func(other installedHold) bool { return other.process == p }) {
			hold := control.Hold{Round: r.rounds[t.round-1].times.ID, Step: step, PassCount: passCount}
			t.holds = append(t.holds, installedHold{hold, p, p.addHold(hold)})
		}
	}
	switch t.phase {
	case workload.Enrolling, workload.Reporting:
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
					place(p, step, len(r.plan.Relays)/2) // The middle of the burst.
				} else if p.role == workload.Relay || p.role == workload.Keeper && t.phase == workload.Enrolling {
					place(p, step, 0)
				}
			}
		}
	case workload.Voting, workload.Releasing:
		// The tally drives both phases, so holding its requests holds every node. If it is the only target, it is
		// held after keeper 0 has voted, where a new proposal would be wrong.
		step := control.StepProposed
		isOtherTarget := func(index int) bool { return r.plan.Faults[index].Target != workload.Tally }
		if t.phase == workload.Releasing {
			step = control.StepCertified
		} else if len(t.delayed)+len(t.snapshots) == 0 && !slices.ContainsFunc(t.immediate, isOtherTarget) {
			step = control.StepFirstVote
		}
		for _, tally := range r.listProcesses(workload.Tally) {
			place(tally, step, 0)
		}
	}
}

func (r *run) runTrigger(t *trigger) {
	phaseStart, hasBegun := r.waitForPhase(t)
	if hasBegun {
		forEach(t.snapshots, r.takeSnapshot)
		for _, index := range t.delayed {
			r.faults.Go(func() {
				if sleepUntil(r.ctx, phaseStart.Add(r.plan.Faults[index].GetOffset())) {
					r.fireFault(index)
				}
			})
		}
		r.waitForHolds(t, phaseStart)
		forEach(t.immediate, r.fireFault)
	} else {
		forEach(t.snapshots, r.takeSnapshot) // A later rollback must not wait forever.
	}
	forEach(t.holds, func(hold installedHold) { hold.process.removeHold(hold.Hold) })
}

// waitForPhase returns the start of the phase, or false if the round closes without reaching it. A host without
// the tally has no failpoint for voting and releasing, and takes the report deadline as their start.
func (r *run) waitForPhase(t *trigger) (time.Time, bool) {
	switch {
	case t.phase == workload.Published:
		round := r.rounds[t.round-1]
		isPublished := waitForChannel(r.ctx, round.closed) && round.outcome.Result != nil
		return time.Now(), isPublished
	case len(t.holds) > 0 && (t.phase == workload.Voting || t.phase == workload.Releasing):
		select {
		case <-t.holds[0].reached:
			return time.Now(), true
		case <-r.rounds[t.round-1].closed:
			return time.Time{}, false
		}
	}
	start := r.getPhaseTime(t.round, t.phase)
	return start, sleepUntil(r.ctx, start)
}

// waitForHolds waits until the running targets have reached their failpoints, for at most half of the phase.
func (r *run) waitForHolds(t *trigger, phaseStart time.Time) {
	schedule := r.plan.GetSchedule()
	duration := schedule.ReportGrace
	if t.phase == workload.Enrolling {
		duration = schedule.EnrollWindow
	}
	ctx, cancel := context.WithDeadline(r.ctx, phaseStart.Add(duration/2))
	defer cancel()
	for _, hold := range t.holds {
		if hold.process.getChild() != nil {
			waitForChannel(ctx, hold.reached)
		}
	}
}
