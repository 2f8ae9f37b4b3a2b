package tick

import (
	"bytes"
	"strings"
	"testing"
)

var encodings = map[string]Message{
	`["hello",{"version":1,"source":"a","start":10,"acknowledged":9}]`:                                   Hello{Version: Version, Source: "a", Start: 10, Acknowledged: 9},
	`["hello",{"version":1,"source":"a","start":10,"acknowledged":9,"warnings":true}]`:                   Hello{Version, "a", 10, 0, 9, 0, false, 0, true, false, 0, 0, 0, 0, Stall{}, StallList{}},
	`["welcome",{"next":10,"counting":true,"reason":""}]`:                                                Welcome{10, true, "", false, ""},
	`["hello",{"version":1,"source":"a","start":10,"acknowledged":9,"batch":true}]`:                      Hello{Version, "a", 10, 0, 9, 0, false, 0, false, true, 0, 0, 0, 0, Stall{}, StallList{}},
	`["hello",{"version":1,"source":"a","start":10,"acknowledged":9,"step_ms":7000}]`:                    Hello{Version, "a", 10, 0, 9, 0, false, 0, false, false, 7000, 0, 0, 0, Stall{}, StallList{}},
	`["welcome",{"next":10,"counting":false,"reason":"r","needs_source":true,"requirement":"optional"}]`: Welcome{10, false, "r", true, Optional},
	`["tick",0]`:            Begin(0),
	`["tick",1800000000]`:   Begin(1800000000),
	`["end",1099511627776]`: End(MaxTick),
	`["received",10]`:       Received(10),
	`["goodbye"]`:           Goodbye{},
	`["hello",{"version":1,"source":"a","start":1,"acknowledged":0,"earlier_stalls":[{"first":1,"last":2,"ms":900}]}]`: Hello{Version: Version, Source: "a", Start: 1, EarlierStalls: StallList{{1, 2, 900, false}}},
	`["ack",{"tick":10,"counted":true,"reason":"","requirement":"required"}]`:                                          Ack{10, true, "", Required},
	`["ack",{"tick":10,"counted":true,"reason":""}]`:                                                                   Ack{10, true, "", ""},
	`["ack",{"tick":10,"counted":false,"reason":"a\nb","requirement":"optional"}]`:                                     Ack{10, false, "a\nb", Optional},
	`["bye",{"counted":true,"reason":""}]`:                                                                             Bye{Counted: true},
	`["error",{"tick":10,"line":0,"cause":"c"}]`:                                                                       EventError{10, 0, "c"},
	`["warning",{"tick":10,"line":0,"cause":"c"}]`:                                                                     Warning{10, 0, "c"},
	`["refused",{"cause":"c","retry":true}]`:                                                                           Refused{"c", true},

	`["hello",{"version":1,"source":"a","start":1,"start_ms":1250,"acknowledged":0,"stepped_at_ms":9000}]`:                 Hello{Version, "a", 1, 1250, 0, 0, false, 0, false, false, 0, 9000, 0, 0, Stall{}, StallList{}},
	`["hello",{"version":1,"source":"a","start":1,"acknowledged":0,"now_ms":1500,"stop_timeout_ms":3000}]`:                 Hello{Version, "a", 1, 0, 0, 0, false, 0, false, false, 0, 0, 1500, 3000, Stall{}, StallList{}},
	`["hello",{"version":1,"source":"a","start":1,"acknowledged":0,"stall":{"first":1,"last":2,"ms":900,"undated":true}}]`: Hello{Version: Version, Source: "a", Start: 1, Stall: Stall{1, 2, 900, true}},
	`["goodbye",{"at_ms":10250}]`: Goodbye{AtMilliseconds: 10250},
}

func TestEncodings(t *testing.T) {
	for line, m := range encodings {
		if actual := string(Append([]byte("x"), m)); actual != "x"+line+"\n" {
			t.Errorf("Append(%#v) = %q, expected %q", m, actual, line)
		}
		spaced := strings.NewReplacer(",", " ,\t", ":", ": ", "[", "[ ").Replace(line) + " \r\n"
		for _, spelling := range []string{line, line + "\n", spaced, strings.Replace(line, "{", `{"unknown":[],`, 1)} {
			if actual, err := Parse([]byte(spelling)); err != nil || actual != m {
				t.Errorf("Parse(%q) = %#v, %v, expected %#v", spelling, actual, err, m)
			}
		}
	}
}

func TestParseRejectsInvalidLines(t *testing.T) {
	for line, cause := range map[string]string{
		``:                          "not a JSON array",
		`[]`:                        "not a JSON array",
		`[1,2]`:                     "not a JSON array",
		`["tick",01]`:               "not a JSON array",
		`["tick",+1]`:               "not a JSON array",
		`["tick",1]x`:               "not a JSON array",
		`["192.0.2.7"]`:             "unknown message name",
		`["tick"]`:                  "argument count is 0",
		`["goodbye",{},1]`:          "argument count is 2",
		`["goodbye",1]`:             "wrong JSON type",
		`["goodbye",{"at_ms":-1}]`:  "at_ms is missing or outside",
		`["tick",1.5]`:              "wrong JSON type",
		`["tick","192.0.2.7"]`:      "wrong JSON type",
		`["bye",null]`:              "wrong JSON type",
		`["tick",-1]`:               "tick is missing or outside",
		`["end",1099511627777]`:     "tick is missing or outside",
		`["ack",{"counted":true}]`:  "tick is missing",
		`["welcome",{}]`:            "next is missing",
		`["error",{"tick":1}]`:      "line is missing",
		`["hello",{"source":"a"}]`:  "start is missing",
		`["hello",{"start":1}]`:     "source has 0 bytes",
		`["end",99999999999999999]`: "tick is missing or outside",

		`["hello",{"earlier_stalls":[` + strings.Repeat("{},", 16) + `{}]}]`: "wrong JSON type",
		`["hello",{"source":"a","start":1}]`:                                 "acknowledged is missing",
		`["hello",{"source":"` + strings.Repeat("a", 65) + `"}]`:             "source has 65 bytes",
	} {
		_, err := Parse([]byte(line))
		if err == nil || !strings.Contains(err.Error(), cause) || strings.Contains(err.Error(), "192.0.2.7") {
			t.Errorf("Parse(%q) returned error %v, expected %q without the line's content", line, err, cause)
		}
	}
}

// FuzzParse checks that the fast path agrees with the JSON parser and that messages round-trip.
func FuzzParse(f *testing.F) {
	for line := range encodings {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		m, err := Parse(line)
		if expected, expectedErr := parseJSON(line); m != expected || (err == nil) != (expectedErr == nil) {
			t.Fatalf("Parse = %#v, %v; parseJSON = %#v, %v", m, err, expected, expectedErr)
		}
		if err != nil {
			return
		}
		encoded := Append(nil, m)
		if bytes.IndexByte(encoded, '\n') != len(encoded)-1 || !IsControl(encoded) {
			t.Fatalf("%q is not one control line", encoded)
		}
		if decoded, err := Parse(encoded); err != nil || decoded != m {
			t.Fatalf("Parse(%q) = %#v, %v, expected %#v", encoded, decoded, err, m)
		}
	})
}

func BenchmarkParse(b *testing.B) {
	line := Append(nil, Ack{Tick: 1800000000, Counted: true})
	for name, parse := range map[string]func([]byte) (Message, error){"fast path": Parse, "encoding/json": parseJSON} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := parse(line); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
