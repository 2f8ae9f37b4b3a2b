package failpoint

import (
	"io/fs"
	"syscall"

	"github.com/kalvane/kalcount/internal/node"
)

// WrapStore returns a store whose writes fail as the conditions say.
func (i *Injector) WrapStore(inner node.Store) node.Store { return &store{inner, i} }

// applyWrite calls write unless the disk is full. With a failing fsync the data is written and the caller gets an
// error, which is the case in which it cannot know what the disk holds.
func (i *Injector) applyWrite(name string, needsSpace bool, write func() error) error {
	conditions := i.conditions.Load()
	if conditions.IsDiskFull && needsSpace {
		return &fs.PathError{Op: "write", Path: name, Err: syscall.ENOSPC}
	}
	if err := write(); err != nil || !conditions.IsFsyncFailing {
		return err
	}
	return &fs.PathError{Op: "sync", Path: name, Err: syscall.EIO}
}

type store struct {
	node.Store
	injector *Injector
}

func (s *store) Write(name string, data []byte) error {
	return s.injector.applyWrite(name, true, func() error { return s.Store.Write(name, data) })
}

// Update assumes the worst case, in which only a relay's consents have their blocks.
func (s *store) Update(name string, data []byte, capacity int) error {
	return s.injector.applyWrite(name, name != "consents", func() error { return s.Store.Update(name, data, capacity) })
}

func (s *store) Overwrite(name string, data []byte) error {
	return s.injector.applyWrite(name, false, func() error { return s.Store.Overwrite(name, data) })
}

func (s *store) Remove(name string) error {
	return s.injector.applyWrite(name, false, func() error { return s.Store.Remove(name) })
}

func (s *store) OpenLog(name string, visit func(position int64, record []byte)) (node.Log, error) {
	inner, err := s.Store.OpenLog(name, visit)
	if err != nil {
		return nil, err
	}
	return &log{inner, name, s.injector}, nil
}

type log struct {
	node.Log
	name     string
	injector *Injector
}

func (l *log) Append(records [][]byte) (positions []int64, err error) {
	err = l.injector.applyWrite(l.name, true, func() (err error) {
		positions, err = l.Log.Append(records)
		return err
	})
	return positions, err
}
