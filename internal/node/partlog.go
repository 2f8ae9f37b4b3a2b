package node

import (
	"bytes"
	"errors"

	"github.com/kalvane/kalcount/internal/protocol"
)

// ImportPartLog appends the records of the log that openSource opens to the part log with the given times.
func ImportPartLog(keys RoundKeys, times protocol.Times, openSource func(visit func(int64, []byte)) (Log, error)) error {
	var records [][]byte
	source, err := openSource(func(_ int64, record []byte) { records = append(records, bytes.Clone(record)) })
	if err == nil {
		err = source.Close()
	}
	if err != nil {
		return err
	}
	destination, err := keys.OpenPartLog(times, func(int64, []byte) {})
	if err != nil {
		return err
	}
	_, err = destination.Append(records)
	return errors.Join(err, destination.Close())
}
