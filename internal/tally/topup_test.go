package tally_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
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
			topUp := mask.TopUp{Slice: mask.NoiseSlice{Measurement: c.Measurement, Parameters: c.round.Noise}, SliceCounts: privacy.SliceCounts{0: 1}}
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
