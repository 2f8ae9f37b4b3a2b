package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/roster"
)

const filesInUseName = "files-in-use"

// filesInUse is the stored form of the newest approved files that a descriptor has used.
type filesInUse struct {
	Measurement *measurement.Measurement `cbor:"measurement"`
	Roster      codec.Digest             `cbor:"roster"`
}

// GetApprovals returns the installed settings with the chain in force, and without the files that descriptors have retired.
func (l *Ledger) GetApprovals() node.Settings {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	approvals := *l.env.GetSettings()
	approvals.Chain = l.GetChain()
	approvals.Measurements = node.RetireOlder(approvals.Measurements, l.measurementInUse)
	approvals.Rosters = node.RetireOlder(approvals.Rosters, l.rosterInUse)
	return approvals
}

// restoreFilesInUse falls back on the open rounds, because a backup does not hold the record.
func (l *Ledger) restoreFilesInUse() {
	var stored filesInUse
	if l.env.LoadOrExit(filesInUseName, &stored) {
		l.measurementInUse = node.ApproveMeasurement(stored.Measurement)
		if relays := l.findRoster(stored.Roster); relays != nil {
			l.rosterInUse = node.Approved[*node.Roster]{Digest: stored.Roster, Content: relays}
		}
	}
	for _, entry := range slices.Backward(l.open) {
		l.retireOlderFiles(entry)
	}
}

// retireOlderFiles durably makes the files of entry the ones in use, unless they are retired. Retirement is one-way:
// a tally cannot undo it by delivering late a descriptor that was signed earlier.
func (l *Ledger) retireOlderFiles(entry *Entry) {
	// A descriptor that this collector did not sign approves nothing on its behalf.
	if entry.Round == nil || !entry.Network.HasCollector(l.env.Key.Public()) {
		return
	}
	settings := l.env.GetSettings()
	hasNewMeasurement := advanceFileInUse(&l.measurementInUse, settings.Measurements, entry.Round.MeasurementDigest, &entry.Round.Measurement)
	hasNewRoster := advanceFileInUse(&l.rosterInUse, settings.Rosters, entry.Round.Roster, entry.Roster)
	if hasNewMeasurement || hasNewRoster {
		l.env.SaveOrExit(filesInUseName, filesInUse{Measurement: l.measurementInUse.Content, Roster: l.rosterInUse.Digest})
	}
}

// advanceFileInUse makes content the file in use if none is in use yet, or if it was approved after that one.
func advanceFileInUse[Content any](inUse *node.Approved[*Content], installed []node.Approved[*Content], digest codec.Digest, content *Content) (isChanged bool) {
	isNewer := inUse.Content == nil || (digest != inUse.Digest && node.FindApproved(node.RetireOlder(installed, *inUse), digest) != nil)
	isChanged = isNewer && content != nil
	if isChanged {
		*inUse = node.Approved[*Content]{Digest: digest, Content: content}
	}
	return isChanged
}

// findRoster returns the roster with the given digest from memory, the approved files or the store, or nil.
func (l *Ledger) findRoster(digest codec.Digest) *node.Roster {
	if known := l.findStoredRoster(digest); known != nil {
		return known
	}
	if approved := node.FindApproved(l.env.GetSettings().Rosters, digest); approved != nil {
		return approved
	}
	stored := new(roster.Roster)
	if !l.env.LoadOrExit(rosterDirectory+"/"+digest.String(), stored) {
		return nil
	}
	return &node.Roster{Roster: stored, Indexes: stored.IndexByKey()}
}

// findStoredRoster returns the roster with the given digest if it is in use or an open round has it.
func (l *Ledger) findStoredRoster(digest codec.Digest) *node.Roster {
	if l.rosterInUse.Content != nil && l.rosterInUse.Digest == digest {
		return l.rosterInUse.Content
	}
	for _, entry := range slices.Concat(l.open, l.saving) {
		if entry.Roster != nil && entry.Round.Roster == digest {
			return entry.Roster
		}
	}
	return nil
}

// saveRoster keeps a copy of the roster of entry, since the operator may replace the approved file while the
// round is open. It deletes the copies that no round needs any more.
func (l *Ledger) saveRoster(entry *Entry) {
	if entry.Roster == nil || l.findStoredRoster(entry.Round.Roster) != nil {
		return
	}
	needed := []string{entry.Round.Roster.String(), l.rosterInUse.Digest.String()}
	l.env.SaveOrExit(rosterDirectory+"/"+needed[0], entry.Roster.Roster)
	for _, other := range slices.Concat(l.open, l.saving) {
		if other.Round != nil {
			needed = append(needed, other.Round.Roster.String())
		}
	}
	for _, name := range l.env.ListFilesOrExit(rosterDirectory) {
		if !slices.Contains(needed, name) {
			l.env.DeleteOrExit(rosterDirectory + "/" + name)
		}
	}
}
