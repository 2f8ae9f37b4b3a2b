package audit

import (
	"math"
	"math/bits"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/vector"
)

// Verdict is an audit's finding on one included relay.
type Verdict string

// The values of Verdict.
const (
	Named      Verdict = "named"
	Suspected  Verdict = "suspected"
	NotAudited Verdict = "not_audited"
)

const (
	maxNamedChance = 0.01
	// The noise of an honest group exceeds maxRowScore, a sum of squared standard scores, with probability 0.0003.
	maxRowScore = 3 * projection.RowCount
	// maxParityScore is the number of standard errors by which the bias of a group's parities may be too low.
	maxParityScore = 2.5
)

// Options holds the flags of kalcount audit combine.
type Options struct {
	// Slack is the multiple of its expected count that a group may have.
	Slack float64
	// MaxChance is the greatest Finding.Chance of a suspected relay.
	MaxChance float64
}

// DefaultOptions apply without flags.
var DefaultOptions = Options{Slack: 4, MaxChance: 1}

// Finding is the verdict on one relay.
type Finding struct {
	Verdict   Verdict            `json:"verdict"`
	Name      string             `json:"name"`
	Operator  string             `json:"operator"`
	PublicKey identity.PublicKey `json:"public_key"`
	// Chance is the expected number of relays in random groups that have as many groups out of bounds.
	Chance float64 `json:"chance"`
}

// Report is the outcome of an audit. It has no sum.
type Report struct {
	Round      string `json:"round"`
	Statistic  string `json:"statistic"`
	RelayCount int    `json:"relay_count"`
	// GroupCount covers all partitions, and includes the omitted groups and those that are out of bounds.
	GroupCount       int `json:"group_count"`
	OmittedCount     int `json:"omitted_count"`
	OutOfBoundsCount int `json:"out_of_bounds_count"`
	// Findings is in the roster's order.
	Findings []Finding `json:"findings"`
}

// group is the public description of a group, with the outcome of its test.
type group struct {
	relayCount, expectedShare float64
	isOutOfBounds             bool
}

// computeVerdicts takes the unmasked sums of target, with nil for an omitted group.
func (r *Round) computeVerdicts(target *projection.Target, p *partitions, opened [][]uint64, options Options) *Report {
	report := &Report{Round: r.ID.String(), Statistic: target.Name, RelayCount: len(p.members), GroupCount: len(opened), Findings: []Finding{}}
	groups := r.buildGroups(target, p)
	layout := r.ComputeParityLayouts()[target.Name]
	var openedCounts, outCounts [projection.PartitionCount]float64
	for index, words := range opened {
		g := &groups[index]
		if words == nil {
			report.OmittedCount++
			continue
		}
		openedCounts[index/p.groupCount] += g.relayCount
		if target.IsSketch {
			g.isOutOfBounds = r.hasUniformParities(target, layout, words, g.relayCount, options.Slack*g.expectedShare)
		} else {
			g.isOutOfBounds = r.hasExcessiveRows(target, words, g.relayCount, options.Slack*g.expectedShare)
		}
		if g.isOutOfBounds {
			outCounts[index/p.groupCount] += g.relayCount
			report.OutOfBoundsCount++
		}
	}
	for member, relayIndex := range p.members {
		// tails[k] is the probability that a relay in random groups has at least k out of bounds.
		tails := [projection.PartitionCount + 1]float64{1}
		openedCount, outCount := 0, 0
		for partition, index := range p.groups[member] {
			if opened[index] == nil {
				continue
			}
			openedCount++
			for count := openedCount; count > 0; count-- {
				tails[count] += outCounts[partition] / openedCounts[partition] * (tails[count-1] - tails[count])
			}
			if groups[index].isOutOfBounds {
				outCount++
			}
		}
		chance := float64(len(p.members)) * tails[outCount]
		if verdict := chooseVerdict(chance, openedCount, options); verdict != "" {
			relay := &r.Relays.Relays[relayIndex]
			report.Findings = append(report.Findings, Finding{verdict, relay.Name, relay.Operator, relay.PublicKey, chance})
		}
	}
	return report
}

func chooseVerdict(chance float64, openedCount int, options Options) Verdict {
	switch {
	case openedCount == 0:
		return NotAudited
	case chance <= maxNamedChance:
		return Named
	case chance <= options.MaxChance:
		return Suspected
	}
	return ""
}

// buildGroups expects of each relay the greater of its share of the listed weight and an equal share.
func (r *Round) buildGroups(target *projection.Target, p *partitions) []group {
	var listedCount, listedWeight float64
	for index := range r.Relays.Relays {
		if relay := &r.Relays.Relays[index]; relay.Roles.Has(target.Role) {
			listedCount++
			listedWeight += float64(relay.GetWeight(target.Role))
		}
	}
	groups := make([]group, projection.PartitionCount*p.groupCount)
	for member, relayIndex := range p.members {
		share := max(float64(r.Relays.Relays[relayIndex].GetWeight(target.Role))/max(listedWeight, 1), 1/listedCount)
		for _, index := range p.groups[member] {
			groups[index].relayCount++
			groups[index].expectedShare += share
		}
	}
	return groups
}

// hasExcessiveRows tests the sum of relayCount relays, which may have maxShare of the target's expected_total.
func (r *Round) hasExcessiveRows(target *projection.Target, words []uint64, relayCount, maxShare float64) bool {
	rows := words[:projection.RowCount]
	// A total row has the same noise in both rings, so the test of the overflow word is exact.
	for index, overflowRow := range words[projection.RowCount:] {
		if overflowRow != vector.SumSignedCounters(rows[index:][:1]) {
			return true
		}
	}
	maxTotal, score := maxShare*r.Measurement.Statistics[target.Index].ExpectedTotal.ToFloat(), 0.0
	for _, row := range rows {
		excess := max(math.Abs(float64(int64(row)))-maxTotal, 0)
		score += excess * excess
	}
	relayVariance := float64(target.Sigma)*float64(target.Sigma) + float64(target.Length)*r.Noise.SliceVariances[target.Index].ToFloat()
	return score > maxRowScore*relayCount*relayVariance
}

// hasUniformParities relies on the sample rate, which keeps a sketch at about one identifier per bit or fewer.
func (r *Round) hasUniformParities(target *projection.Target, layout projection.ParityLayout, words []uint64, relayCount, maxShare float64) bool {
	oddCount := 0
	for _, word := range words {
		oddCount += bits.OnesCount64(word)
	}
	distinct := &r.Measurement.Distincts[target.Index]
	parityCount := float64(64 * len(words))
	load := min(distinct.ExpectedTotal.ToFloat()/float64(min(layout.Capacity, uint64(distinct.Bits))), 1)
	sliceBias := 1 - math.Ldexp(float64(r.Noise.FlipThresholds[target.Index]), -63)
	bitBias := math.Exp(-maxShare*load) * math.Pow(sliceBias, relayCount)
	minBias := math.Pow(1-2*projection.FlipProbability, relayCount) * layout.ComputeBias(bitBias)
	// DrawRandom words have bias 0. A group that may honestly be that close to it proves nothing.
	tolerance := maxParityScore / math.Sqrt(parityCount)
	return minBias > tolerance && 1-2*float64(oddCount)/parityCount < max(minBias-tolerance, minBias/2)
}
