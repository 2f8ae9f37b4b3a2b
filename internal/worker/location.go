package worker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// LocationFileName is the file of the state directory that records where the round keys are.
const LocationFileName = "round-key-directory"

// ErrKeysAbsent reports a directory that lacks the keys which the state directory records, as does the mount point of
// a volume that is not mounted yet.
var ErrKeysAbsent = errors.New("the round keys are absent")

// locationRecord is the content of LocationFileName. The directory holds a key of FirstRound or of a later round, unless
// FirstRound is 0. That stays true of an old record for as long as the keeper has any key.
type locationRecord struct {
	// Path is relative to the node's directory if it is inside it, so that a copy of a node never refers to the original.
	Path       []byte           `cbor:"path"`
	FirstRound protocol.RoundID `cbor:"first_round"`
	// Expiry is the latest of the keys, in Unix seconds.
	Expiry int64 `cbor:"expiry"`
}

func (r locationRecord) isSatisfiedBy(ids []node.KeyID) bool {
	return r.FirstRound == 0 || slices.ContainsFunc(ids, func(id node.KeyID) bool { return id.Times.ID >= r.FirstRound })
}

// resolvePath returns the recorded directory, or directory if none is recorded.
func (r locationRecord) resolvePath(directory, nodeDirectory string) string {
	switch path := string(r.Path); {
	case path == "":
		return directory
	case filepath.IsAbs(path):
		return path
	default:
		return filepath.Join(nodeDirectory, path)
	}
}

// FindRecordedDirectory returns the directory from which OpenRecordedRoundKeys would move the keys, or else directory.
func FindRecordedDirectory(directory, nodeDirectory string, state node.Store) (string, error) {
	record, err := loadLocationRecord(state)
	return record.resolvePath(directory, nodeDirectory), err
}

type location struct {
	state  node.Store
	record locationRecord
}

// OpenRecordedRoundKeys is OpenRoundKeys for the keeper with the given state directory, whose configuration is in
// nodeDirectory. It moves the keys from the directory of the previous run if that is another. While neither directory
// has the recorded keys and those have not expired at now, it changes nothing and returns ErrKeysAbsent.
func OpenRecordedRoundKeys(directory, nodeDirectory string, state node.Store, now time.Time) (*RoundKeys, error) {
	directory, directoryErr := filepath.Abs(directory)
	nodeDirectory, nodeErr := filepath.Abs(nodeDirectory)
	record, recordErr := loadLocationRecord(state)
	if err := errors.Join(directoryErr, nodeErr, recordErr); err != nil {
		return nil, err
	}
	previous := record.resolvePath(directory, nodeDirectory)
	ids, err := listKeyFiles(os.DirFS(directory))
	previousIDs, previousErr := listKeyFiles(os.DirFS(previous))
	// A mount point or a symbolic link in the node's directory would exist even without its volume.
	_, linkErr := os.Lstat(previous)
	isDeleted := errors.Is(linkErr, fs.ErrNotExist) && previous == directory && filepath.Dir(previous) == nodeDirectory
	if !record.isSatisfiedBy(append(ids, previousIDs...)) && !isDeleted && now.Unix() < record.Expiry {
		absence := fmt.Errorf("%w: the previous run left keys in %s that are valid until %s", ErrKeysAbsent, previous, time.Unix(record.Expiry, 0).UTC().Format(time.RFC3339))
		return nil, errors.Join(absence, err, previousErr)
	}
	keys, err := OpenRoundKeys(directory)
	if err != nil {
		return nil, err
	}
	keys.location = &location{state, locationRecord{Path: []byte(directory)}}
	if relative, err := filepath.Rel(nodeDirectory, directory); err == nil && filepath.IsLocal(relative) {
		keys.location.record.Path = []byte(relative)
	}
	if previous != directory && len(previousIDs) > 0 {
		err = keys.moveFilesFrom(previous)
	}
	if err == nil {
		err = keys.recordKeys(nil)
	}
	if err != nil {
		return nil, errors.Join(err, keys.Close())
	}
	return keys, nil
}

// loadLocationRecord returns the zero value after a restore, a loss of the state directory or an upgrade.
func loadLocationRecord(state node.Store) (record locationRecord, _ error) {
	content, err := state.Read(LocationFileName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, node.ErrCorrupt) {
		return record, nil
	} else if err != nil {
		return record, err
	}
	err = codec.Decode(content, &record)
	return record, err
}

// recordKeys updates the record after a key is stored, or before the erasure of the key erased would make it false.
func (k *RoundKeys) recordKeys(erased *node.KeyID) error {
	if k.location == nil {
		return nil
	}
	ids, err := listKeyFiles(k.directory.FS())
	if erased != nil {
		ids = slices.DeleteFunc(ids, func(id node.KeyID) bool { return id == *erased })
	}
	if err != nil || erased != nil && k.location.record.isSatisfiedBy(ids) {
		return err
	}
	record := locationRecord{Path: k.location.record.Path}
	for index, id := range ids {
		if index == 0 || id.Times.ID < record.FirstRound {
			record.FirstRound = id.Times.ID
		}
		record.Expiry = max(record.Expiry, id.Times.Expiry)
	}
	if err := k.location.state.Write(LocationFileName, codec.Encode(record)); err != nil {
		return err
	}
	k.location.record = record
	return nil
}
