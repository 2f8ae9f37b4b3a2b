package keeper

import (
	"slices"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// findPartLogTimes reports whether a round has a key here or may get one: its chains span the revisions. A log is kept
// until the round is closed, which keeps the deletion of a large file out of the time between vote and result.
func (k *Keeper) findPartLogTimes(id protocol.RoundID) (_ protocol.Times, needsLog bool) {
	keys := k.listKeys()
	if index := slices.IndexFunc(keys, func(key heldKey) bool { return key.Times.ID == id }); index >= 0 {
		return keys[index].Times, true
	}
	if entry := k.ledger.Get(id); entry != nil && !entry.IsClosed() && !k.hasPassed(entry.Times.GetExpiryTime()) {
		return entry.Times, true
	}
	return protocol.Times{}, false
}

func (k *Keeper) needsPartLog(id protocol.RoundID) bool {
	_, needsLog := k.findPartLogTimes(id)
	return needsLog
}

func (k *Keeper) searchPartLogs(id protocol.RoundID) *partLog {
	if index := slices.IndexFunc(k.partLogs, func(log *partLog) bool { return log.times.ID == id }); index >= 0 {
		return k.partLogs[index]
	}
	return nil
}

// findPartLog returns the log of a round if it is open, and otherwise nil.
func (k *Keeper) findPartLog(id protocol.RoundID) *partLog {
	k.partLogMutex.Lock()
	defer k.partLogMutex.Unlock()
	return k.searchPartLogs(id)
}

// openPartLog returns the log of a round, or nil if the round needs none.
func (k *Keeper) openPartLog(id protocol.RoundID) *partLog {
	k.partLogMutex.Lock()
	defer k.partLogMutex.Unlock()
	log := k.searchPartLogs(id)
	if log != nil {
		return log
	}
	if times, needsLog := k.choosePartLogFile(id); needsLog {
		log = newPartLog(k.env, k.keys, times)
		k.partLogs = append(k.partLogs, log)
	}
	return log
}

// choosePartLogFile is findPartLogTimes, but prefers the times of the round's first existing file.
func (k *Keeper) choosePartLogFile(id protocol.RoundID) (_ protocol.Times, needsLog bool) {
	times, needsLog := k.findPartLogTimes(id)
	if needsLog {
		for _, stored := range k.listPartLogFiles() {
			if stored.ID == id {
				return stored, true
			}
		}
	}
	return times, needsLog
}

func (k *Keeper) listPartLogFiles() []protocol.Times {
	files, err := k.keys.ListPartLogs()
	k.env.ExitOnError(err)
	return files
}

// closeUnusedPartLogs deletes the logs that no round needs.
func (k *Keeper) closeUnusedPartLogs() {
	k.partLogMutex.Lock()
	defer k.partLogMutex.Unlock()
	count := len(k.partLogs)
	k.partLogs = slices.DeleteFunc(k.partLogs, func(log *partLog) bool {
		if k.needsPartLog(log.times.ID) {
			return false
		}
		log.close()
		return true
	})
	if len(k.partLogs) < count {
		k.deleteOrphanedPartLogs()
	}
}

// deleteOrphanedPartLogs deletes the files that are neither open nor needed.
func (k *Keeper) deleteOrphanedPartLogs() {
	for _, times := range k.listPartLogFiles() {
		if k.searchPartLogs(times.ID) == nil && !k.needsPartLog(times.ID) {
			k.env.ExitOnError(k.keys.RemovePartLog(times))
		}
	}
}

// restorePartLogs leaves one file per round that needs a log. It imports the further ones that result from merging two round
// key directories.
func (k *Keeper) restorePartLogs() {
	k.deleteOrphanedPartLogs()
	for _, times := range k.listPartLogFiles() {
		if first, needsLog := k.choosePartLogFile(times.ID); needsLog && first != times {
			openSource := func(visit func(int64, []byte)) (node.Log, error) { return k.keys.OpenPartLog(times, visit) }
			k.env.ExitOnError(node.ImportPartLog(k.keys, first, openSource))
			k.env.ExitOnError(k.keys.RemovePartLog(times))
		}
	}
}
