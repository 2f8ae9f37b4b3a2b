package difference

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
)

func TestComparisonShowsTheYearlyPrivacyLossOfShorterRounds(t *testing.T) {
	hourly := measurement.NewDefault()
	hourly.Schedule.RoundDuration = time.Hour
	var output strings.Builder
	assert.RequireNoError(t, CompareMeasurements(Writer{Writer: &output}, measurement.NewDefault(), hourly))
	before, after, _ := strings.Cut(output.String(), "After:")
	assert.ExpectText(t, before, "epsilon 0.8 per round in total and 87.4 over 365 days")
	assert.ExpectText(t, after, "epsilon 0.8 per round in total and 1043.8 over 365 days")
}

func TestComparisonSummarizesLongListsAndAddressTables(t *testing.T) {
	var hosts, prefixes strings.Builder
	for index := range 10_000 {
		fmt.Fprintf(&hosts, `"site%d.example", `, index)
		fmt.Fprintf(&prefixes, `"10.%d.%d.0/25", `, index/256, index%256)
	}
	parse := func(host, class string) *measurement.Measurement {
		m, err := measurement.Parse("m.toml", fmt.Appendf(nil, `privacy = {epsilon = 1, delta = 1e-9}
statistic = [
  {name = "sites", event = "e", user_bound = 1, group_by = "host", match = "suffix", values = [%s %q]},
  {name = "users", event = "e", user_bound = 1, group_by = "client", match = "cidr", classes = {xa = [%s], %s}},
]`, &hosts, host, &prefixes, class))
		assert.RequireNoError(t, err)
		return m
	}
	before := parse("old.example", `xb = ["192.0.2.0/24", "2001:db8::/32"]`)
	var output strings.Builder
	assert.RequireNoError(t, CompareMeasurements(Writer{Writer: &output}, nil, before))
	assert.RequireNoError(t, CompareMeasurements(Writer{Writer: &output}, before, parse("new.example", `xb = ["192.0.2.0/24", "10.0.0.0/30"]`)))
	assert.ExpectText(t, output.String(), "values=(10001 items: ", "other -> xa: 10000 ranges, with 1280000 IPv4 addresses",
		`values loses 1 item: "old.example"; gains 1 item: "new.example"`,
		"xa -> xb: 1 range, with 4 IPv4 addresses", "xb -> other: 1 range, with 0 IPv4", "all moves: 2 ranges")
	if output.Len() > 3000 {
		t.Errorf("the comparisons have %d bytes:\n%.4000s", output.Len(), &output)
	}
}
