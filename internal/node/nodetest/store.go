// Package nodetest provides in-memory implementations of the interfaces of package node.
package nodetest

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/kalvane/kalcount/internal/node"
)

// Store is a node.Store in which every write succeeds.
type Store struct {
	mutex sync.Mutex
	// files holds the records of each log. A plain file is a single record.
	files map[string][][]byte
}

// NewStore returns an empty store.
func NewStore() *Store { return &Store{files: map[string][][]byte{}} }

// Clone returns an independent copy, as a backup would.
func (s *Store) Clone() *Store {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clone := NewStore()
	for name, records := range s.files {
		clone.files[name] = slices.Clone(records)
	}
	return clone
}

// Contains reports whether any file or log record contains data.
func (s *Store) Contains(data []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, records := range s.files {
		if slices.ContainsFunc(records, func(record []byte) bool { return bytes.Contains(record, data) }) {
			return true
		}
	}
	return false
}

// Read implements node.Store.
func (s *Store) Read(name string) ([]byte, error) { return s.readRecord(name, 0) }

// ReadPart implements node.Store.
func (s *Store) ReadPart(name string, offset, maxSize int) ([]byte, int, error) {
	data, err := s.Read(name)
	return SelectPart(data, offset, maxSize), len(data), err
}

// SelectPart returns a copy of up to maxSize bytes of data, from offset on.
func SelectPart(data []byte, offset, maxSize int) []byte {
	return bytes.Clone(data[min(offset, len(data)):min(offset+maxSize, len(data))])
}

func (s *Store) readRecord(name string, position int64) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if position >= int64(len(s.files[name])) {
		return nil, fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	return bytes.Clone(s.files[name][position]), nil
}

// Write implements node.Store.
func (s *Store) Write(name string, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files[name] = [][]byte{bytes.Clone(data)}
	return nil
}

// Update implements node.Store.
func (s *Store) Update(name string, data []byte, _ int) error { return s.Write(name, data) }

// Overwrite implements node.Store.
func (s *Store) Overwrite(name string, data []byte) error {
	previous, err := s.Read(name)
	if err != nil {
		return err
	}
	if len(previous) != len(data) {
		return fmt.Errorf("%s has %d bytes, expected %d", name, len(previous), len(data))
	}
	return s.Write(name, data)
}

// Remove implements node.Store.
func (s *Store) Remove(name string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.files, name)
	return nil
}

// List implements node.Store.
func (s *Store) List(directory string) (names []string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, path := range slices.Sorted(maps.Keys(s.files)) {
		if name, isInside := strings.CutPrefix(path, directory+"/"); isInside {
			names = append(names, name)
		}
	}
	return names, nil
}

// OpenLog implements node.Store. A position is the index of a record.
func (s *Store) OpenLog(name string, visit func(position int64, record []byte)) (node.Log, error) {
	s.mutex.Lock()
	records := s.files[name]
	s.files[name] = records
	s.mutex.Unlock()
	for index, record := range records {
		visit(int64(index), bytes.Clone(record))
	}
	return &log{store: s, name: name}, nil
}

type log struct {
	store *Store
	name  string

	mutex    sync.Mutex
	isClosed bool
}

func (l *log) Append(records [][]byte) (positions []int64, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil, fs.ErrClosed
	}
	l.store.mutex.Lock()
	defer l.store.mutex.Unlock()
	for _, record := range records {
		positions = append(positions, int64(len(l.store.files[l.name])))
		l.store.files[l.name] = append(l.store.files[l.name], bytes.Clone(record))
	}
	return positions, nil
}

func (l *log) Read(position int64, _ *[]byte) ([]byte, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isClosed {
		return nil, fs.ErrClosed
	}
	return l.store.readRecord(l.name, position)
}

func (l *log) Close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isClosed = true
	return nil
}
