package ledger

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A network file can move a described round to another generation, in which its signatures do not verify. Without a
// certificate this collector has released nothing for that round, so it ignores the round and follows the file. The
// record stays on disk, in case the file is withdrawn. With a certificate it refuses the file.
// See journal/changing-collectors.md.

// generationState is the outcome of the latest check of the installed network file.
type generationState struct {
	checked *node.Settings
	// generations is the generation list in force. It is that of checked unless refusal is set.
	generations network.Generations
	refusal     error
}

// GetGenerations returns the latest installed generation list that agrees with the certified and published rounds.
func (l *Ledger) GetGenerations() network.Generations { return l.generationState.Load().generations }

func newReassignmentError(id protocol.RoundID) error {
	return fmt.Errorf("the network file assigns round %s to other collectors than those that have all voted in it", id)
}

// restoreEntries adds the stored records that have no entry and verify with the generation list.
func (l *Ledger) restoreEntries() (err error) {
	cache := l.loadRecordCache()
	for _, name := range l.env.ListFilesOrExit(RecordDirectory) {
		id, _ := protocol.ParseRoundID(name)
		stored, isCached := cache[id]
		if l.findEntry(id) != nil || !isCached && !l.env.LoadOrExit(RecordDirectory+"/"+name, &stored) {
			continue
		}
		if entry, isValid := l.restoreEntry(stored); isValid {
			entry.isFromCache = isCached
			l.putEntry(entry)
		} else if stored.hasCertificate() {
			err = newReassignmentError(stored.Times.ID)
		} else {
			l.env.Logger.Warn("ignoring a round that the network file assigns to other collectors", "round", stored.Times.ID)
			l.saveReassignedProposal(stored)
		}
	}
	l.restoreReassignedProposals()
	return err
}

// saveReassignedProposal copies a record with a proposal, because the other generation's record of the round will
// overwrite it. A tally that had forgotten its proposal could sign a second one after the file is withdrawn.
func (l *Ledger) saveReassignedProposal(stored record) {
	if stored.Proposal != nil {
		l.env.SaveOrExit(reassignedDirectory+"/"+codec.HashValue(stored.Descriptor).String(), stored)
	}
}

// restoreReassignedProposals moves back the copies that verify with the generation list.
func (l *Ledger) restoreReassignedProposals() {
	for _, name := range l.env.ListFilesOrExit(reassignedDirectory) {
		var stored record
		if !l.env.LoadOrExit(reassignedDirectory+"/"+name, &stored) {
			continue
		}
		entry, isValid := l.restoreEntry(stored)
		if !isValid {
			continue
		}
		if l.findEntry(entry.ID) == nil {
			l.saveRecord(entry)
			l.putEntry(entry)
		}
		l.env.DeleteOrExit(reassignedDirectory + "/" + name)
	}
}

// checkStoredResults verifies the latest receipt, and the later results, which have none yet. A generation's digest
// covers the earlier generations, so all earlier results then belong to the generation list too.
func (l *Ledger) checkStoredResults() error {
	for _, entry := range slices.Backward(l.entries) {
		if entry.Inventory.Receipts != 0 {
			if !entry.belongsTo(l.GetGenerations()) {
				return newReassignmentError(entry.ID)
			}
			break
		}
		if !entry.Inventory.HasResult() {
			continue
		}
		if encoded, found := l.env.LoadBytesOrExit(formatName(ResultDirectory, entry.ID)); found {
			if _, _, err := protocol.VerifyResult(l.GetGenerations(), encoded); err != nil {
				return newReassignmentError(entry.ID)
			}
		}
	}
	return nil
}

// updateGenerations adopts or refuses the generation list of newly installed settings.
func (l *Ledger) updateGenerations() {
	previous := l.generationState.Load()
	settings := l.env.GetSettings()
	if settings == previous.checked {
		return
	}
	next := &generationState{checked: settings, generations: settings.Generations}
	if settings.Generations.GetLatest().ComputeDigest() == previous.generations.GetLatest().ComputeDigest() {
		l.generationState.Store(next)
		return
	}
	defer l.restoreUsage()
	// No entry changes, and no result is being stored, while rounds change their generation.
	for index := range l.roundMutexes {
		l.roundMutexes[index].Lock()
		defer l.roundMutexes[index].Unlock()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// A result whose file is being fetched again has a record but no entry.
	_ = l.restoreEntries() // The previous generations has passed this check.
	isReassigned := func(entry *Entry) bool { return !entry.BelongsTo(settings.Generations) }
	for _, entry := range l.entries {
		if isReassigned(entry) && (entry.Inventory.HasResult() || entry.IsCertified()) {
			next.generations = previous.generations
			next.refusal = newReassignmentError(entry.ID)
			l.env.Logger.Error("keeping the previous network file", "error", next.refusal)
			l.generationState.Store(next)
			return
		}
	}
	l.generationState.Store(next)
	// The next updatePeers adopts the installed memberships that name a new generation.
	l.peerSettings = nil
	l.removeEntries(isReassigned)
	// Every record with a certificate has an entry, and none of those is reassigned.
	_ = l.restoreEntries()
	// The peers forget this ledger's inventories, and it fetches again what did not verify with the previous generations.
	l.incarnation += 2
	for _, p := range l.peers {
		p.cursor = protocol.SyncCursor{}
	}
}
