package supervisor

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// auditTimeout is the time within which collectors must agree once every fault has ended.
const auditTimeout = 15 * time.Second

var errOutcomeChanged = errors.New("contradicts the outcome that was served before")

// auditRounds runs after the last scheduled return. It requires that every collector serves each closed round as
// it was first served, and that no keeper holds the key of such a round.
func (r *run) auditRounds() {
	// With a collector permanently down, the others may be unable to catch up, but must still contradict nothing.
	isComplete := r.countFaults(func(fault *workload.Fault) bool {
		return fault.Target.IsCollector() && fault.Duration == nil && !fault.Action.IsInstant() && fault.Action != workload.Skew && fault.Action != workload.Duplicate
	}) == 0
	collectors := slices.DeleteFunc(r.listProcesses(workload.Tally, workload.Keeper), func(p *process) bool { return !p.isResponsive() })
	forEach(r.rounds, func(round *roundState) {
		if round.outcome.State == record.StateUnconfirmed {
			if later := r.pollOutcome(round.times.ID, time.Now().Add(abortTimeout)); later.State != record.StateAbsent {
				round.outcome = later
			}
		}
	})
	timeout := auditTimeout
	if !isComplete {
		timeout = abortTimeout
	}
	for _, round := range r.rounds {
		ctx, cancel := context.WithTimeout(r.ctx, timeout)
		forEach(collectors, func(p *process) {
			var err error
			pollUntil(ctx, pollInterval/4, func() bool {
				if latest := compareOutcome(ctx, r.getClient(p), round); err == nil || ctx.Err() == nil {
					err = latest
				}
				return err == nil || errors.Is(err, errOutcomeChanged)
			})
			if errors.Is(err, errOutcomeChanged) || err != nil && isComplete {
				r.addViolation("round %d is %s, but %s: %v", round.number, round.outcome.State, p.name, err)
			}
		})
		var keyHolders []string
		hasNoHolder := func() bool {
			keyHolders = r.listKeyHolders(round.times.ID)
			return len(keyHolders) == 0
		}
		cancel()
		// A restored key may remain until expiry if its keeper cannot catch up.
		ctx, cancel = context.WithTimeout(r.ctx, max(time.Until(round.times.ExpiryTime()), 0)+abortTimeout)
		if !pollUntil(ctx, pollInterval/4, hasNoHolder) {
			r.addViolation("round %d is %s, but %q still hold its round key", round.number, round.outcome.State, keyHolders)
		}
		cancel()
	}
}

// compareOutcome returns nil if a collector serves the outcome of round.
func compareOutcome(ctx context.Context, client *results.Client, round *roundState) error {
	state := round.outcome.State
	data, err := client.FetchResultBytes(ctx, round.times.ID)
	switch {
	case err == nil && !bytes.Equal(data, round.outcome.Result):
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

func (r *run) getClient(p *process) *results.Client {
	if p.role == workload.Tally {
		return r.clients[0]
	}
	return r.clients[1+p.indexes[0]]
}

func (p *process) isResponsive() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.child != nil && !p.hasAction(workload.Pause)
}

// listKeyHolders returns the running keepers on this host that have a key file of round id.
func (r *run) listKeyHolders(id protocol.RoundID) (names []string) {
	isKeyOfRound := func(entry os.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), strconv.FormatInt(int64(id), 10)+"-")
	}
	for _, p := range r.listProcesses(workload.Keeper) {
		entries, _ := os.ReadDir(r.layout.GetPath(p.name, layout.RoundKeyDirectory))
		if slices.ContainsFunc(entries, isKeyOfRound) && p.isResponsive() {
			names = append(names, p.name)
		}
	}
	return names
}

func (r *run) countFaults(isMatch func(*workload.Fault) bool) (count int) {
	for index := range r.plan.Faults {
		if isMatch(&r.plan.Faults[index]) {
			count++
		}
	}
	return count
}
