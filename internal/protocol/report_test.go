package protocol_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func TestCheckReportDetectsEveryChangeSinceTheSeal(t *testing.T) {
	round := protocoltest.NewBuilder("seal", 2, 10).BuildRound(t, 86_400)
	key := protocoltest.NewKey("relay")
	for name, test := range map[string]struct {
		change  func(*protocol.Report)
		isValid bool
	}{
		"nothing":                {func(*protocol.Report) {}, true},
		"seal digest":            {func(r *protocol.Report) { r.SealDigest[0]++ }, true},
		"vector":                 {func(r *protocol.Report) { r.Vector[0]++ }, false},
		"vector, with equal sum": {func(r *protocol.Report) { r.Vector[0], r.Vector[1] = r.Vector[1], r.Vector[0] }, false},
		"enrollment":             {func(r *protocol.Report) { r.Enrollment[0]++ }, false},
		"signature":              {func(r *protocol.Report) { r.Signature[0]++ }, false},
		"relay":                  {func(r *protocol.Report) { *r = *round.SignReport(protocoltest.NewKey("other"), r.Enrollment, r.Vector) }, false},
	} {
		for _, hasSealDigest := range []bool{true, false} {
			report := round.SignReport(key, codec.Digest{1}, []byte{2, 3})
			expected := report.ComputeFingerprint(codec.HashBytes(report.Vector))
			test.change(report)
			if !hasSealDigest {
				report.SealDigest = codec.Digest{}
			}
			fingerprint, err := round.CheckReport(key.Public(), report)
			if (err == nil) != test.isValid || test.isValid && fingerprint != expected {
				t.Errorf("changed %s, hasSealDigest %t: fingerprint %s and error %v", name, hasSealDigest, fingerprint, err)
			}
		}
	}
}

// Whoever can write a relay's state can compute a digest, but no signature.
func TestStoredSealDigestDoesNotReplaceTheSignature(t *testing.T) {
	round := protocoltest.NewBuilder("seal", 2, 10).BuildRound(t, 86_400)
	key := protocoltest.NewKey("relay")
	report := round.SignReport(key, codec.Digest{1}, []byte{2, 3})
	expected := report.SealDigest
	if round.RestoreSealDigest(key.Public(), report); report.SealDigest != expected {
		t.Errorf("an unchanged report has the seal digest %s, expected %s", report.SealDigest, expected)
	}
	report.Vector[0]++
	fingerprint := report.ComputeFingerprint(codec.HashBytes(report.Vector))
	report.SealDigest = codec.HashValue([]codec.Digest{round.Digest, codec.Digest(key.Public()), report.Enrollment, fingerprint})
	if _, err := round.CheckReport(key.Public(), report); err != nil {
		t.Fatalf("the documented digest is refused: %v", err)
	}
	round.RestoreSealDigest(key.Public(), report)
	if _, err := round.CheckReport(key.Public(), report); err == nil {
		t.Error("a changed report from the disk is accepted")
	}
}
