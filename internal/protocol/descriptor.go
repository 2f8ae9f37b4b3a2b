package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/sketch"
	"github.com/kalvane/kalcount/internal/vector"
)

// maxRoundID is a time in the year 3000. It keeps arithmetic on times from overflowing.
const maxRoundID = 1 << 35

const (
	// FormatVersion is the version of new descriptors and results.
	FormatVersion = 4
	// uncheckedFormatVersion is the earliest that a round can run with. Its vectors have no overflow words.
	uncheckedFormatVersion = 2
)

// Descriptor fixes everything about a round before it starts.
type Descriptor struct {
	// Version is FormatVersion, or 2 or 3 in a descriptor of that protocol. It is absent in one of protocol 1.
	Version int     `cbor:"version,omitempty"`
	Round   RoundID `cbor:"round"`
	// Revision starts at 1. A higher revision replaces a lower one until the round has a proposal.
	Revision    int                     `cbor:"revision"`
	Measurement measurement.Measurement `cbor:"measurement"`
	Roster      codec.Digest            `cbor:"roster"`
	Noise       privacy.Parameters      `cbor:"noise"`
	// NoiseRounds names the results that the targets of Noise follow, if noise_fraction is "auto".
	NoiseRounds []RoundID `cbor:"noise_rounds,omitempty"`
	// Sketches has one element per distinct count.
	Sketches []sketch.Parameters `cbor:"sketches"`
	// RoundKeys holds each keeper's public round key.
	RoundKeys [][]byte `cbor:"round_keys"`
	// The round runs on the tally's first TallyNodeCount slots. ShardCount is a multiple of it. Protocol 1 has neither.
	TallyNodeCount int `cbor:"tally_node_count,omitempty"`
	ShardCount     int `cbor:"shard_count,omitempty"`
	// TallyRuns has the NodeRun.ID of each process of a replicated tally that the drafting node knew. It is empty before format 4.
	TallyRuns []uint64 `cbor:"tally_runs,omitempty"`
	// Each version rises by one when its file changes. Both are 0 before format 4.
	MeasurementVersion uint64 `cbor:"measurement_version,omitempty"`
	RosterVersion      uint64 `cbor:"roster_version,omitempty"`
	// Audit is nil if the round has nothing to audit.
	Audit *AuditParameters `cbor:"audit,omitempty"`
	// Successors is the encoded list of the generations from the second to the round's own, for readers with an earlier
	// network file. It is empty before format 4. Nodes do not read it.
	Successors []byte `cbor:"successors,omitempty"`
}

// SignedDescriptor is a descriptor with the signatures of the tally and then of each keeper.
type SignedDescriptor struct {
	// Body is the canonical encoding of the Descriptor.
	Body       []byte      `cbor:"body"`
	Signatures []Signature `cbor:"signatures"`
}

// Round is a well-formed descriptor with the values derived from it. It is immutable once it is shared.
type Round struct {
	Scope
	Descriptor
	Times Times
	// Shape is that of a sum. See GetShape for that of a relay's vector.
	Shape  vector.Shape
	Digest codec.Digest
	Signed SignedDescriptor
	// MeasurementDigest is the digest by which collectors approve the measurement.
	MeasurementDigest codec.Digest
	// RoundKeyDigests holds the digest by which each keeper lists its round key.
	RoundKeyDigests []codec.Digest
	// AuditTargets lists what Audit selects.
	AuditTargets []projection.Target

	thresholds atomic.Pointer[cachedThresholds]
}

// ParseDescriptor decodes and validates a descriptor without looking at its signatures.
func ParseDescriptor(generations network.Generations, signed SignedDescriptor) (*Round, error) {
	round := &Round{Digest: codec.HashBytes(signed.Body), Signed: signed}
	if err := codec.DecodeCanonical(signed.Body, &round.Descriptor); err != nil {
		return nil, fmt.Errorf("descriptor: %w", err)
	}
	round.Scope = NewScope(generations, round.Round)
	if err := round.validate(); err != nil {
		return nil, fmt.Errorf("descriptor of round %s: %w", round.ID, err)
	}
	round.MeasurementDigest = round.Measurement.ComputeDigest()
	for _, key := range round.RoundKeys {
		round.RoundKeyDigests = append(round.RoundKeyDigests, codec.HashBytes(key))
	}
	round.Times = ComputeTimes(round.ID, round.Measurement.Schedule)
	round.Shape = round.ComputeSumLayout().Shape
	if round.Audit != nil {
		round.AuditTargets, round.Shape = round.Audit.ListTargets(&round.Measurement)
	}
	return round, nil
}

func (r *Round) validate() error {
	if err := r.Measurement.Validate(); err != nil {
		return err
	}
	if err := r.Noise.Validate(&r.Measurement); err != nil {
		return err
	}
	if duration := r.Measurement.Schedule.RoundDuration; r.ID <= 0 || r.ID > maxRoundID || int64(r.ID)%int64(duration/time.Second) != 0 {
		return fmt.Errorf("start is not a multiple of round_duration %s", duration)
	}
	if r.Version != 0 && !r.IsCurrentVersion() {
		return fmt.Errorf("format version is %d, expected %d: upgrade kalcount", r.Version, FormatVersion)
	}
	if r.IsCurrentVersion() != r.Noise.IsSegmented() {
		return fmt.Errorf("noise has the target_count %d in a descriptor of version %d", r.Noise.TargetCount, r.GetFormatVersion())
	}
	if r.Version < FormatVersion && max(r.MeasurementVersion, r.RosterVersion) > 0 {
		return fmt.Errorf("format version %d has no measurement_version or roster_version", r.GetFormatVersion())
	}
	if err := r.validateShards(); err != nil {
		return err
	}
	if len(r.TallyRuns) > r.TallyNodeCount || len(r.TallyRuns) > 0 && r.Version < FormatVersion {
		return fmt.Errorf("%d tally_runs for %d nodes in format version %d", len(r.TallyRuns), r.TallyNodeCount, r.GetFormatVersion())
	}
	if len(r.NoiseRounds) > privacy.AttendanceRoundCount {
		return fmt.Errorf("%d noise_rounds, expected at most %d", len(r.NoiseRounds), privacy.AttendanceRoundCount)
	}
	if r.Revision < 1 {
		return fmt.Errorf("revision is %d, expected at least 1", r.Revision)
	}
	if len(r.Sketches) != len(r.Measurement.Distincts) {
		return fmt.Errorf("%d sketches for %d distinct counts", len(r.Sketches), len(r.Measurement.Distincts))
	}
	for index, parameters := range r.Sketches {
		if err := parameters.Validate(r.Measurement.Distincts[index].GetSketchShape()); err != nil {
			return err
		}
	}
	if len(r.RoundKeys) != len(r.Network.Keepers) {
		return fmt.Errorf("%d round keys for %d keepers", len(r.RoundKeys), len(r.Network.Keepers))
	}
	for index, key := range r.RoundKeys {
		if len(key) != mask.PublicKeySize {
			return fmt.Errorf("round key %d has %d bytes, expected %d", index, len(key), mask.PublicKeySize)
		}
	}
	return r.validateAudit()
}

// VerifyDescriptor is ParseDescriptor, and also requires the signature of every collector. It checks those first,
// because a decoded body can take 200 times its size.
func VerifyDescriptor(generations network.Generations, signed SignedDescriptor) (*Round, error) {
	var header struct {
		Round RoundID `cbor:"round"`
	}
	if err := codec.Decode(signed.Body, &header); err != nil {
		return nil, fmt.Errorf("descriptor: %w", err)
	}
	unparsed := &Round{Scope: NewScope(generations, header.Round), Digest: codec.HashBytes(signed.Body)}
	collectors := unparsed.Network.ListCollectors()
	if len(signed.Signatures) != len(collectors) {
		return nil, fmt.Errorf("descriptor of round %s has %d signatures for %d collectors", header.Round, len(signed.Signatures), len(collectors))
	}
	errs := make([]error, len(collectors))
	for index, collector := range collectors {
		errs[index] = unparsed.VerifyDescriptorSignature(collector, signed.Signatures[index])
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return ParseDescriptor(generations, signed)
}

// SignDescriptor returns a collector's signature on the descriptor.
func (r *Round) SignDescriptor(key identity.PrivateKey) Signature {
	return r.sign(key, purposeDescriptor, r.Digest)
}

// VerifyDescriptorSignature checks one collector's signature on the descriptor.
func (r *Round) VerifyDescriptorSignature(collector network.Collector, signature Signature) error {
	return r.verify(collector.Name, collector.PublicKey, purposeDescriptor, r.Digest, signature)
}

// IsCurrentVersion reports whether the round has a format that this release runs. Format 1 can only be verified.
func (d *Descriptor) IsCurrentVersion() bool {
	return d.Version >= uncheckedFormatVersion && d.Version <= FormatVersion
}

// GetFormatVersion returns the version of the format of the round's result.
func (d *Descriptor) GetFormatVersion() int { return max(d.Version, 1) }

// GetEnrollTime returns the instant at which the enroll window opens.
func (r *Round) GetEnrollTime() time.Time {
	return r.ID.Time().Add(-r.Measurement.Schedule.EnrollWindow)
}

// GetReportDeadline returns the scheduled report deadline.
func (r *Round) GetReportDeadline() time.Time {
	return r.Times.GetEndTime().Add(r.Measurement.Schedule.ReportGrace)
}

// Supersedes reports whether r replaces other, a descriptor of the same round.
func (r *Round) Supersedes(other *Round) bool {
	return isLaterRevision(r.Revision, r.Digest, other.Revision, other.Digest)
}

// isLaterRevision orders descriptors totally, so that all nodes choose alike between those of two tallies.
func isLaterRevision(revision int, digest codec.Digest, otherRevision int, otherDigest codec.Digest) bool {
	if revision != otherRevision {
		return revision > otherRevision
	}
	return bytes.Compare(digest[:], otherDigest[:]) > 0
}

// GetFileVersion returns the version of the round's measurement or roster.
func (r *Round) GetFileVersion(kind approval.Kind) approval.Version {
	if kind == approval.Measurement {
		return approval.Version{Number: r.MeasurementVersion, Digest: r.MeasurementDigest}
	}
	return approval.Version{Number: r.RosterVersion, Digest: r.Roster}
}
