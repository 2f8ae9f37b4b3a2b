package tally_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// Colluding keepers could average the noise of two proposals for one set. They refuse every proposal here, while the
// nodes restart or fail.
func TestTallyDisclosesOneSumWithOneTopUp(t *testing.T) {
	restartNodes := func(c *cluster) {
		for slot, n := range c.nodes {
			c.startNode(slot, n.store)
		}
	}
	for _, test := range []struct {
		name      string
		nodeCount int
		interrupt func(*cluster)
	}{
		{"restart", 1, restartNodes},
		{"restart", 3, restartNodes},
		{"failed coordinator", 3, func(c *cluster) { c.stopNode(0) }},
		{"coordinator with an empty disk", 3, func(c *cluster) { c.startNode(0, nodetest.NewStore()) }},
	} {
		t.Run(fmt.Sprintf("%s, %d nodes", test.name, test.nodeCount), func(t *testing.T) {
			c := newCluster(t, test.nodeCount)
			c.Measurement.Privacy.NoiseFraction = "1"
			c.Measurement.Statistics[0].UserBound = 1 << 30
			c.settings = c.BuildSettings()
			restartNodes(c)
			c.describeRound()
			c.enrollRelays()
			c.advanceTo(c.round.Times.GetEndTime())
			c.sendReports(0x7f)
			var proposals []*protocol.Proposal
			c.onRequest = func(_ int, message protocol.Message) protocol.Message {
				request, isAdvance := message.(*protocol.AdvanceRequest)
				if !isAdvance {
					return nil
				}
				if request.Evidence.Proposal != nil {
					proposals = append(proposals, request.Evidence.Proposal)
				}
				return protocol.Refuse(protocol.Rejected, "propose again")
			}
			c.runUntil(25*time.Second, func() bool { return len(proposals) > 0 })
			earlierCount := len(proposals)
			test.interrupt(c)
			c.advanceBy(30 * time.Second)
			if earlierCount == 0 || len(proposals) == earlierCount || c.noiseSeedCount != 1 {
				t.Fatalf("%d proposals before the fault and %d after it from %d seeds, expected some of each from 1", earlierCount, len(proposals)-earlierCount, c.noiseSeedCount)
			}
			topUp := mask.TopUp{Slice: mask.NoiseSlice{Measurement: c.Measurement, Parameters: c.round.Noise}, SliceCounts: privacy.SliceCounts{roster.Common: 1}}
			expected := topUp.DrawNoise(c.round.Shape, [32]byte{1})
			c.contributions[7] = nil
			plain, _ := vector.FromBytes(c.round.Shape, c.BuildProposal(c.round, c.contributions).MaskedSum)
			expected.Add(plain)
			for index, proposal := range proposals {
				if !bytes.Equal(proposal.MaskedSum, expected.Bytes()) {
					t.Fatalf("proposal %d is not the sum of the reports and one slice of the first seed", index)
				}
			}
		})
	}
}

func TestAdaptiveTargetsFollowTheLatestResults(t *testing.T) {
	f := newFixture(t)
	f.Measurement.Privacy.NoiseFraction = measurement.AutoNoiseFraction
	f.settings = f.BuildSettings()
	f.startTally(f.runtime.Now())
	const latestID = roundID - 600
	for id := latestID - 8*60; id <= latestID; id += 60 {
		publication := f.BuildPublication(t, id, protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{7: protocol.NoReport}})
		assert.RequireNoError(t, f.tally.GetLedger().Merge(&protocol.Evidence{Round: id, Result: publication.Encoded, Attestation: publication.Attestation}))
	}
	f.advanceTo((roundID + 240).Time())
	round := f.tally.GetLedger().Get(roundID + 300).Round
	if round.Noise.TargetCount != 7 || round.Noise.Exit.TargetCount != 4 || len(round.NoiseRounds) != 7 || round.NoiseRounds[0] != latestID {
		t.Errorf("the segments are %+v after the rounds %v, expected the targets 7 and 4 after the latest 7", round.Noise.Segments, round.NoiseRounds)
	}
}

// Relay 0 is one of the four exits that the sketch needs.
func TestRoleBelowItsThresholdGetsOneExtensionAndIsThenWithheld(t *testing.T) {
	for lateBits, expectedRoles := range []roster.RoleSet{roster.Exit, ""} {
		f := newEnrolledFixture(t)
		f.sendReports(0xfe)
		f.advanceTo(f.round.GetReportDeadline().Add(f.Measurement.Schedule.ReportGrace / 2))
		f.sendReports(uint8(lateBits))
		f.requireTotal(0xfe | int64(lateBits))
		result := f.readResult()
		maskedSum, _ := vector.FromBytes(f.round.Shape, result.Proposal.MaskedSum)
		if isDisclosed := slices.Max(maskedSum.GetSketch()) != 0; result.Totals.Withheld != expectedRoles || isDisclosed != (expectedRoles == "") {
			t.Errorf("the result withholds %q, expected %q; the masked sketch is disclosed: %t", result.Totals.Withheld, expectedRoles, isDisclosed)
		}
	}
}
