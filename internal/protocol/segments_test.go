package protocol_test

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

func TestTopUpFollowsEachSegmentsShortfall(t *testing.T) {
	builder := protocoltest.NewBuilder("test", 2, 100)
	for index := 20; index < 100; index++ {
		builder.Roster.Relays[index].Roles = roster.Guard
	}
	round := builder.BuildRound(t, publishedRoundID)
	buildProposal := func(excludedIndexes ...int) *protocol.Proposal {
		outcome := protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{}}
		for _, index := range excludedIndexes {
			outcome.Excluded[index] = protocol.Conflicted
		}
		return builder.SignResult(round, outcome).Proposal
	}
	if topUp := round.ComputeTopUp(builder.Roster, buildProposal(0, 20, 21, 22, 23, 24, 25)); topUp != nil {
		t.Errorf("93 relays with 19 exits get the top-up %v, expected none", topUp.SliceCounts)
	}
	proposal := buildProposal(0, 1, 2)
	proposal.Proof = new(protocol.ConsentProof)
	tallyNoise := vector.New(round.Shape)
	topUp := round.ComputeTopUp(builder.Roster, proposal)
	if !maps.Equal(topUp.SliceCounts, privacy.SliceCounts{roster.Exit: 2}) || topUp.Set != proposal.ComputeSetDigest() {
		t.Fatalf("97 relays with 17 exits get the top-up %v, expected 2 slices for the exits", topUp.SliceCounts)
	}
	round.AddTallyNoise(builder.Roster, proposal.Inclusions, tallyNoise, func(protocol.RoundID) [32]byte { return [32]byte{1} })
	if !bytes.Equal(tallyNoise.Bytes(), topUp.DrawNoise(round.Shape, [32]byte{1}).Bytes()) || tallyNoise.GetCounters()[2] == 0 || tallyNoise.GetCounters()[round.Shape.Segments[0].CounterCount] != 0 {
		t.Error("the tally's noise is not that of its seed, in the exit segment alone")
	}

	computeRelease := func(secret byte, proposal codec.Digest) string {
		key, err := mask.NewRoundKey([32]byte{secret})
		assert.RequireNoError(t, err)
		topUp.Set = proposal
		release, err := vector.FromBytes(round.Shape, mask.NewAccumulator(key).Sum(mask.Scope{Shape: round.Shape}, nil, topUp).Vector)
		assert.RequireNoError(t, err)
		encoded := string(release.Bytes())
		release.Add(topUp.DrawNoise(round.Shape, key.DeriveNoiseSeed(proposal)))
		if !bytes.Equal(release.Bytes(), vector.New(round.Shape).Bytes()) {
			t.Error("a keeper's sum over no enrollment is not the negation of its noise")
		}
		return encoded
	}
	if first := computeRelease(1, codec.Digest{1}); first != computeRelease(1, codec.Digest{1}) || first == computeRelease(2, codec.Digest{1}) || first == computeRelease(1, codec.Digest{2}) {
		t.Error("a keeper's noise is not a function of exactly its round key and the proposal")
	}
}

func TestTotalsDescribeTheConcentrationOfWeight(t *testing.T) {
	builder := protocoltest.NewBuilder("test", 2, 10)
	relays := builder.Roster.Relays
	relays[0].Weight, relays[1].Weight, relays[2].Weight, relays[3].Weight = 1<<40, 2, 3, 4
	relays[0].Roles, relays[2].Operator, relays[3].Operator, relays[4].Operator = roster.Guard, "operator-1", "operator-1", "operator-1"
	totals := builder.BuildPublication(t, publishedRoundID, protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{1: protocol.NoReport, 2: protocol.Conflicted}}).Result.Totals
	expected := protocol.Coverage{
		IncludedWeight: 10, ListedWeight: 15, IncludedCount: 7, ListedCount: 9,
		IncludedRelaySquares: protocol.SquareSum{Low: 16 + 6}, ExcludedRelaySquares: protocol.SquareSum{Low: 4 + 9},
		IncludedOperatorSquares: protocol.SquareSum{Low: 25 + 5}, ExcludedOperatorSquares: protocol.SquareSum{Low: 25},
	}
	if totals.Exit != expected || totals.Guard.IncludedRelaySquares != (protocol.SquareSum{High: 1 << 16, Low: 22}) || totals.All != totals.Guard {
		t.Errorf("exits have %+v and guards %+v, expected %+v for the exits", totals.Exit, totals.Guard, expected)
	}
}

func TestIsImplausibleAtEachBoundary(t *testing.T) {
	for _, test := range []struct {
		values        []int64
		expectedTotal float64
		isImplausible bool
	}{
		{[]int64{5, -120}, 0, false}, {[]int64{5, -121}, 0, true}, {[]int64{math.MinInt64}, 1e18, true}, {[]int64{math.MaxInt64}, 0, false},
		{[]int64{100_120}, 1000, false}, {[]int64{100_121}, 1000, true}, {[]int64{50_120, 50_121}, 1000, true}, {[]int64{120, 120, 120}, 1e-9, false},
	} {
		if actual := protocol.IsImplausible(test.values, 10, test.expectedTotal); actual != test.isImplausible {
			t.Errorf("%+v at sigma 10: IsImplausible returned %t", test, actual)
		}
	}
}

func TestVerifyResultRejectsSegmentsOfAnotherRoster(t *testing.T) {
	builder := protocoltest.NewBuilder("test", 2, 10)
	descriptor := builder.BuildRound(t, publishedRoundID).Descriptor
	descriptor.Noise.Exit.TargetCount--
	round := builder.SignDescriptorOfRound(t, descriptor)
	assert.RequireError(t, verifyEncodedResult(builder.Generations, codec.Encode(builder.SignResult(round, protocoltest.Outcome{}))), "exit relays: honest_count is 7 and target_count is 9")
}

func BenchmarkAddPartsByRole(b *testing.B) {
	round := protocoltest.NewBuilder("test", 2, 10).BuildRound(b, publishedRoundID)
	key, err := mask.NewRoundKey([32]byte{})
	assert.RequireNoError(b, err)
	for _, roles := range []roster.RoleSet{"", roster.Guard, roster.Exit, roster.GuardAndExit, "exit bridge"} {
		parts := make([]mask.Part, 256)
		for index := range parts {
			context := mask.Context{Roles: roles}
			encapsulation, _, err := mask.Encapsulate(key.Public(), context, 0)
			assert.RequireNoError(b, err)
			parts[index] = mask.Part{Enrollment: codec.HashValue(index), Contexts: []mask.Context{context}, Encapsulations: encapsulation}
		}
		b.Run("roles="+roles.String(), func(b *testing.B) {
			for b.Loop() {
				mask.NewAccumulator(key).Add(mask.Scope{Shape: round.Shape}, parts)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(parts)), "µs/part")
		})
	}
}

func TestRoleIsWithheldOnlyIfTheRestCanBePublished(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*protocol.Descriptor, protocoltest.Outcome)
		cause  string
	}{
		"too few exits": {func(*protocol.Descriptor, protocoltest.Outcome) {}, ""},
		"format 3":      {func(d *protocol.Descriptor, _ protocoltest.Outcome) { d.Version = 3 }, "3 of 4 exit relays"},
		"too few relays": {func(_ *protocol.Descriptor, outcome protocoltest.Outcome) {
			for index := 10; index < 20; index++ {
				outcome.Excluded[index] = protocol.NoReport
			}
		}, "9 of 20 relays"},
		"no other role": {func(_ *protocol.Descriptor, outcome protocoltest.Outcome) { outcome.Excluded[4] = protocol.NoReport }, "3 of 4 guard relays"},
	} {
		t.Run(name, func(t *testing.T) {
			builder := protocoltest.NewBuilder("test", 2, 20)
			for index := range builder.Roster.Relays {
				builder.Roster.Relays[index].Roles = []roster.RoleSet{roster.Exit, roster.Guard, ""}[min(index/4, 2)]
			}
			descriptor := builder.BuildRound(t, publishedRoundID).Descriptor
			descriptor.MeasurementVersion, descriptor.RosterVersion = 0, 0
			outcome := protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{0: protocol.NoReport}, Counts: map[string][]int64{"exit_bytes": {7}, "guard_connections": {9}}}
			test.change(&descriptor, outcome)
			round := builder.SignDescriptorOfRound(t, descriptor)
			parts := builder.SignResult(round, outcome)
			result, err := round.AssembleResult(parts.Roster, parts.Proposal, parts.Votes, parts.Releases)
			if test.cause != "" {
				assert.RequireError(t, err, test.cause)
				return
			}
			assert.RequireNoError(t, err)
			assert.RequireNoError(t, verifyEncodedResult(builder.Generations, result.Encode()))
			if totals := result.Totals; totals.Withheld != roster.Exit || slices.Contains(totals.Counters, 7) || !slices.Contains(totals.Counters, 9) {
				t.Errorf("the result withholds %q, expected the exits' counts and not the guards'", totals.Withheld)
			}
			result.Totals.Withheld = ""
			assert.RequireError(t, verifyEncodedResult(builder.Generations, result.Encode()), "do not follow")
		})
	}
}
