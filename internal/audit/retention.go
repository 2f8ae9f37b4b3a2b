package audit

import (
	"errors"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const recordDirectory = "audit"

// FormatRecordName returns the name of a round's Record in the state directory.
func FormatRecordName(id protocol.RoundID) string { return recordDirectory + "/" + id.String() }

func (r *Recorder) listStoredRounds() (ids []protocol.RoundID) {
	names, err := r.env.Store.List(recordDirectory)
	if err != nil {
		r.env.Logger.Error("cannot list the audit records", "error", err)
	}
	for _, name := range names {
		if id, err := protocol.ParseRoundID(name); err == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

func (r *Recorder) storeRecord(id protocol.RoundID, record []byte) {
	if err := r.env.Store.Write(FormatRecordName(id), record); err != nil {
		r.env.Logger.Error("cannot store the audit record", "round", id, "error", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stored = append(r.stored, id)
}

// eraseExpiredRecords counts periods rather than results, so that a record also expires while no round is published.
func (r *Recorder) eraseExpiredRecords(alarm *node.Alarm) {
	r.stored = slices.DeleteFunc(r.stored, func(id protocol.RoundID) bool {
		if entry := r.ledger.Get(id); entry != nil {
			end := entry.Times.GetEndTime()
			if !alarm.PollDeadline(end.Add(time.Duration(r.env.AuditRetainedRounds) * end.Sub(id.Time()))) {
				return false
			}
		}
		r.env.Go(func() { r.eraseRecord(id) })
		return true
	})
}

// eraseRecord overwrites the file before it removes it. After an error, the node's next start tries again.
func (r *Recorder) eraseRecord(id protocol.RoundID) {
	var overwriteErr error
	name := FormatRecordName(id)
	if record, err := r.env.Store.Read(name); err == nil {
		overwriteErr = r.env.Store.Overwrite(name, make([]byte, len(record)))
	}
	if err := errors.Join(overwriteErr, r.env.Store.Remove(name)); err != nil {
		r.env.Logger.Error("cannot erase an expired audit record", "round", id, "error", err)
	}
}
