package audit

import (
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// listEquations returns, for each group, which of the first honestCount members it has.
func (p *partitions) listEquations(honestCount int) [][]float64 {
	equations := slices.Collect(slices.Chunk(make([]float64, projection.PartitionCount*p.groupCount*honestCount), honestCount))
	for member, groups := range p.groups[:honestCount] {
		for _, group := range groups {
			equations[group][member] = 1
		}
	}
	return equations
}

// The adversary knows the reports of as many relays as an audit allows, and may combine the groups' sums in any way.
func TestNoCombinationOfGroupsIsolatesAnHonestRelay(t *testing.T) {
	for relayCount, roundCount := range map[int]int{128: 2000, 170: 2000, 214: 2000, 512: 200, exitCount: 10} {
		s := newScenario(byteStatistic, relayCount, 0, nil)
		s.missingFraction = 0.25
		if *printsFigures {
			roundCount *= 100
		}
		n := newSimulatedNetwork(t, s)
		for range roundCount {
			p := n.drawRound(t)
			if count := countSolvableUnknowns(p.listEquations(max(len(p.members)/2, 64))); count > 0 {
				t.Errorf("the groups of %d included relays isolate %d", len(p.members), count)
			}
		}
		if p := n.drawRound(t); countSolvableUnknowns(p.listEquations(len(p.members)/5)) == 0 {
			t.Errorf("no relay of %d is isolated with 80%% colluding, so the check is ineffective", len(p.members))
		}
	}
}

func TestGroupsAreFullWhateverIsMissing(t *testing.T) {
	s := newScenario(byteStatistic, exitCount, 0, nil)
	s.missingFraction = 0.37
	n := newSimulatedNetwork(t, s)
	for index, g := range n.buildGroups(&n.AuditTargets[0], n.drawRound(t)) {
		if g.relayCount != projection.GroupSize && g.relayCount != projection.GroupSize+1 {
			t.Errorf("group %d has %g relays, expected 32 or 33", index, g.relayCount)
		}
	}
}

func TestRecordOmitsASegmentWithTooFewHonestRelays(t *testing.T) {
	for name, test := range map[string]struct {
		relayCount, operatorSize, includedCount int
		expectedError                           string
	}{
		"small groups":      {128, 1, 95, "an audit needs 96"},
		"large operator":    {400, 170, 339, "170 may collude, so an audit needs 340"},
		"few honest relays": {128, 40, 103, "an audit needs 104"},
		"withheld role":     {400, 1, 239, "an audit needs 240"},
	} {
		t.Run(name, func(t *testing.T) {
			n := newSimulatedNetwork(t, newScenario(byteStatistic, test.relayCount, 0, nil))
			for index := range test.operatorSize {
				n.Relays.Relays[index].Operator = "large"
			}
			nonces := []codec.Digest{{1}}
			n.Audit.NonceHashes = []codec.Digest{codec.HashValue(nonces[0])}
			for includedCount, expectedError := range map[int]string{test.includedCount: test.expectedError, test.includedCount + 1: ""} {
				n.Proposal = &protocol.Proposal{Inclusions: make([]protocol.Inclusion, test.relayCount)}
				copy(n.Proposal.Inclusions, slices.Repeat([]protocol.Inclusion{protocol.Included}, includedCount))
				record := n.BuildRecord(nonces, make([][]uint64, test.relayCount))
				if _, err := record.FindSums("target"); expectedError == "" {
					assert.RequireNoError(t, err)
				} else if assert.ExpectError(t, err, expectedError); len(record.Sums[0].Groups) > 0 {
					t.Error("the record has sums of the omitted segment")
				}
			}
		})
	}
}

// The sum of a partition's groups would be the total that the result withholds.
func TestRecordOmitsARoleThatOverlapsAnother(t *testing.T) {
	definition := strings.Replace(byteStatistic, "}]", `}, {name = "all", event = "e", user_bound = 1}]`, 1)
	n := newSimulatedNetwork(t, newScenario(definition, 200, 0, nil))
	n.Relays.Relays[0].Roles = ""
	nonces := []codec.Digest{{1}}
	n.Audit.NonceHashes = []codec.Digest{codec.HashValue(nonces[0])}
	n.Proposal = &protocol.Proposal{Inclusions: slices.Repeat([]protocol.Inclusion{protocol.Included}, 200)}
	_, err := n.BuildRecord(nonces, make([][]uint64, 200)).FindSums("target")
	assert.ExpectError(t, err, "the result withholds the statistics of exit relays")
}

func TestCollectorCannotReplaceItsNonce(t *testing.T) {
	n := newSimulatedNetwork(t, newScenario(byteStatistic, 200, 0, nil))
	n.drawRound(t)
	_, err := n.BuildRecord([]codec.Digest{{1}}, make([][]uint64, 200)).FindSums("target")
	assert.ExpectError(t, err, "nonce_hashes")
}
