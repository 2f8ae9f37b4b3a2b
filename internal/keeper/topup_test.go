package keeper_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// newTopUpFixture is newEnrolledFixture for a round in which one missing relay causes a top-up of one slice.
func newTopUpFixture(t *testing.T, keeperIndex int) *fixture {
	f := newFixture(t, keeperIndex)
	f.Measurement.Privacy.NoiseFraction = "1"
	f.Measurement.Statistics[0].UserBound = 1 << 30
	f.settings = f.BuildSettings()
	f.restartKeeper()
	f.enrollRelays(f.describeRound(roundID))
	f.runtime.SetTime(f.round.GetReportDeadline())
	return f
}

func TestKeeperStoresAndReleasesOnlyOneSumWithTopUp(t *testing.T) {
	for keeperIndex := range 2 {
		for _, inclusion := range []protocol.Inclusion{protocol.NotEnrolled, protocol.NoReport, protocol.InvalidReport, protocol.Conflicted} {
			f := newTopUpFixture(t, keeperIndex)
			proposal := f.buildProposal(7)
			proposal.Inclusions[7] = inclusion
			f.SignWithConsents(f.round, proposal, allRelays)
			plain := f.SumMasks(t, f.round, f.index, proposal.ListEnrollments())
			topUp := &mask.TopUp{Set: proposal.ComputeSetDigest(), Slice: mask.NoiseSlice{Measurement: f.Measurement, Parameters: f.round.Noise}, SliceCounts: privacy.SliceCounts{roster.Common: 1}}
			expected, err := f.RoundKeys[f.index].Sum(node.KeyID{Times: f.round.Times}, mask.Scope{Descriptor: f.round.Digest, KeeperIndex: f.index, Shape: f.round.Shape}, proposal.ComputeDigest(), proposal.ListEnrollments(), topUp)
			assert.RequireNoError(t, err)

			// The forecast of all relays needs no top-up.
			forecast := buildAdvanceRequest(protocol.Evidence{Round: roundID})
			forecast.Forecast = f.buildProposal().Enrollments
			nodetest.RequireRefusal(t, f.sendRequest(forecast), "")
			for range 2 {
				if release := f.sendProposal(proposal, allKeepers).Release; release == nil || !bytes.Equal(release.MaskSum, expected.Vector) {
					t.Fatalf("keeper %d, %s: the release is not the sum of masks less one slice", keeperIndex, inclusion)
				}
				f.restartKeeper()
			}
			if f.store.Contains(plain[:8]) || !f.store.Contains(expected.Vector[:8]) {
				t.Errorf("keeper %d, %s: expected the first counter on the disk with its top-up and not without", keeperIndex, inclusion)
			}
		}
	}
}

// A proposal that counts a relay as included without its masks would get a smaller top-up than the sum needs.
func TestKeeperRefusesProposalThatOverstatesItsRelays(t *testing.T) {
	for name, padEnrollments := range map[string]func(enrollments []byte) []byte{
		"no enrollment":       slices.Clone[[]byte],
		"repeated enrollment": func(enrollments []byte) []byte { return slices.Concat(enrollments, enrollments[6*32:]) },
		"unknown enrollment":  func(enrollments []byte) []byte { return slices.Concat(enrollments, make([]byte, 32)) },
	} {
		for keeperIndex := range 2 {
			f := newTopUpFixture(t, keeperIndex)
			proposal := f.buildProposal(7)
			proposal.Inclusions[7], proposal.Enrollments = protocol.Included, padEnrollments(proposal.Enrollments)
			f.SignWithConsents(f.round, proposal, allRelays)
			for range 2 {
				if response, isResponse := f.sendEvidence(f.buildEvidence(proposal, allKeepers)).(*protocol.AdvanceResponse); isResponse && response.Release != nil || f.hasVoted() {
					t.Errorf("%s: keeper %d has voted or released", name, keeperIndex)
				}
			}
		}
	}
}

// The tally is dishonest, and has left the exits' segment in its sum.
func TestKeeperNeitherStoresNorReleasesTheSumOfARoleBelowItsThreshold(t *testing.T) {
	runForKeepers(t, func(t *testing.T, f *fixture) {
		proposal := f.buildProposal(0)
		proposal.MaskedSum = bytes.Repeat([]byte{1}, len(proposal.MaskedSum))
		f.SignWithConsents(f.round, proposal, allRelays)
		plain, _ := vector.FromBytes(f.round.Shape, f.SumMasks(t, f.round, f.index, proposal.ListEnrollments()))
		release, err := vector.FromBytes(f.round.Shape, f.sendProposal(proposal, allKeepers).Release.MaskSum)
		assert.RequireNoError(t, err)
		if slices.Max(release.GetSketch()) != 0 || release.ComputeResidue() != plain.ComputeResidue() || !slices.Equal(release.GetCounters(), plain.GetCounters()) {
			t.Error("the release is not the common segment and the residue of the sum of masks")
		}
		if f.store.Contains(binary.LittleEndian.AppendUint64(nil, plain.GetSketch()[0])) {
			t.Error("the keeper has stored a word of the withheld sum")
		}
	})
}

func TestKeeperChecksAdaptiveTargetsAgainstTheResultsThatItHas(t *testing.T) {
	for _, test := range []struct {
		hasResult    bool
		claimedCount int
		cause        string
	}{{true, 7, ""}, {true, 8, "target_count is 8, expected 5 and 7"}, {false, 7, ""}, {false, 8, ""}} {
		f := newFixture(t, 1)
		f.Measurement.Privacy.NoiseFraction = measurement.AutoNoiseFraction
		f.settings = f.BuildSettings()
		f.restartKeeper()
		const earlierID = roundID - 600
		if test.hasResult {
			publication := f.BuildPublication(t, earlierID, protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{7: protocol.NoReport}})
			assert.RequireNoError(t, f.keeper.GetLedger().Merge(&protocol.Evidence{Round: earlierID, Result: publication.Encoded, Attestation: publication.Attestation}))
		}
		nodetest.RequireRefusal(t, f.requestRoundKey(roundID), "")
		descriptor := f.DraftDescriptor(t, roundID)
		claimed := protocol.Totals{All: protocol.Coverage{IncludedCount: test.claimedCount, ListedCount: nodetest.RelayCount}}
		descriptor.NoiseRounds = []protocol.RoundID{earlierID}
		descriptor.Noise, _ = privacy.Calibrate(f.Measurement, f.Roster, claimed.GetAttendance)
		nodetest.RequireRefusal(t, f.sendRequest(f.buildDescribeRequest(descriptor)), test.cause)
	}
}
