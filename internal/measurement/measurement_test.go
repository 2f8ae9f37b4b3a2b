package measurement

import (
	"bytes"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
)

const sampleText = `[schedule]
round_duration = "24h"
[privacy]
epsilon = 0.3
delta = 1e-11
[[statistic]]
name = "bytes"
event = "stream"
sum = ["read", "written"]
user_bound = 400_000_000
group_by = "port"
classes = { web = ["80", "443"], p2p = ["6881-6999"] }
[[statistic]]
name = "versions"
event = "circuit"
role = "guard"
user_bound = 12
group_by = "version"
values = [3, 4, "beta", "18-24"]
[[statistic]]
name = "sizes"
event = "stream"
user_bound = 7
group_by = "read"
edges = [0, 10]
[[distinct]]
name = "clients"
event = "circuit"
field = "client"
epsilon = 0.5
expected_total = 2e6
`

func parseSample(replacements ...string) (*Measurement, error) {
	return Parse("m.toml", []byte(strings.NewReplacer(replacements...).Replace(sampleText)))
}

func mustParseSample(t testing.TB, replacements ...string) *Measurement {
	t.Helper()
	m, err := parseSample(replacements...)
	if err != nil {
		t.Fatalf("%q: %v", replacements, err)
	}
	return m
}

func checkRoundTrip(t *testing.T, m *Measurement) {
	t.Helper()
	var text bytes.Buffer
	if err := m.WriteTOML(&text); err != nil {
		t.Fatal(err)
	}
	if parsed, err := Parse("m.toml", text.Bytes()); err != nil || parsed.ComputeDigest() != m.ComputeDigest() {
		t.Fatalf("%v was read back as %v, error %v:\n%s", m, parsed, err, &text)
	}
	var decoded Measurement
	if err := codec.DecodeCanonical(codec.Encode(m), &decoded); err != nil || decoded.Validate() != nil {
		t.Fatalf("decode error %v, validation error %v", err, decoded.Validate())
	}
}

func TestParseLaysOutBinsAndAppliesDefaults(t *testing.T) {
	m := mustParseSample(t)
	var names []string
	for _, statistic := range m.Statistics {
		names = append(names, statistic.ListBinNames()...)
	}
	expected := []string{"p2p", "web", "other", "3", "4", "18-24", "beta", "other", "(-inf, 0)", "[0, 10)", "[10, inf)", ""}
	if !slices.Equal(names, expected) || m.GetCounterCount() != len(expected) || m.GetSketchWordCount() != 8192 {
		t.Errorf("bins %q, %d counters, %d sketch words", names, m.GetCounterCount(), m.GetSketchWordCount())
	}
	if rejected := m.Statistics[3]; rejected.Name != "rejected_events" || rejected.UserBound != 12 || rejected.BudgetWeight != "0.1" {
		t.Errorf("last statistic is %+v", rejected)
	}
	if m.Schedule.EnrollWindow != time.Hour || mustParseSample(t, "24h", "5s").Schedule.EnrollWindow != 2500*time.Millisecond {
		t.Error("enroll_window is not the lesser of 1h and half a round")
	}
	if fraction := m.Privacy.MinIncludedFraction; fraction.ToRat().Cmp(big.NewRat(17, 20)) != 0 || fraction.ToFloat() != 0.85 {
		t.Errorf("min_included_fraction is %v", fraction.ToRat())
	}
}

func TestRejectedEventsBoundCoversTypesThatNoStatisticCounts(t *testing.T) {
	const uncountedType = "event = \"other\"\nsum"
	statistics := sampleText[strings.Index(sampleText, "[[statistic]]"):strings.Index(sampleText, "[[distinct]]")]
	for name, test := range map[string]struct {
		replacements []string
		expected     uint64
	}{
		"sum of a counted type":          {nil, 12},
		"large sum of an uncounted type": {[]string{"event = \"stream\"\nsum", uncountedType}, 30_000},
		"small sum of an uncounted type": {[]string{"event = \"stream\"\nsum", uncountedType, "400_000_000", "500"}, 500},
		"type of only a distinct count":  {[]string{"event = \"circuit\"\nfield", "event = \"other\"\nfield"}, 30_000},
		"no statistic":                   {[]string{statistics, ""}, 30_000},
		"declared bound":                 {[]string{statistics, "[rejected_events]\nuser_bound = 1\n"}, 1},
	} {
		m := mustParseSample(t, test.replacements...)
		if bound := m.Statistics[len(m.Statistics)-1].UserBound; bound != test.expected {
			t.Errorf("%s: user_bound is %d, expected %d", name, bound, test.expected)
		}
		checkRoundTrip(t, m)
	}
}

func TestOrderOfTablesKeepsTheDigest(t *testing.T) {
	tables := strings.Split(sampleText+"[[distinct]]\nname = 'a'\nevent = 'b'\nfield = 'c'\nepsilon = 1\nexpected_total = 9\n", "[[")
	original, err := Parse("m.toml", []byte(strings.Join(tables, "[[")))
	slices.Reverse(tables[1:])
	reversed, reversedErr := Parse("m.toml", []byte(strings.Join(tables, "[[")))
	if err != nil || reversedErr != nil {
		t.Fatal(err, reversedErr)
	}
	if original.ComputeDigest() != reversed.ComputeDigest() || reversed.Statistics[0].Name != "sizes" {
		t.Errorf("digests are %s and %s, expected equal ones, and the statistics in file order", original.ComputeDigest(), reversed.ComputeDigest())
	}
}

func TestDefaultHasTheDocumentedSize(t *testing.T) {
	m := NewDefault()
	if count := m.GetCounterCount(); count < 1900 || count > 2000 {
		t.Errorf("default has %d counters", count)
	}
	checkRoundTrip(t, m)
}

func TestEquivalentFilesGiveEqualDigests(t *testing.T) {
	expected := mustParseSample(t).ComputeDigest()
	for _, replacements := range [][]string{
		{"[schedule]", "\ufeff[schedule]", "\n", "\r\n\r\n"},
		{"24h", "1d", "0.3", "3e-1", "400_000_000", "4e8", "2e6", "2_000_000", `"guard"`, `"Guard"`},
		{`"read", "written"`, `"written", "read"`, `"80", "443"`, `443, 80`, `"6881-6999"`, `"6900 - 6999", "6881-6899"`},
		{`values = [3, 4, "beta", "18-24"]`, "values = ['18-24', 'beta']\nvalue_ranges = ['3-4']\nbudget_weight = 1"},
		{"[3, 4,", `["4", 3,`},
	} {
		if mustParseSample(t, replacements...).ComputeDigest() != expected {
			t.Errorf("%q changed the digest", replacements)
		}
	}
	if mustParseSample(t, "443", "444").ComputeDigest() == expected {
		t.Error("another port did not change the digest")
	}
}

func TestErrorsNameFileLineAndKey(t *testing.T) {
	for _, test := range []struct{ old, new, expected string }{
		{"24h", "1s", "2: schedule.round_duration: must be from 2s"},
		{"24h", "2.5s", "2: schedule.round_duration: 2.5s is not a whole"},
		{`"24h"`, "'24h'\nenroll_window = '0s'", "3: schedule.enroll_window"},
		{"epsilon = 0.3", "", "3: privacy.epsilon: is missing"},
		{"1e-11", "1", "5: privacy.delta"},
		{"1e-11", "1e-11\nmax_colluding_fraction = 0.85", "6: privacy.max_colluding_fraction"},
		{"sum =", "summ =", `9: unknown key "statistic.summ"`},
		{`"read", "written"`, "", `9: statistic "bytes": sum: is empty`},
		{`"written"`, `"read"`, `9: statistic "bytes": sum: "read" is listed twice`},
		{`group_by = "port"`, "", `6: statistic "bytes": group_by: is missing`},
		{`"443"`, `"6999"`, `12: statistic "bytes": classes: 6999 overlaps 6881-6999`},
		{`"443"`, `"443,8443"`, `12: statistic "bytes": classes: class "web": write each`},
		{"6881-6999", "6999-6881", `12: statistic "bytes": classes: class "p2p": range`},
		{"web", "other", `12: statistic "bytes": classes: class "other"`},
		{"versions", "bytes", `14: statistic "bytes": name: is used twice`},
		{"versions", "rejected_events", `14: statistic "rejected_events": name: is reserved`},
		{`"guard"`, `"guard exit"`, `16: statistic "versions": role`},
		{"= 12", "= 1.5", `17: statistic "versions": user_bound`},
		{"[3, 4", "[3, 3", `19: statistic "versions": values: 3 overlaps 3`},
		{"[3, 4", "[3.5", `19: statistic "versions": values: item 3.5`},
		{"edges = [0, 10]", "value_ranges = ['0-999999999999']", `20: statistic "sizes": values: 1000000000000 values`},
		{"[0, 10]", "[0, 10]\nvalues = [1]", `24: statistic "sizes": group_by: needs exactly one`},
		{"[0, 10]", "[10, 10]", `25: statistic "sizes": edges: must be ascending`},
		{"2e6", "2e6\nbits = 100", `32: distinct "clients": bits`},
	} {
		if _, err := parseSample(test.old, test.new); err == nil || !strings.HasPrefix(err.Error(), "m.toml:"+test.expected) {
			t.Errorf("%q for %q: error %v, expected %q", test.new, test.old, err, test.expected)
		}
	}
}

func TestNonPositiveParametersAreRefusedByName(t *testing.T) {
	var text strings.Builder
	if err := mustParseSample(t).WriteTOML(&text); err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(text.String(), "\n")
	parameterCount := 0
	for index, line := range lines {
		key, value, _ := strings.Cut(line, " = ")
		if value == "" || value[0] < '0' || value[0] > '9' {
			continue
		}
		parameterCount++
		for _, value := range []string{"0", "-1", "nan", "inf"} {
			edited := slices.Replace(slices.Clone(lines), index, index+1, key+" = "+value)
			if _, err := Parse("m.toml", []byte(strings.Join(edited, "\n"))); err == nil || !strings.Contains(err.Error(), key) {
				t.Errorf("%s = %s: error %v", key, value, err)
			}
		}
	}
	if parameterCount != 15 {
		t.Errorf("tested %d parameters, expected 15", parameterCount)
	}
}

func TestValidateRefusesDecodedDefects(t *testing.T) {
	for cause, corrupt := range map[string]func(m *Measurement){
		"must be encoded":     func(m *Measurement) { m.Privacy.Epsilon = "0.30" },
		"the last statistic":  func(m *Measurement) { m.Statistics = m.Statistics[:3] },
		"user_bound":          func(m *Measurement) { m.Statistics[3].UserBound = 0 },
		"more than 18 digits": func(m *Measurement) { m.Statistics[1].Values.Ranges[0].High = math.MaxInt64 },
		"counters, more than": func(m *Measurement) { m.Statistics[1].Values.Ranges[0].High = MaxCounterCount },
		"out of order":        func(m *Measurement) { slices.Reverse(m.Statistics[0].Classes) },
		"no [[statistic]]":    func(m *Measurement) { m.Statistics = nil },
	} {
		m := mustParseSample(t)
		corrupt(m)
		if err := m.Validate(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("error %v, expected %q", err, cause)
		}
	}
}

func TestLargeMeasurementRoundTrips(t *testing.T) {
	m := mustParseSample(t, "edges = [0, 10]", "value_ranges = ['0-65535']", "[[distinct]]", "[rejected_events]\nuser_bound = 3\n[[distinct]]")
	if m.GetCounterCount() != 65546 || m.Statistics[3].UserBound != 3 {
		t.Errorf("%d counters, last statistic %+v", m.GetCounterCount(), m.Statistics[3])
	}
	checkRoundTrip(t, m)
}

func FuzzParseRoundTrips(f *testing.F) {
	f.Add([]byte(sampleText))
	f.Add([]byte(groupedText))
	f.Fuzz(func(t *testing.T, data []byte) {
		if m, err := Parse("m.toml", data); err == nil && hasOnlyParsableStrings(m) {
			checkRoundTrip(t, m)
		}
	})
}

// A decoded value that passes Validate must be the value of some file, apart from the strings that only stored values have.
func FuzzValidateAcceptsOnlyCanonicalValues(f *testing.F) {
	f.Add(codec.Encode(mustParseSample(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var m Measurement
		if codec.Decode(data, &m) == nil && m.Validate() == nil && hasOnlyParsableStrings(&m) {
			checkRoundTrip(t, &m)
		}
	})
}

func TestStatisticLimitExcludesRejectedEvents(t *testing.T) {
	var text strings.Builder
	text.WriteString("privacy = {epsilon = 1, delta = 1e-9}\n")
	for index := range MaxStatisticCount + 1 {
		if index == MaxStatisticCount {
			if _, err := Parse("m.toml", []byte(text.String())); err != nil {
				t.Fatal(err)
			}
		}
		fmt.Fprintf(&text, "[[statistic]]\nname = 's%d'\nevent = 'e'\nuser_bound = 1\n", index)
	}
	if _, err := Parse("m.toml", []byte(text.String())); err == nil || !strings.Contains(err.Error(), "has 4097 statistics") {
		t.Errorf("error is %v, expected one that names 4097 statistics", err)
	}
}
