package keystore

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

// An escrow key's file is one storage record with its secret. Only a worker reads or writes it, and that worker ends
// with the call: the secret may open the shares of other rounds.

const (
	escrowStateName     = "escrow-state"
	escrowKeyNameFormat = "escrow-%d.secret"
)

func formatEscrowKeyName(firstRound protocol.RoundID) string {
	return fmt.Sprintf(escrowKeyNameFormat, int64(firstRound))
}

func listEscrowKeys(directory fs.FS) ([]protocol.RoundID, error) {
	return listFiles(directory, func(name string) (firstRound protocol.RoundID, isEscrowKey bool) {
		_, _ = fmt.Sscanf(name, escrowKeyNameFormat, (*int64)(&firstRound))
		return firstRound, name == formatEscrowKeyName(firstRound)
	})
}

// eraseEscrowKeys erases the keys that may have been used for the round lastRound. The caller syncs the directory.
func eraseEscrowKeys(root *os.Root, lastRound protocol.RoundID) error {
	firstRounds, err := listEscrowKeys(root.FS())
	for _, firstRound := range firstRounds {
		if firstRound <= lastRound {
			err = errors.Join(err, eraseKeyFile(root, formatEscrowKeyName(firstRound)))
		}
	}
	return err
}

// eraseEscrowFiles leaves nothing of the escrows in a directory. It removes the state first, without which the rest is void.
// The caller syncs the directory.
func eraseEscrowFiles(root *os.Root) error {
	if err := root.Remove(escrowStateName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return eraseEscrowKeys(root, math.MaxInt64)
}

// copyEscrowFiles replaces those of destination, which may be outdated, if source has a state. It returns the names that
// it has begun to write.
func copyEscrowFiles(source, destination *os.Root) (copies []string, _ error) {
	if _, err := source.Lstat(escrowStateName); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	firstRounds, err := listEscrowKeys(source.FS())
	err = errors.Join(err, eraseEscrowFiles(destination))
	for _, firstRound := range firstRounds {
		copies = append(copies, formatEscrowKeyName(firstRound))
	}
	copies = append(copies, escrowStateName)
	for _, name := range copies {
		if err == nil {
			err = copyFile(source, name, destination, name)
		}
	}
	return copies, err
}

// hasSecrets reports whether directory has a round key or an escrow key.
func hasSecrets(directory string) bool {
	ids, _ := listKeyFiles(os.DirFS(directory))
	firstRounds, _ := listEscrowKeys(os.DirFS(directory))
	return len(ids)+len(firstRounds) > 0
}

// EscrowKeyFile describes an escrow key in a directory that is not open.
type EscrowKeyFile struct {
	FirstRound protocol.RoundID
	// MarkTime is the argument of the latest MarkEscrowKey, or else the time at which the file was written.
	MarkTime time.Time
}

// ReadEscrowFiles returns the escrow keys in directory, and its escrow state, which is nil if it is unreadable.
func ReadEscrowFiles(directory string) (files []EscrowKeyFile, state []byte, _ error) {
	firstRounds, err := listEscrowKeys(os.DirFS(directory))
	for _, firstRound := range firstRounds {
		if info, statErr := os.Stat(filepath.Join(directory, formatEscrowKeyName(firstRound))); statErr == nil {
			files = append(files, EscrowKeyFile{firstRound, info.ModTime()})
		}
	}
	state, _ = storage.ReadRecordFile(filepath.Join(directory, escrowStateName))
	return files, state, err
}

// MarkEscrowKey stores markTime as the modification time of a key's file, which succeeds on a full volume too.
func MarkEscrowKey(directory string, firstRound protocol.RoundID, markTime time.Time) error {
	return os.Chtimes(filepath.Join(directory, formatEscrowKeyName(firstRound)), time.Time{}, markTime)
}

// EraseEscrowKeyFile is RoundKeys.EraseEscrowKey without the lock of directory, which a start that hangs may hold.
func EraseEscrowKeyFile(directory string, firstRound protocol.RoundID) error {
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	return errors.Join(eraseKeyFile(root, formatEscrowKeyName(firstRound)), syncRoot(root), root.Close())
}

// callOnce sends request to a new worker for id, which has no file yet, and then ends that worker.
func (k *RoundKeys) callOnce(id node.KeyID, request keyRequest) (keyResponse, error) {
	defer k.Unload(id)
	return k.storeKey(id, request)
}

// CreateEscrowKey implements node.RoundKeys.
func (k *RoundKeys) CreateEscrowKey(firstRound protocol.RoundID) ([]byte, error) {
	return getBytes(k.callOnce(node.KeyID{}, keyRequest{Operation: operationCreateEscrowKey, EscrowKey: firstRound}))
}

// AdvanceEscrowKey implements node.RoundKeys.
func (k *RoundKeys) AdvanceEscrowKey(firstRound, newFirstRound protocol.RoundID) error {
	_, err := k.callOnce(node.KeyID{}, keyRequest{Operation: operationAdvanceEscrowKey, EscrowKey: firstRound, NewEscrowKey: newFirstRound})
	return err
}

// ListEscrowKeys implements node.RoundKeys.
func (k *RoundKeys) ListEscrowKeys() ([]protocol.RoundID, error) {
	return listEscrowKeys(os.DirFS(k.path))
}

// EraseEscrowKey implements node.RoundKeys.
func (k *RoundKeys) EraseEscrowKey(firstRound protocol.RoundID) error {
	return k.withLock(func() error {
		return errors.Join(eraseKeyFile(k.directory, formatEscrowKeyName(firstRound)), syncRoot(k.directory))
	})
}

// SealEscrow implements node.RoundKeys.
func (k *RoundKeys) SealEscrow(id node.KeyID, slot int, escrowKey []byte) ([]byte, error) {
	return getBytes(k.callWorker(id, keyRequest{Operation: operationSealEscrow, Placement: &protocol.Placement{Slot: slot}, PublicKey: escrowKey}))
}

// OpenEscrow implements node.RoundKeys.
func (k *RoundKeys) OpenEscrow(info node.RoundKeyInfo, firstRound protocol.RoundID, sealed []byte) error {
	_, err := k.callOnce(info.KeyID, keyRequest{Operation: operationOpenEscrow, PublicKey: info.PublicKey, Placement: info.Placement, EscrowKey: firstRound, Sealed: [][]byte{sealed}})
	return err
}

// ReadEscrowState implements node.RoundKeys.
func (k *RoundKeys) ReadEscrowState() ([]byte, error) {
	data, err := k.store.Read(escrowStateName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, node.ErrCorrupt) {
		return nil, nil
	}
	return data, err
}

// WriteEscrowState implements node.RoundKeys. A directory that has been deleted has no secrets, and needs no state.
func (k *RoundKeys) WriteEscrowState(data []byte) error {
	err := k.CheckPath()
	if err == nil {
		err = k.store.Write(escrowStateName, data)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return wrapStorageError(err)
}
