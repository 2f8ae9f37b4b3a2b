package logfile

import "testing"

func TestKeysAreCaseSensitive(t *testing.T) {
	for line, expected := range map[string]string{
		`{"type":"a","Type":"heartbeat"}`: "a",
		`{"TYPE":1,"type":"heartbeat"}`:   "heartbeat",
		`{"Type":"heartbeat"}`:            "",
	} {
		if actual := parseEventType([]byte(line)); actual != expected {
			t.Errorf("the type of %s is %q, expected %q", line, actual, expected)
		}
	}
}
