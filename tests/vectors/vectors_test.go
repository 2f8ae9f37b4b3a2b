package vectors

import (
	"bytes"
	"encoding/binary"
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/tests/vectors/reference"
)

const directory = "../../testdata/vectors"

var shouldUpdate = flag.Bool("update", false, "rewrite testdata/vectors")

// causeByFailure maps the name of each check to a part of the product's error for it.
var causeByFailure = map[string]string{
	"version": "format version", "descriptor": "descriptor signature", "roster": "roster does not match",
	"proposal": "proposal signature", "vote": "vote signature", "release": "release signature",
	"threshold": "too few relays", "checksum": "fails its checksum", "deficit": "below zero", "totals": "do not follow",
	"receipt": "receipt signature", "majority": "receipts of fewer than",
}

func TestVectors(t *testing.T) {
	if *shouldUpdate {
		writeVectors(t)
	}
	vectors, err := reference.Load(directory)
	assert.RequireNoError(t, err)
	chain, err := config.LoadNetwork(filepath.Join(directory, "network.toml"))
	assert.RequireNoError(t, err)
	round, result, err := protocol.VerifyResult(chain, readFile(t, "round.result"))
	assert.RequireNoError(t, err)

	t.Run("masks", func(t *testing.T) {
		for _, expected := range vectors.Masks {
			if actual, err := completeMask(vectors, round.Shape, expected); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("%s: seed, expansion or residue differs (error %v)", expected.Comment, err)
			}
		}
		for _, invalid := range vectors.InvalidMasks {
			_, err := completeMask(vectors, round.Shape, invalid)
			assert.RequireError(t, err, "key confirmation failed")
		}
	})
	t.Run("signatures", func(t *testing.T) {
		signers := listSigners(t, vectors, chain, round, result)
		for _, expected := range vectors.Signatures {
			if actual := signers[expected.Purpose](identity.NewPrivateKey([32]byte(expected.PrivateKey))); !bytes.Equal(actual, expected.Signature) {
				t.Errorf("%s signature is %x, expected %x", expected.Purpose, actual, expected.Signature)
			}
		}
	})
	for _, file := range vectors.Files {
		t.Run(file.Name, func(t *testing.T) {
			var err error
			if data := readFile(t, file.Name); filepath.Ext(file.Name) == ".summary" {
				_, _, err = protocol.VerifySummary(chain, decodeValue[protocol.AttestedSummary](t, data))
			} else {
				_, _, err = protocol.VerifyResult(chain, data)
			}
			assert.RequireError(t, err, causeByFailure[file.Failure])
		})
	}
}

// completeMask returns share with the seed, expansion and residue that follow from its other fields.
func completeMask(vectors *reference.Vectors, shape vector.Shape, share reference.Mask) (reference.Mask, error) {
	key, err := mask.NewRoundKey([32]byte(vectors.RoundKeys[share.KeeperIndex]))
	if err != nil {
		return share, err
	}
	context := mask.Context{Descriptor: codec.Digest(share.Descriptor), Relay: identity.PublicKey(share.Relay), Preceding: codec.Digest(share.Preceding)}
	seed, err := key.Decapsulate(share.Encapsulation, context, share.KeeperIndex)
	if err != nil {
		return share, err
	}
	expansion := vector.New(shape)
	seed.Expand(expansion)
	residue := expansion.ComputeResidue()
	share.Seed, share.Expansion = seed[:], expansion.Bytes()
	share.Residue = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, residue.Counters), residue.Sketch)
	return share, nil
}

// listSigners returns, for each purpose, the function that signs its subject in the vectors.
func listSigners(t *testing.T, vectors *reference.Vectors, chain network.Chain, round *protocol.Round, result *protocol.Result) map[string]func(identity.PrivateKey) []byte {
	enrollment, report := decodeValue[protocol.Enrollment](t, vectors.Enrollment), decodeValue[protocol.Report](t, vectors.Report)
	abort, proposal := decodeValue[protocol.Abort](t, vectors.Abort), *result.Proposal
	summary := codec.HashValue(result.Summarize(codec.Encode(result)))
	return map[string]func(identity.PrivateKey) []byte{
		"successor":  chain[1].Endorse,
		"descriptor": round.SignDescriptor,
		"enrollment": func(key identity.PrivateKey) []byte {
			round.SignEnrollment(key, enrollment)
			return enrollment.Signature
		},
		"report": func(key identity.PrivateKey) []byte {
			return round.SignReport(key, report.Enrollment, report.Vector).Signature
		},
		"proposal": func(key identity.PrivateKey) []byte { round.SignProposal(key, &proposal); return proposal.Signature },
		"vote":     func(key identity.PrivateKey) []byte { return round.SignVote(key, proposal.Digest()) },
		"release": func(key identity.PrivateKey) []byte {
			return round.SignRelease(key, proposal.Digest(), result.Releases[0].MaskSum).Signature
		},
		"receipt": func(key identity.PrivateKey) []byte { return round.SignReceipt(key, summary) },
		"abort":   func(key identity.PrivateKey) []byte { round.SignAbort(key, abort); return abort.Signature },
	}
}

func readFile(t *testing.T, name string) []byte {
	data, err := os.ReadFile(filepath.Join(directory, name))
	assert.RequireNoError(t, err)
	return data
}

func decodeValue[Value any](t *testing.T, data []byte) *Value {
	value := new(Value)
	assert.RequireNoError(t, codec.DecodeCanonical(data, value))
	return value
}
