package protocol

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/roster"
)

const (
	purposeAuditNonce  purpose = "audit-nonce"
	purposeAuditKey    purpose = "audit-key"
	purposeAuditExport purpose = "audit-export"
)

var auditMessageTypes = []reflect.Type{reflect.TypeFor[*AuditRequest](), reflect.TypeFor[*AuditResponse]()}

// AuditParameters is the part of a descriptor that fixes the round's audit.
type AuditParameters struct {
	projection.Selection
	// NonceHashes commits each collector, the tally first, to its part of the key of the partitions.
	NonceHashes []codec.Digest `cbor:"nonce_hashes"`
	// MaskedKeys holds, for each keeper, the key of the projection XOR its AuditInput.KeyMask.
	MaskedKeys []codec.Digest `cbor:"masked_keys"`
}

// AuditInput is a collector's input to AuditParameters. The tally's KeyMask is the key of the projection.
type AuditInput struct {
	NonceHash codec.Digest `cbor:"nonce_hash"`
	KeyMask   codec.Digest `cbor:"key_mask"`
}

// AuditRequest asks another collector for its nonce, or a node of the same collector for what the sender lacks.
type AuditRequest struct {
	Round RoundID `cbor:"round"`
	// Sender is set only in a request to a node of the same collector.
	Sender NodeRun `cbor:"sender,omitzero"`
	// KnownRelays has one bit per relay of which the sender has a share, least significant first.
	KnownRelays []byte `cbor:"known_relays,omitempty"`
}

// AuditResponse answers AuditRequest. Only a node of the same collector gets Record or Shares.
type AuditResponse struct {
	Nonce codec.Digest `cbor:"nonce,omitzero"`
	// Record is the node's file of the round's group sums.
	Record []byte       `cbor:"record,omitempty"`
	Shares []AuditShare `cbor:"shares,omitempty"`
}

// AuditShare is the projection of a masked report.
type AuditShare struct {
	_          struct{} `cbor:",toarray"`
	RelayIndex int
	Enrollment codec.Digest
	Words      []uint64
}

// deriveAuditSecret gives every node and every run of a collector the same value, so that none is stored or replicated.
func (s Scope) deriveAuditSecret(key identity.PrivateKey, purpose purpose) codec.Digest {
	mac := hmac.New(sha256.New, key.Ed25519().Seed())
	mac.Write(s.encodeSignedMessage(purpose, codec.Digest{}))
	return codec.Digest(mac.Sum(nil))
}

// DeriveAuditNonce returns a collector's nonce. It must stay secret until the round's included set is final.
func (s Scope) DeriveAuditNonce(key identity.PrivateKey) codec.Digest {
	return s.deriveAuditSecret(key, purposeAuditNonce)
}

// DeriveAuditInput returns a collector's input, which only the tally may see.
func (s Scope) DeriveAuditInput(key identity.PrivateKey) AuditInput {
	return AuditInput{NonceHash: codec.HashValue(s.DeriveAuditNonce(key)), KeyMask: s.deriveAuditSecret(key, purposeAuditKey)}
}

// selectAudit returns parameters with only their Selection, or nil if nothing can be audited.
func (d *Descriptor) selectAudit(relays *roster.Roster) *AuditParameters {
	if d.Measurement.Audit == nil {
		return nil
	}
	selection, omissions := projection.Select(&d.Measurement, relays, d.Noise)
	if len(omissions) == len(d.Measurement.Statistics)+len(d.Measurement.Distincts) {
		return nil
	}
	return &AuditParameters{Selection: selection}
}

// SetAudit sets Audit, given the descriptor's roster and each collector's input, the tally's first.
func (d *Descriptor) SetAudit(relays *roster.Roster, inputs []AuditInput) {
	d.Audit = d.selectAudit(relays)
	if d.Audit == nil {
		return
	}
	for _, input := range inputs {
		d.Audit.NonceHashes = append(d.Audit.NonceHashes, input.NonceHash)
	}
	for _, input := range inputs[1:] {
		d.Audit.MaskedKeys = append(d.Audit.MaskedKeys, xorDigests(inputs[0].KeyMask, input.KeyMask))
	}
}

func xorDigests(a, b codec.Digest) (sum codec.Digest) {
	subtle.XORBytes(sum[:], a[:], b[:])
	return sum
}

func (r *Round) validateAudit() error {
	if r.Audit == nil {
		return nil
	}
	keeperCount := len(r.Network.Keepers)
	if len(r.Audit.NonceHashes) != keeperCount+1 || len(r.Audit.MaskedKeys) != keeperCount || r.Version < FormatVersion {
		return fmt.Errorf("audit has %d nonce_hashes and %d masked_keys for %d keepers in format version %d",
			len(r.Audit.NonceHashes), len(r.Audit.MaskedKeys), keeperCount, r.GetFormatVersion())
	}
	return r.Audit.Validate(&r.Measurement)
}

// CheckAudit is a keeper's check of a draft: the audit follows from its own roster, and has the hash of its nonce.
func (r *Round) CheckAudit(relays *roster.Roster, key identity.PrivateKey) error {
	var expected []projection.Target
	if selected := r.selectAudit(relays); selected != nil {
		expected, _ = selected.ListTargets(&r.Measurement)
	}
	if !slices.Equal(r.AuditTargets, expected) {
		return errors.New("the audit's sigmas do not follow from the measurement and the roster")
	}
	if r.Audit != nil && r.Audit.NonceHashes[r.Network.FindKeeper(key.Public())+1] != r.DeriveAuditInput(key).NonceHash {
		return errors.New("the audit lacks the hash of this keeper's nonce")
	}
	return nil
}

// DeriveProjection returns the projection of a round with an audit, for the collector with the given key.
func (r *Round) DeriveProjection(key identity.PrivateKey) projection.Specification {
	specification := projection.Specification{Key: r.deriveAuditSecret(key, purposeAuditKey), Targets: r.AuditTargets, Layouts: r.ComputeParityLayouts()}
	if keeperIndex := r.Network.FindKeeper(key.Public()); keeperIndex >= 0 {
		specification.Key = xorDigests(specification.Key, r.Audit.MaskedKeys[keeperIndex])
	}
	return specification
}

// ComputeParityLayouts returns the layout of each audited sketch, by name.
func (r *Round) ComputeParityLayouts() map[string]projection.ParityLayout {
	layouts := map[string]projection.ParityLayout{}
	for _, target := range r.AuditTargets {
		if target.IsSketch {
			honestCount := r.Noise.GetSegment(target.Role).HonestCount
			layouts[target.Name] = projection.NewParityLayout(&r.Measurement.Distincts[target.Index], r.Sketches[target.Index], honestCount)
		}
	}
	return layouts
}

// SignAuditExport returns a collector's signature on the digest of an export.
func (s Scope) SignAuditExport(key identity.PrivateKey, export codec.Digest) Signature {
	return s.sign(key, purposeAuditExport, export)
}

// VerifyAuditExport checks a collector's signature on the digest of an export.
func (s Scope) VerifyAuditExport(collector network.Collector, export codec.Digest, signature Signature) error {
	return s.verify(collector.Name, collector.PublicKey, purposeAuditExport, export, signature)
}
