package keystore

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// recordedNode is a stopped keeper with one bound key and one part log in directory.
type recordedNode struct {
	t                        *testing.T
	nodeDirectory, directory string
	state                    *nodetest.Store
	now                      time.Time
	key                      node.RoundKeyInfo
}

func expireAt(now time.Time) func(protocol.Times) bool {
	return func(times protocol.Times) bool { return !now.Before(times.GetExpiryTime()) }
}

func newRecordedNode(t *testing.T) *recordedNode {
	n := &recordedNode{t: t, nodeDirectory: t.TempDir(), state: nodetest.NewStore(), now: testKeyID.Times.ID.Time()}
	n.directory = filepath.Join(n.nodeDirectory, "round-keys")
	keys := n.requireOpen()
	n.key = storeBoundKeyAndPart(t, keys)
	assert.RequireNoError(t, keys.Close())
	return n
}

func storeBoundKeyAndPart(t *testing.T, keys *RoundKeys) node.RoundKeyInfo {
	info, err := keys.Create(testKeyID, nil)
	assert.RequireNoError(t, errors.Join(err, keys.BindProposal(testKeyID, codec.Digest{1})))
	log, err := keys.OpenPartLog(testKeyID.Times, nil)
	assert.RequireNoError(t, err)
	_, err = log.Append([][]byte{[]byte("part")})
	assert.RequireNoError(t, errors.Join(err, log.Close()))
	return info
}

func (n *recordedNode) requireOpen() *RoundKeys {
	n.t.Helper()
	keys, err := OpenRecordedRoundKeys(n.directory, n.nodeDirectory, n.state, expireAt(n.now))
	assert.RequireNoError(n.t, err)
	n.t.Cleanup(func() { assert.RequireNoError(n.t, keys.Close()) })
	return keys
}

func (n *recordedNode) requireAbsence() {
	n.t.Helper()
	if _, err := OpenRecordedRoundKeys(n.directory, n.nodeDirectory, n.state, expireAt(n.now)); !errors.Is(err, ErrKeysAbsent) {
		n.t.Fatalf("opening returns %v, expected %v", err, ErrKeysAbsent)
	}
}

// exchangeDirectory puts replacement at the path of the keys, as a mount or unmount does, and returns their new path.
func (n *recordedNode) exchangeDirectory(replacement string) string {
	detached := filepath.Join(n.t.TempDir(), "detached")
	assert.RequireNoError(n.t, errors.Join(os.Rename(n.directory, detached), os.Rename(replacement, n.directory)))
	return detached
}

func requireBoundKeys(t *testing.T, keys *RoundKeys, expected ...node.RoundKeyInfo) {
	t.Helper()
	listed, listErr := keys.List()
	logs, logsErr := keys.ListPartLogs()
	assert.RequireNoError(t, errors.Join(listErr, logsErr))
	if len(listed) != len(expected) || len(logs) != len(expected) {
		t.Fatalf("there are %d keys and %d part logs, expected %d of each", len(listed), len(logs), len(expected))
	}
	for _, info := range listed {
		if !reflect.DeepEqual(info.PublicKey, expected[info.Index].PublicKey) || !errors.Is(keys.BindProposal(info.KeyID, codec.Digest{2}), node.ErrRoundKeyBound) {
			t.Errorf("key %d is another than expected, or has lost its binding", info.Index)
		}
	}
}

func requireEmptyDirectory(t *testing.T, path string) {
	t.Helper()
	if entries, err := os.ReadDir(path); err != nil || len(entries) > 0 {
		t.Errorf("%s holds %v with error %v, expected no file", path, entries, err)
	}
}

func TestOpenWaitsForLateVolume(t *testing.T) {
	n := newRecordedNode(t)
	volume := n.exchangeDirectory(t.TempDir())
	n.requireAbsence()
	requireEmptyDirectory(t, n.exchangeDirectory(volume))
	requireBoundKeys(t, n.requireOpen(), n.key)
}

func TestOpenDoesNotCreateDirectoryBelowMountPoint(t *testing.T) {
	n := newRecordedNode(t)
	mountPoint := t.TempDir()
	n.directory = filepath.Join(mountPoint, "keys")
	assert.RequireNoError(t, n.requireOpen().Close())
	assert.RequireNoError(t, os.RemoveAll(n.directory))
	n.requireAbsence()
	requireEmptyDirectory(t, mountPoint)
}

func TestOpenStopsWaitingForLostVolume(t *testing.T) {
	for name, endWait := range map[string]func(*recordedNode) error{
		"keys expire":          func(n *recordedNode) error { n.now = testKeyID.Times.GetExpiryTime(); return nil },
		"record is deleted":    func(n *recordedNode) error { return n.state.Remove(LocationFileName) },
		"directory is deleted": func(n *recordedNode) error { return os.Remove(n.directory) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newRecordedNode(t)
			n.exchangeDirectory(t.TempDir())
			n.requireAbsence()
			assert.RequireNoError(t, endWait(n))
			requireBoundKeys(t, n.requireOpen())
		})
	}
}

func TestOpenDoesNotWaitForErasedKeys(t *testing.T) {
	n := newRecordedNode(t)
	oldState := n.state.Clone()
	later := testKeyID
	later.Times.ID++
	keys := n.requireOpen()
	assert.RequireNoError(t, errors.Join(keys.Erase(testKeyID), keys.Close()))
	keys = n.requireOpen()
	_, err := keys.Create(later, nil)
	assert.RequireNoError(t, errors.Join(err, keys.Close()))
	n.state = oldState
	n.requireOpen()
}

func TestOpenMovesKeysToNewDirectory(t *testing.T) {
	n := newRecordedNode(t)
	previous := n.directory
	n.directory = t.TempDir()
	requireBoundKeys(t, n.requireOpen(), n.key)
	requireEmptyDirectory(t, previous)
}

func TestCopyOfNodeTakesNoKeyOfTheOriginal(t *testing.T) {
	n := newRecordedNode(t)
	copied := &recordedNode{t: t, nodeDirectory: t.TempDir(), state: n.state.Clone(), now: n.now}
	copied.directory = filepath.Join(copied.nodeDirectory, "round-keys")
	requireBoundKeys(t, copied.requireOpen())
	requireBoundKeys(t, n.requireOpen(), n.key)
}

// The state directory is new, as after a restore, so the keeper has not waited.
func TestMountOverOpenDirectoryLeavesNoKeyBelowIt(t *testing.T) {
	n := newRecordedNode(t)
	volume := n.exchangeDirectory(t.TempDir())
	n.state = nodetest.NewStore()
	keys := n.requireOpen()
	coveredKey := storeBoundKeyAndPart(t, keys)
	erasedID := node.KeyID{Times: testKeyID.Times, Index: 5}
	_, err := keys.Create(erasedID, nil)
	assert.RequireNoError(t, errors.Join(err, keys.CheckPath()))
	covered := n.exchangeDirectory(volume)
	assert.ExpectError(t, keys.CheckPath(), "no longer the directory")
	assert.RequireNoError(t, errors.Join(keys.Erase(erasedID), keys.Close()))
	requireEmptyDirectory(t, covered)
	requireBoundKeys(t, n.requireOpen(), n.key, coveredKey)
}

func TestEraseExpiredKeysSparesValidAndLockedKeys(t *testing.T) {
	n := newRecordedNode(t)
	expiry := testKeyID.Times.GetExpiryTime()
	assert.RequireNoError(t, EraseExpiredKeys(n.directory, expireAt(expiry.Add(-time.Second))))
	keys := n.requireOpen()
	assert.RequireNoError(t, EraseExpiredKeys(n.directory, expireAt(expiry)))
	requireBoundKeys(t, keys, n.key)
	assert.RequireNoError(t, errors.Join(keys.Close(), EraseExpiredKeys(n.directory, expireAt(expiry))))
	requireEmptyDirectory(t, n.directory)
}
