package worker

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

// RoundKeys keeps each round key or share in one file and one worker process. It implements node.RoundKeys.
type RoundKeys struct {
	path string

	// mutex serializes changes to files and workers. It is not held while a worker computes.
	mutex sync.Mutex
	// directory is nil after Close.
	directory *storage.LockedDirectory
	workers   map[protocol.Times]*keyWorker
}

var _ node.RoundKeys = (*RoundKeys)(nil)

// OpenRoundKeys locks a directory of round keys, which it creates if necessary. The executable must call
// RunAndExitIfRequested.
func OpenRoundKeys(directory string) (*RoundKeys, error) {
	locked, err := storage.LockDirectory(directory)
	if err != nil {
		return nil, fmt.Errorf("open round key directory: %w", err)
	}
	// The previous process may have crashed before it synced a creation or an erasure.
	if err := locked.Sync(); err != nil {
		return nil, errors.Join(err, locked.Close())
	}
	return &RoundKeys{path: directory, directory: locked, workers: map[protocol.Times]*keyWorker{}}, nil
}

// Close ends the workers and releases the directory. The keys stay on disk.
func (k *RoundKeys) Close() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for times := range k.workers {
		k.stopWorker(times)
	}
	directory := k.directory
	if directory == nil {
		return nil
	}
	k.directory = nil
	return directory.Close()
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

func (k *RoundKeys) getKeyPath(times protocol.Times) string {
	return filepath.Join(k.path, formatKeyFileName(times))
}

// List implements node.RoundKeys. It starts the worker of each key, because only a worker can verify a secret.
func (k *RoundKeys) List() (keys []node.RoundKeyInfo, err error) {
	err = k.withLock(func() error {
		entries, err := os.ReadDir(k.path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		isListed := map[protocol.Times]bool{}
		for _, entry := range entries {
			times, isKeyFile := parseKeyFileName(entry.Name())
			if !isKeyFile {
				continue
			}
			info, err := k.verifyKey(times)
			if errors.Is(err, node.ErrRoundKeyLost) {
				err = k.eraseKey(times)
			} else {
				keys, isListed[times] = append(keys, info), true
			}
			if err != nil {
				return err
			}
		}
		// The caller will never erase a key that is not listed, so one whose file was deleted must not live on.
		for times := range k.workers {
			if !isListed[times] {
				k.stopWorker(times)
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

func (k *RoundKeys) verifyKey(times protocol.Times) (info node.RoundKeyInfo, err error) {
	// A key whose worker cannot start for a transient reason is still listed, so that it is erased at its expiry.
	if _, err := k.ensureWorker(times, false); errors.Is(err, node.ErrRoundKeyLost) {
		return info, err
	}
	err = useKeyFile(k.getKeyPath(times), os.O_RDONLY, func(file *os.File, size int64) (err error) {
		if info, err = readKeyInfo(file, size, times); err != nil {
			return fmt.Errorf("read %s: %w", file.Name(), err)
		}
		return nil
	})
	return info, err
}

// storeKey has the worker write the key file. It holds the mutex, so that no file appears after an erasure.
func (k *RoundKeys) storeKey(times protocol.Times, request keyRequest) (response *keyResponse, err error) {
	err = k.withLock(func() error {
		worker, err := k.ensureWorker(times, request.Operation == operationCreate)
		if err != nil {
			return err
		}
		if response, err = worker.call(request); err != nil {
			// The next worker loads what the file really holds.
			k.stopWorker(times)
			return err
		}
		return k.directory.Sync()
	})
	if err != nil {
		return nil, fmt.Errorf("store key of round %s: %w", times.ID, err)
	}
	return response, nil
}

// Create implements node.RoundKeys.
func (k *RoundKeys) Create(times protocol.Times, placement *protocol.Placement) (node.RoundKeyInfo, error) {
	response, err := k.storeKey(times, keyRequest{Operation: operationCreate, Placement: placement})
	if err != nil {
		return node.RoundKeyInfo{}, err
	}
	return node.RoundKeyInfo{Times: times, PublicKey: response.Bytes, Placement: placement}, nil
}

// CombineShares implements node.RoundKeys.
func (k *RoundKeys) CombineShares(info node.RoundKeyInfo, sealed [][]byte) error {
	_, err := k.storeKey(info.Times, keyRequest{Operation: operationCombine, PublicKey: info.PublicKey, Placement: info.Placement, Sealed: sealed})
	return err
}

// SavePlacement implements node.RoundKeys.
func (k *RoundKeys) SavePlacement(times protocol.Times, placement protocol.Placement) error {
	return k.withLock(func() error { return savePlacement(k.getKeyPath(times), placement) })
}

// Erase implements node.RoundKeys.
func (k *RoundKeys) Erase(times protocol.Times) error {
	return k.withLock(func() error { return k.eraseKey(times) })
}

func (k *RoundKeys) eraseKey(times protocol.Times) error {
	if worker := k.workers[times]; worker != nil {
		worker.child.kill() // The kernel tears the process down while the disk syncs.
	}
	defer k.stopWorker(times)
	if err := errors.Join(eraseKeyFile(k.getKeyPath(times)), k.directory.Sync()); err != nil {
		return fmt.Errorf("erase key of round %s: %w", times.ID, err)
	}
	return nil
}

// stopWorker returns once the worker of a key, if there is one, has been reaped.
func (k *RoundKeys) stopWorker(times protocol.Times) {
	if worker := k.workers[times]; worker != nil {
		worker.child.kill()
		<-worker.reaped
		delete(k.workers, times)
	}
}

func (k *RoundKeys) ensureWorker(times protocol.Times, allowsEmpty bool) (*keyWorker, error) {
	if worker := k.workers[times]; worker != nil && worker.isRunning() {
		return worker, nil
	}
	worker, err := startKeyWorker(startRequest{Times: times, Path: k.getKeyPath(times), AllowsEmpty: allowsEmpty})
	if err == nil {
		k.workers[times] = worker
	}
	return worker, err
}

// callWorker tries a second worker if the first one ends. If Erase ended it, the error wraps node.ErrRoundKeyLost.
func (k *RoundKeys) callWorker(times protocol.Times, request keyRequest) (response *keyResponse, err error) {
	for range 2 {
		var worker *keyWorker
		err = k.withLock(func() (err error) {
			worker, err = k.ensureWorker(times, request.Operation == operationGetRecipient)
			return err
		})
		if err == nil {
			response, err = worker.call(request)
		}
		if !errors.Is(err, errWorkerFailed) {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("key of round %s: %w", times.ID, err)
	}
	return response, nil
}
