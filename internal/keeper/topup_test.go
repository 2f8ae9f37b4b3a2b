package keeper_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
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
			f.round.SignProposal(f.GetTallyKey(), proposal)
			plain := f.SumMasks(t, f.round, f.index, proposal.ListEnrollments())
			topUp := &mask.TopUp{Proposal: proposal.ComputeDigest(), Slice: mask.NoiseSlice{Measurement: f.Measurement, Parameters: f.round.Noise}, SliceCounts: privacy.SliceCounts{0: 1}}
			expected, err := f.RoundKeys[f.index].Sum(node.KeyID{Times: f.round.Times}, mask.Scope{Descriptor: f.round.Digest, KeeperIndex: f.index, Shape: f.round.Shape}, topUp.Proposal, proposal.ListEnrollments(), topUp)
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
			f.round.SignProposal(f.GetTallyKey(), proposal)
			for range 2 {
				if response, isResponse := f.sendEvidence(f.buildEvidence(proposal, allKeepers)).(*protocol.AdvanceResponse); isResponse && response.Release != nil || f.hasVoted() {
					t.Errorf("%s: keeper %d has voted or released", name, keeperIndex)
				}
			}
		}
	}
}
