package keystore

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestKeysMoveFromTheDefaultDirectoryWithoutARecord(t *testing.T) {
	n := newRecordedNode(t)
	assert.RequireNoError(t, n.state.Remove(LocationFileName))
	previous := n.directory
	n.directory = t.TempDir()
	requireBoundKeys(t, n.requireOpen(), n.key)
	if entries, _ := os.ReadDir(previous); len(entries) > 0 {
		t.Errorf("the default directory still has %v", entries)
	}
}

func TestFailedMoveChangesNeitherDirectory(t *testing.T) {
	n := newRecordedNode(t)
	volume := t.TempDir()
	// A directory under the name of a later key cannot be copied.
	laterID := testKeyID
	laterID.Times.ID++
	conflictingPath := filepath.Join(n.directory, formatKeyFileName(laterID))
	assert.RequireNoError(t, os.Mkdir(conflictingPath, 0o700))
	if _, err := OpenRecordedRoundKeys(volume, n.nodeDirectory, n.state, expireAt(n.now)); err == nil {
		t.Fatal("the move has not failed")
	}
	if entries, _ := os.ReadDir(volume); len(entries) > 0 {
		t.Errorf("the destination has %v", entries)
	}
	assert.RequireNoError(t, os.Remove(conflictingPath))
	requireBoundKeys(t, n.requireOpen(), n.key)
}

// failingStore fails the writes from the one with the given index on.
type failingStore struct {
	node.Store
	firstFailingIndex int
}

func (s *failingStore) Write(name string, data []byte) error {
	if s.firstFailingIndex--; s.firstFailingIndex < 0 {
		return errors.New("the process has ended")
	}
	return s.Store.Write(name, data)
}

func TestKeysReturnFromTheDestinationOfAnInterruptedMove(t *testing.T) {
	n := newRecordedNode(t)
	volume := t.TempDir()
	if _, err := OpenRecordedRoundKeys(volume, n.nodeDirectory, &failingStore{n.state, 1}, expireAt(n.now)); err == nil {
		t.Fatal("the move has recorded its end")
	}
	requireBoundKeys(t, n.requireOpen(), n.key)
	if entries, _ := os.ReadDir(volume); len(entries) > 0 {
		t.Errorf("the former destination has %v", entries)
	}
}

// blockingStore lets no write return until isReleased is closed.
type blockingStore struct {
	node.Store
	isReleased chan struct{}
}

func (s blockingStore) Write(string, []byte) error {
	<-s.isReleased
	return nil
}

func TestLastKeyIsErasedAlthoughItsRecordCannotBeWritten(t *testing.T) {
	n := newRecordedNode(t)
	keys := n.requireOpen()
	blocking := blockingStore{n.state, make(chan struct{})}
	defer close(blocking.isReleased)
	keys.location.state = blocking
	assert.RequireNoError(t, keys.Erase(testKeyID))
	if times, err := ListKeyTimes(n.directory); err != nil || len(times) > 0 {
		t.Errorf("the directory has the keys %v, with the error %v", times, err)
	}
}

func TestStartAwaitsNoKeyWhoseErasureWasNotRecorded(t *testing.T) {
	isReleased := make(chan struct{})
	defer close(isReleased)
	for _, state := range []node.Store{new(failingStore), blockingStore{isReleased: isReleased}} {
		n := newRecordedNode(t)
		keys := n.requireOpen()
		keys.location.state = state
		_ = keys.Erase(testKeyID)
		assert.RequireNoError(t, keys.Close())
		n.requireOpen()
		if ids, err := listRecordedKeys(n.directory); err != nil || len(ids) > 0 {
			t.Errorf("the directory has the keys or markers %v, with the error %v", ids, err)
		}
	}
}

func TestEscrowsMoveAlsoWithoutARoundKey(t *testing.T) {
	n := newRecordedNode(t)
	keys := n.requireOpen()
	previous := n.directory
	escrowKey, err := keys.CreateEscrowKey(7)
	assert.RequireNoError(t, errors.Join(err, keys.WriteEscrowState([]byte("state")), keys.Erase(testKeyID), keys.Close()))
	n.directory = t.TempDir()
	keys = n.requireOpen()
	if entries, _ := os.ReadDir(previous); len(entries) > 0 {
		t.Errorf("the previous directory still has %v", entries)
	}
	if state, err := keys.ReadEscrowState(); err != nil || string(state) != "state" {
		t.Errorf("the escrow state is %q with the error %v, expected the previous one", state, err)
	}
	creator := openTemporaryRoundKeys(t)
	info, createErr := creator.Create(testKeyID, &protocol.Placement{})
	sealed, sealErr := creator.SealEscrow(testKeyID, 2, escrowKey)
	info.Placement = &protocol.Placement{Slot: 2}
	assert.RequireNoError(t, errors.Join(createErr, sealErr, keys.OpenEscrow(info, 7, sealed)))
}
