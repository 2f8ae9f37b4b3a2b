package keystore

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
	"github.com/kalvane/kalcount/internal/storage"
)

// LocationFileName is the file of the state directory that records where the round keys are.
const LocationFileName = "round-key-directory"

const (
	// defaultDirectoryName is the default of round_key_directory.
	defaultDirectoryName = "round-keys"
	// recordTimeout bounds the wait of a running node for the state directory, whose stall must not keep a key alive.
	recordTimeout = 2 * time.Second
)

// ErrKeysAbsent reports a directory that lacks the keys which the state directory records, as does the mount point of
// a volume that is not mounted yet.
var ErrKeysAbsent = errors.New("the round keys are absent")

var errRecordPending = errors.New("the write of the record has not returned")

// erasureMarkerFormat names an empty file that stands in for a round's erased key, while the record still requires that.
const erasureMarkerFormat = "erased-%d"

// listRecordedKeys returns the key files and the erasure markers in directory.
func listRecordedKeys(directory string) ([]node.KeyID, error) {
	return listFiles(os.DirFS(directory), func(name string) (node.KeyID, bool) {
		if id, isMarker := parseErasureMarker(name); isMarker {
			return id, true
		}
		return parseKeyFileName(name)
	})
}

func parseErasureMarker(name string) (id node.KeyID, isMarker bool) {
	_, _ = fmt.Sscanf(name, erasureMarkerFormat, (*int64)(&id.Times.ID))
	return id, name == fmt.Sprintf(erasureMarkerFormat, int64(id.Times.ID))
}

// removeErasureMarkers follows a write of the record.
func (k *RoundKeys) removeErasureMarkers() error {
	ids, err := listFiles(k.directory.FS(), parseErasureMarker)
	for _, id := range ids {
		err = errors.Join(err, k.directory.Remove(fmt.Sprintf(erasureMarkerFormat, int64(id.Times.ID))))
	}
	return err
}

// locationRecord is the content of LocationFileName. The directory holds a key of FirstRound or of a later round, unless
// FirstRound is 0. That stays true of an old record for as long as the keeper has any key.
type locationRecord struct {
	// Path is relative to the node's directory if it is inside it, so that a copy of a node never refers to the original.
	Path       []byte           `cbor:"path"`
	FirstRound protocol.RoundID `cbor:"first_round"`
	// Expiry is the latest of the keys, in Unix seconds.
	Expiry int64 `cbor:"expiry"`
	// MovePath is the absolute destination of a move that has begun.
	MovePath []byte `cbor:"move_path,omitempty"`
}

func (r locationRecord) isSatisfiedBy(ids []node.KeyID) bool {
	return r.FirstRound == 0 || slices.ContainsFunc(ids, func(id node.KeyID) bool { return id.Times.ID >= r.FirstRound })
}

// resolvePath returns the recorded directory. Without a record that is directory, unless only the default one has keys,
// as when the setting changes together with the upgrade.
func (r locationRecord) resolvePath(directory, nodeDirectory string) string {
	switch path := string(r.Path); {
	case path == "":
		defaultDirectory := filepath.Join(nodeDirectory, defaultDirectoryName)
		if !hasSecrets(directory) && hasSecrets(defaultDirectory) {
			return defaultDirectory
		}
		return directory
	case filepath.IsAbs(path):
		return path
	default:
		return filepath.Join(nodeDirectory, path)
	}
}

// ListKeyDirectories returns directory, and the others from which OpenRecordedRoundKeys would move keys. It neither locks
// nor syncs stateDirectory, and ignores a record that it cannot read.
func ListKeyDirectories(directory, nodeDirectory, stateDirectory string) []string {
	var record locationRecord
	if content, err := storage.ReadRecordFile(filepath.Join(stateDirectory, LocationFileName)); err != nil || codec.Decode(content, &record) != nil {
		record = locationRecord{}
	}
	directories := []string{directory}
	for _, other := range []string{record.resolvePath(directory, nodeDirectory), string(record.MovePath)} {
		if other != "" && !slices.Contains(directories, other) {
			directories = append(directories, other)
		}
	}
	return directories
}

type location struct {
	state  node.Store
	record locationRecord
	// lastSave is closed once the latest write of record has returned. It is nil before the first.
	lastSave chan struct{}
}

// saveRecord writes record after the earlier ones. It returns errRecordPending if that takes until timeout, which may be nil.
func (l *location) saveRecord(record locationRecord, timeout <-chan time.Time) error {
	previous := l.lastSave
	done := make(chan struct{})
	result := make(chan error, 1)
	l.lastSave = done
	go func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		result <- l.state.Write(LocationFileName, codec.Encode(record))
	}()
	select {
	case err := <-result:
		if err == nil {
			l.record = record
		}
		return err
	case <-timeout:
		l.record = record
		return errRecordPending
	}
}

// OpenRecordedRoundKeys is OpenRoundKeys for the keeper with the given state directory, whose configuration is in
// nodeDirectory. It moves the keys from the directory of the previous run if that is another. While neither directory
// has the recorded keys and isExpired does not hold for times that span them, it changes nothing and returns ErrKeysAbsent.
func OpenRecordedRoundKeys(directory, nodeDirectory string, state node.Store, isExpired func(protocol.Times) bool) (*RoundKeys, error) {
	directory, directoryErr := filepath.Abs(directory)
	nodeDirectory, nodeErr := filepath.Abs(nodeDirectory)
	record, recordErr := loadLocationRecord(state)
	if err := errors.Join(directoryErr, nodeErr, recordErr); err != nil {
		return nil, err
	}
	previous := record.resolvePath(directory, nodeDirectory)
	ids, err := listRecordedKeys(directory)
	previousIDs, previousErr := listRecordedKeys(previous)
	// A mount point or a symbolic link in the node's directory would exist even without its volume.
	_, linkErr := os.Lstat(previous)
	isDeleted := errors.Is(linkErr, fs.ErrNotExist) && previous == directory && filepath.Dir(previous) == nodeDirectory
	var movedIDs []node.KeyID
	if len(record.MovePath) > 0 {
		movedIDs, _ = listKeyFiles(os.DirFS(string(record.MovePath)))
	}
	span := protocol.Times{ID: record.FirstRound, End: record.Expiry, Expiry: record.Expiry}
	if !record.isSatisfiedBy(slices.Concat(ids, previousIDs, movedIDs)) && !isDeleted && !isExpired(span) {
		absence := fmt.Errorf("%w: the previous run left keys in %s that are valid until %s", ErrKeysAbsent, previous, time.Unix(record.Expiry, 0).UTC().Format(time.RFC3339))
		return nil, errors.Join(absence, err, previousErr)
	}
	keys, err := OpenRoundKeys(directory)
	if err != nil {
		return nil, err
	}
	keys.location = &location{state: state, record: locationRecord{Path: []byte(directory)}}
	if relative, err := filepath.Rel(nodeDirectory, directory); err == nil && filepath.IsLocal(relative) {
		keys.location.record.Path = []byte(relative)
	}
	// An interrupted move has left files at its destination, which may no longer be the setting.
	if abandoned := string(record.MovePath); abandoned != "" && abandoned != directory {
		if files, _ := os.ReadDir(abandoned); len(files) > 0 {
			err = keys.moveFilesFrom(abandoned)
		}
	}
	if err == nil && previous != directory && hasSecrets(previous) {
		record.MovePath = []byte(directory)
		if len(record.Path) == 0 {
			record.Path = []byte(previous)
		}
		if err = state.Write(LocationFileName, codec.Encode(record)); err == nil {
			err = keys.moveFilesFrom(previous)
		}
	}
	if err == nil {
		err = keys.recordKeys(nil)
	}
	if err == nil {
		err = keys.removeErasureMarkers()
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
	known := k.location.record
	switch {
	case k.location.lastSave == nil:
		return k.location.saveRecord(record, nil)
	case record.FirstRound == known.FirstRound && record.Expiry == known.Expiry:
		return nil
	}
	var markerErr error
	if err = k.location.saveRecord(record, time.After(recordTimeout)); err != nil && erased != nil {
		markerErr = errors.Join(k.directory.WriteFile(fmt.Sprintf(erasureMarkerFormat, int64(known.FirstRound)), nil, 0o600), syncRoot(k.directory))
	}
	if errors.Is(err, errRecordPending) {
		return markerErr
	}
	return errors.Join(err, markerErr)
}
