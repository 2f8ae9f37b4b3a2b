package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
)

// Writer appends lines to a record file without buffering. It is safe for concurrent use.
type Writer struct {
	mutex sync.Mutex
	file  *os.File
	err   error
}

// OpenWriter opens the record file at path for appending.
func OpenWriter(path string) (*Writer, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	return &Writer{file: file}, nil
}

// Append writes line. Close returns the first error.
func (w *Writer) Append(line Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.err == nil {
		w.err = json.NewEncoder(w.file).Encode(line)
	}
}

// AppendFailure writes a Failure of promise.
func (w *Writer) AppendFailure(promise, format string, arguments ...any) {
	w.Append(Record{Failures: []Failure{{Promise: promise, Detail: fmt.Sprintf(format, arguments...)}}})
}

// ReadRecord returns what the file holds, including the lines of earlier processes.
func (w *Writer) ReadRecord() (*Record, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	content := &Record{}
	return content, content.readFile(w.file.Name())
}

// Close closes the file, and returns an error if any line was not written.
func (w *Writer) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return errors.Join(w.err, w.file.Close())
}

// ReadFiles merges record files, of which one must hold the Setup.
func ReadFiles(paths ...string) (*Record, error) {
	merged := &Record{}
	for _, path := range paths {
		if err := merged.readFile(path); err != nil {
			return nil, err
		}
	}
	if merged.Setup == nil {
		return nil, fmt.Errorf("no setup line in %q", paths)
	}
	return merged, nil
}

func (r *Record) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decoder := json.NewDecoder(file)
	decoder.DisallowUnknownFields()
	for entryNumber := 1; ; entryNumber++ {
		var line Record
		if err := decoder.Decode(&line); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("%s: entry %d: %w", path, entryNumber, err)
		}
		if line.Setup != nil {
			r.Setup = line.Setup
		}
		r.Ticks = append(r.Ticks, line.Ticks...)
		r.Acknowledgments = append(r.Acknowledgments, line.Acknowledgments...)
		r.RecordedSources = append(r.RecordedSources, line.RecordedSources...)
		r.SourceEnds = append(r.SourceEnds, line.SourceEnds...)
		r.Healths = append(r.Healths, line.Healths...)
		r.Batches = append(r.Batches, line.Batches...)
		r.Faults = append(r.Faults, line.Faults...)
		r.Listings = append(r.Listings, line.Listings...)
		r.Results = append(r.Results, line.Results...)
		r.Misses = append(r.Misses, line.Misses...)
		r.Statuses = append(r.Statuses, line.Statuses...)
		r.Statements = append(r.Statements, line.Statements...)
		r.Commands = append(r.Commands, line.Commands...)
		r.KeyScans = append(r.KeyScans, line.KeyScans...)
		r.Approvals = append(r.Approvals, line.Approvals...)
		r.Audits = append(r.Audits, line.Audits...)
		r.Sightings = append(r.Sightings, line.Sightings...)
		r.Failures = append(r.Failures, line.Failures...)
	}
}
