package admin

import (
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/difference"
)

func TestSummaryOfManyWeightChangesShowsTheOperatorThatGains(t *testing.T) {
	before, after := parseTestRoster(t, 100), parseTestRoster(t, 112)
	for index := range after.Relays {
		after.Relays[index].Weight = uint64(1000 + index%2)
		if index >= 100 {
			after.Relays[index].Operator = "mallory"
		}
	}
	after.Relays = after.Relays[1:]
	var summary, complete strings.Builder
	difference.CompareRosters(difference.Writer{Writer: &summary}, before, after)
	assert.ExpectText(t, summary.String(), `More relays:  "mallory" 0 -> 12`, `Fewer relays: "operator-0" 1 -> 0`,
		`More weight:  "mallory" 0.00% -> 10.81%`, "Relays: 12 added, 1 removed, 99 changed", "--full")
	if lineCount := strings.Count(summary.String(), "\n"); lineCount > 25 {
		t.Errorf("the summary has %d lines, expected at most 25:\n%s", lineCount, &summary)
	}
	difference.CompareRosters(difference.Writer{Writer: &complete, IsComplete: true}, before, after)
	assert.ExpectText(t, complete.String(), "~ relay-99: weight 1 -> 1001", "+ relay-111:")
}
