package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

var (
	errInjected        = errors.New("injected fault")
	errInjectedCorrupt = errors.Join(errInjected, node.ErrCorrupt)
)

// file is immutable. A plain file has one record. A corrupt record is nil.
type file [][]byte

// diskImage maps names to files. It is immutable. Round keys are the files below keyDirectory.
type diskImage map[string]file

type disk struct {
	image diskImage
	// history holds every earlier image, for rollbacks.
	history []diskImage
	// isDirty is set by each write.
	isDirty bool
	// crashCountdown, if positive, is the number of writes until one ends the process.
	crashCountdown int
	// errorCountdown, if positive, is the number of writes that fail.
	errorCountdown int
}

func newDisk() *disk { return &disk{image: diskImage{}} }

// setFile replaces a file, or removes it if content is nil.
func (d *disk) setFile(name string, content file) {
	d.history, d.image, d.isDirty = append(d.history, d.image), maps.Clone(d.image), true
	d.image[name] = content
	if content == nil {
		delete(d.image, name)
	}
}

func (i diskImage) listNames(prefix string) (names []string) {
	for name := range i {
		if strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (i diskImage) containsBytes(data []byte) bool {
	for _, content := range i {
		if slices.ContainsFunc(content, func(record []byte) bool { return bytes.Contains(record, data) }) {
			return true
		}
	}
	return false
}

// commit is the one path of every write. An interrupted write leaves one of the outcomes or the old content;
// the last outcome is the complete write.
func (p *process) commit(name string, outcomes ...file) error {
	w, d := p.world, p.disk
	if w.now >= w.faultHorizon {
		d.crashCountdown, d.errorCountdown = 0, 0
	}
	d.crashCountdown--
	if d.crashCountdown != 0 && d.errorCountdown == 0 {
		d.setFile(name, outcomes[len(outcomes)-1])
		return nil
	}
	index := w.random.IntN(len(outcomes) + 1)
	if index < len(outcomes) {
		d.setFile(name, outcomes[index])
	}
	w.writeLog(p.name, "write of %s is interrupted, kept: %t", name, index < len(outcomes))
	if d.crashCountdown == 0 {
		directory, _, _ := strings.Cut(name, "/")
		w.statistics["crash at write: "+directory]++
		panic(processExit{})
	}
	d.errorCountdown--
	w.statistics["failed writes"]++
	if p.role == relayRole {
		w.addDisturbance(p.host, storageFailed, w.now, w.now+p.checkpointInterval+time.Second)
	}
	return fmt.Errorf("write %s: %w", name, errInjected)
}

// store implements node.Store.
type store struct{ *process }

func (s store) Read(name string) ([]byte, error) { return s.readRecord(name, 0) }

func (p *process) readRecord(name string, position int64) ([]byte, error) {
	content, found := p.disk.image[name]
	if !found {
		return nil, fs.ErrNotExist
	}
	if content[position] == nil {
		return nil, errInjectedCorrupt
	}
	return bytes.Clone(content[position]), nil
}

func (s store) Write(name string, data []byte) error {
	s.observeWrite(name, data)
	return s.commit(name, file{bytes.Clone(data)})
}

func (s store) Remove(name string) error {
	s.recordTrace("remove", name)
	return s.commit(name, nil)
}

func (s store) List(directory string) ([]string, error) {
	names := s.disk.image.listNames(directory + "/")
	for index := range names {
		names[index] = names[index][len(directory)+1:]
	}
	return names, nil
}

func (s store) OpenLog(name string, visit func(int64, []byte)) (node.Log, error) {
	content, found := s.disk.image[name]
	if index := slices.IndexFunc(content, func(record []byte) bool { return record == nil }); index >= 0 || !found {
		content = append(file{}, content[:max(index, 0)]...)
		if err := s.commit(name, content); err != nil {
			return nil, err
		}
	}
	for position, record := range content {
		visit(int64(position), record)
	}
	return &recordLog{process: s.process, fileName: name}, nil
}

// recordLog implements node.Log.
type recordLog struct {
	*process
	fileName string
	isClosed bool
}

func (l *recordLog) Append(records [][]byte) (positions []int64, err error) {
	if l.isClosed {
		return nil, fs.ErrClosed
	}
	content := l.disk.image[l.fileName]
	var outcomes []file
	for _, record := range records {
		positions, content = append(positions, int64(len(content))), append(slices.Clip(content), bytes.Clone(record))
		outcomes = append(outcomes, content)
	}
	return positions, l.commit(l.fileName, outcomes...)
}

func (l *recordLog) Read(position int64, _ *[]byte) ([]byte, error) {
	if l.isClosed {
		return nil, fs.ErrClosed
	}
	return l.readRecord(l.fileName, position)
}

func (l *recordLog) Close() error {
	l.isClosed = true
	return nil
}
