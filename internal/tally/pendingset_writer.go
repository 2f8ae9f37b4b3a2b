package tally

import (
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// pendingSetWriter batches this node's additions to the pending sets, and repeats each batch until the keepers have stored it.
type pendingSetWriter struct {
	// mutex is taken after any other of the tally.
	mutex  sync.Mutex
	rounds []*pendingSetQueue
}

// pendingSetQueue holds the additions for one descriptor.
type pendingSetQueue struct {
	id protocol.RoundID
	// queued covers stored, which half of the keepers have.
	queued, stored protocol.PendingSet
	// isAwaited is set if a relay or the consent waits for queued. Other additions cause one write per SyncInterval.
	isAwaited bool
	lastWrite time.Time
	retry     node.Retry
}

// enqueue has addition stored, and reports whether that is complete.
func (w *pendingSetWriter) enqueue(id protocol.RoundID, addition protocol.PendingSet, isAwaited bool) (isStored bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.IndexFunc(w.rounds, func(q *pendingSetQueue) bool { return q.queued.Descriptor == addition.Descriptor })
	if index < 0 {
		index = len(w.rounds)
		w.rounds = append(w.rounds, &pendingSetQueue{id: id, queued: protocol.PendingSet{Descriptor: addition.Descriptor}})
	}
	q := w.rounds[index]
	if q.stored.Covers(addition) {
		return true
	}
	if !q.queued.Covers(addition) {
		q.queued = protocol.CombinePendingSets(q.queued, addition)
		q.queued.Descriptor = addition.Descriptor
	}
	q.isAwaited = q.isAwaited || isAwaited
	return false
}

func (t *Tally) stepPendingSetWriter(alarm *node.Alarm, timing ledger.Timing) {
	w := &t.pendingSets
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.rounds = slices.DeleteFunc(w.rounds, func(q *pendingSetQueue) bool {
		entry := t.ledger.Get(q.id)
		if entry == nil || entry.IsAborted() {
			return true
		}
		isRevised := entry.Round != nil && entry.Round.Digest != q.queued.Descriptor
		return isRevised || alarm.Now.After(entry.Times.GetInclusionCutoff()) && t.findCollection(q.id) == nil
	})
	for _, q := range w.rounds {
		if len(q.stored.Relays) == len(q.queued.Relays) && len(q.stored.Conflicts) == len(q.queued.Conflicts) {
			q.isAwaited = false
		} else if isDue := q.isAwaited || alarm.PollElapsed(q.lastWrite, timing.SyncInterval); isDue && q.retry.Begin(alarm) {
			q.lastWrite = alarm.Now
			t.writePendingSet(q, q.queued, timing)
		}
	}
}

func (t *Tally) writePendingSet(q *pendingSetQueue, batch protocol.PendingSet, timing ledger.Timing) {
	t.env.Go(func() {
		t.ledger.StorePendingSet(q.id, batch, func(err error) {
			t.pendingSets.mutex.Lock()
			defer t.pendingSets.mutex.Unlock()
			if err == nil {
				q.stored = batch
			} else if q.retry.LastError == nil {
				t.env.Logger.Warn("fewer than half of the keepers have stored the draft set", "round", q.id, "error", err)
			}
			q.retry.End(t.env, err, timing.SyncInterval)
			t.env.Wake()
		})
	})
}
