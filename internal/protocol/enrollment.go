package protocol

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/roster"
)

const (
	// MaxLayerCount limits the layers of one enrollment. Each restart from a checkpoint adds two, and the seal one.
	MaxLayerCount = 32
	// SealLayerCount is the number of layers in the enrollment that precedes the report of a relay that has not restarted.
	SealLayerCount = 2
	// MaxEnrollmentCount limits the enrollments that a collector stores for one relay and round.
	MaxEnrollmentCount = 64
)

// EnrollmentHeader is the signed part of an enrollment. Its digest identifies the enrollment.
type EnrollmentHeader struct {
	Descriptor codec.Digest       `cbor:"descriptor"`
	Relay      identity.PublicKey `cbor:"relay"`
	// Layers holds the HashLayer of each mask layer.
	Layers []codec.Digest `cbor:"roots"`
	// Roles are the relay's in the roster. They select the segments of its vector.
	Roles roster.RoleSet `cbor:"roles,omitzero"`
	// Ancestors holds the digests of the relay's earlier enrollments in the chain of this round, oldest first.
	Ancestors []codec.Digest `cbor:"ancestors,omitempty"`
	// IsSeal is set if the run of the last ancestor has only added the layer of its report.
	IsSeal bool `cbor:"is_seal,omitempty"`
}

// ComputeDigest returns the identifier of the enrollment.
func (h *EnrollmentHeader) ComputeDigest() codec.Digest { return codec.HashValue(h) }

// ComputeContext returns the context of the layer with the given index, which may be len(h.Layers).
func (h *EnrollmentHeader) ComputeContext(layerIndex int) mask.Context {
	return mask.Context{Descriptor: h.Descriptor, Relay: h.Relay, Roles: h.Roles, Preceding: codec.HashValue(h.Layers[:layerIndex])}
}

// Enrollment lists the mask layers on a relay's vector.
type Enrollment struct {
	Header    EnrollmentHeader `cbor:"header"`
	Signature Signature        `cbor:"signature"`
	// Encapsulations is ordered by layer and then by keeper. A keeper's part holds only that keeper's.
	Encapsulations []byte `cbor:"encapsulations"`
	// Digests holds the leaves of each layer's tree. In a part it holds the path to that keeper's leaf instead.
	Digests []codec.Digest `cbor:"digests"`
}

// AddLayer adds the concatenated encapsulations that mask.CreateLayer returned. It does not change copies of e.
func (e *Enrollment) AddLayer(encapsulations []byte) {
	leaves := hashLeaves(encapsulations)
	e.Header.Layers = append(slices.Clip(e.Header.Layers), computeRoot(leaves))
	e.Encapsulations = slices.Concat(e.Encapsulations, encapsulations)
	e.Digests = slices.Concat(e.Digests, leaves)
	e.Signature = nil
}

// SignEnrollment sets the signature of enrollment and returns its digest.
func (r *Round) SignEnrollment(key identity.PrivateKey, enrollment *Enrollment) codec.Digest {
	digest := enrollment.Header.ComputeDigest()
	enrollment.Signature = r.sign(key, purposeEnrollment, digest)
	return digest
}

// CheckEnrollment checks a whole enrollment, as the tally receives it from the authenticated relay, and returns its digest.
// It leaves the signature to the keepers, of which every one must hold the enrollment before its report counts.
func (r *Round) CheckEnrollment(enrollment *Enrollment) (codec.Digest, error) {
	keeperCount := len(r.RoundKeys)
	err := r.checkLayers(enrollment, keeperCount, keeperCount, func(root codec.Digest, encapsulations []byte, leaves []codec.Digest) bool {
		return slices.Equal(hashLeaves(encapsulations), leaves) && computeRoot(leaves) == root
	})
	if err != nil {
		return codec.Digest{}, err
	}
	return enrollment.Header.ComputeDigest(), nil
}

// checkPart checks everything but the signature of the part of the keeper with the given index.
func (r *Round) checkPart(part *Enrollment, keeperIndex int) error {
	keeperCount := len(r.RoundKeys)
	return r.checkLayers(part, 1, countPathDigests(keeperIndex, keeperCount), func(root codec.Digest, encapsulation []byte, path []codec.Digest) bool {
		return followPath(codec.HashBytes(encapsulation), path, keeperIndex, keeperCount) == root
	})
}

// checkLayers requires keeperCount encapsulations and digestCount digests per layer, for which matchesRoot holds.
func (r *Round) checkLayers(enrollment *Enrollment, keeperCount, digestCount int, matchesRoot func(codec.Digest, []byte, []codec.Digest) bool) error {
	header := &enrollment.Header
	layerCount := len(header.Layers)
	switch {
	case header.Descriptor != r.Digest:
		return fmt.Errorf("enrollment is for descriptor %s, expected %s", header.Descriptor, r.Digest)
	case layerCount < 1 || layerCount > MaxLayerCount:
		return fmt.Errorf("enrollment has %d layers, limit %d", layerCount, MaxLayerCount)
	case len(enrollment.Signature) != ed25519.SignatureSize:
		return fmt.Errorf("enrollment has a signature of %d bytes, expected %d", len(enrollment.Signature), ed25519.SignatureSize)
	case len(header.Ancestors) >= MaxEnrollmentCount:
		return fmt.Errorf("enrollment has %d ancestors, limit %d", len(header.Ancestors), MaxEnrollmentCount-1)
	case len(enrollment.Encapsulations) != layerCount*keeperCount*mask.EncapsulationSize:
		return fmt.Errorf("enrollment has %d bytes of encapsulations for %d layers", len(enrollment.Encapsulations), layerCount)
	case len(enrollment.Digests) != layerCount*digestCount:
		return fmt.Errorf("enrollment has %d digests for %d layers", len(enrollment.Digests), layerCount)
	}
	size := keeperCount * mask.EncapsulationSize
	for index, root := range header.Layers {
		if !matchesRoot(root, enrollment.Encapsulations[index*size:][:size], enrollment.Digests[index*digestCount:][:digestCount]) {
			return fmt.Errorf("encapsulations of layer %d do not match the signed digests", index)
		}
	}
	return nil
}

// ExtractPart returns what the keeper with the given index needs of a verified whole enrollment.
func (e *Enrollment) ExtractPart(keeperIndex int) Enrollment {
	part := Enrollment{Header: e.Header, Signature: e.Signature}
	for layerIndex := range e.Header.Layers {
		keeperCount := len(e.Digests) / len(e.Header.Layers)
		offset := (layerIndex*keeperCount + keeperIndex) * mask.EncapsulationSize
		part.Encapsulations = append(part.Encapsulations, e.Encapsulations[offset:][:mask.EncapsulationSize]...)
		part.Digests = appendPath(part.Digests, e.Digests[layerIndex*keeperCount:][:keeperCount], keeperIndex)
	}
	return part
}

// SharePart is ExtractPart, except that the part may share the memory of e, which then must not change.
func (e *Enrollment) SharePart(keeperIndex int) Enrollment {
	if len(e.Header.Layers) > 1 {
		return e.ExtractPart(keeperIndex)
	}
	encapsulation := e.Encapsulations[keeperIndex*mask.EncapsulationSize:][:mask.EncapsulationSize]
	path := appendPath(make([]codec.Digest, 0, countPathDigests(keeperIndex, len(e.Digests))), e.Digests, keeperIndex)
	return Enrollment{Header: e.Header, Signature: e.Signature, Encapsulations: encapsulation, Digests: path}
}

// Report is a relay's sealed, masked vector.
type Report struct {
	Round      RoundID      `cbor:"round"`
	Enrollment codec.Digest `cbor:"enrollment"`
	Vector     []byte       `cbor:"vector"`
	Signature  Signature    `cbor:"signature"`
	// SealDigest shows that the report has not changed since its seal, which spares the tally the signature's verification.
	// Anyone can compute it, so a stored one does not count: see RestoreSealDigest and journal/tally-cpu.md.
	SealDigest codec.Digest `cbor:"seal_digest,omitzero"`
}

func (r *Report) computeSignedDigest(vectorDigest codec.Digest) codec.Digest {
	return codec.HashValue([]codec.Digest{r.Enrollment, vectorDigest})
}

// ComputeFingerprint identifies the vector with the given hash. It cannot confirm a guess of the vector without the signature.
func (r *Report) ComputeFingerprint(vectorDigest codec.Digest) codec.Digest {
	return codec.HashValue([]codec.Digest{codec.HashBytes(r.Signature), vectorDigest})
}

func (r *Round) computeSealDigest(relay identity.PublicKey, enrollment, fingerprint codec.Digest) codec.Digest {
	return codec.HashValue([]codec.Digest{r.Digest, codec.Digest(relay), enrollment, fingerprint})
}

// SignReport returns the signed report of a masked vector. The report shares the memory of maskedVector.
func (r *Round) SignReport(key identity.PrivateKey, enrollment codec.Digest, maskedVector []byte) *Report {
	report := &Report{Round: r.ID, Enrollment: enrollment, Vector: maskedVector}
	vectorDigest := codec.HashBytes(maskedVector)
	report.Signature = r.sign(key, purposeReport, report.computeSignedDigest(vectorDigest))
	report.SealDigest = r.computeSealDigest(key.Public(), enrollment, report.ComputeFingerprint(vectorDigest))
	return report
}

// VerifyReport checks the signature of the given relay on report.
func (r *Round) VerifyReport(relay identity.PublicKey, report *Report) error {
	return r.verify("the relay", relay, purposeReport, report.computeSignedDigest(codec.HashBytes(report.Vector)), report.Signature)
}

// RestoreSealDigest gives a report from the relay's disk a SealDigest only if its signature is valid.
func (r *Round) RestoreSealDigest(relay identity.PublicKey, report *Report) {
	report.SealDigest = codec.Digest{}
	if fingerprint, err := r.CheckReport(relay, report); err == nil {
		report.SealDigest = r.computeSealDigest(relay, report.Enrollment, fingerprint)
	}
}

// CheckReport returns the fingerprint of a report that the authenticated relay has sent. It requires the right SealDigest, or
// else the relay's signature.
func (r *Round) CheckReport(relay identity.PublicKey, report *Report) (fingerprint codec.Digest, err error) {
	fingerprint = report.ComputeFingerprint(codec.HashBytes(report.Vector))
	if report.SealDigest != r.computeSealDigest(relay, report.Enrollment, fingerprint) {
		err = r.VerifyReport(relay, report)
	}
	return fingerprint, err
}
