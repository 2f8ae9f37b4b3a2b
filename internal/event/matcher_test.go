package event

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/sketch"
)

const matcherTOML = `
statistic = [
  {name = "site", event = "site", user_bound = 1, group_by = "h", match = "suffix", values = ["example.org", "www.example.org", "net"]},
  {name = "idn", event = "idn", user_bound = 1, group_by = "h", match = "suffix", values = ["isik.org", "xn--bcher-kva.example", "xn--p1ai", "xn--sk-gpab.org"]},
  {name = "age", event = "age", user_bound = 1, group_by = "a", classes = {young = ["18-24", "25-34"], old = ["35-64", "older"]}},
  {name = "students", event = "age", user_bound = 1, where.a = "18-24"},
  {name = "years", event = "age", user_bound = 1, group_by = "a", value_ranges = ["18-24"]},
  {name = "net", event = "net", user_bound = 1, group_by = "a", match = "cidr", classes = {xa = ["192.0.2.0/24", "::/0"], xb = ["192.0.2.64/26"]}},
  {name = "web", event = "filtered", user_bound = 1, where = {p = [80, "440-449"], ok = true, h = {match = "suffix", values = ["org"]}}},
  {name = "all", event = "bounded", user_bound = 1},
  {name = "ipv4", event = "bounded", user_bound = 1, sum = ["r"], where.a = {match = "cidr", values = ["0.0.0.0/0"]}},
  {name = "cube", event = "cube", user_bound = 1, interval = "6h", group = [
    {by = "p", values = [80, 443]}, {by = "r", edges = [10]}, {by = "h", match = "suffix", classes = {listed = ["org", "net"]}}]},
]
` + privacyTable

var matchedLines = map[string]totals{
	`{"type":"site","h":"example.org"}`:                                  {"site/example.org": 1},
	`{"type":"site","h":" A.b.EXAMPLE.org.:443 "}`:                       {"site/example.org": 1},
	`{"type":"site","h":"a.www.exampl\u0065.org"}`:                       {"site/www.example.org": 1},
	`{"type":"site","h":"badexample.org"}`:                               {"site/other": 1},
	`{"type":"site","h":"example.org.net"}`:                              {"site/net": 1},
	`{"type":"site","h":""}`:                                             {"site/other": 1},
	`{"type":"site","h":null}`:                                           {"site/other": 1},
	`{"type":"site","h":"` + strings.Repeat("a.", 125) + `net.:65535"}`:  {"site/net": 1},
	`{"type":"site","h":"` + strings.Repeat("a.", 131) + `net.example"}`: {"site/other": 1},
	`{"type":"idn","h":"www.xn--bcher-kva.example"}`:                     {"idn/xn--bcher-kva.example": 1},
	`{"type":"idn","h":"www.BÜCHER.example.:443"}`:                       {"idn/xn--bcher-kva.example": 1},
	`{"type":"idn","h":"bu\u0308cher.example"}`:                          {"idn/xn--bcher-kva.example": 1},
	`{"type":"idn","h":"bucher.example"}`:                                {"idn/other": 1},
	`{"type":"idn","h":"пример.РФ"}`:                                     {"idn/xn--p1ai": 1},
	`{"type":"idn","h":"ısık.org"}`:                                      {"idn/xn--sk-gpab.org": 1},
	`{"type":"idn","h":"ISIK.org"}`:                                      {"idn/isik.org": 1},
	`{"type":"age","a":"18-24"}`:                                         {"age/young": 1, "students": 1, "years/other": 1},
	`{"type":"age","a":" 18 \u002d 24"}`:                                 {"age/young": 1, "students": 1, "years/other": 1},
	`{"type":"age","a":"25-34"}`:                                         {"age/young": 1, "years/other": 1},
	`{"type":"age","a":"35-64"}`:                                         {"age/old": 1, "years/other": 1},
	`{"type":"age","a":"20-20"}`:                                         {"age/young": 1, "students": 1, "years/other": 1},
	`{"type":"age","a":"24-18"}`:                                         {"age/other": 1, "years/other": 1},
	`{"type":"age","a":"30-40"}`:                                         {"age/other": 1, "years/other": 1},
	`{"type":"age","a":20}`:                                              {"age/young": 1, "students": 1, "years/20": 1},
	`{"type":"net","a":"192.0.2.63"}`:                                    {"net/xa": 1},
	`{"type":"net","a":"[::ffff:192.0.2.64]:9001"}`:                      {"net/xb": 1},
	`{"type":"net","a":"192.0.2.12\u0038"}`:                              {"net/xa": 1},
	`{"type":"net","a":"2001:DB8::1"}`:                                   {"net/xa": 1},
	`{"type":"net","a":"198.51.100.1"}`:                                  {"net/other": 1},
	`{"type":"net","a":"unknown"}`:                                       {"net/other": 1},
	`{"type":"filtered","p":"443","ok":true,"h":"a.org"}`:                {"web": 1},
	`{"type":"filtered","p":22,"ok":true,"h":"a.org"}`:                   {},
	`{"type":"filtered","p":80,"ok":false,"h":"a.org"}`:                  {},
	`{"type":"filtered","p":80,"ok":true,"h":null}`:                      {},
	`{"type":"filtered","ok":true,"h":"a.org"}`:                          {},
	`{"type":"bounded","a":"192.0.2.1","r":5}`:                           {"all": 1, "ipv4": 5},
	`{"type":"bounded","a":"::1","r":5}`:                                 {"all": 1},
	`{"type":"bounded","r":5}`:                                           {"all": 1, "rejected_events": 1},
	`{"type":"cube","p":443,"r":3,"h":"a.com"}`:                          {"cube/443|(-inf, 10)|other|06:00:00": 1},
	`{"type":"cube","p":1,"r":10,"h":"a.net"}`:                           {"cube/other|[10, inf)|listed|06:00:00": 1},
	`{"type":"cube","p":1,"r":null,"h":"a.net"}`:                         {},
}

func TestMatchersSelectBinsWithoutAllocating(t *testing.T) {
	m := parseMeasurement(t, matcherTOML)
	for line, expected := range matchedLines {
		state := newTestState(m)
		data := []byte(line)
		countLine := func() {
			assert.RequireNoError(t, state.classifier.CountEventAt(data, 6*3600, state.counters, nil, nil))
		}
		countLine()
		if actual := state.getTotals(); !maps.Equal(actual, expected) {
			t.Errorf("%s: totals are %v, expected %v", line, actual, expected)
		}
		if count := testing.AllocsPerRun(10, countLine); count != 0 || isStackMoved(countLine) {
			t.Errorf("%s: %v allocations, or a stack that has moved", line, count)
		}
	}
}

func TestIntervalNeedsADateAndEndsWithTheRound(t *testing.T) {
	state := newTestState(parseMeasurement(t, matcherTOML))
	line := []byte(`{"type":"cube","p":80,"r":1,"h":"org"}`)
	for _, second := range []int{0, 6*3600 - 1, 24*3600 - 1, 24*3600 + 5} {
		assert.RequireNoError(t, state.classifier.CountEventAt(line, second, state.counters, nil, nil))
	}
	err := state.countEvent(line)
	expected := totals{"cube/80|(-inf, 10)|listed|00:00:00": 2, "cube/80|(-inf, 10)|listed|18:00:00": 2, "rejected_events": 1}
	if actual := state.getTotals(); !maps.Equal(actual, expected) || !errors.Is(err, ErrUndated) {
		t.Errorf("totals are %v, expected %v; an undated event has the error %v", actual, expected, err)
	}
}

func TestTypeOfOnlyFilteredStatisticsWarnsButNeverAddsToRejectedEvents(t *testing.T) {
	state := newTestState(parseMeasurement(t, matcherTOML))
	var warnings []string
	warn := func(cause string) { warnings = append(warnings, cause) }
	assert.RequireNoError(t, state.classifier.CountEvent([]byte(`{"type":"filtered","ok":true,"h":null}`), state.counters, nil, warn))
	assert.RequireError(t, state.countEvent([]byte(`{"type":"filtered","p":80,"ok":true,"h":5}`)), `field "h" is not a string`)
	expected := []string{`filtered event: field "p" is missing, so it adds nothing to the statistics that read it`}
	if !slices.Equal(warnings, expected) || len(state.getTotals()) > 0 {
		t.Errorf("warnings are %q, expected %q; totals are %v, expected none", warnings, expected, state.getTotals())
	}
}

// The groups of a distinct count share one epsilon only if no identifier can set two bits.
func TestEverySpellingOfAnIdentifierSetsTheOneBitOfItsGroup(t *testing.T) {
	addresses := []string{`"c":"192.0.2.7"`, `"c":"[::ffff:c000:207]:1"`, `"c":" 192.0.2.\u0037"`, `"c":"::FFFF:192.0.2.7%a.org"`}
	const address = "\xff\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\xff\xff\xc0\x00\x02\x07"
	for _, test := range []struct {
		keys, identifier string
		members          []string
		groups           []int
	}{
		{`group_by = "c", match = "cidr", values = ["10.0.0.0/8", "192.0.2.0/24"]`, address, addresses, []int{1}},
		{`group_by = "c", match = "suffix", values = ["2.7", "org"]`, address, addresses, []int{2}},
		{`group_by = "c", values = ["[::ffff:c000:207]:1"]`, address, addresses, []int{1}},
		{`group_by = "c", match = "suffix", values = ["net", "org"]`, "a.org", []string{`"c":"a.org"`, `"c":"a.or\u0067"`}, []int{1}},
		{`group_by = "c", values = [4, 5]`, "5", []string{`"c":"5"`, `"c":"\u0035"`}, []int{1}},
		{`group_by = "t", values = ["a", "b"]`, "x", []string{`"c":"x","t":"a"`, `"c":"x","t":"B"`, `"c":"x","t":null`}, []int{0, 1, 2}},
		{`where.t = ["a"]`, "x", []string{`"c":"x","t":"a"`, `"c":"y","t":"b"`, `"c":"z"`}, []int{0}},
	} {
		m := parseMeasurement(t, `distinct = [{name = "d", event = "e", field = "c", epsilon = 1, bits = 16384, expected_total = 10, `+test.keys+"}]\n"+privacyTable)
		shape := m.Distincts[0].GetSketchShape()
		parameters := sketch.Allocate(shape, m.Distincts[0].ListExpectedCounts(), nil)
		sampledCount := 0
		for salt := range byte(50) {
			parameters.Salt[0] = salt
			state := newTestState(parseMeasurement(t, testTOML))
			hasher := sketch.NewHasher(parameters, shape)
			state.classifier = NewClassifier(m, []sketch.Parameters{parameters}, measurement.AllRoles)
			state.touched = make([]uint64, m.GetSketchWordCount())
			expected := slices.Clone(state.touched)
			for _, group := range test.groups {
				if bit, isSampled := hasher.Locate([]byte(test.identifier), group); isSampled {
					expected[bit/64] |= 1 << (bit % 64)
				}
			}
			for _, members := range test.members {
				assert.RequireNoError(t, state.countEvent([]byte(`{"type":"e",`+members+"}")))
			}
			if !slices.Equal(state.touched, expected) || state.countTouchedBits() > 1 {
				t.Fatalf("%s: %d bits are set, expected at most the one of the groups %v", test.keys, state.countTouchedBits(), test.groups)
			}
			sampledCount += state.countTouchedBits()
		}
		if sampledCount < 25 {
			t.Errorf("%s: only %d of 50 salts sample the identifier", test.keys, sampledCount)
		}
	}
}
