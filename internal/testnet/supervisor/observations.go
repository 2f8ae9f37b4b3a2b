package supervisor

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/testnet/control"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// collectRecord completes r.record, which no later observation changes.
func (r *run) collectRecord() {
	for _, p := range r.processes {
		if p.usage.FirstRound.CPU > 0 && p.usage.Final.CPU > 0 {
			r.record.Processes = append(r.record.Processes, p.usage)
		}
		if running := p.getChild(); running != nil && p.role == workload.Source {
			_, err := running.call(r.ctx, control.Command{Finish: true})
			r.failIfError(err)
		}
	}
	r.mutex.Lock()
	copies := r.created[len(r.processes):]
	r.mutex.Unlock()
	forEach(copies, (*process).retire)

	// The other hosts' records stay small. Their digests show that their nodes serve the same bytes.
	keepsResults := slices.ContainsFunc(r.listProcesses(workload.Tally, workload.Keeper), func(p *process) bool {
		return p.role == workload.Tally || p.node == workload.Node{Collector: 1}
	})
	r.takeFragment()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, round := range r.rounds {
		if !keepsResults {
			round.outcome.Result = nil
		}
		r.record.Rounds = append(r.record.Rounds, round.outcome)
	}
	r.addEarlierFragments()
	r.isRecordComplete = true
}

func (r *run) recordEvent(event *control.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRecordComplete || len(r.rounds) == 0 {
		return
	}
	for _, confirmation := range event.Confirmations {
		r.recordConfirmation(confirmation)
	}
	event.Confirmations = nil
	r.fragment.Add(&event.Observations)
}

// recordConfirmation ignores the rounds outside the workload. The caller holds r.mutex.
func (r *run) recordConfirmation(confirmation record.Confirmation) {
	index := int(confirmation.Round.Time().Sub(r.rounds[0].times.ID.Time()) / r.plan.RoundDuration.Duration)
	if index < 0 || index >= len(r.rounds) {
		return
	}
	r.fragment.Confirmations = append(r.fragment.Confirmations, confirmation)
	key := confirmationKey{index, confirmation.Relay, confirmation.IsReport}
	if r.confirmed[key] {
		return
	}
	r.confirmed[key] = true
	if confirmation.IsReport {
		r.rounds[index].reportedCount.Add(1)
	} else {
		r.rounds[index].enrolledCount.Add(1)
	}
}

type confirmationKey struct {
	roundIndex, relayIndex int
	isReport               bool
}

func (r *run) addViolation(format string, arguments ...any) {
	r.addObservations(func(o *record.Observations) { o.Violations = append(o.Violations, fmt.Sprintf(format, arguments...)) })
}

// setFaultSpan records when a fault began and ended.
func (r *run) setFaultSpan(faultIndex int, began, ended time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Faults[faultIndex] = record.FaultSpan{Began: began, Ended: ended}
}
