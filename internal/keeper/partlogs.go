package keeper

import (
	"slices"

	"github.com/kalvane/kalcount/internal/protocol"
)

const partDirectory = "parts"

func formatPartLogName(id protocol.RoundID) string { return partDirectory + "/" + id.String() }

// needsPartLog reports whether a round has a key here or may get one: its chains span the revisions. A log is kept
// until the round is closed, which keeps the deletion of a large file out of the time between vote and result.
func (k *Keeper) needsPartLog(id protocol.RoundID) bool {
	entry := k.ledger.Get(id)
	return k.hasKeyForRound(id) || entry != nil && !entry.IsClosed() && !k.hasPassed(entry.Times.GetExpiryTime())
}

func (k *Keeper) searchPartLogs(id protocol.RoundID) *partLog {
	if index := slices.IndexFunc(k.partLogs, func(log *partLog) bool { return log.id == id }); index >= 0 {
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
	if log == nil && k.needsPartLog(id) {
		log = newPartLog(k.env, id)
		k.partLogs = append(k.partLogs, log)
	}
	return log
}

// closeUnusedPartLogs deletes the logs that no round needs.
func (k *Keeper) closeUnusedPartLogs() {
	k.partLogMutex.Lock()
	defer k.partLogMutex.Unlock()
	count := len(k.partLogs)
	k.partLogs = slices.DeleteFunc(k.partLogs, func(log *partLog) bool {
		if k.needsPartLog(log.id) {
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
	for _, name := range k.env.ListFilesOrExit(partDirectory) {
		if id, err := protocol.ParseRoundID(name); err == nil && k.searchPartLogs(id) == nil && !k.needsPartLog(id) {
			k.env.DeleteOrExit(formatPartLogName(id))
		}
	}
}
