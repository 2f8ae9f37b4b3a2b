package relay

import (
	"errors"
	"maps"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// The schedule is a file, and a log of later versions: an append costs a fraction of replacing a file.
// See journal/relay-writes.md.
const (
	scheduleName    = "schedule"
	scheduleLogName = "schedule-log"
	// maxScheduleAppendCount keeps the log below 1 MB with the default measurement.
	maxScheduleAppendCount = 30
)

// scheduleRecord lets a restarted relay count the next round while the tally is down.
type scheduleRecord struct {
	// Sequence tells a log that continues the file from one that was left over when the file was replaced.
	Sequence    int64                       `cbor:"sequence"`
	Successors  []*network.Generation       `cbor:"successors"`
	Descriptors []protocol.SignedDescriptor `cbor:"descriptors"`
	// Roles is indexed like Descriptors, and Memberships by a tally's key.
	Roles       roster.RoleSetList                         `cbor:"roles"`
	Memberships map[identity.PublicKey]*network.Membership `cbor:"memberships"`
	// RetryLimit is failover.Selector.RetryLimit, which outlasts the descriptors.
	RetryLimit time.Duration `cbor:"retry_limit,omitempty"`
	// Timeline bounds the time of the next round's start after a crash.
	Timeline coverage.Timeline `cbor:"timeline"`
}

// scheduleWriter is the state of the schedule's files.
type scheduleWriter struct {
	sequence   int64
	retryLimit time.Duration
	file       stateFile

	// The remaining fields are guarded by fileMutex.
	// backupDigest is the hash of what the NetworkBackup holds.
	backupDigest codec.Digest
	// log is nil until this run has replaced the file, and after an error.
	log         node.Log
	appendCount int
}

func (r *Relay) loadSchedule() (latest scheduleRecord) {
	r.env.LoadOrExit(scheduleName, &latest)
	log, err := r.env.Store.OpenLog(scheduleLogName, func(_ int64, data []byte) {
		var record scheduleRecord
		r.env.ExitOnError(codec.Decode(data, &record))
		if record.Sequence > latest.Sequence {
			latest = record
		}
	})
	if r.recordStorageOutcome(err) {
		r.recordStorageOutcome(log.Close())
	}
	r.schedule.sequence, r.successors = latest.Sequence, latest.Successors
	r.schedule.retryLimit = latest.RetryLimit
	r.schedule.file.prepareWrite = r.prepareScheduleWrite
	maps.Copy(r.memberships, latest.Memberships)
	r.restoreNetworkBackup()
	return latest
}

func (r *Relay) saveSchedule() { r.startWrite(&r.schedule.file) }

func (r *Relay) closeSchedule() error {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	return r.schedule.closeLog()
}

func (r *Relay) prepareScheduleWrite() (write func() error) {
	r.schedule.sequence++
	record := scheduleRecord{Sequence: r.schedule.sequence, Successors: r.successors, Memberships: r.memberships}
	for _, round := range r.rounds {
		r.schedule.retryLimit = failover.ComputeRetryLimit(round.Round)
		if r.env.Now().Before(round.Times.GetEndTime()) {
			record.Descriptors, record.Roles = append(record.Descriptors, round.Signed), append(record.Roles, round.Roles)
		}
	}
	record.RetryLimit = r.schedule.retryLimit
	record.Timeline = r.tracker.Timeline
	data, learned := codec.Encode(record), r.describeLearnedNetwork()
	return func() error {
		defer r.saveNetworkBackup(learned)
		return r.schedule.write(r.env.Store, data)
	}
}

func (w *scheduleWriter) write(store node.Store, data []byte) error {
	if w.log != nil && w.appendCount < maxScheduleAppendCount {
		w.appendCount++
		if _, err := w.log.Append([][]byte{data}); err == nil {
			return nil
		}
	}
	if err := errors.Join(w.closeLog(), store.Write(scheduleName, data)); err != nil {
		return err
	}
	if err := store.Remove(scheduleLogName); err != nil {
		return err
	}
	log, err := store.OpenLog(scheduleLogName, func(int64, []byte) {})
	if err == nil {
		w.log, w.appendCount = log, 0
	}
	return err
}

func (w *scheduleWriter) closeLog() (err error) {
	if w.log != nil {
		err, w.log = w.log.Close(), nil
	}
	return err
}
