package succession_test

import (
	"math/bits"
	"reflect"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/succession"
)

// buildGeneration returns the collectors whose key numbers are the set bits of members. The lowest is the tally.
func buildGeneration(members uint) *network.Generation {
	var collectors []network.Collector
	for number := range bits.Len(members) {
		if members>>number&1 == 1 {
			collectors = append(collectors, network.Collector{PublicKey: identity.PublicKey{byte(1 + number)}})
		}
	}
	return &network.Generation{Tally: collectors[0], Keepers: collectors[1:]}
}

func TestAnyTwoSuccessorsShareACollector(t *testing.T) {
	const setCount = 1 << 8
	for _, previous := range []uint{0b111, 0b1111, 0b11111, 0b111111} {
		var accepted []uint
		for members := uint(1); members < setCount; members++ {
			if succession.CheckOverlap(buildGeneration(previous), buildGeneration(members)) == nil {
				accepted = append(accepted, members)
			}
		}
		if oneReplacement := previous << 1; !slices.Contains(accepted, oneReplacement) {
			t.Errorf("%b does not accept the successor %b", previous, oneReplacement)
		}
		for _, first := range accepted {
			if index := slices.IndexFunc(accepted, func(second uint) bool { return first&second == 0 }); index >= 0 {
				t.Errorf("%b accepts the disjoint successors %b and %b", previous, first, accepted[index])
			}
		}
	}
}

func TestConcurrentDecisionsKeepOnlyWhatBothHave(t *testing.T) {
	generations := network.Generations{buildGeneration(0b111), buildGeneration(0b1110)}
	other := buildGeneration(0b1011)
	other.Previous = generations[0].ComputeDigest()
	generations[1].Previous = other.Previous
	for name, test := range map[string]struct {
		first, second   succession.Decision
		generationCount int
		isPending       bool
	}{
		"equal installations": {succession.Decision{Generations: generations}, succession.Decision{Generations: generations}, 2, false},
		"other installations": {succession.Decision{Generations: generations}, succession.Decision{Generations: network.Generations{generations[0], other}}, 1, false},
		"equal endorsements":  {endorseSuccessor(generations, generations[1]), endorseSuccessor(generations, generations[1]), 1, true},
		"other endorsements":  {endorseSuccessor(generations, generations[1]), endorseSuccessor(generations, other), 1, false},
		"possible withdrawal": {endorseSuccessor(generations, generations[1]), succession.Decision{Generations: generations[:1]}, 1, false},
	} {
		first, second := test.first.Advance(0), test.second.Advance(1)
		merged := first.Merge(second)
		if len(merged.Generations) != test.generationCount || (merged.FindPending(merged.Generations) != nil) != test.isPending {
			t.Errorf("%s give %+v, expected %d generations and the pending state %t", name, merged, test.generationCount, test.isPending)
		}
		for _, repeated := range []succession.Decision{second.Merge(first), first.Merge(merged), merged.Merge(second), merged.Merge(merged)} {
			if !reflect.DeepEqual(repeated, merged) {
				t.Errorf("%s give %+v in another order, expected %+v", name, repeated, merged)
			}
		}
	}
}

func endorseSuccessor(generations network.Generations, successor *network.Generation) succession.Decision {
	return succession.Decision{Generations: generations[:1], Endorsed: successor}
}
