package links

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
)

// slowLinks needs 19 s of three nodes' links for its reports, and 28 s of two.
var slowLinks = scenario{relayCount: 900, tallyNodeCount: 3, megabitRate: 5}

func TestSlowLinksCarryEachUploadOnce(t *testing.T) {
	harness.RequireLongTests(t)
	// The polls between collectors have a greater share than with the benchmark's relays.
	const maxRatio = 1.35
	measured := runScenario(t, slowLinks)
	printOutcome(t.Name(), slowLinks, measured)
	if measured.byteRatio > maxRatio {
		t.Errorf("a node has received %.2f times its relays' uploads, expected at most %g", measured.byteRatio, maxRatio)
	}
}

func TestLossyLinksIncludeEveryRelayDespiteADestroyedNode(t *testing.T) {
	harness.RequireLongTests(t)
	s := slowLinks
	s.roundTrip = wideRoundTrip
	s.lossProbability = wideLossProbability
	s.destroysNode = true
	s.reportGrace = 20 * time.Second
	printOutcome(t.Name(), s, runScenario(t, s))
}

// The enroll window of the round after the next opens with the burst, and the links need about a round for both.
func TestBurstThatOverlapsLaterRoundsIncludesEveryRelay(t *testing.T) {
	harness.RequireLongTests(t)
	runScenario(t, scenario{relayCount: 300, tallyNodeCount: 3, megabitRate: 3, enrollWindow: 20 * time.Second, overlapsLaterRounds: true})
}

// Every collector's link has the rate that plan states for it.
func TestPlannedRateCarriesTheClosing(t *testing.T) {
	runInParallel(t, func() {
		runScenario(t, scenario{relayCount: 300, tallyNodeCount: 3, isSmall: true, rateFactor: 1, reportGrace: 40 * time.Second, enrollWindow: 40 * time.Second})
	})
}

// The tally's links have 52 kbit/s. The round needs over two minutes of them, in which later rounds open.
func TestQuarterOfThePlannedRateCarriesASmallRound(t *testing.T) {
	runInParallel(t, func() {
		runScenario(t, scenario{relayCount: 20, tallyNodeCount: 3, isSmall: true, rateFactor: 0.25, reportGrace: 40 * time.Second, enrollWindow: 40 * time.Second})
	})
}

// slowedLinks falls to 0.21 Mbit/s, which plan would state for the reports alone. The first small requests take seconds of these links, and
// a handshake from each relay half a minute.
var slowedLinks = scenario{
	relayCount: 300, tallyNodeCount: 3, isSmall: true, megabitRate: 0.21 / degradedFraction, degradedNodeCount: 3,
	reportGrace: 2 * time.Minute, enrollWindow: time.Minute,
}

// The closing outlasts the publish_timeout of a minute by chance, so only BenchmarkFaults awaits it. The simulation's
// TestLinksThatSlowAtARoundsEndCarryItsClosing shows that deterministically.
func TestPlannedRateCarriesEveryReport(t *testing.T) {
	s := slowedLinks
	s.endsAfterReports = true
	runInParallel(t, func() {
		if confirmedCount := len(runScenario(t, s).confirmationTimes); confirmedCount != s.relayCount {
			t.Errorf("%d reports are confirmed by the round's expiry, expected %d", confirmedCount, s.relayCount)
		}
	})
}
