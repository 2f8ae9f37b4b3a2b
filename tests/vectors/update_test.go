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
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/tests/vectors/reference"
)

// measurementText has every kind of bin, segments in another order than the statistics, and more than 64 sketch words,
// so that the checksum's rotation wraps.
const measurementText = `
schedule = {round_duration = "24h", report_grace = "10m", publish_timeout = "20h", max_source_gap = "5m"}
privacy = {epsilon = 0.3, delta = 1e-11, min_included_fraction = 0.6, max_colluding_fraction = 0.2, noise_fraction = 0.9}
statistic = [
  {name = "by_class", event = "stream", user_bound = 2, group_by = "port", classes = {web = ["80", "443"]}},
  {name = "by_port", event = "guard_connection", role = "guard", user_bound = 2, group_by = "port", values = [20, 21, "none"]},
  {name = "streams", event = "exit_stream", role = "exit", user_bound = 1, expected_total = 1e4},
  {name = "by_size", event = "exit_stream", role = "exit", user_bound = 100, sum = ["bytes"], group_by = "bytes", edges = [10, 100]},
  {name = "bytes", event = "exit_stream", role = "exit", user_bound = 100, sum = ["bytes"]},
  {name = "guard_bytes", event = "guard_connection", role = "guard", user_bound = 100, sum = ["bytes"]},
  {name = "all_bytes", event = "connection", user_bound = 100, sum = ["bytes"]},
]
distinct = [
  {name = "clients", event = "connection", field = "client", epsilon = 2, bits = 4224, expected_total = 100, group_by = "transport", values = ["obfs4"]},
  {name = "guard_clients", event = "guard_connection", role = "guard", field = "client", epsilon = 2, bits = 128, expected_total = 100},
  {name = "hosts", event = "exit_stream", role = "exit", field = "host", epsilon = 2, bits = 192, expected_total = 100},
]
`

const roundID protocol.RoundID = 1_799_971_200

const (
	keeperCount = 2
	// includedCount relays are followed by one without a report and one in conflict, so every segment gets a top-up.
	includedCount = 6
)

var relayRoles = []roster.RoleSet{roster.Exit, "", roster.GuardAndExit, roster.GuardAndExit, roster.GuardAndExit, roster.GuardAndExit, roster.Exit, roster.Guard}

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
	contributions := make([]*nodetest.Contribution, len(relayRoles))
	maskSums := []vector.Vector{vector.New(g.round.Shape), vector.New(g.round.Shape)}
	for index := range includedCount {
		contributions[index] = g.buildContribution(index, maskSums)
	}
	proposal := g.BuildProposal(g.round, contributions)
	proposal.Deadline, proposal.Inclusions[includedCount], proposal.Inclusions[includedCount+1] = g.round.GetReportDeadline().UnixMilli(), protocol.NoReport, protocol.Conflicted
	g.round.AddTallyNoise(g.Roster, proposal.Inclusions, g.viewSum(proposal.MaskedSum), func(protocol.RoundID) [32]byte { return [32]byte{} })
	result := &protocol.Result{Proposal: proposal}
	for index, maskSum := range maskSums {
		seed := deriveNoiseSeed(t, g.vectors.RoundKeys[index], proposal)
		maskSum.Subtract(g.round.ComputeTopUp(g.Roster, proposal).DrawNoise(g.round.Shape, [32]byte(seed)))
		result.Releases = append(result.Releases, &protocol.Release{MaskSum: maskSum.Bytes()})
		g.vectors.TopUpSeeds = append(g.vectors.TopUpSeeds, seed)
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
	assert.RequireNoError(t, installed.WriteNetwork(filepath.Join(directory, "network.toml"), g.Generations))
}

func newGenerator(t *testing.T) *generator {
	g := &generator{Peers: &nodetest.Peers{Builder: protocoltest.NewBuilder("vectors", keeperCount, len(relayRoles))}, t: t}
	g.AddGeneration("vectors", roundID+86400, keeperCount)
	for _, generation := range g.Generations {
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
		g.Roster.Relays[index].Weight, g.Roster.Relays[index].Roles = 1<<(6*index), relayRoles[index]
	}
	g.Roster.Relays[0].SetWeights(func(role roster.Role) uint64 {
		return 1 + 100*uint64(slices.Index(roleSetsByNumber, roster.NewRoleSet(role)))
	})
	g.Roster.UnlistedWeights = roster.RoleWeights{{Weight: 1 << 40}, {Role: roster.Exit, Weight: 1 << 39}}
	g.Roster.Relays[3].Operator = g.Roster.Relays[0].Operator
	g.Roster.Relays[7].Operator = g.Roster.Relays[6].Operator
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
	key := nodetest.GetRelayKey(relayIndex)
	roles := relayRoles[relayIndex]
	shape := g.round.GetShape(roles)
	enrollment := protocol.Enrollment{Header: protocol.EnrollmentHeader{Descriptor: g.round.Digest, Relay: key.Public(), Roles: roles}}
	unmasked := protocoltest.DrawSlice(g.round, roles, codec.HashValue(relayIndex))
	masked := vector.New(shape)
	unmasked.GetCounters()[0] += 2500
	unmasked.SetChecksums()
	masked.Add(unmasked)
	var shares []reference.Mask
	for layerIndex := range 3 {
		if layerIndex == 1 {
			enrollment.Header.Ancestors = []codec.Digest{enrollment.Header.ComputeDigest()}
		}
		context := enrollment.Header.ComputeContext(layerIndex)
		layer := vector.New(shape)
		encapsulations, err := mask.CreateLayer(g.round.NewLayerRequest(&enrollment.Header, false), [32]byte{}, layer)
		assert.RequireNoError(g.t, err)
		masked.Add(layer)
		enrollment.AddLayer(encapsulations)
		for keeperIndex, encapsulation := range slices.Collect(slices.Chunk(encapsulations, mask.EncapsulationSize)) {
			share, err := completeMask(&g.vectors, g.round, reference.Mask{
				Comment: fmt.Sprintf("layer %d, keeper %d", layerIndex, keeperIndex), KeeperIndex: keeperIndex,
				Descriptor: context.Descriptor[:], Relay: context.Relay[:], Roles: roles.AppendCBOR(nil)[0], Preceding: context.Preceding[:], Encapsulation: encapsulation,
			})
			assert.RequireNoError(g.t, err)
			(*mask.Seed)(share.Seed).Expand(layer)
			maskSums[keeperIndex].Add(layer)
			shares = append(shares, share)
		}
	}
	report := g.round.SignReport(key, g.round.SignEnrollment(key, &enrollment), masked.Bytes())
	if v := &g.vectors; relayIndex == 0 {
		v.Enrollment = codec.Encode(enrollment)
		v.Report = codec.Encode(report)
		v.Unmasked = unmasked.Bytes()
		v.Masks = shares
	}
	return &nodetest.Contribution{Enrollment: enrollment, Report: report}
}

func (g *generator) viewSum(data []byte) vector.Vector {
	view, err := vector.FromBytes(g.round.Shape, data)
	assert.RequireNoError(g.t, err)
	return view
}

// signResult replaces the signatures of the proposal, the votes and the releases.
func (g *generator) signResult(result *protocol.Result) {
	g.round.SignProposal(g.GetTallyKey(), result.Proposal)
	result.Votes = g.SignVotes(g.round.Scope, result.Proposal.ComputeDigest(), g.round.GetAllKeepers())
	for index, release := range result.Releases {
		result.Releases[index] = g.round.SignRelease(g.GetKeeperKey(index), result.Proposal.ComputeDigest(), release.MaskSum)
	}
}

func (g *generator) writeFile(name, failure string, data []byte) {
	assert.RequireNoError(g.t, os.WriteFile(filepath.Join(directory, name), data, 0o644))
	g.vectors.Files = append(g.vectors.Files, reference.File{Name: name, Failure: failure})
}

func (g *generator) writeResults(valid *protocol.Result) {
	encoded := codec.Encode(valid)
	g.writeFile("round.result", "", encoded)
	g.vectors.SliceCounts = countSlices(g.round, valid)
	g.writeImplausibleResult(decodeValue[protocol.Result](g.t, encoded))
	g.writeOverflowResult(decodeValue[protocol.Result](g.t, encoded))
	g.writeDisputedResult(decodeValue[protocol.Result](g.t, encoded))
	g.writeAuditedResult()
	g.writeWithheldResults()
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
			r.Proposal.Inclusions[0] = protocol.NoReport
			r.Proposal.Enrollments = r.Proposal.Enrollments[len(codec.Digest{}):]
			g.signResult(r)
		},
		"segments": func(r *protocol.Result) {
			descriptor := g.round.Descriptor
			descriptor.Noise.Exit.TargetCount--
			*r = *g.SignResult(g.SignRound(g.t, descriptor), protocoltest.Outcome{})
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

// writeAuditedResult writes a round of as few relays as the audit of a sketch needs.
func (g *generator) writeAuditedResult() {
	builder := *g.Builder
	audited := *g.Measurement
	audited.Audit = &measurement.Audit{NoiseFactor: "2"}
	// Otherwise only the guards' count of this event would be audited.
	audited.Distincts = slices.Clone(audited.Distincts)
	audited.Distincts[0].Event = "handshake"
	builder.Measurement = &audited
	builder.Roster = protocoltest.NewRoster(512)
	g.writeFile("audited.result", "", builder.BuildPublication(g.t, roundID, protocoltest.Outcome{}).Encoded)
}

// writeImplausibleResult shifts the first counter, which is that of streams, far below zero.
func (g *generator) writeImplausibleResult(result *protocol.Result) {
	shift := vector.New(g.round.Shape)
	shift.GetCounters()[0] = 1 << 20
	shift.SetChecksums()
	g.viewSum(result.Releases[1].MaskSum).Add(shift)
	g.signResult(result)
	result, err := g.round.AssembleResult(g.Roster, result.Proposal, result.Votes, result.Releases)
	assert.RequireNoError(g.t, err)
	g.writeFile("implausible.result", "", codec.Encode(result))
	g.vectors.Files[len(g.vectors.Files)-1].Implausible = []string{"streams"}
}

// writeOverflowResult adds 2^64 to a bin of by_size, which changes none of the counters.
func (g *generator) writeOverflowResult(result *protocol.Result) {
	const statisticIndex = 3
	tick := vector.New(g.round.Shape)
	tick.GetCounters()[g.round.ComputeSumLayout().FirstCounters[statisticIndex]+1] = 1 << 62
	tick.SetChecksums()
	for range 4 {
		g.viewSum(result.Proposal.MaskedSum).Add(tick)
	}
	g.signResult(result)
	result, err := g.round.AssembleResult(g.Roster, result.Proposal, result.Votes, result.Releases)
	assert.RequireNoError(g.t, err)
	g.writeFile("overflow.result", "", codec.Encode(result))
	file := &g.vectors.Files[len(g.vectors.Files)-1]
	file.Implausible, file.Overflows = []string{"by_size"}, []string{"by_size"}

	result.Totals.Overflows = nil
	g.writeFile("invalid/overflows.result", "totals", codec.Encode(result))
	// The last word is the checksum of the overflow words.
	result.Proposal.MaskedSum[len(result.Proposal.MaskedSum)-1] ^= 1
	g.signResult(result)
	g.writeFile("invalid/overflow-checksum.result", "checksum", codec.Encode(result))
}

// writeDisputedResult flags two included relays.
func (g *generator) writeDisputedResult(result *protocol.Result) {
	result.Proposal.Disputed = []int{1, 4}
	g.signResult(result)
	result, err := g.round.AssembleResult(g.Roster, result.Proposal, result.Votes, result.Releases)
	assert.RequireNoError(g.t, err)
	g.writeFile("disputed.result", "", codec.Encode(result))

	result.Totals.DisputedCount = 0
	g.writeFile("invalid/disputed-count.result", "totals", codec.Encode(result))
	result.Proposal.Disputed = nil
	g.writeFile("invalid/disputed-removed.result", "proposal", codec.Encode(result))
	result.Proposal.Disputed = []int{includedCount}
	result.Totals.DisputedCount = 1
	g.signResult(result)
	g.writeFile("invalid/disputed-excluded.result", "disputed", codec.Encode(result))
}

func (g *generator) writeSummaries(result *protocol.Result) {
	body := codec.Encode(result.Summarize(codec.Encode(result)))
	receipts := nodetest.SignForKeepers(g.Peers, g.round.GetAllKeepers(), func(key identity.PrivateKey) []byte { return g.round.SignReceipt(key, codec.HashBytes(body)) })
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
		"other roles":              func(m *reference.Mask) { m.Roles = roster.GuardAndExit.AppendCBOR(nil)[0] },
		"another keeper":           func(m *reference.Mask) { m.KeeperIndex = 1 },
		"repeated as layer 1":      func(m *reference.Mask) { m.Preceding = g.vectors.Masks[keeperCount].Preceding },
		"corrupt ML-KEM part":      func(m *reference.Mask) { flipBit(&m.Encapsulation, 0) },
		"corrupt X25519 part":      func(m *reference.Mask) { flipBit(&m.Encapsulation, 1088) },
		"corrupt key confirmation": func(m *reference.Mask) { flipBit(&m.Encapsulation, 1120) },
	}
	for _, comment := range slices.Sorted(maps.Keys(edits)) {
		share := g.vectors.Masks[0]
		share.Comment = comment
		share.Seed = nil
		share.Expansion = nil
		share.Residue = nil
		edits[comment](&share)
		g.vectors.InvalidMasks = append(g.vectors.InvalidMasks, share)
	}
}

func (g *generator) addSignatures(result *protocol.Result) {
	abort := protocol.Abort{Cause: protocol.AbortExpired}
	g.round.SignAbort(g.GetKeeperKey(0), &abort)
	g.vectors.Abort = codec.Encode(abort)
	observation := protocol.Observation{Unanswered: 0b100, Participation: protocol.Participation{Role: roster.Exit, ReportedCount: 4, RequiredCount: 5}}
	g.round.SignObservation(g.GetTallyKey(), &observation)
	g.vectors.Observation = codec.Encode(observation)
	signers := listSigners(g.t, &g.vectors, g.Generations, g.round, result)
	for _, purpose := range slices.Sorted(maps.Keys(signers)) {
		key := g.GetKeeperKey(0)
		switch purpose {
		case "enrollment", "report":
			key = nodetest.GetRelayKey(0)
		case "proposal", "observation":
			key = g.GetTallyKey()
		}
		g.vectors.Signatures = append(g.vectors.Signatures, reference.Signature{Purpose: purpose, PrivateKey: key.Ed25519().Seed(), Signature: signers[purpose](key)})
	}
}
