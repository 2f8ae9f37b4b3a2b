package protocol

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/roster"
)

const (
	// MaxLayerCount limits the layers of one enrollment. Each restart from a checkpoint adds two.
	MaxLayerCount = 32
	// MaxEnrollmentCount limits the enrollments that a collector stores for one relay and round.
	MaxEnrollmentCount = 64
)

// Layer lists the digest of each keeper's encapsulation, so that a keeper can verify its part alone.
type Layer []codec.Digest

// NewLayer returns the layer for the concatenated encapsulations that mask.CreateLayer returned.
func NewLayer(encapsulations []byte) (layer Layer) {
	for encapsulation := range slices.Chunk(encapsulations, mask.EncapsulationSize) {
		layer = append(layer, codec.HashBytes(encapsulation))
	}
	return layer
}

// Downtime is a relay's claim that it did not run between two of its epochs.
type Downtime struct {
	_        struct{} `cbor:",toarray"`
	From, To int64
	// IsWithdrawn marks a downtime that claims nothing. It still shows that a run has resumed the checkpoint of From.
	IsWithdrawn bool
}

// Lineage lets collectors detect a relay that resumed from an outdated checkpoint.
type Lineage struct {
	// Epoch increases whenever the relay may acknowledge events that an earlier checkpoint knows nothing of.
	Epoch int64 `cbor:"epoch"`
	// Downtimes has one element for each time that the relay resumed this round from a checkpoint, and at most
	// one start claim.
	Downtimes []Downtime `cbor:"downtimes"`
}

// Contradicts reports whether other, the lineage of a known enrollment of the same relay and round, shows that
// the relay ran during one of the downtimes of l. The vector of l would then lack the events of that run.
func (l Lineage) Contradicts(other Lineage) bool {
	return slices.ContainsFunc(l.Downtimes, func(downtime Downtime) bool {
		if downtime.IsWithdrawn {
			return false
		}
		return downtime.From < other.Epoch && other.Epoch < downtime.To ||
			slices.ContainsFunc(other.Downtimes, func(known Downtime) bool { return known.From == downtime.From && known.To != downtime.To })
	})
}

// Supersedes reports whether l claims that the run of other had ended, because l resumed from a checkpoint of that
// run's epoch. If that run reports nevertheless, two copies of the relay were counting.
func (l Lineage) Supersedes(other Lineage) bool {
	return slices.ContainsFunc(l.Downtimes, func(downtime Downtime) bool { return !downtime.IsWithdrawn && downtime.From == other.Epoch })
}

// ErrOutdatedCheckpoint reports two runs of a relay of which neither need hold all of its events.
var ErrOutdatedCheckpoint = errors.New("relay resumed from an outdated checkpoint")

// CheckLineage decides whether a collector accepts a further enrollment of a relay, given those that it holds.
// Either lineage may contradict the other: the run that wrote a checkpoint can outlive one that resumed from it.
func CheckLineage(candidate Lineage, known []Lineage) error {
	if len(known) >= MaxEnrollmentCount {
		return fmt.Errorf("relay has reached the limit of %d enrollments in one round", MaxEnrollmentCount)
	}
	if slices.ContainsFunc(known, func(other Lineage) bool { return candidate.Contradicts(other) || other.Contradicts(candidate) }) {
		return fmt.Errorf("%w, or a copy of it is running (epoch %d)", ErrOutdatedCheckpoint, candidate.Epoch)
	}
	return nil
}

// EnrollmentHeader is the signed part of an enrollment. Its digest identifies the enrollment.
type EnrollmentHeader struct {
	Descriptor codec.Digest       `cbor:"descriptor"`
	Relay      identity.PublicKey `cbor:"relay"`
	Layers     []Layer            `cbor:"layers"`
	Lineage    Lineage            `cbor:"lineage"`
	// Roles are the relay's in the roster. They select the segments of its vector.
	Roles roster.Role `cbor:"roles,omitempty"`
	// Ancestors holds the digests of the relay's earlier enrollments in the chain of this round, oldest first.
	Ancestors []codec.Digest `cbor:"ancestors,omitempty"`
}

// Digest returns the identifier of the enrollment.
func (h *EnrollmentHeader) Digest() codec.Digest { return codec.HashValue(h) }

// ComputeContext returns the context of the layer with the given index, which may be len(h.Layers).
func (h *EnrollmentHeader) ComputeContext(layerIndex int) mask.Context {
	return mask.Context{Descriptor: h.Descriptor, Relay: h.Relay, Roles: h.Roles, Preceding: codec.HashValue(h.Layers[:layerIndex])}
}

// ComputeStartClaim returns the claim that no other vector of the relay has counted in the round. It has the form of a
// resume from a checkpoint that all vectors share, so those of two vectors contradict each other. No epoch is inside it.
func (h *EnrollmentHeader) ComputeStartClaim() Downtime {
	return Downtime{From: math.MinInt64, To: math.MinInt64 + 1 + int64(binary.BigEndian.Uint64(h.Layers[0][0][:])>>2)}
}

// Enrollment lists the mask layers on a relay's vector.
type Enrollment struct {
	Header    EnrollmentHeader `cbor:"header"`
	Signature Signature        `cbor:"signature"`
	// Encapsulations is ordered by layer and then by keeper. A keeper's part holds only that keeper's.
	Encapsulations []byte `cbor:"encapsulations"`
}

// SignEnrollment sets the signature of enrollment and returns its digest.
func (r *Round) SignEnrollment(key identity.PrivateKey, enrollment *Enrollment) codec.Digest {
	digest := enrollment.Header.Digest()
	enrollment.Signature = r.sign(key, purposeEnrollment, digest)
	return digest
}

// VerifyEnrollment checks a whole enrollment, as the tally receives it, and returns its digest.
func (r *Round) VerifyEnrollment(enrollment *Enrollment) (codec.Digest, error) {
	if err := r.checkEncapsulations(enrollment, 0, len(r.RoundKeys)); err != nil {
		return codec.Digest{}, err
	}
	digest := enrollment.Header.Digest()
	return digest, r.verify("the relay", enrollment.Header.Relay, purposeEnrollment, digest, enrollment.Signature)
}

// checkEncapsulations checks everything but the signature.
func (r *Round) checkEncapsulations(enrollment *Enrollment, firstKeeper, keeperCount int) error {
	header := &enrollment.Header
	layerCount := len(header.Layers)
	switch {
	case header.Descriptor != r.Digest:
		return fmt.Errorf("enrollment is for descriptor %s, expected %s", header.Descriptor, r.Digest)
	case layerCount < 1 || layerCount > MaxLayerCount || len(header.Lineage.Downtimes) > MaxLayerCount:
		return fmt.Errorf("enrollment has %d layers and %d downtimes, limit %d", layerCount, len(header.Lineage.Downtimes), MaxLayerCount)
	case len(header.Ancestors) >= MaxEnrollmentCount:
		return fmt.Errorf("enrollment has %d ancestors, limit %d", len(header.Ancestors), MaxEnrollmentCount-1)
	case len(enrollment.Encapsulations) != layerCount*keeperCount*mask.EncapsulationSize:
		return fmt.Errorf("enrollment has %d bytes of encapsulations for %d layers", len(enrollment.Encapsulations), layerCount)
	}
	const size = mask.EncapsulationSize
	for layerIndex, layer := range header.Layers {
		actual := NewLayer(enrollment.Encapsulations[layerIndex*keeperCount*size:][:keeperCount*size])
		if len(layer) != len(r.RoundKeys) || !slices.Equal(actual, layer[firstKeeper:][:keeperCount]) {
			return fmt.Errorf("encapsulations of layer %d do not match the signed digests", layerIndex)
		}
	}
	return nil
}

// ExtractPart returns what the keeper with the given index needs of a verified whole enrollment.
func (e *Enrollment) ExtractPart(keeperIndex int) Enrollment {
	part := Enrollment{Header: e.Header, Signature: e.Signature}
	for layerIndex, layer := range e.Header.Layers {
		offset := (layerIndex*len(layer) + keeperIndex) * mask.EncapsulationSize
		part.Encapsulations = append(part.Encapsulations, e.Encapsulations[offset:][:mask.EncapsulationSize]...)
	}
	return part
}

// Report is a relay's sealed, masked vector.
type Report struct {
	Round      RoundID      `cbor:"round"`
	Enrollment codec.Digest `cbor:"enrollment"`
	Vector     []byte       `cbor:"vector"`
	Signature  Signature    `cbor:"signature"`
}

func (r *Report) computeDigest() codec.Digest {
	return codec.HashValue([]codec.Digest{r.Enrollment, codec.HashBytes(r.Vector)})
}

// SignReport returns the signed report of a masked vector. The report shares the memory of maskedVector.
func (r *Round) SignReport(key identity.PrivateKey, enrollment codec.Digest, maskedVector []byte) *Report {
	report := &Report{Round: r.ID, Enrollment: enrollment, Vector: maskedVector}
	report.Signature = r.sign(key, purposeReport, report.computeDigest())
	return report
}

// VerifyReport checks the signature of the given relay on report.
func (r *Round) VerifyReport(relay identity.PublicKey, report *Report) error {
	return r.verify("the relay", relay, purposeReport, report.computeDigest(), report.Signature)
}
