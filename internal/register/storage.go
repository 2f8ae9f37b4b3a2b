package register

import (
	"bytes"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Directories of the store. Each holds at most one file per register.
const (
	replicaDirectory = "registers"
	pageDirectory    = "register-pages"
)

// storedReplica is the content of a file in replicaDirectory.
type storedReplica struct {
	Promise   protocol.RegisterBallot  `cbor:"promise"`
	Accepted  protocol.RegisterVersion `cbor:"accepted"`
	Joins     protocol.RegisterJoins   `cbor:"joins,omitzero"`
	HasJoined bool                     `cbor:"has_joined"`
	Head      []byte                   `cbor:"head"`
	Pages     protocol.PagePosition    `cbor:"pages"`
	Tail      []byte                   `cbor:"tail"`
}

// files describes what the store holds of a register.
type files struct {
	// pageLog is nil until a page is needed. Each record is the digest of the preceding page followed by a page's data.
	pageLog     node.Log
	storedPages map[codec.Digest]bool
}

// openPageLog returns the log's records by the digest of their page.
func (r *Register) openPageLog() map[codec.Digest][]byte {
	const digestSize = len(codec.Digest{})
	records := map[codec.Digest][]byte{}
	r.files.storedPages = map[codec.Digest]bool{}
	var err error
	r.files.pageLog, err = r.env.Store.OpenLog(pageDirectory+"/"+r.Name, func(_ int64, record []byte) {
		digest := newPage(codec.Digest(record), record[digestSize:]).digest
		records[digest] = bytes.Clone(record)
		r.files.storedPages[digest] = true
	})
	r.env.ExitOnError(err)
	return records
}

// loadReplica returns an empty replica if a file is missing or corrupt.
func (r *Register) loadReplica() replica {
	var stored storedReplica
	if !r.env.LoadOrExit(replicaDirectory+"/"+r.Name, &stored) {
		return replica{}
	}
	value := Value{Head: stored.Head, pages: make([]page, stored.Pages.Count), tail: stored.Tail}
	if len(value.pages) > 0 {
		records := r.openPageLog()
		digest := stored.Pages.Digest
		for index := range slices.Backward(value.pages) {
			record := records[digest]
			if record == nil {
				r.env.Logger.Error("ignoring a register whose page is missing", "register", r.Name, "page", index)
				return replica{}
			}
			value.pages[index] = page{record[len(digest):], digest}
			digest = codec.Digest(record)
		}
	}
	return replica{stored.Promise, stored.Accepted, value, stored.Joins, stored.HasJoined}
}

// deferUntilStored reports whether the replica has changes that are not durable, and if so calls done once they are, or
// once the register is deleted.
func (r *Register) deferUntilStored(done func(isStored bool)) bool {
	if r.storedChangeCount == r.changeCount {
		return false
	}
	r.storeWaiters = append(r.storeWaiters, done)
	if !r.isStoring {
		r.isStoring = true
		r.env.Go(r.storeReplica)
	}
	return true
}

// storeReplica writes only the latest state, so a slow disk delays the answers but lets no work accumulate.
func (r *Register) storeReplica() {
	waiters, isStored := r.writeLatestReplica()
	for _, done := range waiters {
		done(isStored)
	}
}

// writeLatestReplica returns the callbacks that were waiting for the state that it has written.
func (r *Register) writeLatestReplica() (_ []func(bool), isStored bool) {
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	r.mutex.Lock()
	latest := r.replica
	changeCount := r.changeCount
	waiters := r.storeWaiters
	isDeleted := r.isDeleted
	isChanged := r.storedChangeCount != r.changeCount
	r.storeWaiters = nil
	r.mutex.Unlock()
	if isDeleted {
		return waiters, false
	}
	if value := latest.value; isChanged {
		r.writePages(value)
		r.env.SaveOrExit(replicaDirectory+"/"+r.Name, storedReplica{latest.promise, latest.accepted, latest.joins, latest.hasJoined, value.Head, value.getEnd(), value.tail})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.storedChangeCount = changeCount
	r.isStoring = len(r.storeWaiters) > 0
	if r.isStoring {
		r.env.Go(r.storeReplica)
	}
	return waiters, true
}

// writePages precedes the write of the file that refers to the pages. After a crash in between they are unreferenced.
func (r *Register) writePages(value Value) {
	if len(value.pages) > 0 && r.files.pageLog == nil {
		r.openPageLog()
	}
	first := len(value.pages)
	for first > 0 && !r.files.storedPages[value.pages[first-1].digest] {
		first--
	}
	var records [][]byte
	for index := first; index < len(value.pages); index++ {
		previous := value.getPosition(index).Digest
		records = append(records, slices.Concat(previous[:], value.pages[index].data))
		r.files.storedPages[value.pages[index].digest] = true
	}
	if len(records) > 0 {
		_, err := r.files.pageLog.Append(records)
		r.env.ExitOnError(err)
	}
}

// Close stops this node's replica, and keeps its files for a later Open. A running update ends with its attempt, whose
// change may be executing right now.
func (r *Register) Close() {
	r.mutex.Lock()
	r.isDeleted = true
	r.endDeletedUpdate()
	r.mutex.Unlock()
	r.fileMutex.Lock()
	defer r.fileMutex.Unlock()
	if r.files.pageLog != nil {
		r.env.ExitOnError(r.files.pageLog.Close())
		r.files.pageLog = nil
	}
}

// Delete is Close, and also removes the files.
func (r *Register) Delete() {
	r.Close()
	for _, directory := range ListDirectories() {
		r.env.DeleteOrExit(directory + "/" + r.Name)
	}
}

func (r *Register) endDeletedUpdate() {
	if r.isDeleted && !r.isAttempting && r.change != nil {
		done := r.takeUpdate()
		r.env.Go(func() { done(Value{}, ErrDeleted) })
	}
}

// ListDirectories returns the directories of the store in which each file has the name of its register.
func ListDirectories() []string { return []string{replicaDirectory, pageDirectory} }
