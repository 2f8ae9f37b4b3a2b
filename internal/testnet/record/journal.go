package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
)

// Journal is a file with one line per fragment of a host's record. A host that restarts continues from it, so that a
// power loss hides nothing that its nodes had served or confirmed.
type Journal struct {
	file *os.File
	run  codec.Digest
}

// Fragment is what a host has observed since its previous fragment.
type Fragment struct {
	// Run is the digest of the workload and the placement.
	Run  codec.Digest
	Time time.Time
	Observations
	// Faults is complete, and Rounds maps the index of a round to its outcome, without the result.
	Faults []FaultSpan
	Rounds map[int]Round `json:",omitempty"`
}

// OpenJournal returns the earlier fragments of run if isResumed is set, and otherwise deletes them. It skips torn lines.
func OpenJournal(path string, run codec.Digest, isResumed bool) (_ *Journal, fragments []Fragment, _ error) {
	flags := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if isResumed {
		data, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		for line := range bytes.Lines(data) {
			if fragment := (Fragment{}); json.Unmarshal(line, &fragment) == nil && fragment.Run == run {
				fragments = append(fragments, fragment)
			}
		}
	} else {
		flags |= os.O_TRUNC
	}
	file, err := os.OpenFile(path, flags, 0o644)
	return &Journal{file, run}, fragments, err
}

// Append durably writes fragment. The newline comes first, and so ends a torn line.
func (j *Journal) Append(fragment *Fragment) error {
	fragment.Run = j.run
	data, err := json.Marshal(fragment)
	if err != nil {
		return err
	}
	_, err = j.file.Write(append([]byte{'\n'}, data...))
	return errors.Join(err, j.file.Sync())
}

// Close closes the file.
func (j *Journal) Close() error { return j.file.Close() }
