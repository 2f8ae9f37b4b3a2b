package runfile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// The name of a batch that has not been sent is batchPrefix, the hash of its input's ID, a hyphen and the Unix millisecond of its start.
const batchPrefix = "batch-"

func formatBatchPrefix(inputID string) string {
	return fmt.Sprintf("%s%.16x-", batchPrefix, sha256.Sum256([]byte(inputID)))
}

// SaveFailedBatch records that the input which inputID names was due at startedAt, and has not been sent.
func (d Directory) SaveFailedBatch(inputID string, startedAt time.Time) error {
	return d.saveFile(d.formatPath(fmt.Sprint(formatBatchPrefix(inputID), startedAt.UnixMilli())), time.Time{})
}

// RemoveFailedBatches removes every record of an input.
func (d Directory) RemoveFailedBatches(inputID string) error {
	return d.removeFiles(formatBatchPrefix(inputID), "")
}

// RemoveFailedBatchesSince removes the records of an input that start at first or later.
func (d Directory) RemoveFailedBatchesSince(inputID string, first time.Time) error {
	names, err := d.listNames(formatBatchPrefix(inputID))
	for _, name := range names {
		if startedAt, parseErr := parseBatchStart(name); parseErr == nil && startedAt.UnixMilli() >= first.UnixMilli() {
			err = errors.Join(err, os.RemoveAll(d.formatPath(name)))
		}
	}
	return err
}

func parseBatchStart(name string) (time.Time, error) {
	milliseconds, err := strconv.ParseInt(name[strings.LastIndexByte(name, '-')+1:], 10, 64)
	return time.UnixMilli(milliseconds), err
}

// ListFailedBatches returns the start of each record. It removes those before oldest.
func (d Directory) ListFailedBatches(oldest time.Time) (startTimes []time.Time, err error) {
	names, err := d.listNames(batchPrefix)
	for _, name := range names {
		if startedAt, parseErr := parseBatchStart(name); parseErr == nil && startedAt.Before(oldest) {
			_ = os.RemoveAll(d.formatPath(name)) // The list is complete without that.
		} else if parseErr == nil {
			startTimes = append(startTimes, startedAt)
		}
	}
	return startTimes, err
}
