package runfile

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// The name of an unsent batch is batchPrefix, the hash of its input's ID, a hyphen and the Unix millisecond of its start.
const batchPrefix = "batch-"

// batchRunFormat is the name of any other batch: the Unix milliseconds of its start and end, and its source. The end is 0 until the
// sender gives up, and then a whole second. The sender holds an exclusive flock on the file.
const batchRunFormat = batchPrefix + "run-%d-%d-%s"

// formatFirstLinePrefix has the first half of the hash. Inputs whose IDs share their first line may hold the same events.
func formatFirstLinePrefix(inputID string) string {
	firstLine, _, _ := strings.Cut(inputID, "\n")
	return fmt.Sprintf("%s%.8x", batchPrefix, sha256.Sum256([]byte(firstLine)))
}

func formatBatchPrefix(inputID string) string {
	hash := sha256.Sum256([]byte(inputID))
	return fmt.Sprintf("%s%x-", formatFirstLinePrefix(inputID), hash[8:16])
}

// Batch is the sender's side of a tick.BatchRecord. The record precedes the first event, and each state is on the disk before it
// applies, so no failure of the sender needs a further write. After an error the record stays in its previous state.
type Batch struct {
	directory Directory
	inputID   string
	startedAt time.Time
	// file holds the lock, and is nil until the record has been created.
	file *os.File
	name string
}

// NewBatch returns a batch of the input that inputID names, which was due at startedAt. Its first state creates the record, unless inputID is "".
func (d Directory) NewBatch(inputID string, startedAt time.Time) *Batch {
	return &Batch{directory: d, inputID: inputID, startedAt: startedAt}
}

// MarkUnsent records that a repetition can replace this attempt.
func (b *Batch) MarkUnsent() error { return b.saveName(b.formatUnsentName()) }

// MarkRunning records that source may send events from now on. An input that cannot be repeated begins with a random ID.
func (b *Batch) MarkRunning(source string) error { return b.saveRunName(0, source) }

// MarkComplete records that the goodbye of source has followed the whole input, which ended at endedAt.
func (b *Batch) MarkComplete(source string, endedAt time.Time) error {
	return b.saveRunName(endedAt.Unix()*1000, source)
}

// MarkFailed records that a part of the input will never be sent, and was due until endedAt.
func (b *Batch) MarkFailed(endedAt time.Time) error { return b.MarkComplete(rand.Text(), endedAt) }

// Remove durably removes the record.
func (b *Batch) Remove() error {
	if b.file == nil {
		return nil
	}
	return errors.Join(os.Remove(b.directory.formatPath(b.name)), b.directory.syncEntries())
}

// Close releases the lock, as the end of the process does.
func (b *Batch) Close() {
	if b.file != nil {
		_ = b.file.Close() // Nothing has been written.
	}
}

func (b *Batch) formatUnsentName() string {
	return fmt.Sprint(formatBatchPrefix(b.inputID), b.startedAt.UnixMilli())
}

func (b *Batch) saveRunName(endMilliseconds int64, source string) error {
	return b.saveName(fmt.Sprintf(batchRunFormat, b.startedAt.UnixMilli(), endMilliseconds, source))
}

// saveName durably renames the record. It creates a record that is missing, because the directory or a repetition may have come since.
func (b *Batch) saveName(name string) error {
	if b.inputID == "" || name == b.name {
		return nil
	}
	err := fs.ErrNotExist
	if b.file != nil {
		err = os.Rename(b.directory.formatPath(b.name), b.directory.formatPath(name))
	}
	if errors.Is(err, fs.ErrNotExist) {
		if err = b.createFile(); err == nil {
			err = os.Rename(b.directory.formatPath(b.name), b.directory.formatPath(name))
		}
	}
	if err != nil {
		return err
	}
	b.name = name
	return b.directory.syncEntries()
}

// createFile uses the name of an unsent batch, whose lock the relay does not test.
func (b *Batch) createFile() (err error) {
	b.Close()
	b.name = fmt.Sprint(formatBatchPrefix(rand.Text()), b.startedAt.UnixMilli())
	if b.file, err = os.OpenFile(b.directory.formatPath(b.name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil {
		return err
	}
	// The relay may run as another user, and must open the file to test the lock.
	return errors.Join(b.file.Chmod(0o644), syscall.Flock(int(b.file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB))
}

// SaveFailedBatch records that the input which inputID names was due at startedAt, and has not been sent.
func (d Directory) SaveFailedBatch(inputID string, startedAt time.Time) error {
	batch := d.NewBatch(inputID, startedAt)
	defer batch.Close()
	return batch.MarkUnsent()
}

// RemoveFailedBatches removes every record of an unsent input.
func (d Directory) RemoveFailedBatches(inputID string) error {
	return d.removeFiles(formatBatchPrefix(inputID), "")
}

// RemoveFailedBatchesSince removes the records of an unsent input that start at first or later.
func (d Directory) RemoveFailedBatchesSince(inputID string, first time.Time) error {
	names, err := d.listNames(formatBatchPrefix(inputID))
	for _, name := range names {
		if startedAt, parseErr := parseBatchStart(name); parseErr == nil && startedAt.UnixMilli() >= first.UnixMilli() {
			err = errors.Join(err, os.RemoveAll(d.formatPath(name)))
		}
	}
	return err
}

// AbandonAmbiguousBatches marks as failed each unsent batch whose sender has exited, and whose ID has only the first line of inputID.
// No repetition can remove such a record. The rename needs no fsync, because both names cost the same round.
func (d Directory) AbandonAmbiguousBatches(inputID string) (hasRenamed bool) {
	names, _ := d.listNames(formatFirstLinePrefix(inputID)) // Without a run directory there is no record.
	for _, name := range names {
		startedAt, err := parseBatchStart(name)
		if err == nil && !strings.HasPrefix(name, formatBatchPrefix(inputID)) && d.isAbandoned(name) {
			failedName := fmt.Sprintf(batchRunFormat, startedAt.UnixMilli(), startedAt.Unix()*1000, rand.Text())
			hasRenamed = os.Rename(d.formatPath(name), d.formatPath(failedName)) == nil || hasRenamed
		}
	}
	return hasRenamed
}

func parseBatchStart(name string) (time.Time, error) {
	milliseconds, err := strconv.ParseInt(name[strings.LastIndexByte(name, '-')+1:], 10, 64)
	return time.UnixMilli(milliseconds), err
}

// ListBatchRecords returns each record, and removes those that have ended before oldest.
func (d Directory) ListBatchRecords(now, oldest time.Time) (records []tick.BatchRecord, err error) {
	names, err := d.listNames(batchPrefix)
	for _, name := range names {
		if record, isValid := d.readBatchRecord(name, now); isValid && record.State != tick.BatchRunning && record.EndedAt.Before(oldest) {
			_ = os.RemoveAll(d.formatPath(record.Name)) // The list is complete without that.
		} else if isValid {
			records = append(records, record)
		}
	}
	return records, err
}

// readBatchRecord takes a sender that has crashed within its input to have run until now, and saves that time.
func (d Directory) readBatchRecord(name string, now time.Time) (record tick.BatchRecord, isValid bool) {
	var start, end int64
	if _, err := fmt.Sscanf(name, batchRunFormat, &start, &end, &record.Source); err != nil {
		startedAt, err := parseBatchStart(name)
		return tick.BatchRecord{Name: name, State: tick.BatchUnsent, StartedAt: startedAt, EndedAt: startedAt}, err == nil
	}
	record.Name, record.State = name, tick.BatchRunning
	if d.isAbandoned(name) {
		record.State = tick.BatchAbandoned
	}
	if end == 0 {
		if end = now.UnixMilli(); record.State == tick.BatchAbandoned {
			record.Source = rand.Text() // A goodbye of its ID may be that of a clock step.
		}
		if endedName := fmt.Sprintf(batchRunFormat, start, end, record.Source); record.State == tick.BatchAbandoned && os.Rename(d.formatPath(name), d.formatPath(endedName)) == nil {
			record.Name = endedName
		}
	}
	record.StartedAt, record.EndedAt = time.UnixMilli(min(start, end)), time.UnixMilli(max(start, end)) // The clock may have stepped back.
	return record, true
}

// isAbandoned reports whether the file is known to have outlasted its lock.
func (d Directory) isAbandoned(name string) bool {
	file, err := os.OpenFile(d.formatPath(name), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	if syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) != nil {
		return false
	}
	_, err = os.Lstat(d.formatPath(name)) // The sender may have removed or renamed it, and exited, since it was opened.
	return err == nil
}
