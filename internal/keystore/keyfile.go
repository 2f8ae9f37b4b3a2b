package keystore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

// A key file is a sequence of storage records: the times with the public key, and then either the secret, or a share
// followed by its trailer: the epoch, and placements, of which the last intact one counts. It is written in place under its
// final name, so a crash leaves only a corrupt key that List erases.
const (
	timesSize           = 3 * 8
	publicRecordSize    = storage.RecordHeaderSize + timesSize + mask.PublicKeySize
	secretRecordSize    = storage.RecordHeaderSize + keyshare.SecretSize
	shareRecordSize     = storage.RecordHeaderSize + keyshare.ShareSize
	epochRecordSize     = storage.RecordHeaderSize + keyshare.EpochSize
	trailerOffset       = publicRecordSize + shareRecordSize
	placementRecordSize = storage.RecordHeaderSize + 1 + (8+8+32)*keyshare.NodeCount
)

// formatKeyFileName returns START-END-EXPIRY.key, or START-END-EXPIRY-INDEX.key from index 1 on.
func formatKeyFileName(id node.KeyID) string {
	name := fmt.Sprintf("%d-%d-%d", int64(id.Times.ID), id.Times.End, id.Times.Expiry)
	if id.Index > 0 {
		name += fmt.Sprint("-", id.Index)
	}
	return name + ".key"
}

func parseKeyFileName(name string) (id node.KeyID, isKeyFile bool) {
	_, _ = fmt.Sscanf(name, "%d-%d-%d-%d", (*int64)(&id.Times.ID), &id.Times.End, &id.Times.Expiry, &id.Index)
	return id, name == formatKeyFileName(id)
}

func encodeTimes(times protocol.Times) (data []byte) {
	for _, value := range []int64{int64(times.ID), times.End, times.Expiry} {
		data = binary.LittleEndian.AppendUint64(data, uint64(value))
	}
	return data
}

// placementRecord is the payload of such a record, in little-endian order.
type placementRecord struct {
	Slot         uint8
	Incarnations [keyshare.NodeCount]uint64
	Grants       protocol.Grants
}

func appendPlacementRecord(content []byte, placement protocol.Placement, grants protocol.Grants) []byte {
	record := placementRecord{uint8(placement.Slot), placement.Incarnations, grants}
	payload, _ := binary.Append(nil, binary.LittleEndian, record) // The type has a fixed size.
	return storage.AppendRecord(content, payload)
}

// A key file counts as lost, and is erased, only after readAttemptCount errors that report a bad sector or inode.
const (
	readAttemptCount = 4
	readRetryDelay   = 250 * time.Millisecond
)

// retryUnreadable repeats read while it fails with such an error. The last one wraps node.ErrRoundKeyLost.
func retryUnreadable(read func() error) error {
	for attempt := 1; ; attempt++ {
		if err := read(); !errors.Is(storage.MarkCorruption(err), node.ErrCorrupt) {
			return err
		} else if attempt == readAttemptCount {
			return fmt.Errorf("%w: %w", node.ErrRoundKeyLost, err)
		}
		time.Sleep(readRetryDelay)
	}
}

// readKeyRecord returns the payload of a record of a key file. Corruption wraps node.ErrRoundKeyLost.
func readKeyRecord(file io.ReaderAt, offset int64, size int) ([]byte, error) {
	record := make([]byte, size)
	var count int
	err := retryUnreadable(func() (err error) {
		count, err = file.ReadAt(record, offset)
		return err
	})
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	payload, err := storage.ParseRecord(record[:count])
	if errors.Is(err, node.ErrCorrupt) || err == nil && count != size {
		return nil, fmt.Errorf("%w: the record at offset %d of its file is corrupt", node.ErrRoundKeyLost, offset)
	}
	return payload, err
}

// readTrailer adds the epoch and the placement of a share to info.
func readTrailer(file io.ReaderAt, size int64, info *node.RoundKeyInfo) error {
	epoch, epochErr := readKeyRecord(file, trailerOffset, epochRecordSize)
	record, _, err := readPlacement(file, size)
	if err := cmp.Or(epochErr, err); err != nil {
		return err
	}
	info.Placement = &protocol.Placement{Slot: int(record.Slot), Incarnations: record.Incarnations}
	info.Grants = record.Grants
	info.Epoch, err = keyshare.DecodeEpoch(epoch)
	return err
}

// readPlacement returns the placement of a share, and the offset of the next one. Only the last record may be torn:
// a share with an earlier placement would accept a node that it has promised to refuse.
func readPlacement(file io.ReaderAt, size int64) (record placementRecord, end int64, _ error) {
	const start = trailerOffset + epochRecordSize
	for end = start; end == start || end < size; end += placementRecordSize {
		payload, err := readKeyRecord(file, end, placementRecordSize)
		if errors.Is(err, node.ErrRoundKeyLost) && end > start && end+placementRecordSize >= size {
			break
		} else if err != nil {
			return record, 0, err
		}
		_, _ = binary.Decode(payload, binary.LittleEndian, &record) // readKeyRecord has checked the size.
	}
	return record, end, nil
}

// readKeyInfo reads no byte of the secret or share.
func readKeyInfo(file io.ReaderAt, size int64, id node.KeyID) (info node.RoundKeyInfo, err error) {
	payload, err := readKeyRecord(file, 0, publicRecordSize)
	if err != nil {
		return info, err
	}
	publicKey, hasTimes := bytes.CutPrefix(payload, encodeTimes(id.Times))
	if !hasTimes {
		return info, fmt.Errorf("%w: the times in its file differ from those in the file name", node.ErrRoundKeyLost)
	}
	info = node.RoundKeyInfo{KeyID: id, PublicKey: publicKey}
	if size > publicRecordSize+secretRecordSize {
		err = readTrailer(file, size, &info)
	}
	return info, err
}

// loadKey reads a key or share into holder. Only a worker process calls it.
func loadKey(file io.ReaderAt, size int64, id node.KeyID, holder *keyshare.Holder) error {
	info, err := readKeyInfo(file, size, id)
	if err != nil {
		return err
	}
	recordSize := secretRecordSize
	var epoch []byte
	if info.Placement != nil {
		recordSize = shareRecordSize
		epoch = info.Epoch.Encode()
	}
	secret, err := readKeyRecord(file, publicRecordSize, recordSize)
	if err != nil {
		return err
	}
	return holder.Load(info.PublicKey, append(secret, epoch...))
}

// openFunc is os.OpenFile, or that method of an os.Root.
type openFunc func(name string, flag int, mode os.FileMode) (*os.File, error)

// useKeyFile opens a key file for use. A missing file wraps both node.ErrRoundKeyLost and fs.ErrNotExist.
func useKeyFile(openFile openFunc, path string, flag int, use func(file *os.File, size int64) error) error {
	var file *os.File
	err := retryUnreadable(func() (err error) {
		file, err = openFile(path, flag, 0o600)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) && flag&os.O_CREATE == 0 {
		return fmt.Errorf("%w: %w", node.ErrRoundKeyLost, err)
	} else if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		err = use(file, info.Size())
	}
	return errors.Join(err, file.Close())
}

// writeKeyFile overwrites or creates a key file. Only a worker process calls it, and its parent syncs the directory.
func writeKeyFile(path string, info node.RoundKeyInfo, secret []byte) error {
	content := storage.AppendRecord(nil, append(encodeTimes(info.Times), info.PublicKey...))
	for record := range slices.Chunk(secret, keyshare.ShareSize) {
		content = storage.AppendRecord(content, record)
	}
	if info.Placement != nil {
		content = appendPlacementRecord(content, *info.Placement, info.Grants)
	}
	return useKeyFile(os.OpenFile, path, os.O_WRONLY|os.O_CREATE, func(file *os.File, size int64) error {
		// Zeros replace the rest of a longer file before it is cut off.
		_, err := file.WriteAt(append(content, make([]byte, max(0, int(size)-len(content)))...), 0)
		return errors.Join(err, file.Truncate(int64(len(content))), file.Sync())
	})
}

func savePlacement(root *os.Root, name string, placement protocol.Placement, grants protocol.Grants) error {
	return useKeyFile(root.OpenFile, name, os.O_RDWR, func(file *os.File, size int64) error {
		_, end, err := readPlacement(file, size)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(appendPlacementRecord(nil, placement, grants), end)
		return errors.Join(err, file.Sync())
	})
}

// replacementSuffix ends the name of a refreshed share until it replaces the key file.
const replacementSuffix = "~"

// installReplacement renames the replacement of a key file, and then overwrites the former content.
func installReplacement(root *os.Root, name string) error {
	return useKeyFile(root.OpenFile, name, os.O_WRONLY, func(former *os.File, size int64) error {
		if err := errors.Join(root.Rename(name+replacementSuffix, name), syncRoot(root)); err != nil {
			return err
		}
		return overwriteFile(former, size)
	})
}

// ConvertTrailers replaces the trailer of each share with the result of convert, unless that is nil. It precedes List.
func (k *RoundKeys) ConvertTrailers(convert func(trailer []byte) []byte) error {
	ids, err := listKeyFiles(k.directory.FS())
	for _, id := range ids {
		name := formatKeyFileName(id)
		var trailer []byte
		readErr := useKeyFile(k.directory.OpenFile, name, os.O_RDONLY, func(file *os.File, size int64) (err error) {
			trailer, err = io.ReadAll(io.NewSectionReader(file, trailerOffset, max(size-trailerOffset, 0)))
			return err
		})
		// List erases a file with a bad sector.
		if readErr != nil && !errors.Is(readErr, node.ErrRoundKeyLost) && !errors.Is(storage.MarkCorruption(readErr), node.ErrCorrupt) {
			return readErr
		}
		if trailer = convert(trailer); trailer != nil && readErr == nil {
			err = errors.Join(err, replaceTrailer(k.directory, name, trailer))
		}
	}
	return err
}

func replaceTrailer(root *os.Root, name string, trailer []byte) error {
	if err := copyFile(root, name, root, name+replacementSuffix); err != nil {
		return err
	}
	err := useKeyFile(root.OpenFile, name+replacementSuffix, os.O_WRONLY, func(file *os.File, _ int64) error {
		_, err := file.WriteAt(trailer, trailerOffset)
		return errors.Join(err, file.Truncate(trailerOffset+int64(len(trailer))), file.Sync())
	})
	if err != nil {
		return err
	}
	return installReplacement(root, name)
}

// eraseReplacement erases what an interrupted refresh has left.
func eraseReplacement(root *os.Root, name string) error {
	err := useKeyFile(root.OpenFile, name+replacementSuffix, os.O_WRONLY, overwriteFile)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if isResourceShortage(err) {
		return err
	}
	return errors.Join(err, root.Remove(name+replacementSuffix))
}

func overwriteFile(file *os.File, size int64) error {
	_, err := file.WriteAt(make([]byte, size), 0)
	return errors.Join(err, file.Sync())
}

// eraseKeyFile overwrites, syncs and unlinks a key file. Its binding is removed in between, so that a crash leaves neither
// a usable key without it nor a binding without a file that List erases. The caller syncs the directory.
func eraseKeyFile(root *os.Root, name string) error {
	replacementErr := eraseReplacement(root, name)
	err := useKeyFile(root.OpenFile, name, os.O_WRONLY, overwriteFile)
	if errors.Is(err, fs.ErrNotExist) {
		return errors.Join(replacementErr, removeBindings(root, name))
	}
	// Only the name lets a later attempt overwrite the secret, and find the replacement.
	if err := errors.Join(replacementErr, err); isResourceShortage(err) {
		return err
	}
	// The file is unlinked even if it cannot be overwritten, as on a full copy-on-write file system.
	return errors.Join(replacementErr, err, removeBindings(root, name), root.Remove(name))
}
