package event

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

const groupedStatistic = privacyTable + "[[statistic]]\nname = 'n'\nevent = 'e'\nuser_bound = 1\ngroup_by = 'f'\n"

func TestValueMatchesDespiteLetterCaseAndSurroundingSpaces(t *testing.T) {
	padding := strings.Repeat(`\t `, 300)
	for _, grouping := range []string{
		`values = ["XA", "ab", "AB", "Côte", "ΟΔΟΣ", 'a\n', 443]`,
		`classes = { XA = ["XA"], ab = ["ab"], AB = ["AB"], "Côte" = ["Côte"], "ΟΔΟΣ" = ["ΟΔΟΣ"], 'a\n' = ['a\n'], 443 = [443] }`,
	} {
		m := parseMeasurement(t, groupedStatistic+grouping)
		for value, bin := range map[string]string{
			"XA": "XA", "xa": "XA", "xA ": "XA", `\u00a0\u0078a\r\n`: "XA", padding + "xa" + padding: "XA",
			"ab": "ab", " ab": "ab", "AB": "AB", `AB\n`: "AB", "aB": "AB",
			"CÔTE": "Côte", `CO\u0302TE`: "Côte", "οδος": "ΟΔΟΣ", `A\\N`: `a\n`, " 443": "443", `443\n`: "443",
			"x a": "other", "": "other", `\t`: "other", "xa" + padding + "b": "other", "443" + padding + "1": "other",
		} {
			state := newTestState(m)
			line := fmt.Appendf(nil, `{"type":"e","f":"%s"}`, value)
			assert.RequireNoError(t, state.countEvent(line))
			if !maps.Equal(state.getTotals(), totals{"n/" + bin: 1}) {
				t.Errorf("%.7s: %.40q counts as %v, expected the bin %s", grouping, value, state.getTotals(), bin)
			}
			if allocationCount := testing.AllocsPerRun(10, func() { _ = state.countEvent(line) }); allocationCount != 0 {
				t.Errorf("%.40q takes %v allocations, expected 0", value, allocationCount)
			}
		}
	}
}

func BenchmarkCountStringValue(b *testing.B) {
	var values []string
	for index := range 10_000 {
		values = append(values, fmt.Sprintf(`"site%d.example"`, index))
	}
	state := newTestState(parseMeasurement(b, groupedStatistic+"values = ["+strings.Join(values, ",")+"]"))
	for _, value := range []string{"site77.example", "SITE77.example", "unlisted.example"} {
		line := fmt.Appendf(nil, `{"type":"e","f":"%s"}`, value)
		b.Run(value, func(b *testing.B) {
			for b.Loop() {
				_ = state.countEvent(line)
			}
		})
	}
}
