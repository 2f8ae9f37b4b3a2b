package supervisor

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// tightPollInterval is the resolution of finalize_seconds, during the first tightPollDuration.
	tightPollInterval = 2 * time.Millisecond
	tightPollDuration = 5 * time.Second
	pollInterval      = 200 * time.Millisecond
	// abortTimeout is the time after expiry within which the keepers' abort votes are expected.
	abortTimeout = 3 * time.Second
)

// roundState follows one round of the workload.
type roundState struct {
	number int
	times  protocol.Times
	// closed is closed once outcome is set.
	closed  chan struct{}
	outcome record.Round
	// The counts are of confirmations, for the progress display.
	enrolledCount, reportedCount atomic.Int64
}

// watchRound waits for the outcome of a round.
func (r *run) watchRound(round *roundState) {
	defer close(round.closed)
	if !sleepUntil(r.ctx, round.times.ID.Time()) {
		return
	}
	r.progress.printLine("round %d (%s): counting, %d enrollments confirmed", round.number, round.times.ID, round.enrolledCount.Load())
	keyHolders := r.listKeyHolders(round.times.ID)
	if r.countFaults(func(fault *workload.Fault) bool { return fault.Target.IsCollector() }) == 0 && len(keyHolders) != len(r.listProcesses(workload.Keeper)) {
		r.addViolation("round %d: only %q hold a round key at the start", round.number, keyHolders)
	}
	if !sleepUntil(r.ctx, r.getPhaseTime(round.number, workload.Voting)) {
		return
	}
	round.outcome = r.pollOutcome(round.times.ID, round.times.ExpiryTime().Add(abortTimeout))
	if r.ctx.Err() != nil {
		return
	}
	r.progress.printLine("round %d (%s): %s, %d reports confirmed %s", round.number, round.times.ID, round.outcome.State, round.reportedCount.Load(), round.outcome.Reason)
	// Every keeper has voted for a published round, and erases its key before it votes.
	canRestoreKeys := r.countFaults(func(fault *workload.Fault) bool { return fault.Action == workload.Rollback }) > 0
	if keyHolders := r.listKeyHolders(round.times.ID); round.outcome.Result != nil && !canRestoreKeys && len(keyHolders) > 0 {
		r.addViolation("round %d: %q still hold a round key after their vote", round.number, keyHolders)
	}
}

// pollOutcome asks all collectors, as an outside client, until one has the outcome of a round or deadline passes.
func (r *run) pollOutcome(id protocol.RoundID, deadline time.Time) record.Round {
	ctx, cancel := context.WithDeadline(r.ctx, deadline)
	defer cancel()
	var mutex sync.Mutex
	outcome := record.Round{State: record.StateAbsent}
	setOutcome := func(state, reason string, result []byte) {
		mutex.Lock()
		defer mutex.Unlock()
		if ctx.Err() == nil {
			outcome = record.Round{State: state, Reason: reason, Result: result}
			if state != record.StateUnconfirmed {
				outcome.ClosedAt = time.Now()
				cancel()
			}
		}
	}
	fetchResult := func(client *results.Client) bool {
		data, err := client.FetchResultBytes(ctx, id)
		if err == nil {
			// The oracle reports a result that does not verify. It is verified here because that is part of finalize.
			_, _, _ = protocol.VerifyResult(r.record.Chain, data)
			setOutcome(record.StatePublished, "", data)
		}
		return err == nil
	}
	var group sync.WaitGroup
	if r.options.Placement.HostIndex == 0 {
		group.Go(func() {
			for tightEnd := time.Now().Add(tightPollDuration); !fetchResult(r.clients[0]) && time.Now().Before(tightEnd); {
				if !sleepUntil(ctx, time.Now().Add(tightPollInterval)) {
					return
				}
			}
		})
	}
	forEach(r.clients, func(client *results.Client) {
		for sleepUntil(ctx, time.Now().Add(pollInterval)) {
			switch entry, err := findRound(ctx, client, id); {
			case err != nil:
			case entry.State == record.StatePublished:
				fetchResult(client)
			case entry.State == record.StateAborted:
				setOutcome(entry.State, entry.Reason, nil)
			default:
				setOutcome(record.StateUnconfirmed, entry.Reason, nil)
			}
		}
	})
	group.Wait()
	if outcome.ClosedAt.IsZero() {
		outcome.ClosedAt = time.Now()
	}
	return outcome
}

func findRound(ctx context.Context, client *results.Client, id protocol.RoundID) (results.RoundEntry, error) {
	entries, err := client.ListRounds(ctx)
	for _, entry := range entries {
		if entry.RoundID() == id {
			return entry, nil
		}
	}
	return results.RoundEntry{}, errors.Join(errors.New("the round is not listed"), err)
}
