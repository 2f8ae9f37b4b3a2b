package vectors

import (
	"bytes"
	"encoding/binary"
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/tests/vectors/reference"
)

const (
	directory         = "../../testdata/vectors/v4"
	version3Directory = "../../testdata/vectors/v3"
	version2Directory = "../../testdata/vectors/v2"
	version1Directory = "../../testdata/vectors/v1"
)

var shouldUpdate = flag.Bool("update", false, "rewrite testdata/vectors/v4")

// causeByFailure maps the name of each check to a part of the product's error for it.
var causeByFailure = map[string]string{
	"version": "format version", "descriptor": "descriptor signature", "roster": "roster does not match",
	"proposal": "proposal signature", "vote": "vote signature", "release": "release signature",
	"threshold": "too few relays", "checksum": "fails its checksum", "deficit": "below zero", "totals": "do not follow",
	"disputed": "proposal disputes", "segments": "for this roster", "receipt": "receipt signature", "majority": "receipts of fewer than",
}

func TestVectors(t *testing.T) {
	if *shouldUpdate {
		writeVectors(t)
	}
	for _, directory := range []string{version2Directory, version3Directory, directory} {
		t.Run(filepath.Base(directory), func(t *testing.T) { checkVectors(t, directory) })
	}
}

func checkVectors(t *testing.T, directory string) {
	vectors, generations := loadVectors(t, directory)
	round, result, err := protocol.VerifyResult(generations, readFile(t, directory, "round.result"))
	assert.RequireNoError(t, err)

	t.Run("masks", func(t *testing.T) {
		for _, expected := range vectors.Masks {
			if actual, err := completeMask(vectors, round, expected); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("%s: seed, expansion or residue differs (error %v)", expected.Comment, err)
			}
		}
		for _, invalid := range vectors.InvalidMasks {
			_, err := completeMask(vectors, round, invalid)
			assert.RequireError(t, err, "key confirmation failed")
		}
	})
	t.Run("signatures", func(t *testing.T) {
		signers := listSigners(t, vectors, generations, round, result)
		for _, expected := range vectors.Signatures {
			if actual := signers[expected.Purpose](identity.NewPrivateKey([32]byte(expected.PrivateKey))); !bytes.Equal(actual, expected.Signature) {
				t.Errorf("%s signature is %x, expected %x", expected.Purpose, actual, expected.Signature)
			}
		}
	})
	t.Run("noise", func(t *testing.T) {
		for index, expected := range vectors.TopUpSeeds {
			if actual := deriveNoiseSeed(t, vectors.RoundKeys[index], result.Proposal); !bytes.Equal(actual, expected) {
				t.Errorf("top-up seed of keeper %d is %x, expected %x", index, actual, expected)
			}
		}
		if actual := countSlices(round, result); !slices.Equal(actual, vectors.SliceCounts) {
			t.Errorf("slice counts are %v, expected %v", actual, vectors.SliceCounts)
		}
	})
	checkFiles(t, directory)
}

func TestFilesOfVersion1KeepTheirRulesAndBytes(t *testing.T) {
	generations := checkFiles(t, version1Directory)
	data := readFile(t, version1Directory, "round.result")
	view, err := results.VerifyResult(generations, data)
	assert.RequireNoError(t, err)
	served := decodeValue[protocol.AttestedSummary](t, readFile(t, version1Directory, "round.summary"))
	if !bytes.Equal(view.Result.Encode(), data) || !bytes.Equal(codec.Encode(view.Result.Summarize(data)), served.Body) {
		t.Error("the result or its summary encodes to other bytes")
	}
	// Four relays added a slice to every statistic, whatever its role, and no collector did.
	for index, statistic := range view.ListStatistics()[:len(view.Round.Measurement.Statistics)] {
		if expected := view.Round.Noise.ComputeSigma(index, 4); statistic.Sigma != expected {
			t.Errorf("%s has sigma %g, expected %g", statistic.Name, statistic.Sigma, expected)
		}
	}
}

// checkFiles verifies each result and summary in directory, and returns their chain.
func checkFiles(t *testing.T, directory string) network.Generations {
	vectors, generations := loadVectors(t, directory)
	for _, file := range vectors.Files {
		t.Run(file.Name, func(t *testing.T) {
			data := readFile(t, directory, file.Name)
			if filepath.Ext(file.Name) == ".summary" {
				_, _, err := protocol.VerifySummary(generations, decodeValue[protocol.AttestedSummary](t, data))
				assert.RequireError(t, err, causeByFailure[file.Failure])
				return
			}
			view, err := results.VerifyResult(generations, data)
			assert.RequireError(t, err, causeByFailure[file.Failure])
			if err != nil {
				return
			}
			for _, statistic := range view.ListStatistics() {
				if statistic.IsImplausible != slices.Contains(file.Implausible, statistic.Name) {
					t.Errorf("%s is implausible: %t, expected only %q to be", statistic.Name, statistic.IsImplausible, file.Implausible)
				}
				if statistic.HasOverflow != slices.Contains(file.Overflows, statistic.Name) {
					t.Errorf("%s has an overflow: %t, expected one only in %q", statistic.Name, statistic.HasOverflow, file.Overflows)
				}
			}
		})
	}
	return generations
}

func loadVectors(t *testing.T, directory string) (*reference.Vectors, network.Generations) {
	vectors, err := reference.Load(directory)
	assert.RequireNoError(t, err)
	generations, err := config.LoadNetwork(filepath.Join(directory, "network.toml"))
	assert.RequireNoError(t, err)
	return vectors, generations
}

func deriveNoiseSeed(t *testing.T, privateKey []byte, proposal *protocol.Proposal) []byte {
	key, err := mask.NewRoundKey([32]byte(privateKey))
	assert.RequireNoError(t, err)
	seed := key.DeriveNoiseSeed(proposal.ComputeDigest())
	return seed[:]
}

func countSlices(round *protocol.Round, result *protocol.Result) (counts []int) {
	for _, role := range []roster.Role{roster.Common, roster.Guard, roster.Exit} {
		counts = append(counts, round.CountSlices(&result.Totals, role))
	}
	return counts
}

// completeMask returns share with the seed, expansion and residue that follow from its other fields.
func completeMask(vectors *reference.Vectors, round *protocol.Round, share reference.Mask) (reference.Mask, error) {
	key, err := mask.NewRoundKey([32]byte(vectors.RoundKeys[share.KeeperIndex]))
	if err != nil {
		return share, err
	}
	context := mask.Context{Descriptor: codec.Digest(share.Descriptor), Relay: identity.PublicKey(share.Relay), Roles: roleSetsByNumber[share.Roles], Preceding: codec.Digest(share.Preceding)}
	seed, err := key.Decapsulate(share.Encapsulation, context, share.KeeperIndex)
	if err != nil {
		return share, err
	}
	expansion := vector.New(round.GetShape(context.Roles))
	seed.Expand(expansion)
	residue := expansion.ComputeResidue()
	share.Seed, share.Expansion = seed[:], expansion.Bytes()
	share.Residue = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, residue.Counters), residue.Sketch)
	if round.Version > 2 {
		share.Residue = binary.LittleEndian.AppendUint64(share.Residue, residue.Overflow)
	}
	return share, nil
}

// listSigners returns, for each purpose, the function that signs its subject in the vectors.
func listSigners(t *testing.T, vectors *reference.Vectors, generations network.Generations, round *protocol.Round, result *protocol.Result) map[string]func(identity.PrivateKey) []byte {
	enrollment := decodeValue[protocol.Enrollment](t, vectors.Enrollment)
	report := decodeValue[protocol.Report](t, vectors.Report)
	abort := decodeValue[protocol.Abort](t, vectors.Abort)
	proposal := *result.Proposal
	summary := codec.HashValue(result.Summarize(codec.Encode(result)))
	return map[string]func(identity.PrivateKey) []byte{
		"successor":  generations[1].Endorse,
		"descriptor": round.SignDescriptor,
		"enrollment": func(key identity.PrivateKey) []byte {
			round.SignEnrollment(key, enrollment)
			return enrollment.Signature
		},
		"report": func(key identity.PrivateKey) []byte {
			return round.SignReport(key, report.Enrollment, report.Vector).Signature
		},
		"proposal": func(key identity.PrivateKey) []byte { round.SignProposal(key, &proposal); return proposal.Signature },
		"vote":     func(key identity.PrivateKey) []byte { return round.SignVote(key, proposal.ComputeDigest()) },
		"release": func(key identity.PrivateKey) []byte {
			return round.SignRelease(key, proposal.ComputeDigest(), result.Releases[0].MaskSum).Signature
		},
		"receipt": func(key identity.PrivateKey) []byte { return round.SignReceipt(key, summary) },
		"observation": func(key identity.PrivateKey) []byte {
			observation := decodeValue[protocol.Observation](t, vectors.Observation)
			round.SignObservation(key, observation)
			return observation.Signature
		},
		"abort": func(key identity.PrivateKey) []byte { round.SignAbort(key, abort); return abort.Signature },
	}
}

func readFile(t *testing.T, directory, name string) []byte {
	data, err := os.ReadFile(filepath.Join(directory, name))
	assert.RequireNoError(t, err)
	return data
}

func decodeValue[Value any](t *testing.T, data []byte) *Value {
	value := new(Value)
	assert.RequireNoError(t, codec.DecodeCanonical(data, value))
	return value
}

var roleSetsByNumber = []roster.RoleSet{"", roster.Guard, roster.Exit, roster.GuardAndExit}
