package results

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

func TestFillTimeline(t *testing.T) {
	origin := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	getHour := func(hour int) time.Time { return origin.Add(time.Duration(hour) * time.Hour) }
	// Each span is a pair of hours after origin. A period that is filled in has the suffix "?", or "??" if it is unknown.
	for name, test := range map[string]struct {
		spans         [][2]int
		from, to, now int
		expected      string
	}{
		"gap":                  {[][2]int{{0, 24}, {72, 96}}, 0, 96, 96, "0-24 24-48? 48-72? 72-96"},
		"range inside a gap":   {[][2]int{{0, 24}, {240, 264}}, 50, 120, 264, "72-96? 96-120?"},
		"outage until now":     {[][2]int{{0, 24}}, 0, 1000, 50, "0-24 24-48? 48-72?"},
		"scheduled round":      {[][2]int{{0, 24}, {24, 48}}, 0, 1000, 10, "0-24 24-48"},
		"before the first":     {[][2]int{{58, 59}, {60, 61}}, 0, 61, 100, "0-24?? 24-48?? 58-59 59-60? 60-61"},
		"shorter rounds":       {[][2]int{{0, 24}, {30, 36}, {42, 48}}, 0, 48, 48, "0-24 24-30? 30-36 36-42? 42-48"},
		"overlapping rounds":   {[][2]int{{0, 24}, {6, 12}, {24, 30}}, 0, 30, 30, "0-24 6-12 24-30"},
		"no rounds":            {nil, 0, 1000, 30, "0-24?? 24-48??"},
		"range between rounds": {[][2]int{{0, 24}, {24, 48}}, 1, 24, 48, ""},
	} {
		var entries []RoundEntry
		for _, span := range test.spans {
			entries = append(entries, NewRoundEntry(protocol.Times{ID: protocol.RoundID(getHour(span[0]).Unix()), End: getHour(span[1]).Unix()}, StatePublished, ""))
		}
		var periods []string
		for entry := range FillTimeline(entries, getHour(test.from), getHour(test.to), getHour(test.now)) {
			periods = append(periods, fmt.Sprintf("%g-%g%s", entry.Start.Sub(origin).Hours(), entry.End.Sub(origin).Hours(), map[string]string{StateNotRun: "?", StateUnknown: "??"}[entry.State]))
		}
		if actual := strings.Join(periods, " "); actual != test.expected {
			t.Errorf("%s: timeline is %q, expected %q", name, actual, test.expected)
		}
	}
}
