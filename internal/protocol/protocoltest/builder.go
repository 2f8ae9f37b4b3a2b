// Package protocoltest builds genuine signed descriptors, results and summaries for tests, without running nodes.
// Its keys follow from public seeds.
package protocoltest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/sketch"
	"github.com/kalvane/kalcount/internal/vector"
)

// Builder signs for every collector of a generation list. Fields may be replaced between calls.
type Builder struct {
	Generations network.Generations
	// Keys holds the private key of each collector of Generations.
	Keys        map[identity.PublicKey]identity.PrivateKey
	Measurement *measurement.Measurement
	Roster      *roster.Roster
	// New descriptors have these file versions.
	MeasurementVersion, RosterVersion uint64
}

// NewKey returns the private key that follows from name.
func NewKey(name string) identity.PrivateKey {
	return identity.NewPrivateKey(codec.HashBytes([]byte(name)))
}

// NewRoster returns relays named relay-I of equal weight, each a guard and an exit with its own operator.
func NewRoster(relayCount int) *roster.Roster {
	relays := &roster.Roster{Relays: make([]roster.Relay, relayCount)}
	for index := range relays.Relays {
		name := fmt.Sprintf("relay-%d", index)
		relays.Relays[index] = roster.Relay{
			Name: name, PublicKey: NewKey(name).Public(), Operator: fmt.Sprintf("operator-%d", index), Roles: roster.GuardAndExit, Weight: 1,
		}
	}
	return relays
}

// NewBuilder returns a builder with one generation, NewRoster(relayCount) and the default measurement.
func NewBuilder(networkName string, keeperCount, relayCount int) *Builder {
	b := &Builder{Keys: map[identity.PublicKey]identity.PrivateKey{}, Measurement: measurement.NewDefault().EnableAudit(), Roster: NewRoster(relayCount)}
	b.AddGeneration(networkName, 0, keeperCount)
	return b
}

// AddGeneration appends an endorsed generation with new keys, which runs the rounds from start on.
func (b *Builder) AddGeneration(networkName string, start protocol.RoundID, keeperCount int) {
	addCollector := func(name string) network.Collector {
		key := NewKey(fmt.Sprint(networkName, "/", start, "/", name))
		b.Keys[key.Public()] = key
		return network.Collector{Name: name, Address: name + ".invalid:7000", PublicKey: key.Public()}
	}
	generation := &network.Generation{Name: networkName, Start: int64(start), Tally: addCollector("tally")}
	for index := range keeperCount {
		generation.Keepers = append(generation.Keepers, addCollector(fmt.Sprintf("keeper-%d", index)))
	}
	if len(b.Generations) > 0 {
		generation.Previous = b.Generations.GetLatest().ComputeDigest()
		for _, collector := range b.Generations.GetLatest().ListCollectors() {
			generation.Endorsements = append(generation.Endorsements, generation.Endorse(b.Keys[collector.PublicKey]))
		}
	}
	b.Generations = append(b.Generations, generation)
}

func newRandom(id protocol.RoundID, purpose string) *rand.ChaCha8 {
	return rand.NewChaCha8(codec.HashValue([]any{id, purpose}))
}

func readRandom(source *rand.ChaCha8, byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = source.Read(data) // ChaCha8.Read cannot fail.
	return data
}

// BuildRound returns a round whose descriptor all collectors have signed. Its round keys are random bytes.
func (b *Builder) BuildRound(t testing.TB, id protocol.RoundID) *protocol.Round {
	t.Helper()
	noise, err := privacy.Calibrate(b.Measurement, b.Roster)
	if err != nil {
		t.Fatal(err)
	}
	source := newRandom(id, "descriptor")
	descriptor := protocol.Descriptor{Version: protocol.FormatVersion, TallyNodeCount: 1, ShardCount: 1, Round: id, Revision: 1, Measurement: *b.Measurement, Roster: b.Roster.ComputeDigest(), Noise: noise}
	descriptor.MeasurementVersion = b.MeasurementVersion
	descriptor.RosterVersion = b.RosterVersion
	descriptor.Successors = protocol.EncodeSuccessors(b.Generations, id)
	for _, distinct := range b.Measurement.Distincts {
		parameters := sketch.Allocate(distinct.GetSketchShape(), distinct.ListExpectedCounts(), nil)
		parameters.Salt = [16]byte(readRandom(source, 16))
		descriptor.Sketches = append(descriptor.Sketches, parameters)
	}
	for range b.Generations.FindByRoundStart(int64(id)).Keepers {
		descriptor.RoundKeys = append(descriptor.RoundKeys, readRandom(source, mask.PublicKeySize))
	}
	var inputs []protocol.AuditInput
	scope := protocol.NewScope(b.Generations, id)
	for _, collector := range scope.Network.ListCollectors() {
		inputs = append(inputs, scope.DeriveAuditInput(b.Keys[collector.PublicKey]))
	}
	descriptor.SetAudit(b.Roster, inputs)
	return b.SignDescriptorOfRound(t, descriptor)
}

// SignDescriptorOfRound returns the round of a valid descriptor, with the signature of every collector.
func (b *Builder) SignDescriptorOfRound(t testing.TB, descriptor protocol.Descriptor) *protocol.Round {
	t.Helper()
	round, err := protocol.ParseDescriptor(b.Generations, protocol.SignedDescriptor{Body: codec.Encode(descriptor)})
	if err != nil {
		t.Fatal(err)
	}
	for _, collector := range round.Network.ListCollectors() {
		round.Signed.Signatures = append(round.Signed.Signatures, round.SignDescriptor(b.Keys[collector.PublicKey]))
	}
	return round
}

// Outcome describes what happened in a round.
type Outcome struct {
	// Counts holds the included relays' true counts by statistic name, one per bin. Absent counts are 0.
	Counts map[string][]int64
	// DistinctCounts holds true distinct counts by name. The sketch gets the expected number of set bits.
	DistinctCounts map[string]float64
	// GroupCounts holds the identifiers in each bin of a grouped distinct count.
	GroupCounts map[string][]float64
	// Excluded holds the reason for each excluded relay, by roster index.
	Excluded map[int]protocol.Inclusion
	// Disputed holds the ascending roster indexes of the disputed relays.
	Disputed []int
	// HasNoise adds noise of the declared deviation, seeded by the round ID. Otherwise totals equal Counts.
	HasNoise bool
}

// Publication holds everything that collectors have of a published round.
type Publication struct {
	Round  *protocol.Round
	Result *protocol.Result
	// Encoded is the canonical encoding of Result.
	Encoded []byte
	// Summary has the receipt of every keeper.
	Summary *protocol.AttestedSummary
	// Attestation lets a collector store the result without receipts.
	Attestation protocol.Signature
}

// BuildPublication returns the signed result and summary of a round. Equal arguments give equal bytes.
func (b *Builder) BuildPublication(t testing.TB, id protocol.RoundID, outcome Outcome) *Publication {
	t.Helper()
	round := b.BuildRound(t, id)
	result := b.SignResult(round, outcome)
	result, err := round.AssembleResult(result.Roster, result.Proposal, result.Votes, result.Releases)
	if err != nil {
		t.Fatal(err)
	}
	encoded := codec.Encode(result)
	summary := b.AttestSummary(round.Scope, result.Summarize(encoded))
	return &Publication{round, result, encoded, summary, round.SignAttestation(b.Keys[round.Network.Tally.PublicKey], codec.HashBytes(summary.Body))}
}

// SignResult returns a result with all signed parts but no totals, and does not check that it may be published.
func (b *Builder) SignResult(round *protocol.Round, outcome Outcome) *protocol.Result {
	source := newRandom(round.ID, "result")
	proposal := &protocol.Proposal{Descriptor: round.Digest, Deadline: round.GetReportDeadline().UnixMilli(), Disputed: outcome.Disputed}
	for index := range b.Roster.Relays {
		inclusion, isExcluded := outcome.Excluded[index]
		if !isExcluded {
			inclusion = protocol.Included
		}
		proposal.Inclusions = append(proposal.Inclusions, inclusion)
	}
	includedCounts := privacy.CountIncluded(b.Roster, func(index int) bool { return proposal.Inclusions[index] == protocol.Included })
	proposal.Enrollments = readRandom(source, includedCounts[roster.Common]*len(codec.Digest{}))
	total := buildTotal(round, outcome, round.Noise.CountSlices(includedCounts, len(round.RoundKeys)+1), rand.New(source))
	result := &protocol.Result{Version: round.GetFormatVersion(), Descriptor: round.Signed, Roster: b.Roster, Proposal: proposal}
	for range round.Network.Keepers {
		maskSum := vector.New(round.Shape)
		copy(maskSum.Bytes(), readRandom(source, round.Shape.GetByteCount()))
		total.Add(maskSum)
		result.Releases = append(result.Releases, &protocol.Release{MaskSum: maskSum.Bytes()})
	}
	proposal.MaskedSum = total.Bytes()
	b.SignParts(round, result)
	return result
}

// SignParts replaces the signatures on the proposal, votes and releases of result, which a test may have changed.
func (b *Builder) SignParts(round *protocol.Round, result *protocol.Result) {
	round.SignProposal(b.Keys[round.Network.Tally.PublicKey], result.Proposal)
	digest := result.Proposal.ComputeDigest()
	result.Votes = nil
	for index, keeper := range round.Network.Keepers {
		result.Votes = append(result.Votes, round.SignVote(b.Keys[keeper.PublicKey], digest))
		result.Releases[index] = round.SignRelease(b.Keys[keeper.PublicKey], digest, result.Releases[index].MaskSum)
	}
}

// AttestSummary returns summary with the receipt of every keeper of scope.
func (b *Builder) AttestSummary(scope protocol.Scope, summary *protocol.Summary) *protocol.AttestedSummary {
	attested := &protocol.AttestedSummary{Body: codec.Encode(summary)}
	for _, keeper := range scope.Network.Keepers {
		attested.Receipts = append(attested.Receipts, scope.SignReceipt(b.Keys[keeper.PublicKey], codec.HashBytes(attested.Body)))
	}
	return attested
}

func buildTotal(round *protocol.Round, outcome Outcome, sliceCounts privacy.SliceCounts, random *rand.Rand) vector.Vector {
	drawNoise := func(sigma float64) float64 {
		if !outcome.HasNoise {
			return 0
		}
		return random.NormFloat64() * sigma
	}
	total := vector.New(round.Shape)
	layout := round.ComputeSumLayout()
	for index, statistic := range round.Measurement.Statistics {
		counts := make([]int64, statistic.GetBinCount())
		sigma := round.Noise.ComputeSigma(index, sliceCounts[statistic.Role])
		copy(counts, outcome.Counts[statistic.Name])
		for binIndex, count := range counts {
			total.GetCounters()[layout.FirstCounters[index]+binIndex] = uint64(count + int64(drawNoise(sigma)))
		}
	}
	for index, distinct := range round.Measurement.Distincts {
		emptySignal := sketch.ComputeEmptySignal(round.Noise.FlipThresholds[index], sliceCounts[distinct.Role])
		counts := make([]float64, distinct.GetSketchShape().GroupCount)
		counts[0] = outcome.DistinctCounts[distinct.Name]
		copy(counts, outcome.GroupCounts[distinct.Name])
		firstBit := 64 * layout.FirstWords[index]
		for groupIndex, levels := range round.Sketches[index].ListGroups(distinct.GetSketchShape()) {
			for _, level := range levels {
				bitCount, signal := float64(level.Bits), emptySignal*math.Exp(-counts[groupIndex]*level.GetDensity())
				oneCount := int(math.Round(bitCount*(1-signal)/2 + drawNoise(math.Sqrt(bitCount*(1-signal*signal))/2)))
				for bitIndex := firstBit; bitIndex < firstBit+min(oneCount, level.Bits); bitIndex++ {
					total.GetSketch()[bitIndex/64] |= 1 << (bitIndex % 64)
				}
				firstBit += level.Bits
			}
		}
	}
	total.SetChecksums()
	return total
}
