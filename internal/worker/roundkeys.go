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

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

// RoundKeys keeps each round key in one file and one worker process. It implements node.RoundKeys.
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
// RunIfRequested.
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

func (k *RoundKeys) verifyKey(times protocol.Times) (node.RoundKeyInfo, error) {
	// A key whose worker cannot start for a transient reason is still listed, so that it is erased at its expiry.
	if _, err := k.ensureWorker(times); errors.Is(err, node.ErrRoundKeyLost) {
		return node.RoundKeyInfo{}, err
	}
	file, err := os.Open(k.getKeyPath(times))
	if err != nil {
		return node.RoundKeyInfo{}, err
	}
	defer file.Close()
	publicKey, err := readPublicKey(file, times)
	if err != nil {
		return node.RoundKeyInfo{}, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return node.RoundKeyInfo{Times: times, PublicKey: publicKey}, nil
}

// Create implements node.RoundKeys.
func (k *RoundKeys) Create(times protocol.Times) (info node.RoundKeyInfo, err error) {
	err = k.withLock(func() error {
		file, err := os.OpenFile(k.getKeyPath(times), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		defer file.Close()
		k.stopWorker(times)
		worker, err := startKeyWorker(file, startRequest{Times: times, Generate: true})
		if err == nil {
			k.workers[times] = worker
			info, err = k.verifyKey(times)
		}
		if err == nil {
			err = k.directory.Sync()
		}
		if err != nil {
			return errors.Join(err, k.eraseKey(times))
		}
		return nil
	})
	if err != nil {
		return node.RoundKeyInfo{}, fmt.Errorf("create key of round %s: %w", times.ID, err)
	}
	return info, nil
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

func (k *RoundKeys) ensureWorker(times protocol.Times) (*keyWorker, error) {
	if worker := k.workers[times]; worker != nil && worker.isRunning() {
		return worker, nil
	}
	file, err := os.Open(k.getKeyPath(times))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", node.ErrRoundKeyLost, err)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	worker, err := startKeyWorker(file, startRequest{Times: times})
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
			worker, err = k.ensureWorker(times)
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

// Add implements node.RoundKeys.
func (k *RoundKeys) Add(times protocol.Times, scope mask.Scope, parts []mask.Part) ([]mask.Tag, error) {
	response, err := k.callWorker(times, keyRequest{Scope: scope, Parts: parts})
	if err != nil {
		return nil, err
	}
	return response.Tags, nil
}

// Sum implements node.RoundKeys.
func (k *RoundKeys) Sum(times protocol.Times, scope mask.Scope, enrollments []codec.Digest, topUp *mask.TopUp) (mask.Sum, error) {
	response, err := k.callWorker(times, keyRequest{IsSum: true, Scope: scope, TopUp: topUp, enrollments: enrollments})
	if err != nil {
		return mask.Sum{}, err
	}
	return response.Sum, nil
}

// PrepareSum implements node.RoundKeys.
func (k *RoundKeys) PrepareSum(times protocol.Times, scope mask.Scope, enrollments []codec.Digest) error {
	_, err := k.callWorker(times, keyRequest{IsPrepareSum: true, Scope: scope, enrollments: enrollments})
	return err
}
