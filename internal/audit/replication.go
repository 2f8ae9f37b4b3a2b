package audit

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/ledger/clock"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// No backup has the records, so a collector's nodes list them in their polls, and each copies those that it lacks.

// publishInventory requires mutex.
func (r *Recorder) publishInventory() {
	inventory := protocol.AuditInventory{RetainedRounds: r.env.AuditRetainedRounds}
	for _, stored := range r.stored {
		if !stored.isCorrupt {
			inventory.Rounds = append(inventory.Rounds, stored.times.ID)
		}
	}
	r.ledger.SetAuditInventory(inventory)
}

// hasIntactRecord requires mutex.
func (r *Recorder) hasIntactRecord(id protocol.RoundID) bool {
	index := r.findRecordIndex(id)
	return index >= 0 && !r.stored[index].isCorrupt
}

// verifyRecords reads each record once at first, and then one record per SyncTimeout on average. It requires mutex.
func (r *Recorder) verifyRecords() {
	uptime := r.env.GetUptime()
	for index := range r.stored {
		if stored := &r.stored[index]; uptime >= stored.nextVerification {
			stored.nextVerification = uptime + time.Duration(len(r.stored))*r.ledger.GetTiming().SyncTimeout
			id := stored.times.ID
			r.env.Go(func() { r.verifyRecord(id) })
		}
	}
}

// verifyRecord removes a corrupt or missing record from the inventory, so that a sibling's copy replaces it.
func (r *Recorder) verifyRecord(id protocol.RoundID) {
	_, err := r.env.Store.Read(FormatRecordName(id))
	isCorrupt := errors.Is(err, node.ErrCorrupt) || errors.Is(err, fs.ErrNotExist)
	if err != nil && !isCorrupt {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := r.findRecordIndex(id); index >= 0 && r.stored[index].isCorrupt != isCorrupt {
		r.stored[index].isCorrupt = isCorrupt
		r.publishInventory()
		if isCorrupt {
			r.env.Logger.Warn("an audit record is corrupt or missing; this node copies it if a sibling has it", "round", id, "error", err)
		}
	}
}

// isRetained reports whether a node with the given setting keeps the record of a round for longer than polls can lag.
func (r *Recorder) isRetained(times protocol.Times, retainedRounds int, now clock.Confirmed) bool {
	_, isKnown := now.GetTime()
	return isKnown && !now.HasPassed(computeRecordExpiry(times, retainedRounds).Add(-2*r.ledger.GetTiming().SyncTimeout))
}

// listMissingRecords returns the rounds of which sibling has a record that this node should have too. It requires mutex.
func (r *Recorder) listMissingRecords(sibling *ledger.PeerStatus, now clock.Confirmed) (missing []protocol.Times) {
	for _, id := range sibling.Audits.Rounds {
		if !sibling.IsReachable || r.hasIntactRecord(id) || r.findRecording(id) != nil {
			continue
		}
		if entry := r.ledger.Get(id); entry != nil && entry.IsPublished() && r.isRetained(entry.Times, r.env.AuditRetainedRounds, now) {
			missing = append(missing, entry.Times)
		}
	}
	return missing
}

// copyMissingRecord keeps one request going. It draws the sibling and the round, so that no corrupt file blocks the others.
func (r *Recorder) copyMissingRecord(now clock.Confirmed, alarm *node.Alarm) {
	r.verifyRecords()
	siblings := slices.DeleteFunc(r.ledger.ListNodes(r.env.Key.Public()), func(sibling ledger.PeerStatus) bool {
		return len(r.listMissingRecords(&sibling, now)) == 0
	})
	if len(siblings) == 0 {
		return
	}
	sibling := &siblings[r.env.DrawRandom()%uint64(len(siblings))]
	missing := r.listMissingRecords(sibling, now)
	if len(missing) == 0 || !r.copying.Begin(alarm) {
		return
	}
	times := missing[r.env.DrawRandom()%uint64(len(missing))]
	timing := r.ledger.GetTiming()
	request := &protocol.AuditRequest{Round: times.ID, Sender: r.ledger.GetRun()}
	node.Request(r.env, sibling.Collector, request, timing.SyncTimeout, func(response *protocol.AuditResponse, err error) {
		var round *Round
		if err == nil {
			round, err = r.loadRound(times.ID)
		}
		if err == nil {
			err = r.storeCopy(round, response.Record)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.copying.End(r.env, err, timing.SyncInterval)
	})
}

// storeCopy stores a sibling's record if it belongs to round.
func (r *Recorder) storeCopy(round *Round, encoded []byte) error {
	var record Record
	if codec.Decode(encoded, &record) != nil || record.Proposal != round.Proposal.ComputeDigest() {
		return fmt.Errorf("the sibling has sent no record of the result of round %s", round.ID)
	}
	return r.storeRecord(round.Times, encoded)
}

// ListProblems reports a record that this node or a reachable sibling has yet to copy.
func (r *Recorder) ListProblems() []node.Problem {
	now := r.ledger.ReadConfirmedTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, sibling := range r.ledger.ListNodes(r.env.Key.Public()) {
		if missing := r.listMissingRecords(&sibling, now); len(missing) > 0 {
			return listRecordProblems(r.env.NodeIndex, missing[0].ID)
		}
		for _, stored := range r.stored {
			// The sibling may still be computing a new record itself.
			isNew := stored.storedAt > 0 && r.env.GetUptime()-stored.storedAt < 2*r.ledger.GetTiming().SyncTimeout
			isNeeded := sibling.IsReachable && !isNew && !stored.isCorrupt && stored.times.End != 0 && r.isRetained(stored.times, sibling.Audits.RetainedRounds, now)
			if isNeeded && !slices.Contains(sibling.Audits.Rounds, stored.times.ID) {
				return listRecordProblems(sibling.Slot, stored.times.ID)
			}
		}
	}
	return nil
}

func listRecordProblems(slot int, id protocol.RoundID) []node.Problem {
	return []node.Problem{{
		Kind:        node.CatchingUp,
		Description: fmt.Sprintf("Node %d of this collector has yet to copy the audit record of round %s from another node.", slot, id),
		Action:      "Wait a moment, and replace no other node until then.",
	}}
}
