package network_test

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

func TestSuccessorChecks(t *testing.T) {
	for name, test := range map[string]struct {
		change                        func(*network.Generation)
		appendCause, endorsementCause string
	}{
		"unchanged":           {func(*network.Generation) {}, "", ""},
		"missing endorsement": {func(g *network.Generation) { g.Endorsements = g.Endorsements[:3] }, "", "keeper-2"},
		"copied endorsement":  {func(g *network.Generation) { g.Endorsements[1] = g.Endorsements[0] }, "", "keeper-0"},
		"moved keeper":        {func(g *network.Generation) { g.Keepers[0].Address = "other.invalid:1" }, "", "tally"},
		"dropped keeper":      {func(g *network.Generation) { g.Keepers = g.Keepers[1:] }, "", "tally"},
		"one keeper":          {func(g *network.Generation) { g.Keepers = g.Keepers[:1] }, "1 keepers", "tally"},
		"too many keepers":    {func(g *network.Generation) { g.Keepers = slices.Repeat(g.Keepers, 11) }, "33 keepers", "tally"},
		"tally as keeper":     {func(g *network.Generation) { g.Keepers[0].PublicKey = g.Tally.PublicKey }, "same name or public_key", "tally"},
		"other predecessor":   {func(g *network.Generation) { g.Previous[0]++ }, "does not continue", "tally"},
		"same start":          {func(g *network.Generation) { g.Start = 0 }, "not after", "tally"},
	} {
		t.Run(name, func(t *testing.T) {
			builder := protocoltest.NewBuilder("test", 3, 0)
			builder.AddGeneration("test", 60, 3)
			successor := builder.Generations[1]
			test.change(successor)
			_, err := builder.Generations[:1].Append(successor)
			assert.RequireError(t, err, test.appendCause)
			assert.RequireError(t, successor.VerifyEndorsements(builder.Generations[0]), test.endorsementCause)
		})
	}
}

func TestGenerationIsSelectedByRoundStart(t *testing.T) {
	generations := network.Generations{{Start: 10}, {Start: 60}, {Start: 120}}
	for roundStart, index := range map[int64]int{0: 0, 59: 0, 60: 1, 119: 1, 120: 2} {
		if actual := generations.FindByRoundStart(roundStart); actual != generations[index] {
			t.Errorf("At(%d) starts at %d, expected generation %d", roundStart, actual.Start, index)
		}
	}
}
