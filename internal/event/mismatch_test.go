package event

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/measurement"
)

// collectWarnings counts line, which must not be rejected, and returns its warnings.
func (s *testState) collectWarnings(t *testing.T, line string) (causes []string) {
	t.Helper()
	if err := s.classifier.CountEvent([]byte(line), s.counters, s.touched, func(cause string) { causes = append(causes, cause) }); err != nil {
		t.Errorf("%s: %v", line, err)
	}
	return causes
}

func TestMisspelledTypeCountsInRejectedEvents(t *testing.T) {
	m := parseMeasurement(t, privacyTable+"[[statistic]]\nname = 'n'\nevent = 'tcp4_stream'\nuser_bound = 1")
	for eventType, isMisspelled := range map[string]bool{
		"tcp4_streams": true, "tcp4_strem": true, "tcp4_straem": true, "tcp4-stream": true, "tcp4Stream": true, "TCP4_STREAM": true,
		" tcp4_stream": true, "tcp4_streem": true, `\u0074cp4_strem`: true, "tcp4_circuit": false, "tcp4_stream_end": false, "udp4_stream": false,
		"tcp6_stream": false, "tcp4": false, "": false,
	} {
		state := newTestState(m)
		expectedTotals := totals{}
		var expectedCauses []string
		if isMisspelled {
			expectedTotals["rejected_events"] = 1
			expectedCauses = []string{`an event's type resembles "tcp4_stream", but no statistic uses it, so the event adds nothing`}
		}
		causes := state.collectWarnings(t, `{"type":"`+eventType+`"}`)
		if !slices.Equal(causes, expectedCauses) || !maps.Equal(state.getTotals(), expectedTotals) {
			t.Errorf("type %q: warnings %q and totals %v, expected %q and %v", eventType, causes, state.getTotals(), expectedCauses, expectedTotals)
		}
	}
}

func TestEventWithAbsentFieldsCountsOnceInRejectedEvents(t *testing.T) {
	m := parseMeasurement(t, testTOML)
	for line, expected := range map[string][]string{
		`{"type":"s","p":80,"r":1,"W":2}`:      {`s event: field "w"`},
		`{"type":"s"}`:                         {`s event: field "r"`, `s event: field "w"`, `s event: field "p"`},
		`{"type":"h"}`:                         {`h event: field "r"`},
		`{"type":"g","client":"192.0.2.7"}`:    {`g event: field "c"`},
		`{"type":"s","p":null,"r":1,"w":null}`: nil,
		`{"type":"v"}`:                         {`v event: field "p"`},
	} {
		state := newTestState(m)
		var fields []string
		for _, cause := range state.collectWarnings(t, line) {
			field, _, _ := strings.Cut(cause, " is missing")
			fields = append(fields, field)
		}
		rejectedCount := state.getTotals()[measurement.RejectedEventsName]
		if !slices.Equal(fields, expected) || rejectedCount != uint64(min(len(expected), 1)) {
			t.Errorf("%s: rejected_events is %d and warnings name %q, expected %q", line, rejectedCount, fields, expected)
		}
	}
}

func TestIntegerThatIsListedAsStringCountsInRejectedEvents(t *testing.T) {
	for _, test := range []struct {
		bins, value string
		expected    totals
	}{
		{`values = [80, "6881-6999"]`, `6900`, totals{"n/other": 1, "rejected_events": 1}},
		{`values = [80, "6881-6999"]`, `"6881-6999"`, totals{"n/6881-6999": 1}},
		{`values = [80, "6881-6999"]`, `443`, totals{"n/other": 1}},
		{`values = [6900, "6881-6999"]`, `6900`, totals{"n/6900": 1}},
		{`values = ["1024+"]`, `6900`, totals{"n/other": 1, "rejected_events": 1}},
		{`values = ["80/tcp"]`, `80`, totals{"n/other": 1, "rejected_events": 1}},
		{`values = ["obfs4"]`, `4`, totals{"n/other": 1}},
		{`classes.web = ["080"]`, `80`, totals{"n/other": 1, "rejected_events": 1}},
		{`classes.web = ["80.0"]`, `80`, totals{"n/other": 1, "rejected_events": 1}},
	} {
		state := newTestState(parseMeasurement(t, privacyTable+"[[statistic]]\nname = 'n'\nevent = 'e'\nuser_bound = 1\ngroup_by = 'p'\n"+test.bins))
		causes := state.collectWarnings(t, `{"type":"e","p":`+test.value+`}`)
		if !maps.Equal(state.getTotals(), test.expected) || uint64(len(causes)) != test.expected["rejected_events"] {
			t.Errorf("%s with %s: totals %v and warnings %q, expected %v", test.bins, test.value, state.getTotals(), causes, test.expected)
		}
	}
}

func TestTypeWithoutUserBoundAddsToNoCounter(t *testing.T) {
	state := newTestState(parseMeasurement(t, testTOML))
	for _, line := range []string{`{"type":"c"}`, `{"type":"C","c":"a"}`} {
		if causes := state.collectWarnings(t, line); len(causes) != 1 {
			t.Errorf("%s: warnings are %q, expected one", line, causes)
		}
	}
	if err := state.countEvent([]byte(`{"type":"c","c":1}`)); err == nil || len(state.getTotals()) > 0 {
		t.Errorf("error is %v and totals are %v, expected a rejection and no total", err, state.getTotals())
	}
}
