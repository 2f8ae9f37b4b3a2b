package keystore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/worker"
)

// RoundKeys keeps each round key or share in one file and one worker process. It implements node.RoundKeys.
type RoundKeys struct {
	path string
	// store locks the directory, and holds the part logs.
	store *storage.Store

	// mutex serializes changes to files and workers. It is not held while a worker computes.
	mutex sync.Mutex
	// directory is nil after Close. An erasure goes through it, and so reaches its file even if a mount has covered path.
	directory *os.Root
	workers   map[node.KeyID]*keyWorker
	// location is nil unless a state directory records this one.
	location *location
	// leaseDuration is that of new workers.
	leaseDuration time.Duration
	// beginLoad is nil until SetLoadMonitor.
	beginLoad func() (endLoad func())

	// logMutex guards openLogs, the part logs with an open file in the order of their opening. It is taken before theirs.
	logMutex sync.Mutex
	openLogs []*partLog
}

var _ node.RoundKeys = (*RoundKeys)(nil)

// OpenRoundKeys locks a directory of round keys, which it creates if necessary. The executable must call
// worker.RunAndExitIfRequested.
func OpenRoundKeys(directory string) (*RoundKeys, error) {
	// OpenForLogs syncs the directory: the previous process may have crashed before it synced a creation or an erasure.
	store, err := storage.OpenForLogs(directory)
	if err != nil {
		return nil, fmt.Errorf("round_key_directory: %w", err)
	}
	store.CorruptionRecord = node.PartLogCorruptionRecord
	root, err := os.OpenRoot(directory)
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return &RoundKeys{path: directory, store: store, directory: root, workers: map[node.KeyID]*keyWorker{}}, nil
}

// Close ends the workers and releases the directory. The keys stay on disk, in the directory that is now at its path.
func (k *RoundKeys) Close() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for id := range k.workers {
		k.stopWorker(id)
	}
	if k.directory == nil {
		return nil
	}
	err := errors.Join(k.moveCoveredFiles(), k.directory.Close(), k.store.Close())
	k.directory = nil
	return err
}

// withLock calls operation with the mutex held, unless k is closed.
func (k *RoundKeys) withLock(operation func() error) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.directory == nil {
		return fmt.Errorf("round key directory %s: %w", k.path, fs.ErrClosed)
	}
	return operation()
}

func (k *RoundKeys) getKeyPath(id node.KeyID) string {
	return filepath.Join(k.path, formatKeyFileName(id))
}

// List implements node.RoundKeys. It starts the worker of each key, because only a worker can verify a secret.
func (k *RoundKeys) List() (keys []node.RoundKeyInfo, err error) {
	err = k.withLock(func() error {
		ids, err := listKeyFiles(k.directory.FS())
		if err != nil {
			return err
		}
		isListed := map[node.KeyID]bool{}
		for index, id := range ids {
			hadWorker := k.workers[id] != nil
			info, err := k.verifyKey(id)
			if !hadWorker && index < len(ids)-node.MaxActiveRoundCount {
				k.stopWorker(id)
			}
			if errors.Is(err, node.ErrRoundKeyLost) {
				err = k.eraseKey(id)
			} else {
				keys = append(keys, info)
				isListed[id] = true
				err = errors.Join(err, eraseReplacement(k.directory, formatKeyFileName(id)))
			}
			if err != nil {
				return err
			}
		}
		// The caller will never erase a key that is not listed, so one whose file was deleted must not live on.
		for id := range k.workers {
			if !isListed[id] {
				k.stopWorker(id)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(keys, func(a, b node.RoundKeyInfo) int { return cmp.Compare(a.Times.ID, b.Times.ID) })
	return keys, nil
}

func (k *RoundKeys) verifyKey(id node.KeyID) (info node.RoundKeyInfo, err error) {
	// A key whose worker cannot start for a transient reason is still listed, so that it is erased at its expiry.
	if _, err := k.ensureWorker(id, false); errors.Is(err, node.ErrRoundKeyLost) {
		return info, err
	}
	err = useKeyFile(k.directory.OpenFile, formatKeyFileName(id), os.O_RDONLY, func(file *os.File, size int64) (err error) {
		if info, err = readKeyInfo(file, size, id); err != nil {
			return fmt.Errorf("read %s: %w", file.Name(), err)
		}
		return nil
	})
	return info, err
}

// storeKey has the worker write the key file. It holds the mutex, so that no file appears after an erasure.
func (k *RoundKeys) storeKey(id node.KeyID, request keyRequest) (response keyResponse, err error) {
	err = k.withLock(func() error {
		w, err := k.ensureWorker(id, request.Operation != operationCombine && request.Operation != operationRefresh)
		if err != nil {
			return err
		}
		if response, err = w.call(request); err != nil {
			// The next worker loads what the file really holds.
			k.stopWorker(id)
			return err
		}
		switch request.Operation {
		case operationRefresh:
			return installReplacement(k.directory, formatKeyFileName(id))
		case operationCreateEscrowKey:
			// WriteEscrowState syncs the directory.
			return nil
		}
		return wrapStorageError(errors.Join(syncRoot(k.directory), k.recordKeys(nil)))
	})
	if err != nil {
		return keyResponse{}, fmt.Errorf("store key of round %s: %w", id.Times.ID, err)
	}
	return response, nil
}

// Create implements node.RoundKeys.
func (k *RoundKeys) Create(id node.KeyID, placement *protocol.Placement) (node.RoundKeyInfo, error) {
	response, err := k.storeKey(id, keyRequest{Operation: operationCreate, Placement: placement})
	if err != nil {
		return node.RoundKeyInfo{}, err
	}
	info := node.RoundKeyInfo{KeyID: id, PublicKey: response.Bytes, Placement: placement}
	if placement != nil {
		info.Epoch = keyshare.FirstEpoch
	}
	return info, nil
}

// CombineShares implements node.RoundKeys.
func (k *RoundKeys) CombineShares(info node.RoundKeyInfo, sealed [][]byte) error {
	_, err := k.storeKey(info.KeyID, keyRequest{Operation: operationCombine, PublicKey: info.PublicKey, Placement: info.Placement, Sealed: sealed})
	return err
}

// RefreshShare implements node.RoundKeys. It tries a second worker if the first one ends.
func (k *RoundKeys) RefreshShare(info node.RoundKeyInfo) error {
	request := keyRequest{Operation: operationRefresh, PublicKey: info.PublicKey, Placement: info.Placement, Epoch: info.Epoch, Grants: info.Grants}
	_, err := k.storeKey(info.KeyID, request)
	if errors.Is(err, worker.ErrFailed) {
		_, err = k.storeKey(info.KeyID, request)
	}
	return err
}

// SavePlacement implements node.RoundKeys.
func (k *RoundKeys) SavePlacement(id node.KeyID, placement protocol.Placement, grants protocol.Grants) error {
	return k.withLock(func() error { return savePlacement(k.directory, formatKeyFileName(id), placement, grants) })
}

// Erase implements node.RoundKeys.
func (k *RoundKeys) Erase(id node.KeyID) error {
	return k.withLock(func() error { return k.eraseKey(id) })
}

// Unload implements node.RoundKeys.
func (k *RoundKeys) Unload(id node.KeyID) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.stopWorker(id)
}

func (k *RoundKeys) eraseKey(id node.KeyID) error {
	if w := k.workers[id]; w != nil {
		w.child.Kill() // The kernel tears the process down while the disk syncs.
	}
	defer k.stopWorker(id)
	if err := errors.Join(k.recordKeys(&id), eraseKeyFile(k.directory, formatKeyFileName(id)), syncRoot(k.directory)); err != nil {
		return fmt.Errorf("erase key of round %s: %w", id.Times.ID, err)
	}
	return nil
}

// stopWorker returns once the worker of a key, if there is one, has been reaped.
func (k *RoundKeys) stopWorker(id node.KeyID) {
	if w := k.workers[id]; w != nil {
		w.child.Kill()
		<-w.reaped
		delete(k.workers, id)
	}
}

// SetLoadMonitor implements node.RoundKeys.
func (k *RoundKeys) SetLoadMonitor(beginLoad func() (endLoad func())) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.beginLoad = beginLoad
}

func (k *RoundKeys) ensureWorker(id node.KeyID, allowsEmpty bool) (*keyWorker, error) {
	missedPingLimit := initialMissedPingLimit
	if previous := k.workers[id]; previous != nil && previous.isRunning() {
		return previous, nil
	} else if previous != nil && previous.isUnresponsive.Load() {
		// The machine may be too slow for the previous limit.
		missedPingLimit = 2 * previous.missedPingLimit
	}
	if k.beginLoad != nil {
		defer k.beginLoad()()
	}
	if err := k.checkPath(); err != nil {
		return nil, err
	}
	w, err := startKeyWorker(startRequest{ID: id, Path: []byte(k.getKeyPath(id)), AllowsEmpty: allowsEmpty, LeaseDuration: k.leaseDuration}, missedPingLimit)
	if err == nil {
		k.workers[id] = w
	}
	return w, err
}

// callWorker tries a second worker if the first one ends. If Erase ended it, the error wraps node.ErrRoundKeyLost.
func (k *RoundKeys) callWorker(id node.KeyID, request keyRequest) (response keyResponse, err error) {
	for range 2 {
		var w *keyWorker
		err = k.withLock(func() (err error) {
			w, err = k.ensureWorker(id, request.Operation == operationGetRecipient)
			return err
		})
		if err == nil {
			response, err = w.call(request)
		}
		if !errors.Is(err, worker.ErrFailed) {
			break
		}
	}
	if err != nil {
		return keyResponse{}, fmt.Errorf("key of round %s: %w", id.Times.ID, err)
	}
	return response, nil
}
