package node

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// minStorageTimeout keeps a slow disk from counting as stalled under a short schedule.
const minStorageTimeout = 5 * time.Second

// MonitoredStore is a Store that knows how long its running writes have taken. A hung volume returns no error.
type MonitoredStore struct {
	Store
	runtime Runtime
	timeout atomic.Int64
	latency atomic.Int64

	mutex sync.Mutex
	// writeStarts holds the uptime at which each running write began, oldest first, and lastWriteStart that of the latest.
	writeStarts    []time.Duration
	lastWriteStart time.Duration
}

// NewMonitoredStore measures the writes of store by the uptime of runtime.
func NewMonitoredStore(store Store, runtime Runtime) *MonitoredStore {
	return &MonitoredStore{Store: store, runtime: runtime}
}

// SetTimeout sets how long a write may take. It is stored, because a stalled write can hold the mutex of its source.
func (s *MonitoredStore) SetTimeout(timeout time.Duration) { s.timeout.Store(int64(timeout)) }

// FindStall returns how long a write has been running, and whether that exceeds its timeout. It takes no lock that
// a write may hold.
func (s *MonitoredStore) FindStall() (_ time.Duration, isStalled bool) {
	duration, _ := s.GetDurations()
	return duration.Round(time.Second), s.isStall(duration)
}

func (s *MonitoredStore) isStall(duration time.Duration) bool {
	return duration >= max(time.Duration(s.timeout.Load()), minStorageTimeout)
}

// BeginWrite returns the function that ends the write.
func (s *MonitoredStore) BeginWrite() (endWrite func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	start := s.runtime.GetUptime()
	s.writeStarts = append(s.writeStarts, start)
	s.lastWriteStart = start
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		index := slices.Index(s.writeStarts, start)
		s.writeStarts = slices.Delete(s.writeStarts, index, index+1)
	}
}

// GetLatency returns the duration of the latest Write that has not stalled. The other operations have fewer fsyncs, or none.
func (s *MonitoredStore) GetLatency() time.Duration { return time.Duration(s.latency.Load()) }

// GetDurations returns how long the oldest running write has taken or, if none is running, how long ago the latest began.
func (s *MonitoredStore) GetDurations() (writeDuration, idleDuration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.writeStarts) > 0 {
		return s.runtime.GetUptime() - s.writeStarts[0], 0
	}
	return 0, s.runtime.GetUptime() - s.lastWriteStart
}

// Write implements Store.
func (s *MonitoredStore) Write(name string, data []byte) error {
	defer s.BeginWrite()()
	start := s.runtime.GetUptime()
	err := s.Store.Write(name, data)
	if duration := s.runtime.GetUptime() - start; !s.isStall(duration) {
		s.latency.Store(int64(duration))
	}
	return err
}

// Update implements Store.
func (s *MonitoredStore) Update(name string, data []byte, capacity int) error {
	defer s.BeginWrite()()
	return s.Store.Update(name, data, capacity)
}

// Overwrite implements Store.
func (s *MonitoredStore) Overwrite(name string, data []byte) error {
	defer s.BeginWrite()()
	return s.Store.Overwrite(name, data)
}

// Remove implements Store.
func (s *MonitoredStore) Remove(name string) error {
	defer s.BeginWrite()()
	return s.Store.Remove(name)
}

// OpenLog implements Store.
func (s *MonitoredStore) OpenLog(name string, visit func(position int64, record []byte)) (Log, error) {
	return s.MonitorLog(func() (Log, error) { return s.Store.OpenLog(name, visit) })
}

// MonitorLog measures openLog, and the appends to the log that it returns.
func (s *MonitoredStore) MonitorLog(openLog func() (Log, error)) (Log, error) {
	defer s.BeginWrite()()
	log, err := openLog()
	if err != nil {
		return nil, err
	}
	return monitoredLog{log, s}, nil
}

type monitoredLog struct {
	Log
	store *MonitoredStore
}

// Append implements Log.
func (l monitoredLog) Append(records [][]byte) ([]int64, error) {
	defer l.store.BeginWrite()()
	return l.Log.Append(records)
}
