package node

import (
	"slices"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// Settings holds the parsed files that an operator has installed.
type Settings struct {
	Generations network.Generations
	// EndorsedGenerations is nil, or Generations with each committed successor in the form that its endorsements cover.
	EndorsedGenerations network.Generations
	// PendingSuccessor is the successor of Generations that this collector has endorsed, or nil.
	PendingSuccessor *network.Generation
	// Memberships holds the installed records of this collector's nodes. The ledger may know later ones.
	Memberships network.Memberships
	// LoadMemberships, unless it is nil, reads those records from the disk. An added node can start before this one has reloaded them.
	LoadMemberships func() (network.Memberships, error)
	// Measurements and Rosters are the files that a collector approves, oldest approval first.
	Measurements []Approved[*measurement.Measurement]
	Rosters      []Approved[*Roster]
	// OpenRoundMeasurements holds the measurements of open rounds that have detached tables, whether they are approved or retired.
	OpenRoundMeasurements []*measurement.Measurement
	// IsStillApproved, unless it is nil, reads from the disk whether one of the approved files is not withdrawn. A withdrawal's
	// command can exit before the node has reloaded its settings.
	IsStillApproved func(approval.Kind, codec.Digest) bool
	// IsStillInstalled is IsStillApproved for the generation with the given digest.
	IsStillInstalled func(codec.Digest) bool
	// Bases has the versions on which those files are approved.
	Bases map[approval.Kind]approval.Version
	// Witnesses holds descriptors with those versions.
	Witnesses []protocol.SignedDescriptor
	// AwaitsSiblings is set from a node's start until it has asked its siblings for the withdrawals that it has missed.
	AwaitsSiblings bool
	// GetCommandState may be nil, which stands for HasEveryCommand.
	GetCommandState func() CommandState
	// BlockedRelays is the blocked_relays of a node of the tally, sorted and without repetitions.
	BlockedRelays []identity.PublicKey
}

// CommandState says whether the other collectors may know a command of this one that the node lacks.
type CommandState int32

// The values of CommandState. Only in the last does the node sign a new file.
const (
	// MayLackCommand lasts for a sync timeout at most. The node still offers its pending files, so that a restart delays none.
	MayLackCommand CommandState = iota
	// WithholdsChanges follows. The node offers only the files in use, so that rounds go on.
	WithholdsChanges
	// WithholdsFiles is WithholdsChanges once the collectors of a successor without every endorsement have answered. The node signs
	// that successor's rounds, since a collector that it removes may be gone for good.
	WithholdsFiles
	HasEveryCommand
)

// OffersPendingFiles reports whether the node tells the tally of files that are not in use.
func (s CommandState) OffersPendingFiles() bool { return s == MayLackCommand || s == HasEveryCommand }

// ReadCommandState calls GetCommandState.
func (s *Settings) ReadCommandState() CommandState {
	if s.GetCommandState == nil {
		return HasEveryCommand
	}
	return s.GetCommandState()
}

// FindTable returns the encoding of the detached address table with the given digest, or nil.
func (s *Settings) FindTable(digest codec.Digest) []byte {
	measurements := slices.Clone(s.OpenRoundMeasurements)
	for _, approved := range s.Measurements {
		measurements = append(measurements, approved.Content)
	}
	for _, m := range measurements {
		for _, table := range m.ListDetachedTables(measurement.AllRoles) {
			if table.Digest == digest && table.GetData() != nil {
				return table.GetData()
			}
		}
	}
	return nil
}

// Approved is the content of a file with its canonical digest.
type Approved[Content any] struct {
	Digest  codec.Digest
	Content Content
	// Version is the number with which a descriptor may use the file. Only the ledger sets it.
	Version uint64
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
	return Approved[*measurement.Measurement]{Digest: m.ComputeDigest(), Content: m}
}

// ApproveRoster returns r as an element of Settings.Rosters.
func ApproveRoster(r *roster.Roster) Approved[*Roster] {
	return Approved[*Roster]{Digest: r.ComputeDigest(), Content: &Roster{r, r.IndexByKey()}}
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

// HasVersion reports whether one of files has the digest and the number of version.
func HasVersion[Content any](files []Approved[Content], version approval.Version) bool {
	return slices.ContainsFunc(files, func(file Approved[Content]) bool {
		return file.Digest == version.Digest && file.Version == version.Number
	})
}
