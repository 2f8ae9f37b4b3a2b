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
	"github.com/kalvane/kalcount/internal/node/nodetest"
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
	// Until armedUntil, crashCountdown is the number of writes until one ends the process, and errorCountdown the
	// number of writes that fail.
	crashCountdown, errorCountdown int
	armedUntil                     time.Duration
}

func newDisk() *disk { return &disk{image: diskImage{}, armedUntil: -never} }

// setFile replaces a file, or removes it if content is nil.
func (d *disk) setFile(name string, content file) {
	d.history = append(d.history, d.image)
	d.image = maps.Clone(d.image)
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

// commit is the one path of every write. An interrupted write leaves one of the outcomes or the old content;
// the last outcome is the complete write.
func (p *process) commit(name string, outcomes ...file) error {
	s := p.simulator
	d := p.disk
	if s.now >= d.armedUntil {
		d.crashCountdown, d.errorCountdown = 0, 0
	}
	d.crashCountdown--
	isInterrupted := d.crashCountdown == 0 || d.errorCountdown > 0
	index := len(outcomes) - 1
	if isInterrupted {
		index = s.random.IntN(len(outcomes) + 1)
	}
	if index < len(outcomes) {
		d.setFile(name, outcomes[index])
		p.observeWrite(name, outcomes[index])
	}
	if !isInterrupted {
		return nil
	}
	s.writeLog(p.name, "write of %s is interrupted, kept: %t", name, index < len(outcomes))
	if d.crashCountdown == 0 {
		directory, _, _ := strings.Cut(name, "/")
		s.statistics["crash at write: "+directory]++
		panic(processExit{})
	}
	d.errorCountdown--
	s.statistics["failed writes"]++
	if p.role == relayRole {
		p.addInterval(stateLost, s.now, s.now)
	}
	return fmt.Errorf("write %s: %w", name, errInjected)
}

// store implements node.Store.
type store struct{ *process }

func (s store) Read(name string) ([]byte, error) { return s.readRecord(name, 0) }

func (s store) ReadPart(name string, offset, maxSize int) ([]byte, int, error) {
	data, err := s.Read(name)
	return nodetest.SelectPart(data, offset, maxSize), len(data), err
}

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
	return s.commit(name, file{append([]byte{}, data...)})
}

func (s store) Update(name string, data []byte, _ int) error { return s.Write(name, data) }

func (s store) Overwrite(name string, data []byte) error {
	return s.commit(name, file{nil}, file{append([]byte{}, data...)})
}

func (s store) Remove(name string) error {
	if s.simulator.defects.skipsErasure && strings.HasPrefix(name, keyDirectory) {
		return nil
	}
	return s.commit(name, nil)
}

func (s store) List(directory string) ([]string, error) {
	prefix := directory + "/"
	names := s.disk.image.listNames(prefix)
	for index := range names {
		names[index] = names[index][len(prefix):]
	}
	return names, nil
}

func (s store) OpenLog(name string, visit func(int64, []byte)) (node.Log, error) {
	content, found := s.disk.image[name]
	if index := slices.IndexFunc(content, func(record []byte) bool { return record == nil }); index >= 0 || !found {
		content = append(file{}, content[:max(index, 0)]...)
		if found && strings.HasPrefix(name, partLogDirectory) {
			content = append(content, node.PartLogCorruptionRecord)
		}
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
		positions = append(positions, int64(len(content)))
		content = append(slices.Clip(content), bytes.Clone(record))
		outcomes = append(outcomes, content)
	}
	if len(outcomes) == 0 {
		return nil, nil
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
