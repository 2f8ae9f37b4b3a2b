package protocol

import (
	"fmt"
	"math/bits"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
)

// Summary is the part of a result that a time series needs. Its size does not grow with the roster.
type Summary struct {
	// Descriptor is the body of the round's descriptor.
	Descriptor []byte `cbor:"descriptor"`
	Totals     Totals `cbor:"totals"`
	// Result is the digest of the encoded result.
	Result codec.Digest `cbor:"result"`
}

// Summarize returns the summary of r, whose encoding is encoded.
func (r *Result) Summarize(encoded []byte) *Summary {
	return &Summary{Descriptor: r.Descriptor.Body, Totals: r.Totals, Result: codec.HashBytes(encoded)}
}

// SignReceipt returns a keeper's statement that it has verified and stored the result with the given summary.
func (s Scope) SignReceipt(key identity.PrivateKey, summary codec.Digest) Signature {
	return s.sign(key, purposeReceipt, summary)
}

// VerifyReceipt checks one keeper's receipt.
func (s Scope) VerifyReceipt(keeperIndex int, summary codec.Digest, receipt Signature) error {
	return s.verifyKeeper(keeperIndex, purposeReceipt, summary, receipt)
}

// IsMajority reports whether keepers holds more than half of the keepers.
func (s Scope) IsMajority(keepers KeeperSet) bool {
	return bits.OnesCount32(uint32(keepers)) >= s.Network.GetMajority()
}

// AttestedSummary is a summary with the receipts that published it.
type AttestedSummary struct {
	// Body is the encoding of the Summary.
	Body     []byte      `cbor:"body"`
	Receipts []Signature `cbor:"receipts"`
}

// ParseSummary decodes a summary without looking at its receipts. The round has no descriptor signatures.
func ParseSummary(generations network.Generations, body []byte) (*Round, *Summary, error) {
	summary := new(Summary)
	if err := codec.Decode(body, summary); err != nil {
		return nil, nil, fmt.Errorf("not a summary: %w", err)
	}
	round, err := ParseDescriptor(generations, SignedDescriptor{Body: summary.Descriptor})
	if err != nil {
		return nil, nil, err
	}
	if len(summary.Totals.Counters) != round.Measurement.GetCounterCount() || len(summary.Totals.SketchOneCounts) != round.countSketchLevels(len(round.Sketches)) {
		return nil, nil, fmt.Errorf("round %s: the summary's totals do not match its measurement", round.ID)
	}
	return round, summary, nil
}

// VerifySummary is ParseSummary, and also requires the receipts of a majority of the keepers. It checks those first, as
// VerifyDescriptor does.
func VerifySummary(generations network.Generations, attested *AttestedSummary) (*Round, *Summary, error) {
	var body struct {
		Descriptor []byte `cbor:"descriptor"`
	}
	var header struct {
		Round RoundID `cbor:"round"`
	}
	if err := codec.Decode(attested.Body, &body); err != nil {
		return nil, nil, fmt.Errorf("not a summary: %w", err)
	}
	if err := codec.Decode(body.Descriptor, &header); err != nil {
		return nil, nil, fmt.Errorf("descriptor: %w", err)
	}
	scope := NewScope(generations, header.Round)
	digest := codec.HashBytes(attested.Body)
	for index, receipt := range attested.Receipts {
		if len(receipt) == 0 {
			continue
		}
		if err := scope.VerifyReceipt(index, digest, receipt); err != nil {
			return nil, nil, err
		}
	}
	if !scope.IsMajority(CollectSigners(attested.Receipts)) {
		return nil, nil, fmt.Errorf("round %s: the summary has receipts of fewer than %d keepers", header.Round, scope.Network.GetMajority())
	}
	return ParseSummary(generations, attested.Body)
}
