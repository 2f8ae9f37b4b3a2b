package event

import (
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/sketch"
)

// The groups share one epsilon only if this holds.
func TestIdentifierTouchesAtMostOneBitOfAGroupedCount(t *testing.T) {
	identifiers := [][]string{
		{`192.0.2.1`, `::ffff:192.0.2.1`, `::FFFF:c000:201`, `192.0.2.1:443`, `[::ffff:192.0.2.1]:80`, `\u003192.0.2.1`},
		{`2001:db8::1`, `2001:DB8:0::0001`, `[2001:db8::1]:443`},
		{`www.example.org`, `www.ex\u0061mple.org`},
		{`443`, `\u003443`},
	}
	for _, grouping := range []string{
		`group_by = "c", match = "cidr", classes = {a = ["192.0.2.0/24"], b = ["2001:db8::/32"]}`,
		`group_by = "c", match = "suffix", values = ["2.1", "example.org"]`,
		`group_by = "c", values = [443, "www.example.org", "192.0.2.1:443"]`,
		`group_by = "g", values = [0, 1, 2]`,
	} {
		m := parseMeasurement(t, `statistic = [{name = "n", event = "e", user_bound = 1}]
distinct = [{name = "d", event = "e", field = "c", epsilon = 1, bits = 8192, expected_total = 10, `+grouping+"}]\n"+privacyTable)
		parameters := sketch.Allocate(m.Distincts[0].GetSketchShape(), m.Distincts[0].ListExpectedCounts(), nil)
		for _, spellings := range identifiers {
			maxBitCount := 0
			for salt := range byte(50) {
				parameters.Salt[0] = salt
				state := testState{
					classifier: NewClassifier(m, []sketch.Parameters{parameters}, measurement.AllRoles),
					counters:   make([]uint64, m.GetCounterCount()), touched: make([]uint64, m.GetSketchWordCount()),
				}
				for index := range 4 * len(spellings) {
					assert.RequireNoError(t, state.countEvent(fmt.Appendf(nil, `{"type":"e","c":"%s","g":%d}`, spellings[index/4], index%4)))
				}
				maxBitCount = max(maxBitCount, state.countTouchedBits())
			}
			if maxBitCount != 1 {
				t.Errorf("%s: the spellings of %s touch up to %d bits, expected 1", grouping, spellings[0], maxBitCount)
			}
		}
	}
}
