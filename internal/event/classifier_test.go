package event

import (
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/sketch"
)

const privacyTable = "[privacy]\nepsilon = 1\ndelta = 1e-6\n"

const testTOML = `
statistic = [
  {name = "n", event = "s", user_bound = 1},
  {name = "bytes", event = "s", user_bound = 1, sum = ["r", "w"], group_by = "p", classes = {web = [80, "443"], x = ["81-90"]}},
  {name = "value", event = "v", user_bound = 1, group_by = "p", values = [-1, "7", "dé", "true"], value_ranges = ["10-12"]},
  {name = "size", event = "h", user_bound = 1, group_by = "r", edges = [-1, 0, 10]},
  {name = "label", event = "g", user_bound = 1, group_by = "c", values = ["a", 5]},
]
distinct = [
  {name = "clients", event = "c", field = "c", epsilon = 1, bits = 4096, expected_total = 10},
  {name = "labels", event = "g", field = "c", epsilon = 1, bits = 128, expected_total = 10},
]
` + privacyTable

type testState struct {
	measurement       *measurement.Measurement
	sketches          []sketch.Parameters
	classifier        *Classifier
	counters, touched []uint64
}

func newTestState(m *measurement.Measurement) *testState {
	sketches := make([]sketch.Parameters, len(m.Distincts))
	for index := range sketches {
		sketches[index] = sketch.Parameters{Salt: [16]byte{byte(index)}, SampleRate: sketch.FullSampleRate}
	}
	return &testState{m, sketches, NewClassifier(m, sketches, measurement.AllRoles), make([]uint64, m.GetCounterCount()), make([]uint64, m.GetSketchWordCount())}
}

func parseMeasurement(t testing.TB, text string) *measurement.Measurement {
	t.Helper()
	m, err := measurement.Parse("test.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func (s *testState) countEvent(line []byte) error {
	return s.classifier.CountEvent(line, s.counters, s.touched, nil)
}

// getTotals returns the counters that are not 0, by "statistic/bin".
func (s *testState) getTotals() map[string]uint64 {
	result := map[string]uint64{}
	counters := s.counters
	for _, statistic := range s.measurement.Statistics {
		for index, bin := range statistic.ListBinNames() {
			if counters[index] != 0 {
				result[strings.TrimSuffix(statistic.Name+"/"+bin, "/")] = counters[index]
			}
		}
		counters = counters[statistic.GetBinCount():]
	}
	return result
}

func (s *testState) countTouchedBits() (count int) {
	for _, word := range s.touched {
		count += bits.OnesCount64(word)
	}
	return count
}

type totals = map[string]uint64

func padLine(line string, length int) string { return line + strings.Repeat(" ", length-len(line)) }

var validLines = map[string]totals{
	`{"type":"s","p":443,"r":3,"w":4}`:                                   {"n": 1, "bytes/web": 7},
	" {\t\"w\" : 4 , \"p\":\"443\",\"r\":3,\"type\":\"s\" } \r\n":        {"n": 1, "bytes/web": 7},
	`{"type":"s","p":4.43E+2,"r":1e3,"w":2500e-2}`:                       {"n": 1, "bytes/web": 1025},
	`{"\u0074ype":"\u0073","p":"8\u0031","r":-0,"w":1.0}`:                {"n": 1, "bytes/x": 1},
	`{"type":"s","x":{"r":[1,{"w":"}"}],"y":{}},"x":[],"r":1,"w":2}`:     {"n": 1, "bytes/other": 3, "rejected_events": 1},
	`{"type":"s","p":18446744073709551696,"r":281474976710656,"w":0e99}`: {"n": 1, "bytes/other": 1 << 48},
	`{"type":"s"}`:                                       {"n": 1, "rejected_events": 1},
	`{"type":"s","p":80,"r":1}`:                          {"n": 1, "bytes/web": 1, "rejected_events": 1},
	`{"type":"s","x":5,"r":null,"w":2}`:                  {"n": 1, "bytes/other": 2, "rejected_events": 1},
	`{"type":"h"}`:                                       {"rejected_events": 1},
	`{"type":"h","r":null}`:                              {},
	`{"type":"c"}`:                                       {},
	`{"type":"g","c":null}`:                              {"label/other": 1},
	`{"type":"v","p":7}`:                                 {"value/7": 1},
	`{"type":"v","p":-1}`:                                {"value/-1": 1},
	`{"type":"v","p":12}`:                                {"value/12": 1},
	`{"type":"v","p":13}`:                                {"value/other": 1},
	`{"type":"v","p":"07"}`:                              {"value/other": 1},
	`{"type":"v","p":null}`:                              {"value/other": 1},
	`{"type":"v","p":"d\u00E9"}`:                         {"value/dé": 1},
	`{"type":"v","p":"de\u0301"}`:                        {"value/dé": 1},
	"{\"type\":\"v\",\"p\":\"de\u0301\"}":                {"value/dé": 1},
	`{"type":"v","p":true}`:                              {"value/true": 1},
	`{"type":"h","r":-1e400}`:                            {"size/(-inf, -1)": 1},
	`{"type":"h","r":-0.5}`:                              {"size/[-1, 0)": 1},
	`{"type":"h","r":9.9999999999999999}`:                {"size/[0, 10)": 1},
	`{"type":"h","r":10}`:                                {"size/[10, inf)": 1},
	`{"type":"g","c":"5"}`:                               {"label/5": 1},
	`{"type":"unused","r":"x","r":-1}`:                   {},
	" \r":                                                {},
	padLine(`{"type":"v","p":7}`, MaxLineBytes) + "\r\n": {"value/7": 1},
}

var badLines = map[string]string{
	`[]`:                                          "not a JSON object",
	`{"type":"c","c":"secret"`:                    "invalid JSON",
	`{"type":"c","c":"secret",}`:                  "at byte 26",
	`{"type":"c","c":"secret"} secret`:            "text follows",
	`{"type":"c","c":"secret\x"}`:                 "invalid JSON",
	"{\"type\":\"c\",\"c\":\"secret\xff\"}":       "invalid UTF-8",
	`{"type":"c","c":["secret"]}`:                 `c event: field "c" is not a string`,
	`{"type":"c","c":"secret","c":"secret"}`:      `"c" occurs more than once`,
	`{"c":"secret"}`:                              `"type" is missing`,
	`{"type":1}`:                                  `"type" is not a string`,
	`{"type":"s","type":"s","r":1,"w":1}`:         `"type" occurs more than once`,
	`{"type":null}`:                               `"type" is missing or null`,
	`{"type":"s","w":"1"}`:                        "write it without quotes",
	`{"type":"s","w":1,"w":null}`:                 `"w" occurs more than once`,
	`{"type":"s","r":1,"w":01}`:                   "invalid JSON",
	`{"type":"s","r":1,"w":-1}`:                   "0 to 2^48",
	`{"type":"s","r":1,"w":0.5}`:                  "0 to 2^48",
	`{"type":"s","r":1,"w":"1"}`:                  "write it without quotes",
	`{"type":"s","r":1,"w":281474976710657}`:      "0 to 2^48",
	`{"type":"s","r":1,"w":1,"p":"secret"}`:       `"p" is not an integer`,
	`{"type":"h","r":true}`:                       `"r" is not a number`,
	`{"type":"s","r":1,"w":1,"p":"443.0"}`:        "only plain digits may be in quotes",
	`{"type":"v","p":1.5}`:                        `"p" is not a string, an integer or a boolean`,
	`{"type":"h","r":"1"}`:                        "write it without quotes",
	`{"x":` + strings.Repeat("[", 60_000):         "nesting",
	padLine(`{"type":"v"}`, MaxLineBytes+1):       "64 KiB",
	`{"type":"s","r":18446744073709551617,"w":1}`: "0 to 2^48",
}

func TestValidLinesAreCounted(t *testing.T) {
	m := parseMeasurement(t, testTOML)
	for line, expected := range validLines {
		state := newTestState(m)
		if err := state.countEvent([]byte(line)); err != nil || !maps.Equal(state.getTotals(), expected) {
			t.Errorf("%.80s: totals %v, error %v; expected %v", line, state.getTotals(), err, expected)
		}
	}
}

func TestBadLinesChangeOnlyRejectedEvents(t *testing.T) {
	m := parseMeasurement(t, testTOML)
	for line, cause := range badLines {
		state := newTestState(m)
		err := state.countEvent([]byte(line))
		if err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%.80s: error %v, expected %q and no value", line, err, cause)
		}
		expected := totals{"rejected_events": 1}
		if strings.HasPrefix(fmt.Sprint(err), "c event:") {
			// Only a distinct count reads this type.
			expected = totals{}
		}
		if !maps.Equal(state.getTotals(), expected) || state.countTouchedBits() != 0 {
			t.Errorf("%.80s: totals %v, %d touched bits", line, state.getTotals(), state.countTouchedBits())
		}
	}
}

func TestStatisticsOnUnsentFieldsChangeNoOtherTotal(t *testing.T) {
	before := newTestState(measurement.NewDefault())
	after := newTestState(parseMeasurement(t, measurement.DefaultTOML+`
[[statistic]]
name = "stream_cells"
event = "exit_stream"
sum = ["cells"]
user_bound = 1
[[statistic]]
name = "connections_by_duration"
event = "guard_connection"
group_by = "duration"
edges = [0, 10]
user_bound = 1
[[distinct]]
name = "guard_networks"
event = "guard_connection"
field = "network"
epsilon = 1
expected_total = 10
`))
	for _, line := range []string{
		`{"type":"exit_stream","port":443,"bytes_read":1234,"bytes_written":567}`,
		`{"type":"exit_stream","port":80,"bytes_read":1,"bytes_written":2,"cells":null}`,
		`{"type":"guard_connection","client":"192.0.2.7"}`,
		`{"type":"guard_connection","client":"192.0.2.8","duration":null,"network":null}`,
	} {
		if err := errors.Join(before.countEvent([]byte(line)), after.countEvent([]byte(line))); err != nil {
			t.Errorf("%s: %v", line, err)
		}
	}
	expected := before.getTotals()
	expected["rejected_events"] = 2 // The other two events have null in the new fields.
	if actual := after.getTotals(); !maps.Equal(actual, expected) || actual["exit_bytes"] != 1804 || actual["guard_connections"] != 2 {
		t.Errorf("totals %v; expected %v with exit_bytes 1804 and guard_connections 2", actual, expected)
	}
	if after.countTouchedBits() != 2 || !slices.Equal(after.touched[:len(before.touched)], before.touched) {
		t.Errorf("%d touched bits; expected only the 2 of guard_clients", after.countTouchedBits())
	}
}

func TestSpellingsOfOneClientTouchOneBit(t *testing.T) {
	state := newTestState(measurement.NewDefault())
	for index, spellings := range [][]string{
		{"192.0.2.7", "::ffff:192.0.2.7", "::FFFF:C000:207", "0:0:0:0:0:ffff:c000:0207", `\u003192.0.2.7`},
		{"192.0.2.8", "192.0.2.8:443", "192.0.2.8:51234", "[192.0.2.8]", "[::ffff:192.0.2.8]:80", "::ffff:192.0.2.8:51234",
			" 192.0.2.8 ", `192.0.2.8\r\n`, "192.0.2.8/32", "/192.0.2.8:51234", "192.000.002.008"},
		{"2001:db8::1", "2001:DB8:0:0:0:0:0:1", "2001:0db8:0::0001", "[2001:db8::1]", "[2001:DB8::1]:443", "2001:db8::1:51234",
			"2001:db8:0:0:0:0:0:1:443", "2001:db8::1%eth0", "[2001:db8::1%25eth0]:443", "2001:db8::1%2:443", "2001:db8::1/128"},
		{"2001:db8::1:443"},
		{"192.0.2.8/24"},
		{"192.0.2.8:"},
		{"192.0.2.8:alice"},
		{"[192.0.2.8"},
		{"alice:1"},
		{"alice:2"},
		{"::192.0.2.7"},
		{"a/😀", `a\/\ud83d\ude00`},
		{"A/😀"},
		{strings.Repeat("x", 60_000) + "a", strings.Repeat("x", 60_000) + `\u0061`},
	} {
		for _, spelling := range spellings {
			err := state.countEvent([]byte(`{"type":"guard_connection","client":"` + spelling + `"}`))
			if err != nil || state.countTouchedBits() != index+1 {
				t.Fatalf("%.40s: %d touched bits, error %v; expected %d", spelling, state.countTouchedBits(), err, index+1)
			}
		}
	}
}

func TestUnsampledClientTouchesNoBit(t *testing.T) {
	state := newTestState(measurement.NewDefault())
	state.classifier = NewClassifier(state.measurement, []sketch.Parameters{{SampleRate: 1}}, measurement.AllRoles)
	err := state.countEvent([]byte(`{"type":"guard_connection","client":"192.0.2.7"}`))
	if err != nil || state.countTouchedBits() != 0 || state.getTotals()["guard_connections"] != 1 {
		t.Errorf("%d touched bits, totals %v, error %v", state.countTouchedBits(), state.getTotals(), err)
	}
}

// Scratch memory that escaped to the heap would show up here as an allocation.
func TestValidLinesDoNotAllocate(t *testing.T) {
	state := newTestState(parseMeasurement(t, testTOML))
	lines := slices.Collect(maps.Keys(validLines))
	for _, client := range []string{"192.0.2.7", "[2001:db8::1%eth0]:443", "192.0.2.7/32", "opaque", `\u00e9` + strings.Repeat("x", 1000)} {
		lines = append(lines, `{"type":"c","c":"`+client+`"}`, `{"type":"g","c":"`+client+`"}`)
	}
	for _, line := range lines {
		data := []byte(line)
		if count := testing.AllocsPerRun(10, func() { _ = state.countEvent(data) }); count != 0 {
			t.Errorf("%.80s: %v allocations", line, count)
		}
	}
}

func TestEachFieldCountIsCountedWithoutAllocation(t *testing.T) {
	for _, fieldCount := range []int{15, 16, 255, 256, measurement.MaxFieldCount} {
		text, line := []byte(privacyTable), []byte(`{"type":"e"`)
		for index := range fieldCount {
			text = fmt.Appendf(text, "[[statistic]]\nname = 's%d'\nevent = 'e'\nuser_bound = 1\nsum = ['f%d']\n", index, index)
			line = fmt.Appendf(line, `,"f%d":%d`, index, index)
		}
		state := newTestState(parseMeasurement(t, string(text)))
		line = append(line, '}')
		if err := state.countEvent(line); err != nil {
			t.Fatal(err)
		}
		for index, value := range state.counters[:fieldCount] {
			if value != uint64(index) {
				t.Fatalf("%d fields: counter %d is %d", fieldCount, index, value)
			}
		}
		if count := testing.AllocsPerRun(10, func() { _ = state.countEvent(line) }); count != 0 {
			t.Errorf("%d fields: %v allocations", fieldCount, count)
		}
	}
}

func TestDefaultMeasurementCountsAStream(t *testing.T) {
	state := newTestState(measurement.NewDefault())
	err := state.countEvent([]byte(`{"type":"exit_stream","port":6999,"bytes_read":1234,"bytes_written":567}`))
	expected := totals{
		"exit_streams": 1, "exit_bytes": 1801, "exit_streams_by_port_class/p2p": 1, "exit_bytes_by_port_class/p2p": 1801,
		"exit_streams_by_port/6999": 1, "exit_bytes_by_port/6999": 1801, "exit_streams_by_bytes_read/[1024, 4096)": 1,
	}
	if err != nil || !maps.Equal(state.getTotals(), expected) {
		t.Errorf("totals %v, error %v; expected %v", state.getTotals(), err, expected)
	}
}
