package probe

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	scanInterval = 2 * time.Second
	// minPooledMultiple keeps every count above the small integers that files have for other reasons.
	minPooledMultiple = 1 << 16
)

var (
	eventAddress = regexp.MustCompile(regexp.QuoteMeta(record.AddressPrefix) + `\d+\.[1-9]`)
	// scientificNumber is the form in which metrics and logs print a large float64.
	scientificNumber = regexp.MustCompile(`^\d\.\d+e\+1\d$`)
)

// Scanner searches the files below Directory while the nodes run, so that it also reads those that exist only during a round.
type Scanner struct {
	Directory string
	// RecordFile is the only file that may hold events.
	RecordFile string
	Writer     *record.Writer

	modificationTimes map[string]time.Time
	isRecorded        map[int64]bool
}

// Run records each file with a client's address, and each number that may be a pooled count, until ctx ends.
func (s *Scanner) Run(ctx context.Context) {
	s.modificationTimes = map[string]time.Time{}
	s.isRecorded = map[int64]bool{}
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-time.After(scanInterval):
		}
		// Nodes and faults delete files during the walk, so it ignores every error.
		_ = filepath.WalkDir(s.Directory, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && path != s.RecordFile {
				s.scanFile(path)
			}
			return nil
		})
	}
}

func (s *Scanner) scanFile(path string) {
	info, err := os.Stat(path)
	if err != nil || info.ModTime().Equal(s.modificationTimes[path]) {
		return
	}
	s.modificationTimes[path] = info.ModTime()
	content, _ := os.ReadFile(path)
	if strings.HasSuffix(path, ".gz") {
		if reader, err := gzip.NewReader(bytes.NewReader(content)); err == nil {
			content, _ = io.ReadAll(reader) // An archive that is still being written is read again.
		}
	}
	content = removeSectorChecksums(content)
	if bytes.Contains(content, []byte(record.ClientAddress)) || eventAddress.Match(content) {
		s.Writer.AppendFailure("no-raw-events", "%s holds a client's address", path)
	}
	for _, multiple := range listPooledMultiples(content) {
		if !s.isRecorded[multiple] {
			s.isRecorded[multiple] = true
			s.Writer.Append(record.Record{Sightings: []record.Sighting{{File: path, Multiple: multiple}}})
		}
	}
}

// listPooledMultiples reads content as decimal and scientific numbers and, at every offset, as a word of either byte order.
func listPooledMultiples(content []byte) (multiples []int64) {
	addNumber := func(value uint64) {
		multiple := (value + maxNoise) / record.PooledUnit
		if multiple >= minPooledMultiple && value < maxCount && (value+maxNoise)%record.PooledUnit <= 2*maxNoise {
			multiples = append(multiples, int64(multiple))
		}
	}
	for digits := range bytes.FieldsFuncSeq(content, func(character rune) bool { return character < '0' || character > '9' }) {
		value, _ := strconv.ParseUint(string(digits), 10, 64) // An overflow exceeds maxCount.
		addNumber(value)
	}
	for text := range bytes.FieldsFuncSeq(content, func(character rune) bool { return !strings.ContainsRune("0123456789.e+", character) }) {
		if len(text) > len("1.0e+10") && scientificNumber.Match(text) {
			value, _ := strconv.ParseFloat(string(text), 64) // The pattern admits only valid numbers.
			addNumber(uint64(min(value, maxCount)))
		}
	}
	for offset := 0; offset+wordSize <= len(content); offset++ {
		addNumber(binary.LittleEndian.Uint64(content[offset:]))
		addNumber(binary.BigEndian.Uint64(content[offset:]))
	}
	return multiples
}
