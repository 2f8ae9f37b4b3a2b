package node

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// Settings holds the parsed files that an operator has installed.
type Settings struct {
	Chain network.Chain
	// EndorsedChain is nil, or Chain with each committed successor in the form that its endorsements cover.
	EndorsedChain network.Chain
	// PendingSuccessor is the successor of Chain that this collector has endorsed, or nil.
	PendingSuccessor *network.Generation
	// Memberships holds the installed records of this collector's nodes. The ledger may know later ones.
	Memberships network.Memberships
	// Measurements and Rosters are the files that a collector approves, oldest approval first.
	Measurements []Approved[*measurement.Measurement]
	Rosters      []Approved[*Roster]
	// If FirstMeasurementRound is not 0, that round has used the first of Measurements. FirstRosterRound is alike.
	FirstMeasurementRound, FirstRosterRound protocol.RoundID
	// If UnknownRosterRound is not 0, that round has used a roster that this node lacks.
	UnknownRosterRound protocol.RoundID
	// AwaitsHistory is set from a collector's start until the rounds that it has missed have retired their approvals, and it
	// has asked its siblings for the withdrawals that it has missed.
	AwaitsHistory bool
	// Retired lists files that were approved before the ones in use, and not again.
	Retired []codec.Digest
}

// Approved is the content of a file with its canonical digest.
type Approved[Content any] struct {
	Digest  codec.Digest
	Content Content
}

// Roster is a roster with an index by public key.
type Roster struct {
	*roster.Roster
	Indexes map[identity.PublicKey]int
}

// HasRelay reports whether the roster lists key.
func (r *Roster) HasRelay(key identity.PublicKey) bool {
	_, isListed := r.Indexes[key]
	return isListed
}

// ApproveMeasurement returns m as an element of Settings.Measurements.
func ApproveMeasurement(m *measurement.Measurement) Approved[*measurement.Measurement] {
	return Approved[*measurement.Measurement]{m.ComputeDigest(), m}
}

// ApproveRoster returns r as an element of Settings.Rosters.
func ApproveRoster(r *roster.Roster) Approved[*Roster] {
	return Approved[*Roster]{r.ComputeDigest(), &Roster{r, r.IndexByKey()}}
}

// FindApproved returns the content with the given digest, or nil.
func FindApproved[Content any](files []Approved[*Content], digest codec.Digest) *Content {
	if index := slices.IndexFunc(files, func(file Approved[*Content]) bool { return file.Digest == digest }); index >= 0 {
		return files[index].Content
	}
	return nil
}

// ListDigests returns the digests of files.
func ListDigests[Content any](files []Approved[Content]) (digests []codec.Digest) {
	for _, file := range files {
		digests = append(digests, file.Digest)
	}
	return digests
}

// RetireOlder returns the file in use followed by the files that were approved after it. The file in use stays
// approved even if the operator has removed it, so that no round is lost while collectors change files.
// With the zero value for inUse, it returns files.
func RetireOlder[Content any](files []Approved[Content], inUse Approved[Content]) []Approved[Content] {
	if inUse.Digest == (codec.Digest{}) {
		return files
	}
	index := slices.IndexFunc(files, func(file Approved[Content]) bool { return file.Digest == inUse.Digest })
	return append([]Approved[Content]{inUse}, files[index+1:]...)
}
