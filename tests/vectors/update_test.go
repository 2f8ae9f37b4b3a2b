package vectors

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/tests/vectors/reference"
)

// measurementText has every kind of bin, and more than 64 sketch words, so that the checksum's rotation wraps.
const measurementText = `
schedule = {round_duration = "24h", report_grace = "10m", publish_timeout = "20h"}
privacy = {epsilon = 0.3, delta = 1e-11, min_included_fraction = 0.8, min_role_fraction = 0.6, max_colluding_fraction = 0.2}
statistic = [
  {name = "streams", event = "exit_stream", role = "exit", user_bound = 1, expected_total = 1e4},
  {name = "by_class", event = "exit_stream", user_bound = 2, group_by = "port", classes = {web = ["80", "443"]}},
  {name = "by_port", event = "exit_stream", user_bound = 2, group_by = "port", values = ["20-22", "none"]},
  {name = "by_size", event = "exit_stream", user_bound = 100, sum = ["bytes"], group_by = "bytes", edges = [10, 100]},
]
distinct = [{name = "clients", event = "guard_connection", field = "client", epsilon = 2, bits = 4224, expected_total = 100}]
`

const roundID protocol.RoundID = 1_799_971_200

const (
	keeperCount = 2
	// The last relay does not report.
	relayCount = 5
)

// generator plays every node of one round.
type generator struct {
	*nodetest.Peers
	t       *testing.T
	round   *protocol.Round
	vectors reference.Vectors
}

func writeVectors(t *testing.T) {
	assert.RequireNoError(t, os.RemoveAll(directory))
	assert.RequireNoError(t, os.MkdirAll(filepath.Join(directory, "invalid"), 0o755))
	g := newGenerator(t)
	contributions, maskSums := make([]*nodetest.Contribution, relayCount), []vector.Vector{vector.New(g.round.Shape), vector.New(g.round.Shape)}
	for index := range relayCount - 1 {
		contributions[index] = g.buildContribution(index, maskSums)
	}
	result := &protocol.Result{Proposal: g.BuildProposal(g.round, contributions)}
	result.Proposal.Deadline, result.Proposal.Inclusions[relayCount-1] = g.round.ReportDeadline().UnixMilli(), protocol.NoReport
	for _, maskSum := range maskSums {
		result.Releases = append(result.Releases, &protocol.Release{MaskSum: maskSum.Bytes()})
	}
	g.signResult(result)
	result, err := g.round.AssembleResult(g.Roster, result.Proposal, result.Votes, result.Releases)
	assert.RequireNoError(t, err)
	g.writeResults(result)
	g.writeSummaries(result)
	g.addInvalidMasks()
	g.addSignatures(result)

	text, err := json.MarshalIndent(g.vectors, "", "  ")
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, os.WriteFile(filepath.Join(directory, "vectors.json"), append(text, '\n'), 0o644))
	assert.RequireNoError(t, config.WriteNetwork(filepath.Join(directory, "network.toml"), g.Chain))
}

func newGenerator(t *testing.T) *generator {
	g := &generator{Peers: &nodetest.Peers{Builder: protocoltest.NewBuilder("vectors", keeperCount, relayCount)}, t: t}
	g.AddGeneration("vectors", roundID+86400, keeperCount)
	for _, generation := range g.Chain {
		described := reference.Generation{Name: generation.Name, Start: generation.Start}
		for _, collector := range generation.ListCollectors() {
			described.Collectors = append(described.Collectors, reference.Collector{Name: collector.Name, Address: collector.Address, PublicKey: collector.PublicKey[:]})
		}
		g.vectors.Generations = append(g.vectors.Generations, described)
	}
	var err error
	g.Measurement, err = measurement.Parse("vectors.toml", []byte(measurementText))
	assert.RequireNoError(t, err)
	for index := range g.Roster.Relays {
		g.Roster.Relays[index].Weight = 1 << index
	}
	g.Roster.Relays[0].Roles = roster.Exit
	descriptor := g.BuildRound(t, roundID).Descriptor
	for index := range descriptor.RoundKeys {
		secret := codec.HashValue(index)
		key, err := mask.NewRoundKey(secret)
		assert.RequireNoError(t, err)
		descriptor.RoundKeys[index], g.vectors.RoundKeys = key.Public(), append(g.vectors.RoundKeys, secret[:])
	}
	g.round = g.SignRound(t, descriptor)
	return g
}

// buildContribution returns a report of three layers, as after one restart, with real noise. It adds each keeper's
// shares to maskSums, and records those of relay 0.
func (g *generator) buildContribution(relayIndex int, maskSums []vector.Vector) *nodetest.Contribution {
	key, shape := nodetest.GetRelayKey(relayIndex), g.round.Shape
	lineage := protocol.Lineage{Epoch: 2, Downtimes: []protocol.Downtime{{From: 1, To: 2}}}
	enrollment := protocol.Enrollment{Header: protocol.EnrollmentHeader{Descriptor: g.round.Digest, Relay: key.Public(), Lineage: lineage}}
	unmasked, masked := vector.New(shape), vector.New(shape)
	unmasked.Counters()[0] = 2500
	g.round.Noise.WriteSlice(codec.HashValue(relayIndex), g.Measurement, measurement.AllRoles, unmasked)
	unmasked.SetChecksums()
	masked.Add(unmasked)
	var shares []reference.Mask
	for layerIndex := range 3 {
		context, layer := enrollment.Header.ComputeContext(layerIndex), vector.New(shape)
		encapsulations, err := mask.CreateLayer(&mask.LayerRequest{Context: context, RoundKeys: g.round.RoundKeys, Shape: shape}, [32]byte{}, layer)
		assert.RequireNoError(g.t, err)
		masked.Add(layer)
		enrollment.Header.Layers = append(enrollment.Header.Layers, protocol.NewLayer(encapsulations))
		enrollment.Encapsulations = append(enrollment.Encapsulations, encapsulations...)
		for keeperIndex, encapsulation := range slices.Collect(slices.Chunk(encapsulations, mask.EncapsulationSize)) {
			share, err := completeMask(&g.vectors, shape, reference.Mask{
				Comment: fmt.Sprintf("layer %d, keeper %d", layerIndex, keeperIndex), KeeperIndex: keeperIndex,
				Descriptor: context.Descriptor[:], Relay: context.Relay[:], Preceding: context.Preceding[:], Encapsulation: encapsulation,
			})
			assert.RequireNoError(g.t, err)
			maskSums[keeperIndex].Add(g.viewVector(share.Expansion))
			shares = append(shares, share)
		}
	}
	report := g.round.SignReport(key, g.round.SignEnrollment(key, &enrollment), masked.Bytes())
	if v := &g.vectors; relayIndex == 0 {
		v.Enrollment, v.Report, v.Unmasked, v.Masks = codec.Encode(enrollment), codec.Encode(report), unmasked.Bytes(), shares
	}
	return &nodetest.Contribution{Enrollment: enrollment, Report: report}
}

func (g *generator) viewVector(data []byte) vector.Vector {
	view, err := vector.FromBytes(g.round.Shape, data)
	assert.RequireNoError(g.t, err)
	return view
}

// signResult replaces the signatures of the proposal, the votes and the releases.
func (g *generator) signResult(result *protocol.Result) {
	g.round.SignProposal(g.GetTallyKey(), result.Proposal)
	result.Votes = g.SignVotes(g.round.Scope, result.Proposal.Digest(), g.round.AllKeepers())
	for index, release := range result.Releases {
		result.Releases[index] = g.round.SignRelease(g.GetKeeperKey(index), result.Proposal.Digest(), release.MaskSum)
	}
}

func (g *generator) writeFile(name, failure string, data []byte) {
	assert.RequireNoError(g.t, os.WriteFile(filepath.Join(directory, name), data, 0o644))
	g.vectors.Files = append(g.vectors.Files, reference.File{Name: name, Failure: failure})
}

func (g *generator) writeResults(valid *protocol.Result) {
	encoded := codec.Encode(valid)
	g.writeFile("round.result", "", encoded)
	edits := map[string]func(*protocol.Result){
		"version":    func(r *protocol.Result) { r.Version++ },
		"descriptor": func(r *protocol.Result) { r.Descriptor.Signatures[2] = r.Descriptor.Signatures[1] },
		"roster":     func(r *protocol.Result) { r.Roster.Relays[0].Weight++ },
		"proposal":   func(r *protocol.Result) { r.Proposal.Deadline++ },
		"vote":       func(r *protocol.Result) { r.Votes[1] = r.Releases[1].Signature },
		"release":    func(r *protocol.Result) { r.Releases[1].MaskSum[0]++ },
		"totals":     func(r *protocol.Result) { r.Totals.Counters[0]++ },
		"checksum":   func(r *protocol.Result) { r.Releases[1].MaskSum[0]++; g.signResult(r) },
		"threshold": func(r *protocol.Result) {
			r.Proposal.Inclusions[0], r.Proposal.Enrollments = protocol.NoReport, r.Proposal.Enrollments[len(codec.Digest{}):]
			g.signResult(r)
		},
		"deficit": func(r *protocol.Result) {
			shift := vector.New(g.round.Shape)
			shift.Counters()[0] = 1 << 20
			shift.SetChecksums()
			g.viewVector(r.Releases[1].MaskSum).Add(shift)
			g.signResult(r)
		},
	}
	for _, failure := range slices.Sorted(maps.Keys(edits)) {
		result := decodeValue[protocol.Result](g.t, encoded)
		edits[failure](result)
		g.writeFile("invalid/"+failure+".result", failure, codec.Encode(result))
	}
	// The first byte is the head of a map of 7 pairs. Here its length takes a byte of its own.
	g.writeFile("invalid/encoding.result", "totals", append([]byte{0xb8, 7}, encoded[1:]...))
}

func (g *generator) writeSummaries(result *protocol.Result) {
	body := codec.Encode(result.Summarize(codec.Encode(result)))
	receipts := nodetest.SignForKeepers(g.Peers, g.round.AllKeepers(), func(key identity.PrivateKey) []byte { return g.round.SignReceipt(key, codec.HashBytes(body)) })
	g.writeFile("round.summary", "", codec.Encode(protocol.AttestedSummary{Body: body, Receipts: receipts}))
	g.writeFile("invalid/receipt.summary", "receipt", codec.Encode(protocol.AttestedSummary{Body: body, Receipts: [][]byte{receipts[0], receipts[0]}}))
	g.writeFile("invalid/majority.summary", "majority", codec.Encode(protocol.AttestedSummary{Body: body, Receipts: [][]byte{receipts[0], nil}}))
}

func (g *generator) addInvalidMasks() {
	flipBit := func(data *reference.Bytes, index int) {
		*data = bytes.Clone(*data)
		(*data)[index] ^= 1
	}
	edits := map[string]func(*reference.Mask){
		"another descriptor":       func(m *reference.Mask) { flipBit(&m.Descriptor, 0) },
		"another relay":            func(m *reference.Mask) { flipBit(&m.Relay, 0) },
		"another keeper":           func(m *reference.Mask) { m.KeeperIndex = 1 },
		"repeated as layer 1":      func(m *reference.Mask) { m.Preceding = g.vectors.Masks[keeperCount].Preceding },
		"corrupt ML-KEM part":      func(m *reference.Mask) { flipBit(&m.Encapsulation, 0) },
		"corrupt X25519 part":      func(m *reference.Mask) { flipBit(&m.Encapsulation, 1088) },
		"corrupt key confirmation": func(m *reference.Mask) { flipBit(&m.Encapsulation, 1120) },
	}
	for _, comment := range slices.Sorted(maps.Keys(edits)) {
		share := g.vectors.Masks[0]
		share.Comment, share.Seed, share.Expansion, share.Residue = comment, nil, nil, nil
		edits[comment](&share)
		g.vectors.InvalidMasks = append(g.vectors.InvalidMasks, share)
	}
}

func (g *generator) addSignatures(result *protocol.Result) {
	abort := protocol.Abort{Cause: protocol.AbortExpired, Unreachable: 0b10}
	g.round.SignAbort(g.GetKeeperKey(0), &abort)
	g.vectors.Abort = codec.Encode(abort)
	signers := listSigners(g.t, &g.vectors, g.Chain, g.round, result)
	for _, purpose := range slices.Sorted(maps.Keys(signers)) {
		key := g.GetKeeperKey(0)
		switch purpose {
		case "enrollment", "report":
			key = nodetest.GetRelayKey(0)
		case "proposal":
			key = g.GetTallyKey()
		}
		g.vectors.Signatures = append(g.vectors.Signatures, reference.Signature{Purpose: purpose, PrivateKey: key.Ed25519().Seed(), Signature: signers[purpose](key)})
	}
}
