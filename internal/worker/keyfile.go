package worker

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
)

// A key file is two storage records: the times with the public key, and the secret. It is written in place under
// its final name, so a crash leaves no temporary file, only a corrupt key that List erases.
const (
	keyFileNameFormat = "%d-%d-%d.key"
	timesSize         = 3 * 8
	secretSize        = 32
	publicRecordSize  = storage.RecordHeaderSize + timesSize + mask.PublicKeySize
	secretRecordSize  = storage.RecordHeaderSize + secretSize
)

func formatKeyFileName(times protocol.Times) string {
	return fmt.Sprintf(keyFileNameFormat, int64(times.ID), times.End, times.Expiry)
}

func parseKeyFileName(name string) (times protocol.Times, isKeyFile bool) {
	_, err := fmt.Sscanf(name, keyFileNameFormat, (*int64)(&times.ID), &times.End, &times.Expiry)
	return times, err == nil && name == formatKeyFileName(times)
}

func encodeTimes(times protocol.Times) (data []byte) {
	for _, value := range []int64{int64(times.ID), times.End, times.Expiry} {
		data = binary.LittleEndian.AppendUint64(data, uint64(value))
	}
	return data
}

// readKeyRecord returns the payload of a record of a key file. Corruption wraps node.ErrRoundKeyLost.
func readKeyRecord(file io.ReaderAt, offset int64, size int) ([]byte, error) {
	record := make([]byte, size)
	count, err := file.ReadAt(record, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	payload, err := storage.ParseRecord(record[:count])
	if errors.Is(err, node.ErrCorrupt) || err == nil && count != size {
		return nil, fmt.Errorf("%w: the record at offset %d of its file is corrupt", node.ErrRoundKeyLost, offset)
	}
	return payload, err
}

// readPublicKey reads no byte of the secret.
func readPublicKey(file io.ReaderAt, times protocol.Times) ([]byte, error) {
	payload, err := readKeyRecord(file, 0, publicRecordSize)
	if err != nil {
		return nil, err
	}
	publicKey, hasTimes := bytes.CutPrefix(payload, encodeTimes(times))
	if !hasTimes {
		return nil, fmt.Errorf("%w: the times in its file differ from those in the file name", node.ErrRoundKeyLost)
	}
	return publicKey, nil
}

// generateKey writes a fresh key to an empty file. Only a worker process calls it.
func generateKey(file io.WriterAt, times protocol.Times) error {
	var secret [secretSize]byte
	rand.Read(secret[:])
	key, err := mask.NewRoundKey(secret)
	if err != nil {
		return err
	}
	content := storage.AppendRecord(nil, append(encodeTimes(times), key.Public()...))
	_, err = file.WriteAt(storage.AppendRecord(content, secret[:]), 0)
	return err
}

// loadKey reads and verifies a key. Only a worker process calls it.
func loadKey(file io.ReaderAt, times protocol.Times) (mask.RoundKey, error) {
	publicKey, publicErr := readPublicKey(file, times)
	if publicErr != nil {
		return mask.RoundKey{}, publicErr
	}
	secret, err := readKeyRecord(file, publicRecordSize, secretRecordSize)
	if err != nil {
		return mask.RoundKey{}, err
	}
	key, err := mask.NewRoundKey([secretSize]byte(secret))
	if err != nil || !bytes.Equal(key.Public(), publicKey) {
		return mask.RoundKey{}, fmt.Errorf("%w: its secret does not match its public key", node.ErrRoundKeyLost)
	}
	return key, nil
}

// eraseKeyFile overwrites, syncs and unlinks a key file. The caller syncs the directory.
func eraseKeyFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		_, err = file.WriteAt(make([]byte, publicRecordSize+secretRecordSize), 0)
		err = errors.Join(err, file.Sync(), file.Close())
	}
	// The file is unlinked even if it cannot be overwritten, as on a full copy-on-write file system.
	return errors.Join(err, os.Remove(path))
}
