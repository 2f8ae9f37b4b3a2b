package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// FilesInUseName is the file of the store that DecodeFilesInUse reads.
const FilesInUseName = "files-in-use"

// filesInUse is the stored form of the approved files that the latest descriptor uses.
type filesInUse struct {
	Measurement *measurement.Measurement `cbor:"measurement"`
	Roster      codec.Digest             `cbor:"roster"`
	// Releases up to v0.2.0 did not store the rounds.
	MeasurementRound protocol.RoundID `cbor:"measurement_round,omitempty"`
	RosterRound      protocol.RoundID `cbor:"roster_round,omitempty"`
}

// DecodeFilesInUse returns the measurement, which may be nil, and the roster's digest in the content of FilesInUseName.
func DecodeFilesInUse(data []byte) (*measurement.Measurement, codec.Digest, error) {
	var stored filesInUse
	err := codec.Decode(data, &stored)
	return stored.Measurement, stored.Roster, err
}

// FileInUse has nil content until a descriptor has used a file of its kind.
type FileInUse[Content any] struct {
	node.Approved[*Content]
	// Round is the latest known round that uses the file, or an earlier one after a restart.
	Round protocol.RoundID
}

// GetApprovals returns the installed settings with the chain in force, and without the files that descriptors have retired.
func (l *Ledger) GetApprovals() node.Settings {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	approvals := *l.env.GetSettings()
	l.adoptInstalledFilesInUse(&approvals)
	approvals.Chain = l.GetChain()
	approvals.Measurements = node.RetireOlder(approvals.Measurements, l.measurementInUse.Approved)
	approvals.Rosters = node.RetireOlder(approvals.Rosters, l.rosterInUse.Approved)
	return approvals
}

// GetFilesInUse returns the files that stay approved whatever the operator approves later.
func (l *Ledger) GetFilesInUse() (FileInUse[measurement.Measurement], FileInUse[node.Roster]) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.adoptInstalledFilesInUse(l.env.GetSettings())
	return l.measurementInUse, l.rosterInUse
}

// restoreFilesInUse takes the latest of the stored record, the installed files and the open rounds.
func (l *Ledger) restoreFilesInUse() {
	var stored filesInUse
	if l.env.LoadOrExit(FilesInUseName, &stored) {
		if stored.Measurement != nil {
			l.measurementInUse = FileInUse[measurement.Measurement]{node.ApproveMeasurement(stored.Measurement), stored.MeasurementRound}
		}
		if relays := l.findRoster(stored.Roster); relays != nil {
			l.rosterInUse = FileInUse[node.Roster]{node.Approved[*node.Roster]{Digest: stored.Roster, Content: relays}, stored.RosterRound}
		}
	}
	l.adoptInstalledFilesInUse(l.env.GetSettings())
	for _, entry := range slices.Backward(l.open) {
		l.retireOlderFiles(entry)
	}
}

// adoptInstalledFilesInUse takes the files in use from settings if those stem from a later round.
func (l *Ledger) adoptInstalledFilesInUse(settings *node.Settings) {
	if settings.FirstMeasurementRound > l.measurementInUse.Round {
		l.measurementInUse = FileInUse[measurement.Measurement]{settings.Measurements[0], settings.FirstMeasurementRound}
	}
	if settings.FirstRosterRound > l.rosterInUse.Round {
		l.rosterInUse = FileInUse[node.Roster]{settings.Rosters[0], settings.FirstRosterRound}
	}
	if settings.UnknownRosterRound > l.rosterInUse.Round {
		l.rosterInUse = FileInUse[node.Roster]{Round: settings.UnknownRosterRound}
	}
}

// retireOlderFiles durably makes the files of entry the ones in use, if advance accepts them.
func (l *Ledger) retireOlderFiles(entry *Entry) {
	// A descriptor that this collector did not sign approves nothing on its behalf.
	if entry.Round == nil || !entry.Network.HasCollector(l.env.Key.Public()) {
		return
	}
	settings := l.env.GetSettings()
	l.adoptInstalledFilesInUse(settings)
	hasNewMeasurement := l.measurementInUse.advance(entry, settings.Measurements, settings.Retired, entry.Round.MeasurementDigest, &entry.Round.Measurement)
	hasNewRoster := l.rosterInUse.advance(entry, settings.Rosters, settings.Retired, entry.Round.Roster, entry.Roster)
	if hasNewMeasurement || hasNewRoster {
		l.saveFilesInUse()
	}
}

func (l *Ledger) saveFilesInUse() {
	l.env.SaveOrExit(FilesInUseName, filesInUse{l.measurementInUse.Content, l.rosterInUse.Digest, l.measurementInUse.Round, l.rosterInUse.Round})
}

// advance makes content, a file of entry, the file in use if entry is the latest round. The descriptor has this collector's
// signature, so that holds even if this node has missed the approval, or a withdrawal has followed the signature: the other
// collectors retire the previous file either way. Retirement is one-way: a tally cannot undo it by delivering late a
// descriptor that was signed earlier.
func (f *FileInUse[Content]) advance(entry *Entry, installed []node.Approved[*Content], retired []codec.Digest, digest codec.Digest, content *Content) (isChanged bool) {
	if digest == f.Digest {
		f.Round = max(f.Round, entry.ID)
		return false
	}
	isPending := node.FindApproved(node.RetireOlder(installed, f.Approved), digest) != nil
	isRetired := !isPending && (node.FindApproved(installed, digest) != nil || slices.Contains(retired, digest))
	if content == nil || isRetired || entry.ID < f.Round {
		return false
	}
	*f = FileInUse[Content]{node.Approved[*Content]{Digest: digest, Content: content}, entry.ID}
	return true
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
