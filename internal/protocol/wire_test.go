package protocol_test

import (
	"bytes"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

func TestDecodeMessageRejectsMalformedInput(t *testing.T) {
	valid := protocol.EncodeMessage(&protocol.Confirmation{Incarnation: 1})
	for data, cause := range map[string]string{
		string(valid): "", "": "no known kind", "\xff\xa0": "no known kind", string(valid[:len(valid)-1]): "decode", string(valid) + "\x00": "decode",
	} {
		_, err := protocol.DecodeMessage([]byte(data))
		assert.RequireError(t, err, cause)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	peers := nodetest.NewPeers(f)
	round := peers.SignRound(f, peers.DraftDescriptor(f, nodetest.RoundID))
	contribution := nodetest.BuildContribution(f, round, 0, 1)
	evidence := protocol.Evidence{Roster: peers.Roster, Proposal: peers.BuildProposal(round, nil), Aborts: peers.SignAborts(round.Scope, 1)}
	for _, message := range []protocol.Message{
		contribution.Report, &protocol.EnrollRequest{Enrollment: contribution.Enrollment}, &protocol.Status{Successors: peers.Generations},
		&protocol.AdvanceResponse{Evidence: evidence, Release: new(protocol.Release)}, &protocol.SyncResponse{Inventories: make([]protocol.Inventory, 2)},
	} {
		f.Add(protocol.EncodeMessage(message))
	}
	for kind := range byte(32) {
		if message, err := protocol.DecodeMessage([]byte{kind, 0xa0}); err == nil {
			f.Add(protocol.EncodeMessage(message))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if message, err := protocol.DecodeMessage(data); err == nil {
			if first, second := protocol.EncodeMessage(message), protocol.EncodeMessage(nodetest.CopyMessage(message)); !bytes.Equal(first, second) {
				t.Fatalf("%x encodes to %x and then to %x", data, first, second)
			}
		}
	})
}

// FuzzParseDescriptor changes bytes of the body and then, if it still decodes, fields of the descriptor.
func FuzzParseDescriptor(f *testing.F) {
	peers := nodetest.NewPeers(f)
	body := peers.BuildRound(f, nodetest.RoundID).Signed.Body
	nodetest.AddMutationSeeds(f, func(program []byte) { f.Add(body, program) })
	f.Fuzz(func(t *testing.T, body, program []byte) {
		if descriptor := new(protocol.Descriptor); len(program) > 0 && codec.Decode(body, descriptor) == nil {
			nodetest.Mutate(descriptor, program)
			body = codec.Encode(descriptor)
		}
		round, err := protocol.ParseDescriptor(peers.Generations, protocol.SignedDescriptor{Body: body})
		if err != nil {
			return
		}
		if !bytes.Equal(codec.Encode(round.Descriptor), body) || int64(round.ID) >= round.Times.End || round.Times.End >= round.Times.Expiry {
			t.Fatalf("accepted a descriptor with another encoding or with times %+v", round.Times)
		}
		if round.IsCurrentVersion() {
			round.Noise.WriteSlice([32]byte{}, &round.Measurement, roster.Exit, vector.New(round.GetShape(roster.Exit)))
			round.Noise.WriteSlice([32]byte{}, &round.Measurement, roster.GuardAndExit, vector.New(round.Shape))
		}
	})
}
