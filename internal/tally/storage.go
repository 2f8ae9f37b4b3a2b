package tally

import (
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// monitoredStore is a node.Store that knows how long its running writes have taken. A hung volume returns no error.
type monitoredStore struct {
	node.Store
	runtime node.Runtime

	mutex sync.Mutex
	// writeStarts holds the uptime at which each running write began, oldest first, and lastWriteStart that of the latest.
	writeStarts    []time.Duration
	lastWriteStart time.Duration
}

// beginWrite returns the function that ends the write.
func (s *monitoredStore) beginWrite() (endWrite func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start := s.runtime.GetUptime()
	s.writeStarts, s.lastWriteStart = append(s.writeStarts, start), start
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		index := slices.Index(s.writeStarts, start)
		s.writeStarts = slices.Delete(s.writeStarts, index, index+1)
	}
}

// getDurations returns how long the oldest running write has taken or, if none is running, how long ago the latest began.
func (s *monitoredStore) getDurations() (writeDuration, idleDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.writeStarts) > 0 {
		return s.runtime.GetUptime() - s.writeStarts[0], 0
	}
	return 0, s.runtime.GetUptime() - s.lastWriteStart
}

// Write implements node.Store.
func (s *monitoredStore) Write(name string, data []byte) error {
	defer s.beginWrite()()
	return s.Store.Write(name, data)
}

// Remove implements node.Store.
func (s *monitoredStore) Remove(name string) error {
	defer s.beginWrite()()
	return s.Store.Remove(name)
}

// OpenLog implements node.Store.
func (s *monitoredStore) OpenLog(name string, visit func(position int64, record []byte)) (node.Log, error) {
	defer s.beginWrite()()
	log, err := s.Store.OpenLog(name, visit)
	if err != nil {
		return nil, err
	}
	return monitoredLog{log, s}, nil
}

type monitoredLog struct {
	node.Log
	store *monitoredStore
}

// Append implements node.Log.
func (l monitoredLog) Append(records [][]byte) ([]int64, error) {
	defer l.store.beginWrite()()
	return l.Log.Append(records)
}
