package audit

import (
	"math"
	"math/bits"
	"os"
	"slices"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/audit"
	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// reference judges the exports of one audit without the code of combine. Nonces and noise differ in every run, so only the
// exports tell which names a correct audit gives.
type reference struct {
	round  *protocol.Round
	target projection.Target
	// listed holds the roster's relays of the target's role.
	listed []roster.Relay
	// groups is ordered by partition.
	groups     []referenceGroup
	groupCount int
}

type referenceGroup struct {
	members []roster.Relay
	// bias is the mean of (-1)^parity, for a sketch.
	bias float64
}

func (g referenceGroup) hasMember(names ...string) bool {
	return slices.ContainsFunc(g.members, func(relay roster.Relay) bool { return slices.Contains(names, relay.Name) })
}

func (n *testNetwork) loadReference(statistic string, exportPaths []string) *reference {
	generations, err := config.LoadNetwork(n.getPath("network.toml"))
	assert.RequireNoError(n.t, err)
	round, result, err := protocol.VerifyResult(generations, n.waitForFile(n.getPath("round.result")))
	assert.RequireNoError(n.t, err)
	r := &reference{round: round}
	r.target = round.AuditTargets[slices.IndexFunc(round.AuditTargets, func(target projection.Target) bool { return target.Name == statistic })]
	var included []roster.Relay
	for index, relay := range result.Roster.Relays {
		if relay.HasRole(r.target.Role) {
			r.listed = append(r.listed, relay)
			if result.Proposal.Inclusions[index] == protocol.Included {
				included = append(included, relay)
			}
		}
	}
	exports := make([]audit.Export, len(exportPaths))
	for index, path := range exportPaths {
		data, err := os.ReadFile(path)
		assert.RequireNoError(n.t, err)
		assert.RequireNoError(n.t, codec.Decode(data, &exports[index]))
	}
	r.groupCount = len(included) / projection.GroupSize
	r.groups = make([]referenceGroup, projection.PartitionCount*r.groupCount)
	random := projection.NewRandom(codec.HashValue(exports[0].Record.Nonces), "partitions", string(r.target.Role))
	for partition := range projection.PartitionCount {
		for member, position := range random.Perm(len(included)) {
			group := &r.groups[partition*r.groupCount+position%r.groupCount]
			group.members = append(group.members, included[member])
		}
	}
	for index := range r.groups {
		var words [projection.ParityCount / projection.PartitionCount / 64]uint64
		r.groups[index].bias = 1
		for wordIndex := range words {
			for _, export := range exports {
				sums := export.Record.Sums[0].Groups[index]
				if len(sums) == 0 {
					n.t.Fatalf("an export of %s omits group %d, although no collector has failed", statistic, index)
				}
				words[wordIndex] ^= sums[wordIndex]
			}
			r.groups[index].bias -= 2 * float64(bits.OnesCount64(words[wordIndex])) / float64(64*len(words))
		}
	}
	return r
}

// listNames returns the sorted names of the relays whose chance is at most 0.01.
func (r *reference) listNames(isOutOfBounds func(referenceGroup) bool) (names []string) {
	outCounts := map[string]int{}
	// probabilities[k] is that of exactly k groups out of bounds, for a relay in random groups.
	probabilities := []float64{1}
	for partition := range slices.Chunk(r.groups, r.groupCount) {
		var outCount, relayCount float64
		for _, group := range partition {
			increment := 0
			if isOutOfBounds(group) {
				increment = 1
			}
			relayCount += float64(len(group.members))
			outCount += float64(increment * len(group.members))
			for _, relay := range group.members {
				outCounts[relay.Name] += increment
			}
		}
		next := make([]float64, len(probabilities)+1)
		for count, probability := range probabilities {
			next[count] += probability * (1 - outCount/relayCount)
			next[count+1] += probability * outCount / relayCount
		}
		probabilities = next
	}
	for name, outCount := range outCounts {
		chance := 0.0
		for _, probability := range probabilities[outCount:] {
			chance += probability * float64(len(outCounts))
		}
		if chance <= 0.01 {
			names = append(names, name)
		}
	}
	return slices.Sorted(slices.Values(names))
}

// hasUniformParities is the test of a sketch's group, with the default slack of 4.
func (r *reference) hasUniformParities(group referenceGroup) bool {
	listedWeight, _ := (&roster.Roster{Relays: r.listed}).SumWeights(r.target.Role)
	share, relayCount := 0.0, float64(len(group.members))
	for _, relay := range group.members {
		share += max(float64(relay.GetWeight(r.target.Role))/float64(listedWeight), 1/float64(len(r.listed)))
	}
	distinct := r.round.Measurement.Distincts[r.target.Index]
	layout := r.round.ComputeParityLayouts()[r.target.Name]
	load := min(distinct.ExpectedTotal.ToFloat()/min(float64(layout.Capacity), float64(distinct.Bits)), 1)
	bitBias := math.Exp(-4*share*load) * math.Pow(1-math.Ldexp(float64(r.round.Noise.FlipThresholds[r.target.Index]), -63), relayCount)
	minBias := math.Pow(31.0/32, relayCount) * layout.ComputeBias(bitBias)
	const tolerance = 2.5 / 16
	return minBias > tolerance && group.bias < max(minBias-tolerance, minBias/2)
}

// computeMeanBias averages the groups that isSelected accepts.
func (r *reference) computeMeanBias(isSelected func(referenceGroup) bool) float64 {
	var sum, count float64
	for _, group := range r.groups {
		if isSelected(group) {
			sum += group.bias
			count++
		}
	}
	return sum / count
}
