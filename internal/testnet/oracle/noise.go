package oracle

import (
	"sync"

	"github.com/kalvane/kalcount/internal/parallel"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/testnet/workload"
	"github.com/kalvane/kalcount/internal/vector"
)

// drawNoise returns the noise of each counter of a result: the slices of the included relays and every collector's
// top-up. It also checks that the result declares that many slices.
func (o *oracle) drawNoise(summary *RoundSummary, round *protocol.Round, result *protocol.Result, included []roster.Relay) (noise []uint64) {
	total := o.drawSlices(round, included)
	collectorCount := len(round.RoundKeys) + 1
	topUpCounts := privacy.SliceCounts{}
	for _, role := range round.Measurement.ListSegmentRoles() {
		includedCount := 0
		for _, relay := range included {
			if relay.HasRole(role) {
				includedCount++
			}
		}
		topUpCounts[role] = max(round.Noise.GetSegment(role).TargetCount-includedCount, 0)
		if declared, drawn := round.CountSlices(&result.Totals, role), includedCount+collectorCount*topUpCounts[role]; declared != drawn {
			o.addViolation(summary, "the result declares %d slices of noise for the role %q, expected %d", declared, role, drawn)
		}
	}
	topUp := vector.New(round.Shape)
	for index := range collectorCount {
		round.Noise.WriteTopUp(workload.DeriveTopUpSeed(o.plan.Seed, int64(round.ID), index), &round.Measurement, topUpCounts, topUp)
		total.Add(topUp)
	}
	for index, firstCounter := range round.ComputeSumLayout().FirstCounters {
		noise = append(noise, total.GetCounters()[firstCounter:][:round.Measurement.Statistics[index].GetBinCount()]...)
	}
	return noise
}

// drawSlices returns the sum of the noise slices of relays.
func (o *oracle) drawSlices(round *protocol.Round, relays []roster.Relay) vector.Vector {
	total := vector.New(round.Shape)
	var mutex sync.Mutex
	parallel.ForRanges(len(relays), func(start, end int) {
		for _, relay := range relays[start:end] {
			slice := vector.New(round.GetShape(relay.Roles))
			round.Noise.WriteSlice(workload.DeriveNoiseSeed(o.plan.Seed, int64(round.ID), relay.PublicKey), &round.Measurement, relay.Roles, slice)
			mutex.Lock()
			total.Add(slice)
			mutex.Unlock()
		}
	})
	return total
}
