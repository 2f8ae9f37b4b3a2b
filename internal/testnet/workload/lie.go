package workload

import (
	"math"
	"math/rand/v2"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/vector"
)

// DrawLie returns what the action lie adds to each report of a relay. It has residue zero, so the tally accepts the report.
// With an amount, the first bin of each statistic gains that multiple of its expected_total, and each sketch about as many
// identifiers. Without one, every word of the measurement is random.
func (p *Plan) DrawLie(fault *Fault, relayIndex int) vector.Vector {
	layout := p.Measurement.ComputeLayout(p.Relays[relayIndex].Roles)
	seed := DeriveSeed(p.Seed, "lie", relayIndex)
	lie := vector.New(layout.Shape)
	multiple := fault.Amount.Multiple
	if multiple == 0 {
		_, _ = rand.NewChaCha8(seed).Read(lie.Bytes()) // ChaCha8.Read cannot fail.
		lie.ClearResidue()
		return lie
	}
	for index, firstCounter := range layout.FirstCounters {
		if firstCounter != measurement.Absent {
			lie.GetCounters()[firstCounter] = uint64(int64(multiple * p.Measurement.Statistics[index].ExpectedTotal.ToFloat()))
		}
	}
	generator := noise.NewGenerator(seed)
	for index, firstWord := range layout.FirstWords {
		if distinct := &p.Measurement.Distincts[index]; firstWord != measurement.Absent {
			load := math.Abs(multiple) * min(distinct.ExpectedTotal.ToFloat()/float64(distinct.Bits), 1)
			generator.FlipBits(lie.GetSketch()[firstWord:][:distinct.Bits/64], uint64(math.Ceil(-math.Expm1(-load)*noise.MaxFlipThreshold)))
		}
	}
	lie.SetChecksums()
	return lie
}
