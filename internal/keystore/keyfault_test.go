package keystore

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/worker"
)

func TestDirectoryNameNeedNotBeUTF8(t *testing.T) {
	keys := openKeys(t, filepath.Join(t.TempDir(), "schl\xfcssel"))
	info, err := keys.Create(testKeyID, nil)
	assert.RequireNoError(t, err)
	checkListed(t, keys, info)
	// The worker's error contains the path.
	if _, err := keys.Add(node.KeyID{}, smallScope, nil); !errors.Is(err, node.ErrRoundKeyLost) {
		t.Errorf("Add without a key returns %v, expected %v", err, node.ErrRoundKeyLost)
	}
}

// A volume can have directories of other programs, which the keeper's user may be unable to read.
func TestOpenEntersNoSubdirectory(t *testing.T) {
	directory := t.TempDir()
	foreign := filepath.Join(directory, ".snapshots", ".tmp-1")
	assert.RequireNoError(t, errors.Join(os.Mkdir(filepath.Dir(foreign), 0o700), os.WriteFile(foreign, nil, 0o600)))
	openKeys(t, directory)
	_, err := os.Stat(foreign)
	assert.RequireNoError(t, err)
}

// unreadableFile fails its first errorCount reads with EIO.
type unreadableFile struct {
	*bytes.Reader
	errorCount int
}

func (f *unreadableFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.errorCount--; f.errorCount >= 0 {
		return 0, syscall.EIO
	}
	return f.Reader.ReadAt(buffer, offset)
}

func TestKeyIsLostOnlyIfItStaysUnreadable(t *testing.T) {
	keys, _ := createKey(t)
	content, err := os.ReadFile(keys.getKeyPath(testKeyID))
	assert.RequireNoError(t, err)
	for errorCount, expected := range map[int]error{readAttemptCount - 1: nil, readAttemptCount: node.ErrRoundKeyLost} {
		file := &unreadableFile{bytes.NewReader(content), errorCount}
		if _, err := readKeyInfo(file, file.Size(), testKeyID); !errors.Is(err, expected) {
			t.Errorf("after %d failed reads the error is %v, expected %v", errorCount, err, expected)
		}
	}
}

func TestFailedWriteOfWorkerIsStorageError(t *testing.T) {
	keys := openKeys(t, t.TempDir())
	_, err := keys.GetRecipient(testKeyID)
	assert.RequireNoError(t, errors.Join(err, os.Mkdir(keys.getKeyPath(testKeyID), 0o700)))
	if _, err := keys.Create(testKeyID, nil); !errors.Is(err, node.ErrRoundKeyStorage) {
		t.Errorf("Create returns %v, expected %v", err, node.ErrRoundKeyStorage)
	}
}

func TestStoppedWorkerIsReplacedAfterMissedPings(t *testing.T) {
	keys, info := createKey(t)
	// The request is larger than the pipe's buffer.
	parts, _ := createParts(t, info.PublicKey, 100)
	stopped := keys.workers[testKeyID]
	assert.RequireNoError(t, syscall.Kill(getWorkerPID(keys), syscall.SIGSTOP))
	_, err := syscall.Wait4(getWorkerPID(keys), nil, syscall.WUNTRACED, nil)
	assert.RequireNoError(t, err)
	tags, err := keys.Add(testKeyID, smallScope, parts)
	assert.RequireNoError(t, err)
	if limit := keys.workers[testKeyID].missedPingLimit; len(tags) != len(parts) || !stopped.isUnresponsive.Load() || limit != 2*initialMissedPingLimit {
		t.Errorf("there are %d tags, and the next worker may miss %d pings; expected %d and %d", len(tags), limit, len(parts), 2*initialMissedPingLimit)
	}
}

func TestWorkerWithBlockedRequestAnswersPings(t *testing.T) {
	keys := openKeys(t, t.TempDir())
	_, err := keys.GetRecipient(testKeyID)
	// The worker blocks when it opens the key file, until this process opens it too.
	assert.RequireNoError(t, errors.Join(err, syscall.Mkfifo(keys.getKeyPath(testKeyID), 0o600)))
	w, result := keys.workers[testKeyID], make(chan error, 1)
	go func() {
		_, err := w.call(keyRequest{Operation: operationCreate})
		result <- err
	}()
	for w.responseCount.Load() <= 2*initialMissedPingLimit && w.isRunning() {
		time.Sleep(pingInterval)
	}
	reader, err := os.OpenFile(keys.getKeyPath(testKeyID), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	assert.RequireNoError(t, err)
	defer reader.Close()
	if err := <-result; errors.Is(err, worker.ErrFailed) {
		t.Errorf("the call returns %v, expected the worker's own answer", err)
	}
}
