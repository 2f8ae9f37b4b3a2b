package accuracy

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

func TestInflatedTotalIsAProblemOfTheCollectors(t *testing.T) {
	n := startNetwork(t, implausibleMeasurement, []string{"guard exit", "guard exit", "guard exit", "guard exit"})
	// Each round is published, and checked, while the next one counts.
	var previousID, previousProblem string
	for _, round := range []struct {
		size    int
		problem string
	}{{1e6, ""}, {1e6, ""}, {1e6, ""}, {7e6, "result_anomalous"}, {201e6, "result_implausible"}, {1e6, ""}, {1e6, ""}} {
		roundID := waitForNextRound()
		n.relays[0].sendEvent(t, `{"type":"download","size":%d}`, round.size)
		if previousID != "" {
			expectResultProblem(t, n.Tally, previousID, previousProblem)
			expectResultProblem(t, n.Keepers[0], previousID, previousProblem)
		}
		previousID = roundID
		previousProblem = round.problem
	}
}

func expectResultProblem(t *testing.T, collector *harness.Node, roundID, kind string) {
	_, err := collector.WaitForRoundState(waitTimeout, roundID, "published")
	assert.RequireNoError(t, err)
	output, err := collector.NewCommand("status", "--config", collector.GetConfigFile()).CombinedOutput()
	if kind == "" {
		if strings.Contains(string(output), "result_") {
			t.Errorf("status after the ordinary round %s is:\n%s", roundID, output)
		}
		return
	}
	assert.ExpectError(t, err, "exit status")
	assert.ExpectText(t, string(output), "Problem ("+kind+"): round "+roundID, ": inflated.")
	metrics, err := api.FetchBytes(collector.URL + "/metrics")
	assert.RequireNoError(t, err)
	assert.ExpectText(t, string(metrics), `kalcount_problems{kind="`+kind+`"} 1`)
}
