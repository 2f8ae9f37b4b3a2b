package audit

import (
	"fmt"
	"math"
	"testing"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/sketch"
)

// sketchScenario describes a sketch of full size, whose levels follow its countries' counts. Those have Zipf's law.
type sketchScenario struct {
	clientCount, bitCount, countryCount int
	// computeLieLoad returns the identifiers per bit that a liar adds to a level of a country with the given share of the clients.
	computeLieLoad func(s sketchScenario, countryIndex int, share float64, level sketch.Level) float64
}

func addEverywhere(multiple float64) func(sketchScenario, int, float64, sketch.Level) float64 {
	return func(s sketchScenario, _ int, share float64, level sketch.Level) float64 {
		return multiple * share * float64(s.clientCount) * level.GetDensity()
	}
}

func addEqually(s sketchScenario, _ int, _ float64, level sketch.Level) float64 {
	return float64(s.clientCount/s.countryCount) * level.GetDensity()
}

func addToLargestCountry(s sketchScenario, countryIndex int, _ float64, level sketch.Level) float64 {
	return float64(max(1-countryIndex, 0)*s.clientCount) * level.GetDensity()
}

// addTenfoldToAllBits is the test network's lie with an amount of 10, which ignores the levels.
func addTenfoldToAllBits(s sketchScenario, _ int, _ float64, _ sketch.Level) float64 {
	return 10 * min(float64(s.clientCount)/float64(s.bitCount), 1)
}

// runSketchAudits is runAudits without vectors. Only one partition reads a parity, so it draws each group's parities directly,
// from the product of the biases of their bits and flips.
func runSketchAudits(t *testing.T, s sketchScenario, liarCount, auditCount int) outcome {
	grouping := ""
	if s.countryCount > 1 {
		grouping = fmt.Sprintf(`, group_by = "client", value_ranges = ["1-%d"]`, s.countryCount-1)
	}
	n := newSimulatedNetwork(t, newScenario(fmt.Sprintf(`distinct = [{name = "target", event = "e", role = "exit", field = "client", epsilon = 0.5, `+
		`expected_total = %d, bits = %d%s}]`, s.clientCount, s.bitCount, grouping), guardCount, liarCount, nil))
	target := &n.AuditTargets[0]
	shape := n.Measurement.Distincts[0].GetSketchShape()
	counts := make([]float64, s.countryCount)
	harmonicSum := 0.0
	for index := range counts {
		harmonicSum += 1 / float64(index+1)
	}
	for index := range counts {
		counts[index] = float64(s.clientCount) / float64(index+1) / harmonicSum
	}
	n.Sketches[0] = sketch.Allocate(shape, counts, nil)
	var clientLoads, lieLoads []float64
	for countryIndex, levels := range n.Sketches[0].ListGroups(shape) {
		for _, level := range levels {
			lieLoad := s.computeLieLoad(s, countryIndex, counts[countryIndex]/float64(s.clientCount), level)
			for range level.Bits {
				clientLoads = append(clientLoads, counts[countryIndex]*level.GetDensity())
				lieLoads = append(lieLoads, lieLoad)
			}
		}
	}
	// Bits outside the levels have no effect on an estimate.
	clientLoads = append(clientLoads, make([]float64, s.bitCount-len(clientLoads))...)
	lieLoads = append(lieLoads, make([]float64, s.bitCount-len(lieLoads))...)
	sliceLoad := -math.Log1p(-math.Ldexp(float64(n.Noise.FlipThresholds[0]), -63))
	flipLoad := -math.Log1p(-2 * projection.FlipProbability)
	totalWeight, _ := n.Relays.SumWeights(target.Role)
	layout := n.ComputeParityLayouts()[target.Name]
	o := outcome{map[Verdict]float64{}, map[Verdict]float64{}}
	for range auditCount {
		p := n.drawRound(t)
		isLiar := n.drawLiars(p)
		opened := p.newSums(target)
		groups := make([]struct{ relayCount, liarCount, clientShare float64 }, len(opened))
		for member, relayIndex := range p.members {
			relay := &n.Relays.Relays[relayIndex]
			share := 3 * n.drawLoad() * float64(relay.Weight) / float64(totalWeight)
			for _, index := range p.groups[member] {
				groups[index].relayCount++
				groups[index].clientShare += share
				if isLiar[relay.Name] {
					groups[index].liarCount++
				}
			}
		}
		for parityIndex, bits := range layout.DrawParities(n.random, uint32(s.bitCount)) {
			const paritiesPerPartition = projection.ParityCount / projection.PartitionCount
			var clientLoad, lieLoad float64
			for _, bit := range bits {
				clientLoad += clientLoads[bit]
				lieLoad += lieLoads[bit]
			}
			for offset := range p.groupCount {
				index := parityIndex/paritiesPerPartition*p.groupCount + offset
				load := groups[index].relayCount*(flipLoad+float64(len(bits))*sliceLoad) + groups[index].clientShare*clientLoad + groups[index].liarCount*lieLoad
				if 2*n.random.Float64() > 1+math.Exp(-load) {
					opened[index][parityIndex%paritiesPerPartition/64] |= 1 << (parityIndex % 64)
				}
			}
		}
		o.addReport(n.computeVerdicts(target, p, opened, n.options), isLiar, auditCount)
	}
	t.Logf("%d audits; %s", auditCount, o)
	return o
}

func TestRelayThatAddsTheExpectedTotalToAnyShapeOfSketchIsNamed(t *testing.T) {
	auditCount := 200
	if *printsFigures {
		auditCount = 1000
	}
	for name, s := range map[string]sketchScenario{
		"ungrouped":                         {2_000_000, 1 << 19, 1, addEverywhere(1)},
		"ungrouped, few clients":            {100_000, 1 << 19, 1, addEverywhere(1)},
		"countries":                         {2_000_000, 1 << 21, 250, addEverywhere(1)},
		"countries, many clients":           {8_000_000, 1 << 21, 250, addEverywhere(1)},
		"countries, fewer clients":          {500_000, 1 << 21, 250, addEverywhere(1)},
		"countries, few clients":            {100_000, 1 << 21, 250, addEverywhere(1)},
		"countries, equal lies":             {2_000_000, 1 << 21, 250, addEqually},
		"countries, few clients, every bit": {100_000, 1 << 21, 250, addTenfoldToAllBits},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if o := runSketchAudits(t, s, 1, auditCount); o.liars[Named] < 0.95 || o.honest[Named] > 0.03 {
				t.Error("expected at least 95% of the liars named, and at most 0.03 honest relays per audit")
			}
		})
	}
}

// The audit reads all countries alike, and this lie saturates only a sixth of the sketch's capacity. docs/audit.md states the limit.
func TestRelayThatAddsTheExpectedTotalToOneCountryIsRarelyNamed(t *testing.T) {
	if o := runSketchAudits(t, sketchScenario{2_000_000, 1 << 21, 250, addToLargestCountry}, 1, 200); o.liars[Named] > 0.1 || o.honest[Named] > 0.03 {
		t.Error("expected at most 10% of the liars named, and at most 0.03 honest relays per audit")
	}
}
