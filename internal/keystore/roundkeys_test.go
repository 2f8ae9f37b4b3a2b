package keystore

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/internal/worker/workertest"
)

func listEnrollments(parts []mask.Part) (digests []codec.Digest) {
	for _, part := range parts {
		digests = append(digests, part.Enrollment)
	}
	return digests
}

func createKey(t testing.TB) (*RoundKeys, node.RoundKeyInfo) {
	keys := openKeys(t, filepath.Join(t.TempDir(), "round-keys"))
	info, err := keys.Create(testKeyID, nil)
	assert.RequireNoError(t, err)
	return keys, info
}

func checkListed(t *testing.T, keys *RoundKeys, expected ...node.RoundKeyInfo) {
	t.Helper()
	listed, err := keys.List()
	assert.RequireNoError(t, err)
	entries, _ := os.ReadDir(keys.path)
	if !reflect.DeepEqual(listed, expected) || len(entries) != len(expected) {
		t.Errorf("%d keys are listed and %d files exist, expected %d of each", len(listed), len(entries), len(expected))
	}
}

func TestConcurrentAddsGiveTagsAndSum(t *testing.T) {
	keys, info := createKey(t)
	parts, seeds := createParts(t, info.PublicKey, 40)
	expectedSum := vector.New(smallScope.Shape)
	var group sync.WaitGroup
	for index := range parts {
		masks := vector.New(smallScope.Shape)
		seeds[index].Expand(masks)
		if index > 0 {
			expectedSum.Add(masks)
		}
		group.Go(func() {
			if tags, err := keys.Add(testKeyID, smallScope, parts[index:index+1]); err != nil || !slices.Equal(tags, []mask.Tag{{Residue: masks.ComputeResidue()}}) {
				t.Errorf("part %d: tags %v, error %v", index, tags, err)
			}
		})
	}
	group.Wait()
	sum, err := keys.Sum(testKeyID, smallScope, codec.Digest{}, listEnrollments(parts[1:]), nil)
	assert.RequireNoError(t, err)
	if !bytes.Equal(sum.Vector, expectedSum.Bytes()) {
		t.Error("the sum differs from the sum of the masks")
	}
}

func TestSumsAfterPrepareSumCoverTheirOwnSets(t *testing.T) {
	keys, info := createKey(t)
	parts, seeds := createParts(t, info.PublicKey, 3)
	_, err := keys.Add(testKeyID, smallScope, parts)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, keys.PrepareSum(testKeyID, smallScope, listEnrollments(parts[:2])))
	for _, count := range []int{2, 2, 0, 0, 3, 1} {
		expected, masks := vector.New(smallScope.Shape), vector.New(smallScope.Shape)
		for _, seed := range seeds[:count] {
			seed.Expand(masks)
			expected.Add(masks)
		}
		if sum, err := keys.Sum(testKeyID, smallScope, codec.Digest{}, listEnrollments(parts[:count]), nil); err != nil || !bytes.Equal(sum.Vector, expected.Bytes()) {
			t.Errorf("the sum over %d parts differs from the sum of their masks; error %v", count, err)
		}
	}
	assert.RequireNoError(t, syscall.Kill(getWorkerPID(keys), syscall.SIGKILL))
	if sum, err := keys.Sum(testKeyID, smallScope, codec.Digest{}, listEnrollments(parts[:1]), nil); err != nil || len(sum.Missing) != 1 {
		t.Errorf("a new worker lacks %d parts of the repeated set, expected 1; error %v", len(sum.Missing), err)
	}
}

func TestKeysSurviveRestart(t *testing.T) {
	keys, later := createKey(t)
	earlier, err := keys.Create(node.KeyID{Times: protocol.Times{ID: 900, End: 1000, Expiry: 1100}, Index: 1}, nil)
	assert.RequireNoError(t, err)
	if _, err := OpenRoundKeys(keys.path); !errors.Is(err, storage.ErrLocked) {
		t.Errorf("second OpenRoundKeys returned %v, expected ErrLocked", err)
	}
	assert.RequireNoError(t, keys.Close())
	workertest.ExpectNoChildren(t)
	if _, err := keys.List(); !errors.Is(err, fs.ErrClosed) {
		t.Errorf("List after Close returned %v", err)
	}
	checkListed(t, openKeys(t, keys.path), earlier, later)
	if info, err := os.Stat(keys.getKeyPath(testKeyID)); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("key file: %v, %v", info, err)
	}
}

func TestKilledWorkerIsReplaced(t *testing.T) {
	keys, info := createKey(t)
	parts, _ := createParts(t, info.PublicKey, 2)
	expectedTags, err := keys.Add(testKeyID, smallScope, parts)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, syscall.Kill(getWorkerPID(keys), syscall.SIGKILL))
	if sum, err := keys.Sum(testKeyID, smallScope, codec.Digest{}, listEnrollments(parts), nil); err != nil || len(sum.Missing) != 2 {
		t.Errorf("%d parts are missing, expected 2; error %v", len(sum.Missing), err)
	}
	if tags, err := keys.Add(testKeyID, smallScope, parts); err != nil || !slices.Equal(tags, expectedTags) {
		t.Errorf("tags are %v, expected %v; error %v", tags, expectedTags, err)
	}
}

func TestEraseDuringAddsOverwritesFileAndEndsWorker(t *testing.T) {
	keys, info := createKey(t)
	parts, _ := createParts(t, info.PublicKey, 4)
	link := filepath.Join(t.TempDir(), "link")
	assert.RequireNoError(t, os.Link(keys.getKeyPath(testKeyID), link))
	var started, finished sync.WaitGroup
	for range 8 {
		started.Add(1)
		finished.Go(func() {
			_, err := keys.Add(testKeyID, smallScope, parts)
			for started.Done(); err == nil; {
				_, err = keys.Add(testKeyID, smallScope, parts)
			}
			if !errors.Is(err, node.ErrRoundKeyLost) {
				t.Errorf("Add returned %v, expected ErrRoundKeyLost", err)
			}
		})
	}
	started.Wait()
	workerPID := getWorkerPID(keys)
	assert.RequireNoError(t, keys.Erase(testKeyID))
	// An Add may be starting another worker, which finds no file.
	if _, err := syscall.Wait4(workerPID, nil, syscall.WNOHANG, nil); !errors.Is(err, syscall.ECHILD) {
		t.Errorf("wait4 for the key's worker returned %v, expected ECHILD", err)
	}
	finished.Wait()
	workertest.ExpectNoChildren(t)
	checkListed(t, keys)
	assert.RequireNoError(t, keys.Erase(testKeyID))
	if content, err := os.ReadFile(link); err != nil || !bytes.Equal(content, make([]byte, publicRecordSize+secretRecordSize)) {
		t.Errorf("the key file was not overwritten with zeros; error %v", err)
	}
}

func TestListErasesCorruptKeys(t *testing.T) {
	for name, corrupt := range map[string]func([]byte) []byte{
		"empty":      func([]byte) []byte { return nil },
		"torn":       func(content []byte) []byte { return content[:len(content)-1] },
		"public key": func(content []byte) []byte { content[100] ^= 1; return content },
		"secret":     func(content []byte) []byte { content[len(content)-1] ^= 1; return content },
		"other secret": func(content []byte) []byte {
			return storage.AppendRecord(content[:publicRecordSize], make([]byte, keyshare.SecretSize))
		},
	} {
		t.Run(name, func(t *testing.T) {
			keys, _ := createKey(t)
			assert.RequireNoError(t, keys.Close())
			content, err := os.ReadFile(keys.getKeyPath(testKeyID))
			assert.RequireNoError(t, err)
			assert.RequireNoError(t, os.WriteFile(keys.getKeyPath(testKeyID), corrupt(content), 0o600))
			keys = openKeys(t, keys.path)
			if _, err := keys.Add(testKeyID, smallScope, nil); !errors.Is(err, node.ErrRoundKeyLost) {
				t.Errorf("Add returned %v, expected ErrRoundKeyLost", err)
			}
			checkListed(t, keys)
			workertest.ExpectNoChildren(t)
		})
	}
}

func TestRenamingDoesNotExtendExpiry(t *testing.T) {
	keys, _ := createKey(t)
	laterID := testKeyID
	laterID.Times.Expiry++
	assert.RequireNoError(t, os.Rename(keys.getKeyPath(testKeyID), keys.getKeyPath(laterID)))
	checkListed(t, keys)
	workertest.ExpectNoChildren(t)
}

func TestDeletedDirectoryLosesKey(t *testing.T) {
	keys, _ := createKey(t)
	assert.RequireNoError(t, os.RemoveAll(keys.path))
	checkListed(t, keys)
	workertest.ExpectNoChildren(t)
}

func FuzzLoadKey(f *testing.F) {
	keys, _ := createKey(f)
	content, err := os.ReadFile(keys.getKeyPath(testKeyID))
	assert.RequireNoError(f, err)
	f.Add(content)
	f.Add(storage.AppendRecord(nil, encodeTimes(testKeyID.Times)))
	f.Fuzz(func(t *testing.T, content []byte) {
		var holder keyshare.Holder
		err := loadKey(bytes.NewReader(content), int64(len(content)), testKeyID, &holder)
		if _, holderErr := holder.GetAccumulator(); (err == nil) == errors.Is(holderErr, node.ErrRoundKeyLost) {
			t.Errorf("loadKey returned %v, but the holder has error %v", err, holderErr)
		} else if err != nil && !errors.Is(err, node.ErrRoundKeyLost) && !errors.Is(err, storage.ErrUnknownVersion) {
			t.Errorf("unexpected error %v", err)
		} else if holderErr == nil {
			accumulator, _ := holder.GetAccumulator()
			parts, _ := createParts(t, content[publicRecordSize-mask.PublicKeySize:publicRecordSize], 1)
			if refusal := accumulator.Add(smallScope, parts)[0].Refusal; refusal != "" {
				t.Errorf("the loaded key is not the file's: %s", refusal)
			}
		}
	})
}

func TestMonitorMeasuresTheStartOfAWorker(t *testing.T) {
	keys, _ := createKey(t)
	keys.Unload(testKeyID)
	var workerCounts []int
	recordWorkerCount := func() { workerCounts = append(workerCounts, len(keys.workers)) }
	keys.SetLoadMonitor(func() func() {
		recordWorkerCount()
		return recordWorkerCount
	})
	for range 2 {
		assert.RequireNoError(t, keys.PrepareSum(testKeyID, smallScope, nil))
	}
	if expected := []int{0, 1}; !slices.Equal(workerCounts, expected) {
		t.Errorf("the monitor has seen the worker counts %v, expected %v", workerCounts, expected)
	}
}
