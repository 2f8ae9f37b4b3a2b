package workload

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

func TestLieAddsAMultipleOfTheExpectedTotalOrRandomWords(t *testing.T) {
	for keys, multiple := range map[string]float64{"amount = 10": 10, "amount = -0.5": -0.5, "amount = 1_000": 1000, "": 0} {
		plan := parsePlan(t, header+"[traffic]\nevents_per_round = 1_000_000\nclients = 1000\n"+formatFault(1, "relay", "lie", "fraction = 0.5\n"+keys))
		lie := plan.DrawLie(&plan.Faults[0], slices.IndexFunc(plan.Relays, func(relay roster.Relay) bool { return relay.Roles == roster.GuardAndExit }))
		if lie.ComputeResidue() != (vector.Residue{}) || slices.Max(lie.GetSketch()) == 0 {
			t.Errorf("%q: the lie fails its checksum, or leaves the sketch as it is", keys)
		}
		expected := int64(multiple * plan.Measurement.Statistics[0].ExpectedTotal.ToFloat())
		if isRandom := !slices.Contains(lie.GetCounters(), 0); isRandom != (multiple == 0) || !isRandom && int64(lie.GetCounters()[0]) != expected {
			t.Errorf("%q: the first counter gains %d, expected %d, or random words for 0", keys, int64(lie.GetCounters()[0]), expected)
		}
	}
}

func TestAmountMustFitItsAction(t *testing.T) {
	for fault, expected := range map[string]string{
		formatFault(1, "tally", "lie", ""):                             "applies to relays and operators",
		formatFault(1, "relay", "lie", "indexes = [0]\namount = '3s'"): "takes a number",
		formatFault(1, "relay", "lie", "indexes = [0]\namount = 0"):    "a multiple other than 0",
		formatFault(1, "relay", "skew", "indexes = [0]\namount = 3"):   "skew takes a duration",
	} {
		_, err := Parse("w.toml", []byte(header+fault))
		assert.ExpectError(t, err, expected)
	}
}
