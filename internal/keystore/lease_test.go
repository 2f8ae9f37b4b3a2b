package keystore

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

func buildKeyID(roundIndex int) node.KeyID {
	return node.KeyID{Times: protocol.Times{ID: testKeyID.Times.ID + protocol.RoundID(roundIndex), End: testKeyID.Times.End, Expiry: testKeyID.Times.Expiry}}
}

func waitForExit(t *testing.T, w *keyWorker) {
	t.Helper()
	select {
	case <-w.reaped:
	case <-time.After(time.Minute):
		t.Fatal("the worker outlives its lease")
	}
}

func TestWorkerEndsWithItsLease(t *testing.T) {
	keys := openKeys(t, t.TempDir())
	earlier, later := buildKeyID(0), buildKeyID(1)
	keys.RenewLeases(0, time.Hour)
	_, earlierErr := keys.Create(earlier, &protocol.Placement{})
	_, laterErr := keys.Create(later, &protocol.Placement{})
	assert.RequireNoError(t, errors.Join(earlierErr, laterErr))
	keys.RenewLeases(later.Times.ID, time.Millisecond)
	waitForExit(t, keys.workers[later])
	unrenewed, err := keys.ensureWorker(later, false)
	assert.RequireNoError(t, err)
	waitForExit(t, unrenewed)

	keys.RenewLeases(later.Times.ID, time.Hour)
	if _, err := keys.Add(later, smallScope, nil); !errors.Is(err, node.ErrRoundKeyIncomplete) {
		t.Errorf("the key whose lease has ended gives the error %v, expected %v", err, node.ErrRoundKeyIncomplete)
	}
	_, err = keys.Add(earlier, smallScope, nil)
	assert.RequireNoError(t, err)
}

func TestListLeavesOnlyTheLatestKeysLoaded(t *testing.T) {
	const keyCount = node.MaxActiveRoundCount + 2
	keys := openKeys(t, t.TempDir())
	for index := range keyCount {
		_, err := keys.Create(buildKeyID(index), nil)
		assert.RequireNoError(t, err)
		keys.Unload(buildKeyID(index))
	}
	infos, err := keys.List()
	if err != nil || len(infos) != keyCount || len(keys.workers) != node.MaxActiveRoundCount || keys.workers[buildKeyID(keyCount-1)] == nil {
		t.Errorf("List returns %d keys and the error %v, and leaves %d workers, expected %d keys and the latest %d", len(infos), err, len(keys.workers), keyCount, node.MaxActiveRoundCount)
	}
}

func TestPartLogsShareABoundedNumberOfFiles(t *testing.T) {
	keys := openKeys(t, t.TempDir())
	var logs []*partLog
	var positions []int64
	for index := range maxOpenLogCount + 3 {
		log, err := keys.OpenPartLog(buildKeyID(index).Times, func(int64, []byte) {})
		assert.RequireNoError(t, err)
		defer log.Close()
		appended, err := log.Append([][]byte{[]byte("first"), fmt.Append(nil, index)})
		assert.RequireNoError(t, err)
		logs = append(logs, log.(*partLog))
		positions = append(positions, appended[1])
	}
	assert.RequireNoError(t, errors.Join(os.Truncate(filepath.Join(keys.path, logs[0].name), positions[0]), logs[1].Close()))
	for index, expected := range []error{node.ErrCorrupt, fs.ErrClosed, nil} {
		if _, err := logs[index].Append([][]byte{[]byte("last")}); !errors.Is(err, expected) {
			t.Errorf("an append to log %d returns %v, expected %v", index, err, expected)
		}
	}
	for index := 2; index < len(logs); index++ {
		if record, err := logs[index].Read(positions[index], new([]byte)); err != nil || string(record) != fmt.Sprint(index) {
			t.Errorf("log %d has the record %q with the error %v", index, record, err)
		}
	}
	openCount := 0
	for _, log := range logs {
		if log.log != nil {
			openCount++
		}
	}
	if openCount != maxOpenLogCount {
		t.Errorf("%d files are open, expected %d", openCount, maxOpenLogCount)
	}
}
