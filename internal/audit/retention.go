package audit

import (
	"errors"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/ledger/clock"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const recordDirectory = "audit"

// FormatRecordName returns the name of a round's Record in the state directory.
func FormatRecordName(id protocol.RoundID) string { return recordDirectory + "/" + id.String() }

// storedRecord is a file of recordDirectory.
type storedRecord struct {
	// times has only the ID until the ledger has had the round's entry.
	times protocol.Times
	// storedAt is an uptime, and 0 for the file of an earlier run.
	storedAt time.Duration
	// nextVerification is the uptime at which verifyRecords reads the file.
	nextVerification time.Duration
	// isCorrupt marks a file that is corrupt or missing. It still expires.
	isCorrupt bool
}

func (r *Recorder) listStoredRecords() (records []storedRecord) {
	names, err := r.env.Store.List(recordDirectory)
	if err != nil {
		r.env.Logger.Error("cannot list the audit records", "error", err)
	}
	for _, name := range names {
		if id, err := protocol.ParseRoundID(name); err == nil {
			records = append(records, storedRecord{times: protocol.Times{ID: id}})
		}
	}
	return records
}

func (r *Recorder) findRecordIndex(id protocol.RoundID) int {
	return slices.IndexFunc(r.stored, func(stored storedRecord) bool { return stored.times.ID == id })
}

func (r *Recorder) storeRecord(times protocol.Times, record []byte) error {
	err := r.env.Store.Write(FormatRecordName(times.ID), record)
	if err != nil {
		r.env.Logger.Error("cannot store the audit record", "round", times.ID, "error", err)
	}
	// A failed write may leave the file, which must expire too.
	if _, readErr := r.env.Store.Read(FormatRecordName(times.ID)); err != nil && readErr != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := r.findRecordIndex(times.ID); index >= 0 {
		r.stored[index].isCorrupt = false
	} else {
		r.stored = append(r.stored, storedRecord{times: times, storedAt: r.env.GetUptime()})
	}
	r.publishInventory()
	return nil
}

// computeRecordExpiry counts periods rather than results, so that a record also expires while no round is published.
func computeRecordExpiry(times protocol.Times, retainedRounds int) time.Time {
	return time.Unix(times.End+int64(retainedRounds)*(times.End-int64(times.ID)), 0)
}

// eraseExpiredRecords erases a record at its confirmed expiry, or once this run has held it for the whole retention.
// Neither this node's wall clock nor the lack of an entry erases one, because both can change back.
func (r *Recorder) eraseExpiredRecords(now clock.Confirmed, alarm *node.Alarm) {
	for index := range r.stored {
		if entry := r.ledger.Get(r.stored[index].times.ID); entry != nil {
			r.stored[index].times = entry.Times
		}
	}
	storedCount := len(r.stored)
	r.stored = slices.DeleteFunc(r.stored, func(stored storedRecord) bool {
		roundSeconds := stored.times.End - int64(stored.times.ID)
		isExpired := false
		if stored.times.End == 0 {
			roundSeconds = r.findLongestRoundSeconds()
		} else {
			expiry := computeRecordExpiry(stored.times, r.env.AuditRetainedRounds)
			alarm.ScheduleStep(expiry)
			isExpired = now.HasPassed(expiry)
		}
		heldSeconds := int64((r.env.GetUptime() - stored.storedAt) / time.Second)
		if !isExpired && heldSeconds < int64(r.env.AuditRetainedRounds)*roundSeconds {
			return false
		}
		r.env.Go(func() { r.eraseRecord(stored.times.ID) })
		return true
	})
	if len(r.stored) != storedCount {
		r.publishInventory()
	}
}

// findLongestRoundSeconds stands in for the duration of a round without an entry. It returns at least a day.
func (r *Recorder) findLongestRoundSeconds() int64 {
	longest := 24 * time.Hour
	for _, approved := range r.ledger.GetApprovals().Measurements {
		longest = max(longest, approved.Content.Schedule.RoundDuration)
	}
	return int64(longest / time.Second)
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
