package supervisor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// journalInterval bounds the time before a power loss of which the observations are lost.
	journalInterval = 200 * time.Millisecond
	// minClockStep is the least change of the wall clock's error that is recorded.
	minClockStep = 100 * time.Millisecond
)

// openJournal loads what earlier processes of this host have observed. A run on one machine has no journal.
func (r *run) openJournal() (err error) {
	if r.options.JournalPath == "" {
		return nil
	}
	r.journal, r.earlier, err = record.OpenJournal(r.options.JournalPath, r.computeRunDigest(), r.options.Placement.IsLate)
	if err == nil && r.options.Placement.IsLate && r.hasRelays() && len(r.earlier) == 0 {
		err = errors.New("the start time has passed, and this machine has relays but no journal with their true counts")
	}
	return err
}

func (r *run) hasRelays() bool { return len(r.listProcesses(workload.Relay)) > 0 }

// getOutageStart returns the time of the last fragment before this process, or zero.
func (r *run) getOutageStart() time.Time {
	if len(r.earlier) == 0 {
		return time.Time{}
	}
	return r.earlier[len(r.earlier)-1].Time
}

// addObservations calls add with the observations that the journal lacks.
func (r *run) addObservations(add func(*record.Observations)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	add(&r.fragment.Observations)
}

// addMachineFault records a fault that has just ended.
func (r *run) addMachineFault(action workload.Action, amount time.Duration, began time.Time) {
	fault := record.MachineFault{Host: r.record.HostIndex, Action: action, Amount: amount, FaultSpan: record.FaultSpan{Began: began, Ended: truetime.Now()}}
	r.addObservations(func(o *record.Observations) { o.MachineFaults = append(o.MachineFaults, fault) })
}

// journalOutcome queues the outcome of round for the journal.
func (r *run) journalOutcome(round *roundState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	outcome := round.outcome
	outcome.Result = nil
	if r.fragment.Rounds == nil {
		r.fragment.Rounds = map[int]record.Round{}
	}
	r.fragment.Rounds[round.number-1] = outcome
}

// startJournal records the end of an outage, and writes the journal until stop is called.
func (r *run) startJournal() (stop func()) {
	if len(r.earlier) > 0 {
		r.addMachineFault(workload.Kill, 0, r.getOutageStart())
	}
	ctx, cancel := context.WithCancel(r.ctx)
	var writer sync.WaitGroup
	writer.Go(func() { r.writeJournal(ctx) })
	return func() {
		cancel()
		writer.Wait()
	}
}

// writeJournal records the wall clock's errors and appends a fragment per journalInterval, until ctx ends.
func (r *run) writeJournal(ctx context.Context) {
	var clockError time.Duration
	errorStart, checkedAt := truetime.Now(), truetime.Now()
	for isRunning := true; isRunning; checkedAt = truetime.Now() {
		isRunning = sleepUntil(ctx, checkedAt.Add(journalInterval))
		if latest := truetime.MeasureClockError(); (latest-clockError).Abs() >= minClockStep || !isRunning {
			if clockError.Abs() >= minClockStep {
				r.addMachineFault(workload.Skew, clockError, errorStart)
			}
			clockError = latest
			errorStart = checkedAt
		}
		// The last fragment of a host with relays dates their crash, so it writes empty ones too.
		if fragment := r.takeFragment(); r.hasRelays() || len(fragment.Rounds) > 0 || !reflect.ValueOf(fragment.Observations).IsZero() {
			r.failIfError(r.journal.Append(&fragment))
		}
	}
}

// takeFragment moves the latest observations to r.record.
func (r *run) takeFragment() record.Fragment {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fragment := r.fragment
	fragment.Time = truetime.Now()
	fragment.Faults = slices.Clone(r.record.Faults)
	r.fragment = record.Fragment{}
	r.record.Add(&fragment.Observations)
	return fragment
}

// addEarlierFragments completes r.record with the observations of this host's earlier processes.
func (r *run) addEarlierFragments() {
	for _, fragment := range r.earlier {
		r.record.Add(&fragment.Observations)
		r.record.AddFaults(fragment.Faults)
		for _, index := range slices.Sorted(maps.Keys(fragment.Rounds)) {
			r.record.AddOutcome(index, fragment.Rounds[index], fmt.Sprint("an earlier process of host ", r.record.HostIndex))
		}
	}
}
