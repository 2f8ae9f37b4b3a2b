package protocol_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func TestVoteIsBoundToItsContext(t *testing.T) {
	builder := protocoltest.NewBuilder("test", 2, 0)
	key := builder.Keys[builder.Generations[0].Keepers[0].PublicKey]
	scope := protocol.NewScope(builder.Generations, 60)
	subject := codec.Digest{1}
	assert.RequireNoError(t, scope.VerifyVote(0, subject, scope.SignVote(key, subject)))
	for name, signature := range map[string]protocol.Signature{
		"purpose": scope.SignReceipt(key, subject),
		"subject": scope.SignVote(key, codec.Digest{2}),
		"round":   protocol.NewScope(builder.Generations, 120).SignVote(key, subject),
		"network": protocol.NewScope(protocoltest.NewBuilder("other", 2, 0).Generations, 60).SignVote(key, subject),
	} {
		if scope.VerifyVote(0, subject, signature) == nil {
			t.Errorf("a signature for another %s verifies", name)
		}
	}
	assert.RequireError(t, scope.VerifyVote(1, subject, scope.SignVote(key, subject)), "keeper-1")
	assert.RequireError(t, scope.VerifyVote(2, subject, nil), "has 2 keepers")
}

func TestUnsignedDescriptorIsRefusedBeforeItsMeasurementIsDecoded(t *testing.T) {
	body := codec.Encode(map[string]any{"round": 60, "measurement": map[string]any{"statistics": make([]struct{}, 1<<20)}})
	generations := protocoltest.NewBuilder("test", 2, 0).Generations
	_, err := protocol.VerifyDescriptor(generations, protocol.SignedDescriptor{Body: body, Signatures: make([]protocol.Signature, 3)})
	assert.RequireError(t, err, "descriptor signature")
}

func TestTimesOverlap(t *testing.T) {
	times := protocol.Times{ID: 60, End: 120}
	for other, expected := range map[protocol.Times]bool{
		{ID: 0, End: 60}: false, {ID: 0, End: 61}: true, {ID: 60, End: 90}: false, {ID: 90, End: 100}: true, {ID: 120, End: 180}: false,
	} {
		if times.Overlaps(other) != expected || other.Overlaps(times) != expected {
			t.Errorf("Overlaps of %+v is not %t in both directions", other, expected)
		}
	}
}

func TestParseRoundID(t *testing.T) {
	for text, expected := range map[string]protocol.RoundID{"19700101T000100Z": 60, "19700101T000100.5Z": 0, "19700230T000000Z": 0, "../60": 0} {
		if id, err := protocol.ParseRoundID(text); id != expected || (err != nil) != (expected == 0) {
			t.Errorf("ParseRoundID(%q) returned %d and %v", text, id, err)
		}
	}
}
