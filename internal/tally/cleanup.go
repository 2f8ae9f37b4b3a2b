package tally

import (
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/register"
)

// draftsName begins the name of the drafts' register. That of every other file begins with its collection's name.
const draftsName = "drafts"

func (t *Tally) stepCleanup(hasDroppedRound bool) {
	t.needsCleanup = t.needsCleanup || hasDroppedRound
	if !t.needsCleanup || t.isCleaningUp {
		return
	}
	t.needsCleanup, t.isCleaningUp = false, true
	t.env.Go(func() {
		// Two successive sums of a shard differ by single reports, which the keepers could unmask.
		confine.EraseGarbage()
		t.deleteObsoleteFiles()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.isCleaningUp = false
		t.env.Wake()
	})
}

// deleteObsoleteFiles is the only place that deletes a collection's registers. The caller does not hold the mutex.
func (t *Tally) deleteObsoleteFiles() {
	for _, directory := range append(register.ListDirectories(), enrollmentDirectory) {
		for _, name := range t.env.ListFilesOrExit(directory) {
			// No collection opens after the outcome, so the order of the two tests excludes a race.
			if t.isFileObsolete(name) && !t.isFileOpen(name) {
				t.env.DeleteOrExit(directory + "/" + name)
			}
		}
	}
}

// isFileObsolete reports whether the round of a file has a result or a majority of abort votes. Neither the time nor a
// missing entry suffices: both can change back, and empty registers would then allow a second proposal.
func (t *Tally) isFileObsolete(name string) bool {
	id, err := protocol.ParseRoundID(name[:min(len(name), len(protocol.RoundID(0).String()))])
	if err != nil {
		return !strings.HasPrefix(name, draftsName)
	}
	entry := t.ledger.Get(id)
	return entry != nil && !entry.NeedsMasks()
}

func (t *Tally) isFileOpen(name string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isOwner := func(collectionName string) bool { return strings.HasPrefix(name, collectionName) }
	return slices.ContainsFunc(t.discarding, isOwner) || slices.ContainsFunc(*t.collections.Load(), func(c *collection) bool { return isOwner(c.name) })
}
