package supervisor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/truetime"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// fastPollInterval is the resolution of finalize_seconds, during the first fastPollDuration.
	fastPollInterval = 2 * time.Millisecond
	fastPollDuration = 5 * time.Second
	// pollInterval applies to the nodes of this host, and remotePollInterval to the others, which every host polls.
	pollInterval       = 200 * time.Millisecond
	remotePollInterval = time.Second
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
	// The counts are of relays with a confirmation, for the progress display.
	enrolledCount, reportedCount atomic.Int64
}

// watchRound waits for the outcome of a round.
func (r *run) watchRound(round *roundState) {
	defer close(round.closed)
	if !sleepUntil(r.ctx, round.times.ID.Time()) {
		return
	}
	r.progress.printLine("round %d (%s): counting, %d enrollments confirmed", round.number, round.times.ID, round.enrolledCount.Load())
	r.checkKeysExist(round)
	deadline := r.getPhaseTime(round.number, workload.Voting)
	isWatchedThroughout := truetime.Now().Before(deadline)
	if !sleepUntil(r.ctx, deadline) {
		return
	}
	round.outcome = r.pollOutcome(round.times.ID, truetime.Now().Add(max(round.times.GetExpiryTime().Sub(truetime.Now()), 0)+abortTimeout))
	round.outcome.IsTimed = isWatchedThroughout && round.outcome.Result != nil
	if r.ctx.Err() != nil {
		return
	}
	r.progress.printLine("round %d (%s): %s, %d reports confirmed %s", round.number, round.times.ID, round.outcome.State, round.reportedCount.Load(), round.outcome.Reason)
	r.recordKeyHolders(round)
	if r.journal != nil {
		// The nodes may fail before the audit, and must then serve the same bytes as now.
		r.journalOutcome(round)
		forEach(r.listProcesses(workload.Tally, workload.Keeper), func(p *process) { r.auditNode(p, round, false) })
		r.journalOutcome(round)
	}
}

// outcomeWatch collects what the collectors' nodes say of one round. Its context ends with the first final outcome.
type outcomeWatch struct {
	run    *run
	id     protocol.RoundID
	ctx    context.Context
	cancel context.CancelFunc

	mutex   sync.Mutex
	outcome record.Round
}

// pollOutcome asks every collector's nodes, as an outside client, until one has the outcome of a round or deadline
// passes. Only a host with a tally node downloads the result, so that the others put no load on the collectors.
func (r *run) pollOutcome(id protocol.RoundID, deadline time.Time) record.Round {
	w := &outcomeWatch{run: r, id: id, outcome: record.Round{State: record.StateAbsent}}
	w.ctx, w.cancel = withDeadline(r.ctx, deadline)
	defer w.cancel()
	var group sync.WaitGroup
	tallies := r.listProcesses(workload.Tally)
	for _, p := range tallies {
		group.Go(func() {
			fastPollEnd := truetime.Now().Add(fastPollDuration)
			pollUntil(w.ctx, fastPollInterval, func() bool { return w.fetchResult(r.clients[p.node]) || truetime.Now().After(fastPollEnd) })
		})
	}
	forEach(r.layout.ListNodes(), func(node workload.Node) {
		interval := remotePollInterval
		if r.layout.FindHost(node, len(r.layout.Hosts)) == r.options.Placement.HostIndex {
			interval = pollInterval
		}
		for sleepUntil(w.ctx, truetime.Now().Add(interval/2+rand.N(interval))) {
			switch entry, err := findRound(w.ctx, r.clients[node], id); {
			case err != nil:
			case entry.State == record.StatePublished && len(tallies) > 0:
				w.fetchResult(r.clients[node])
			case entry.State == record.StatePublished || entry.State == record.StateAborted:
				w.setOutcome(record.Round{State: entry.State, Reason: entry.Reason})
			default:
				w.setOutcome(record.Round{State: record.StateUnconfirmed, Reason: entry.Reason})
			}
		}
	})
	group.Wait()
	if !w.outcome.IsFinal() {
		w.outcome.ClosedAt = truetime.Now()
	}
	return w.outcome
}

func (w *outcomeWatch) fetchResult(client *results.Client) bool {
	data, err := client.FetchResultBytes(w.ctx, w.id)
	if err == nil {
		w.setOutcome(record.Round{State: record.StatePublished, Result: data})
	}
	return err == nil
}

func (w *outcomeWatch) setOutcome(outcome record.Round) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.ctx.Err() != nil {
		return
	}
	if outcome.IsFinal() {
		w.cancel()
	}
	if outcome.Result != nil {
		// The oracle reports a result that does not verify. It is verified here because that is part of finalize.
		_, _, _ = protocol.VerifyResult(w.run.record.Generations, outcome.Result)
	}
	outcome.ClosedAt = truetime.Now()
	if outcome.Result != nil {
		outcome.ResultDigest = codec.HashBytes(outcome.Result)
	}
	w.outcome = outcome
}

func findRound(ctx context.Context, client *results.Client, id protocol.RoundID) (results.RoundEntry, error) {
	entries, err := client.ListRounds(ctx)
	if index := slices.IndexFunc(entries, func(entry results.RoundEntry) bool { return entry.RoundID() == id }); index >= 0 {
		return entries[index], nil
	}
	return results.RoundEntry{}, errors.Join(errors.New("the round is not listed"), err)
}
