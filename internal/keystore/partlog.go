package keystore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// maxOpenLogCount bounds the file descriptors of the part logs. Rounds without enough reports stay open until their expiry.
const maxOpenLogCount = 2 * node.MaxActiveRoundCount

// partLog is a node.Log whose file is closed while maxOpenLogCount others have been opened since.
type partLog struct {
	keys *RoundKeys
	name string

	mutex sync.Mutex
	// log is nil while the file is closed. Its next use opens it again, unless isClosed is set.
	log      node.Log
	isClosed bool
	size     logSize
}

// logSize holds the number of records in a log and their total length.
type logSize struct{ recordCount, byteCount int }

func (s *logSize) addRecord(record []byte) {
	s.recordCount, s.byteCount = s.recordCount+1, s.byteCount+len(record)
}

// OpenPartLog implements node.RoundKeys.
func (k *RoundKeys) OpenPartLog(times protocol.Times, visit func(position int64, record []byte)) (_ node.Log, err error) {
	p := &partLog{keys: k, name: formatPartLogName(times)}
	p.log, err = k.store.OpenLog(p.name, func(position int64, record []byte) {
		p.size.addRecord(record)
		visit(position, record)
	})
	if err != nil {
		return nil, err
	}
	k.recordOpenLog(p)
	return p, nil
}

// recordOpenLog closes the file that has been open for longest if there are too many. The caller holds no log's mutex.
func (k *RoundKeys) recordOpenLog(opened *partLog) {
	k.logMutex.Lock()
	defer k.logMutex.Unlock()
	k.openLogs = append(k.openLogs, opened)
	if len(k.openLogs) <= maxOpenLogCount {
		return
	}
	oldest := k.openLogs[0]
	k.openLogs = k.openLogs[1:]
	oldest.mutex.Lock()
	defer oldest.mutex.Unlock()
	_ = oldest.closeFile() // Every append has been synced.
}

func (p *partLog) closeFile() (err error) {
	if p.log != nil {
		err = p.log.Close()
		p.log = nil
	}
	return err
}

// reopenFile fails if the file has lost records, since the caller's positions would then name others.
func (p *partLog) reopenFile() (err error) {
	if p.isClosed {
		return fmt.Errorf("part log %s: %w", p.name, fs.ErrClosed)
	}
	var size logSize
	if p.log, err = p.keys.store.OpenLog(p.name, func(_ int64, record []byte) { size.addRecord(record) }); err == nil && size != p.size {
		return errors.Join(fmt.Errorf("%w: part log %s has changed while its file was closed", node.ErrCorrupt, p.name), p.closeFile())
	}
	return err
}

// withFile calls operation with the mutex held and the file open.
func (p *partLog) withFile(operation func() error) error {
	p.mutex.Lock()
	if p.log == nil {
		if err := p.reopenFile(); err != nil {
			p.mutex.Unlock()
			return err
		}
		defer p.keys.recordOpenLog(p)
	}
	defer p.mutex.Unlock()
	return operation()
}

// Append implements node.Log.
func (p *partLog) Append(records [][]byte) (positions []int64, err error) {
	err = p.withFile(func() error {
		if positions, err = p.log.Append(records); err == nil {
			for _, record := range records {
				p.size.addRecord(record)
			}
		}
		return err
	})
	return positions, err
}

// Read implements node.Log.
func (p *partLog) Read(position int64, buffer *[]byte) (record []byte, err error) {
	err = p.withFile(func() error {
		record, err = p.log.Read(position, buffer)
		return err
	})
	return record, err
}

// Close implements node.Log.
func (p *partLog) Close() error {
	p.keys.logMutex.Lock()
	p.keys.openLogs = slices.DeleteFunc(p.keys.openLogs, func(other *partLog) bool { return other == p })
	p.keys.logMutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	return p.closeFile()
}
