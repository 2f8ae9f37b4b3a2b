package supervisor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// auditTimeout is the time within which collectors must agree once every fault has ended.
const auditTimeout = 15 * time.Second

var errOutcomeChanged = errors.New("contradicts the outcome that was served before")

// auditRounds runs after the last scheduled return. It requires that every collector node on this host serves each
// closed round as it was first served, and holds no key file of such a round.
func (r *run) auditRounds() {
	forEach(r.rounds, func(round *roundState) {
		if round.outcome.IsFinal() {
			return
		}
		if later := r.pollOutcome(round.times.ID, truetime.Now().Add(abortTimeout)); later.State != record.StateAbsent {
			round.outcome = later
			r.recordKeyHolders(round)
		}
	})
	// With a collector permanently down, the others may be unable to catch up, but must still contradict nothing.
	impaired, hasLostCollector := r.findImpairedNodes()
	nodes := slices.DeleteFunc(r.listProcesses(workload.Tally, workload.Keeper), func(p *process) bool { return !p.isResponsive() })
	for _, round := range r.rounds {
		forEach(nodes, func(p *process) { r.auditNode(p, round, !hasLostCollector && !impaired[p.node]) })
		r.auditKeys(round)
	}
}

// findImpairedNodes returns the nodes with a fault that never ends and can keep them from catching up, and whether
// these leave some collector without a majority.
func (r *run) findImpairedNodes() (impaired map[workload.Node]bool, hasLostCollector bool) {
	impaired = map[workload.Node]bool{}
	counts := map[int]int{}
	for _, fault := range r.plan.Faults {
		if fault.Duration != nil || fault.Action.IsInstant() || fault.Action == workload.Skew || fault.Action == workload.Duplicate {
			continue
		}
		for _, node := range fault.SelectedNodes {
			if !impaired[node] {
				impaired[node] = true
				counts[node.Collector]++
			}
			hasLostCollector = hasLostCollector || counts[node.Collector] > 1 || r.layout.CountNodes(fault.Target) == 1
		}
	}
	return impaired, hasLostCollector
}

func (r *run) auditNode(p *process, round *roundState, mustCatchUp bool) {
	timeout := abortTimeout
	if mustCatchUp {
		timeout = auditTimeout
	}
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	var err error
	pollUntil(ctx, pollInterval/4, func() bool {
		if latest := r.compareOutcome(ctx, r.clients[p.node], round); err == nil || ctx.Err() == nil {
			err = latest
		}
		return err == nil || errors.Is(err, errOutcomeChanged)
	})
	if errors.Is(err, errOutcomeChanged) || err != nil && mustCatchUp && r.ctx.Err() == nil {
		r.addViolation("round %d is %s, but %s: %v", round.number, round.outcome.State, p.name, err)
	} else if err == nil && round.outcome.State == record.StatePublished {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		round.outcome.Servers = append(round.outcome.Servers, p.node)
	}
}

// compareOutcome returns nil if a node serves the outcome of round.
func (r *run) compareOutcome(ctx context.Context, client *results.Client, round *roundState) error {
	state := round.outcome.State
	data, err := client.FetchResultBytes(ctx, round.times.ID)
	switch {
	case err == nil && !r.acceptResult(&round.outcome, data):
		return fmt.Errorf("its result of %d bytes %w", len(data), errOutcomeChanged)
	case err != nil && !errors.Is(err, results.ErrNotPublished):
		return err
	case state != record.StatePublished && state != record.StateAborted:
		return nil
	}
	entry, listErr := findRound(ctx, client, round.times.ID)
	switch {
	case listErr != nil:
		return listErr
	case entry.State == state && (err == nil) == (state == record.StatePublished):
		return nil
	case entry.State == record.StateAborted:
		return fmt.Errorf("its state %s %w", entry.State, errOutcomeChanged)
	}
	return fmt.Errorf("it lists the round as %s and has no result", entry.State)
}

// acceptResult reports whether data equals this host's first download of a published round, which it may become.
func (r *run) acceptResult(outcome *record.Round, data []byte) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if outcome.State == record.StatePublished && outcome.Result == nil {
		outcome.Result = data
		outcome.ResultDigest = codec.HashBytes(data)
	}
	return outcome.Result != nil && bytes.Equal(data, outcome.Result)
}
