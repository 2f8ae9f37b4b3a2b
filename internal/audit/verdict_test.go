package audit

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/vector"
)

// noiseOffset is the index of the first row's noise. It follows the 4 bins of byteStatistic and that of rejected_events.
const noiseOffset = 5

var printsFigures = flag.Bool("figures", false, "print the figures of docs/audit.md")

func TestRelaysThatAddTheExpectedTotalAreNamedWith15PercentMissing(t *testing.T) {
	for name, liarCount := range map[string]int{"one liar": 1, "three liars": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := runAudits(t, newScenario(byteStatistic, exitCount, liarCount, addToBins(1)), 1000)
			if o.liars[Named] < 0.95 || o.honest[Named] > 0.03 {
				t.Error("expected at least 95% of the liars named, and at most 0.03 honest relays per audit")
			}
		})
	}
}

func incrementOverflowWord(_ *rand.Rand, _ *projection.Target, _, _, overflowWords []uint64) {
	overflowWords[0] = vector.AddOnesComplement(overflowWords[0], 1)
}

// cancelInNoise adds 2^60 to a bin, and takes it out of the noise of each row, as if no row were negated.
func cancelInNoise(_ *rand.Rand, target *projection.Target, counters, _, overflowWords []uint64) {
	counters[0] += 1 << 60
	overflowWords[0] = vector.SumSignedCounters(counters[:target.Length])
	for row := range projection.RowCount {
		counters[noiseOffset+row] -= 1 << 60
	}
	for row := range projection.TotalRowCount {
		overflowWords[1+row] = vector.SumSignedCounters(counters[noiseOffset+row:][:1])
	}
}

// cancelOverflowInNoise is incrementOverflowWord with a guess of each total row's sign.
func cancelOverflowInNoise(random *rand.Rand, target *projection.Target, _, _, overflowWords []uint64) {
	incrementOverflowWord(random, target, nil, nil, overflowWords)
	for row := range projection.TotalRowCount {
		word := &overflowWords[1+row]
		*word = vector.AddOnesComplement(*word, 1^-random.Uint64N(2))
	}
}

// addHalfRangeToTwoBins leaves the total and the overflow word as they are.
func addHalfRangeToTwoBins(_ *rand.Rand, _ *projection.Target, counters, _, _ []uint64) {
	counters[0] += 1 << 63
	counters[1] += 1 << 63
}

// invertSketch inverts the given share of the bits.
func invertSketch(share float64) lie {
	return func(_ *rand.Rand, target *projection.Target, _, sketch, _ []uint64) {
		for index := range int(share * float64(target.Length)) {
			sketch[index] = ^sketch[index]
		}
	}
}

func TestEachKindOfLieIsNamed(t *testing.T) {
	for name, s := range map[string]scenario{
		"random counters":                  newScenario(byteStatistic, exitCount, 3, sendRandomWords),
		"random sketch":                    newScenario(clientSketch, exitCount, 3, sendRandomWords),
		"inverted sketch":                  newScenario(clientSketch, exitCount, 1, invertSketch(1)),
		"smallest segment":                 newScenario(byteStatistic, 128, 1, sendRandomWords),
		"overflow word plus 1":             newScenario(byteStatistic, 400, 1, incrementOverflowWord),
		"overflow word with guessed signs": newScenario(byteStatistic, 400, 1, cancelOverflowInNoise),
		"bin with false noise":             newScenario(byteStatistic, 400, 1, cancelInNoise),
		"move between bins":                newScenario(byteStatistic, 400, 1, addToBins(100, -100)),
		"2^63 in two bins":                 newScenario(byteStatistic, 400, 1, addHalfRangeToTwoBins),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if o := runAudits(t, s, 200); o.liars[Named] < 0.95 || o.honest[Named] > 0.03 {
				t.Error("expected at least 95% of the liars named, and at most 0.03 honest relays per audit")
			}
		})
	}
}

// Three relays see each client, so a sketch is at 3 times a group's expected count without a surge.
func TestHonestRelaysWithinTheSlackAreNotNamed(t *testing.T) {
	for name, test := range map[string]struct {
		definition                  string
		surge, slack, maxNamedCount float64
	}{
		"counters":            {byteStatistic, 3, 4, 0.03},
		"counters in a surge": {byteStatistic, 30, 120, 0.03},
		"sketch":              {clientSketch, 1, 4, 0.03},
		// The largest guard then really sees most of expected_total. See journal/group-audit.md.
		"sketch in a surge": {clientSketch, 3, 12, 0.08},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(test.definition, exitCount, 0, nil)
			s.surge = test.surge
			s.options.Slack = test.slack
			if runAudits(t, s, 200).honest[Named] > test.maxNamedCount {
				t.Errorf("expected at most %g honest relays named per audit", test.maxNamedCount)
			}
		})
	}
}

func TestFigures(t *testing.T) {
	if !*printsFigures {
		t.Skip("needs -figures")
	}
	vary := func(s scenario, weightExponent, missingFraction float64) scenario {
		s.weightExponent = weightExponent
		s.missingFraction = missingFraction
		return s
	}
	addsTotal := newScenario(byteStatistic, exitCount, 1, addToBins(1))
	for name, s := range map[string]scenario{
		"expected_total, 3% missing":    vary(addsTotal, 0.6, 0.03),
		"expected_total, 27% missing":   vary(addsTotal, 0.6, 0.27),
		"expected_total, 37% missing":   vary(addsTotal, 0.6, 0.37),
		"expected_total, equal weights": vary(addsTotal, 0, 0.15),
		"0.7 of expected_total":         newScenario(byteStatistic, exitCount, 1, addToBins(0.7)),
		"0.5 of expected_total":         newScenario(byteStatistic, exitCount, 1, addToBins(0.5)),
		"200 relays, 3 expected_totals": newScenario(byteStatistic, 200, 1, addToBins(3)),
		"200 relays, 3 random":          newScenario(byteStatistic, 200, 3, sendRandomWords),
		"3 random":                      newScenario(byteStatistic, exitCount, 3, sendRandomWords),
		"10 random":                     newScenario(byteStatistic, exitCount, 10, sendRandomWords),
		"20 random":                     newScenario(byteStatistic, exitCount, 20, sendRandomWords),
		"no liar":                       newScenario(byteStatistic, exitCount, 0, nil),
		"overflow word, guessed signs":  newScenario(byteStatistic, exitCount, 1, cancelOverflowInNoise),
		"sketch, 3 random":              newScenario(clientSketch, guardCount, 3, sendRandomWords),
		"sketch, 512 relays, 1 random":  newScenario(clientSketch, 512, 1, sendRandomWords),
		"sketch, 512 relays, 3 random":  newScenario(clientSketch, 512, 3, sendRandomWords),
		"sketch, 20 random":             newScenario(clientSketch, guardCount, 20, sendRandomWords),
		// One further identifier per bit inverts (1 - 1/e) / 2 of the bits.
		"sketch, expected_total":  newScenario(clientSketch, guardCount, 1, invertSketch(0.316)),
		"sketch, 25% of the bits": newScenario(clientSketch, guardCount, 1, invertSketch(0.25)),
		"sketch, 20% of the bits": newScenario(clientSketch, guardCount, 1, invertSketch(0.2)),
		"sketch, 15% of the bits": newScenario(clientSketch, guardCount, 1, invertSketch(0.15)),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if runAudits(t, s, 1000).honest[Named] > 0.03 {
				t.Error("expected at most 0.03 honest relays named per audit")
			}
		})
	}
}
