package event

import (
	"bytes"
	"encoding/json"
	"maps"
	"math/big"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/kalvane/kalcount/internal/sketch"
)

// decodeMembers returns every value of each key of a JSON object, as encoding/json reads them.
func decodeMembers(line []byte) (members map[string][]any, ok bool) {
	if !json.Valid(line) || !utf8.Valid(line) {
		return nil, false
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.UseNumber()
	if first, _ := decoder.Token(); first != json.Delim('{') {
		return nil, false
	}
	members = map[string][]any{}
	for decoder.More() {
		key, _ := decoder.Token()
		var value any
		if decoder.Decode(&value) != nil {
			return nil, false
		}
		members[key.(string)] = append(members[key.(string)], value)
	}
	return members, true
}

// referenceEvent applies docs/measurement.md to testTOML with encoding/json and math/big.
type referenceEvent struct {
	members map[string][]any
	isBad   bool
	// lacksField is set if a field that was read is absent.
	lacksField bool
}

func (e *referenceEvent) require(condition bool) { e.isBad = e.isBad || !condition }

func (e *referenceEvent) getValue(key string) any {
	e.require(len(e.members[key]) <= 1)
	if len(e.members[key]) == 0 {
		e.lacksField = true
		return nil
	}
	return e.members[key][0]
}

func (e *referenceEvent) getString(key string) string {
	text, ok := e.getValue(key).(string)
	e.require(ok)
	return text
}

func (e *referenceEvent) getNumber(key string) *big.Rat {
	text, ok := e.getValue(key).(json.Number)
	e.require(ok)
	number := new(big.Rat)
	if ok {
		number.SetString(string(text))
	}
	return number
}

func (e *referenceEvent) getSummand(key string) uint64 {
	if e.getValue(key) == nil {
		return 0
	}
	number := e.getNumber(key)
	e.require(number.IsInt() && number.Sign() >= 0 && number.Cmp(big.NewRat(1<<48, 1)) <= 0)
	return number.Num().Uint64()
}

var integerPattern = regexp.MustCompile(`^(0|-?[1-9][0-9]{0,17})$`)

func (e *referenceEvent) getBin(key string, acceptsStrings bool, bins ...string) string {
	var text string
	switch value := e.getValue(key).(type) {
	case nil:
	case json.Number:
		e.require(e.getNumber(key).IsInt())
		text = e.getNumber(key).RatString()
	case string:
		value = strings.ToLower(strings.TrimSpace(value))
		e.require(acceptsStrings || integerPattern.MatchString(value))
		text = strings.ReplaceAll(value, "e\u0301", "é")
	case bool:
		e.require(acceptsStrings)
		text = strconv.FormatBool(value)
	default:
		e.isBad = true
	}
	if !slices.Contains(bins, text) {
		return "other"
	}
	return text
}

func (e *referenceEvent) computeTotals(state *testState, touched []uint64) totals {
	markClient := func(distinctIndex, firstWord int) {
		if e.getValue("c") == nil {
			return
		}
		identifier := []byte(e.getString("c"))
		// FuzzParseAddressMatchesNetip checks parseAddress.
		if address := new([16]byte); parseAddress(identifier, address) {
			identifier = append([]byte{addressPrefix}, address[:]...)
		}
		hasher := sketch.NewHasher(state.sketches[distinctIndex], state.measurement.Distincts[distinctIndex].GetSketchShape())
		bitIndex, _ := hasher.Locate(identifier, 0)
		touched[firstWord+int(bitIndex/64)] |= 1 << (bitIndex % 64)
	}
	switch e.getString("type") {
	case "s":
		bin := e.getBin("p", false, strings.Fields("80 443 81 82 83 84 85 86 87 88 89 90")...)
		if bin == "80" || bin == "443" {
			bin = "web"
		} else if bin != "other" {
			bin = "x"
		}
		if sum := e.getSummand("r") + e.getSummand("w"); sum > 0 {
			return totals{"n": 1, "bytes/" + bin: sum}
		}
		return totals{"n": 1}
	case "v":
		return totals{"value/" + e.getBin("p", true, "-1", "7", "10", "11", "12", "dé", "true"): 1}
	case "h":
		if e.getValue("r") == nil {
			break
		}
		index, _ := slices.BinarySearchFunc([]int64{-1, 0, 10}, e.getNumber("r"), func(edge int64, number *big.Rat) int {
			return 2*big.NewRat(edge, 1).Cmp(number) - 1
		})
		return totals{"size/" + []string{"(-inf, -1)", "[-1, 0)", "[0, 10)", "[10, inf)"}[index]: 1}
	case "S", "V", "H", "C", "G":
		return totals{"rejected_events": 1}
	case "c":
		markClient(0, 0)
	case "g":
		markClient(1, 4096/64)
		return totals{"label/" + e.getBin("c", true, "a", "5"): 1}
	}
	return totals{}
}

// hugeExponentPattern matches numbers that math/big refuses or is slow on.
var hugeExponentPattern = regexp.MustCompile(`[0-9][eE][-+]?[0-9]{5}`)

func FuzzCountEventMatchesReference(f *testing.F) {
	for line := range validLines {
		f.Add([]byte(line[:min(len(line), 200)]))
	}
	for line := range badLines {
		f.Add([]byte(line[:min(len(line), 200)]))
	}
	f.Add([]byte(`{"type":"c","c":"::ffff:192.0.2.7"}`))
	f.Add([]byte(`{"type":"g","c":"\ud83d\ude00\ud83d\n"}`))
	f.Add([]byte(`{"type":"g","c":"\t5 "}`))
	f.Add([]byte(`{"type":"v","p":" D\u00c9\n"}`))
	m := parseMeasurement(f, testTOML)
	f.Fuzz(func(t *testing.T, line []byte) {
		state := newTestState(m)
		err := state.countEvent(line)
		if len(line) > MaxLineBytes || bytes.Count(line, []byte("["))+bytes.Count(line, []byte("{")) > maxDepth || hugeExponentPattern.Match(line) {
			return
		}
		members, ok := decodeMembers(line)
		reference := referenceEvent{members: members, isBad: !ok}
		touched := make([]uint64, len(state.touched))
		expected := reference.computeTotals(state, touched)
		if len(bytes.Trim(line, " \t\r\n")) == 0 {
			reference.isBad = false
		} else if reference.isBad {
			expected = totals{"rejected_events": 1}
			clear(touched)
		} else if reference.lacksField {
			expected["rejected_events"] = 1
		}
		if types := members["type"]; ok && len(types) == 1 && (types[0] == "c" || types[0] == "C") {
			delete(expected, "rejected_events")
		}
		if (err != nil) != reference.isBad || !maps.Equal(state.getTotals(), expected) || !slices.Equal(state.touched, touched) {
			t.Errorf("%q: totals %v, error %v; expected %v, or the touched bits differ", line, state.getTotals(), err, expected)
		}
	})
}

func FuzzParseAddressMatchesNetip(f *testing.F) {
	for _, text := range strings.Fields(`192.0.2.7 192.0.2.07 1.2.3 1.2.3.4.5 256.0.0.0 :: ::1 1:: ::: :1 1: 1::2::3 fe80::1%eth0
		1:2:3:4:5:6:7:8 1:2:3:4:5:6:7:: 1:2:3:4::5:6:7:8 1:2:3:4:5:6:1.2.3.4 1:1.2.3.4 ::FFFF:1.2.3.4 12345::`) {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var address [16]byte
		expected, err := netip.ParseAddr(text)
		isBare := err == nil && expected.Zone() == ""
		if ok := parseBareAddress([]byte(text), &address); ok != isBare && !paddedOctetPattern.MatchString(text) {
			t.Errorf("%q: ok %v; netip gives %v, %v", text, ok, expected, err)
		}
		if !isBare {
			return
		}
		for _, spelling := range []string{text, "[" + text + "]", netip.AddrPortFrom(expected.WithZone("eth0"), 443).String()} {
			if !parseAddress([]byte(spelling), &address) || address != expected.As16() {
				t.Errorf("%q: address %x, expected %v", spelling, address, expected)
			}
		}
	})
}

var paddedOctetPattern = regexp.MustCompile(`\.0[0-9]|(^|:)0[0-9]+\.`)
