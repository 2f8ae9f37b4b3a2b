package supervisor

import (
	"fmt"
	"slices"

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
			answer, err := running.call(r.ctx, control.Command{Finish: true})
			r.failIfError(err)
			if err == nil {
				r.record.Segments = append(r.record.Segments, answer.Segments...)
				r.record.Displacements = append(r.record.Displacements, answer.Displacements...)
			}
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
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, round := range r.rounds {
		if !keepsResults {
			round.outcome.Result = nil
		}
		r.record.Rounds = append(r.record.Rounds, round.outcome)
	}
	r.isRecordComplete = true
}

func (r *run) recordEvent(event *control.Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRecordComplete || len(r.rounds) == 0 {
		return
	}
	if event.Dial != nil {
		r.record.Dials = append(r.record.Dials, *event.Dial)
	}
	for _, confirmation := range event.Confirmations {
		r.recordConfirmation(confirmation)
	}
}

// recordConfirmation ignores the rounds outside the workload. The caller holds r.mutex.
func (r *run) recordConfirmation(confirmation record.Confirmation) {
	index := int(confirmation.Round.Time().Sub(r.rounds[0].times.ID.Time()) / r.plan.RoundDuration.Duration)
	if index < 0 || index >= len(r.rounds) {
		return
	}
	r.record.Confirmations = append(r.record.Confirmations, confirmation)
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
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.Violations = append(r.record.Violations, fmt.Sprintf(format, arguments...))
}
