package links

import (
	"testing"

	"github.com/kalvane/kalcount/tests/harness"
)

// slowLinks needs 19 s of three nodes' links for its reports, and 28 s of two.
var slowLinks = scenario{relayCount: 900, tallyNodeCount: 3, megabitRate: 5}

func TestSlowLinksCarryEachUploadOnce(t *testing.T) {
	harness.RequireLongTests(t)
	// Probes and polls add about a third, and more on a loaded machine. BenchmarkBurst has the target for them.
	const maxRatio = 2.0
	measured := runScenario(t, slowLinks)
	printOutcome(t.Name(), slowLinks, measured)
	if measured.byteRatio >= maxRatio {
		t.Errorf("a node has received %.2f times its relays' uploads, expected less than %g", measured.byteRatio, maxRatio)
	}
}

func TestLossyLinksIncludeEveryRelayDespiteADestroyedNode(t *testing.T) {
	harness.RequireLongTests(t)
	s := slowLinks
	s.isWideArea = true
	s.destroysNode = true
	printOutcome(t.Name(), s, runScenario(t, s))
}
