package supervisor

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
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

// scheduleFaults sets the failpoints of all rounds and starts one goroutine in r.faults per phase with work.
func (r *run) scheduleFaults() {
	var triggers []*trigger
	getTrigger := func(round int, phase workload.Phase) *trigger {
		index := slices.IndexFunc(triggers, func(t *trigger) bool { return t.round == round && t.phase == phase })
		if index < 0 {
			index = len(triggers)
			triggers = append(triggers, &trigger{round: round, phase: phase})
		}
		return triggers[index]
	}
	r.snapshots = make([]chan struct{}, len(r.plan.Faults))
	for index := range r.plan.Faults {
		fault := &r.plan.Faults[index]
		isPast := r.options.Placement.IsLate && r.getPhaseTime(fault.Round, fault.Phase).Add(fault.GetOffset()).Before(truetime.Now())
		if isPast || len(r.listTargets(fault)) == 0 {
			continue
		}
		if t := getTrigger(fault.Round, fault.Phase); fault.Offset == nil {
			t.immediate = append(t.immediate, index)
		} else {
			t.delayed = append(t.delayed, index)
		}
		if fault.Action == workload.Rollback {
			// The phase before enrolling is the preceding round's counting.
			round := fault.Round - 1
			phase := workload.Counting
			if fault.Phase != workload.Enrolling {
				round = fault.Round
				phase = workload.Phases[slices.Index(workload.Phases, fault.Phase)-1]
			}
			t := getTrigger(round, phase)
			t.snapshots = append(t.snapshots, index)
			r.snapshots[index] = make(chan struct{})
		}
	}
	forEach(triggers, r.installHolds)
	for _, t := range triggers {
		r.faults.Go(func() { r.runTrigger(t) })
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
// all of the tally's nodes has no failpoint for voting and releasing, and takes the report deadline as their start.
func (r *run) waitForPhase(t *trigger) (time.Time, bool) {
	switch {
	case t.phase == workload.Published:
		round := r.rounds[t.round-1]
		isPublished := waitForChannel(r.ctx, round.closed) && round.outcome.State == record.StatePublished
		return truetime.Now(), isPublished
	case len(t.holds) > 0 && (t.phase == workload.Voting || t.phase == workload.Releasing):
		select {
		case <-t.holds[0].reached.done:
			return truetime.Now(), true
		case <-r.rounds[t.round-1].closed:
			return time.Time{}, false
		}
	}
	start := r.getPhaseTime(t.round, t.phase)
	return start, sleepUntil(r.ctx, start)
}
