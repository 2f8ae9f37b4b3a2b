package worker

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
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
	worker, result := keys.workers[testKeyID], make(chan error, 1)
	go func() {
		_, err := worker.call(keyRequest{Operation: operationCreate})
		result <- err
	}()
	for worker.responseCount.Load() <= 2*initialMissedPingLimit && worker.isRunning() {
		time.Sleep(pingInterval)
	}
	reader, err := os.OpenFile(keys.getKeyPath(testKeyID), os.O_RDONLY|syscall.O_NONBLOCK, 0)
	assert.RequireNoError(t, err)
	defer reader.Close()
	if err := <-result; errors.Is(err, errWorkerFailed) {
		t.Errorf("the call returns %v, expected the worker's own answer", err)
	}
}
