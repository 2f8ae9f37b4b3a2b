package migrate

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

// interruptedStore stops changing files after remainingCount changes, as a crashed process does.
type interruptedStore struct {
	node.Store
	remainingCount int
}

func (s *interruptedStore) applyChange(change func() error) error {
	if s.remainingCount--; s.remainingCount < 0 {
		return errors.New("interrupted")
	}
	return change()
}

func (s *interruptedStore) Write(name string, data []byte) error {
	return s.applyChange(func() error { return s.Store.Write(name, data) })
}

func (s *interruptedStore) Remove(name string) error {
	return s.applyChange(func() error { return s.Store.Remove(name) })
}

// relayRecord stands for a schedule or a report.
type relayRecord struct {
	Sequence int64             `cbor:"sequence"`
	Progress map[string]string `cbor:"progress"`
}

func newLegacyRelayStore(t *testing.T, fileSequence int64) *nodetest.Store {
	store := nodetest.NewStore()
	assert.RequireNoError(t, store.Write("schedule", codec.Encode(relayRecord{Sequence: fileSequence})))
	log, err := store.OpenLog("schedule-log", func(int64, []byte) {})
	assert.RequireNoError(t, err)
	_, err = log.Append([][]byte{codec.Encode(relayRecord{Sequence: 2}), codec.Encode(relayRecord{Sequence: 3})})
	assert.RequireNoError(t, err)
	for index, phase := range []string{"sealed", "unverified", "sealed"} {
		record := relayRecord{int64(index), map[string]string{"phase": phase}}
		assert.RequireNoError(t, store.Write("reports/"+string(rune('a'+index)), codec.Encode(record)))
	}
	return store
}

func TestRelayImportSurvivesAnInterruptionAtEveryWrite(t *testing.T) {
	// With the sequence number 4, the log is left over from an earlier file.
	for fileSequence, expectedSequence := range map[int64]int64{1: 3, 4: 4} {
		for changeCount, isComplete := 0, false; !isComplete; changeCount++ {
			store := newLegacyRelayStore(t, fileSequence)
			isComplete = ImportRelayState(&interruptedStore{store, changeCount}, time.Time{}) == nil
			assert.RequireNoError(t, ImportRelayState(store, time.Time{}))

			var schedule relayRecord
			var reports []relayRecord
			_, scheduleErr := loadFile(store, "schedule", &schedule)
			_, reportsErr := loadFile(store, "sealed-reports", &reports)
			names, listErr := store.List("reports")
			assert.RequireNoError(t, errors.Join(scheduleErr, reportsErr, listErr))
			hasFinalReports := slices.EqualFunc(reports, []int64{0, 2}, func(report relayRecord, index int64) bool { return report.Sequence == index })
			if schedule.Sequence != expectedSequence || !hasFinalReports || len(names) > 0 {
				t.Fatalf("after %d changes the schedule is %d, the reports are %v and the files %v remain, expected %d, the sealed ones and none",
					changeCount, schedule.Sequence, reports, names, expectedSequence)
			}
		}
	}
}
