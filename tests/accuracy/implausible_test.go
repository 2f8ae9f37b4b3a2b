package accuracy

import (
	"math"
	"os/exec"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

const implausibleMeasurement = `
privacy = {epsilon = 0.3, delta = 1e-11}
statistic = [
  {name = "wrapped", event = "upload", sum = ["size"], user_bound = 10, expected_total = 1e6},
  {name = "inflated", event = "download", role = "guard", sum = ["size"], user_bound = 10, expected_total = 1e6},
  {name = "streams", event = "stream", role = "exit", user_bound = 1, expected_total = 1e4},
]
rejected_events = {user_bound = 1}
`

func TestExtremeValuesAndForeignEventsCostOnlyTheirStatistics(t *testing.T) {
	const eventCount, hugeSize = 20_000, 1 << 48
	n := startNetwork(t, implausibleMeasurement, []string{"guard exit", "guard exit", "guard exit", "guard", "exit"})
	roundID := waitForNextRound()
	guard := n.relays[3]
	exit := n.relays[4]
	guard.sendEvent(t, `{"type":"download","size":%d}`, hugeSize)
	for _, r := range []*relay{guard, exit} {
		for range eventCount {
			r.sendEvent(t, `{"type":"upload","size":%d}`, hugeSize)
			if sentIn := r.sendEvent(t, `{"type":"stream"}`); sentIn != roundID {
				t.Fatalf("an event is in round %s, expected %s", sentIn, roundID)
			}
		}
	}
	expectedValues := map[string]float64{"wrapped": 2*eventCount*hugeSize - 0x1p64, "inflated": hugeSize, "streams": eventCount, "rejected_events": eventCount}
	for _, counter := range n.waitForTotals(t, roundID).Counters {
		expected := expectedValues[counter.Statistic]
		if math.Abs(float64(counter.Value)-expected) > 7*counter.Sigma || counter.Implausible != (expected != eventCount) {
			t.Errorf("counter is %+v, expected the value %.0f, flagged unless it is %d", counter, expected, eventCount)
		}
	}
	output, err := exec.CommandContext(t.Context(), n.Binaries.Kalcount, "results", "--url", n.Tally.URL, "--network", n.GetNetworkFile(), "--round", roundID).CombinedOutput()
	assert.RequireNoError(t, err)
	assert.ExpectText(t, string(output), "Implausible: wrapped, inflated.", "Overflow: wrapped.", "Relays rejected about")
}
