package erasure

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

func (f *fixture) waitForResult(t *testing.T) *protocol.Result {
	_, err := f.Tally.WaitForRoundState(waitTimeout, f.round.ID.String(), "published")
	assert.RequireNoError(t, err)
	encoded, err := api.FetchBytes(f.Tally.URL + "/v1/rounds/" + f.round.ID.String() + "/result")
	assert.RequireNoError(t, err)
	generations, err := config.LoadNetwork(f.GetNetworkFile())
	assert.RequireNoError(t, err)
	_, result, err := protocol.VerifyResult(generations, encoded)
	assert.RequireNoError(t, err)
	return result
}

// listTopUpSecrets returns the secrets that would remove a keeper's top-up noise from the total. The keeper's release must
// equal its masks less that noise, which is the positive control.
func (f *fixture) listTopUpSecrets(t *testing.T, result *protocol.Result, keeperIndex int, keySecret roundKeySecret, shares []share) []secret {
	key, err := mask.NewRoundKey(keySecret)
	assert.RequireNoError(t, err)
	topUp := f.round.ComputeTopUp(result.Roster, result.Proposal)
	seed := key.DeriveNoiseSeed(result.Proposal.ComputeSetDigest())
	if topUp == nil {
		t.Fatal("the result has no top-up noise")
	}
	noise, sum := topUp.DrawNoise(f.round.Shape, seed), vector.New(f.round.Shape)
	for _, s := range shares {
		if s.keeperIndex == keeperIndex {
			sum.Add(s.mask)
		}
	}
	secrets := []secret{
		newRandomSecret("the seed of the top-up", seed[:]),
		newSecret("the top-up noise", 2*wordSize, wordSize, slices.Clone(noise.Bytes()[:portCount*wordSize])),
		newRandomSecret("the sum of masks without the top-up", slices.Clone(sum.Bytes()[:portCount*wordSize])),
	}
	if sum.Subtract(noise); !bytes.Equal(sum.Bytes(), result.Releases[keeperIndex].MaskSum) {
		t.Fatalf("the release of keeper %d is not the sum of its masks less the derived top-up", keeperIndex)
	}
	return secrets
}

// The last relay does not report, so that each collector adds one slice of noise.
func TestSingleBallotAndTopUpAreUnreadable(t *testing.T) {
	t.Parallel()
	runKeeperTest(t, harness.Options{
		RelayCount: 8, KeeperCount: minKeeperCountWithPause, KeeperNodeCount: keeperNodeCount,
		Measurement: strings.Replace(measurementText, "[privacy]", "[privacy]\nnoise_fraction = 1\nmin_included_fraction = 0.85", 1),
	}, checkSingleBallotAndTopUp)
}

func checkSingleBallotAndTopUp(t *testing.T, f *fixture) {
	probes := f.probeKeepers(t)
	keys := f.readRoundKeys(t)
	included := f.relays[:len(f.relays)-1]
	// A node of keeper 0 casts no ballot without a sibling.
	voter := probes[keeperNodeCount]
	siblings := probes[keeperNodeCount+1 : 2*keeperNodeCount]
	var shares []share
	for index, r := range included {
		if index == len(included)-1 {
			f.reportBeforePause(t, r, f.Keepers[1].Siblings[1:]...)
		}
		f.reportRound(t, r)
		enrollments := f.listEnrollments(t, r)
		shares = append(shares, f.recoverShares(t, keys, enrollments[len(enrollments)-1])...)
	}
	voter.waitUntilKeyUnlinked(t)
	withSingleBallot := slices.Concat(captureDisk(t, voter.Node), captureMemory(t, voter.Node))
	if withSingleBallot.findRegion("state/ballots/"+f.round.ID.String()) == nil {
		t.Fatalf("%s has erased its share without a ballot", voter.Name)
	}
	for _, p := range siblings {
		assert.RequireNoError(t, p.Resume())
	}

	result := f.waitForResult(t)
	released := newRandomSecret("the sum of the ballot", result.Releases[1].MaskSum)
	expectPresent(t, "disk of the tally", captureDisk(t, f.Tally), released)
	for index, p := range probes {
		keeperIndex := index / keeperNodeCount
		topUp := f.listTopUpSecrets(t, result, keeperIndex, keys[keeperIndex], shares)
		if p == voter {
			expectAbsent(t, p.Name+" with the only ballot", withSingleBallot, append(topUp, released)...)
		}
		p.waitUntilKeyUnlinked(t)
		expectAbsent(t, p.Name+" after the vote", slices.Concat(captureDisk(t, p.Node), captureMemory(t, p.Node)), topUp...)
	}
}
