package event

import (
	"bytes"
	"fmt"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/measurement"
)

// maxMisspelledBytes is the longest difference between a misspelling and its name. It admits a transposition.
const maxMisspelledBytes = 2

// quotedIntegers is the integers that a statistic lists only in strings, such as "6881-6999" in values. No integer equals those.
type quotedIntegers struct {
	matcher  *matcher
	integers measurement.Range
	warning  string
}

func (p *typePlan) addQuotedIntegers(eventType, statisticName string, grouping *measurement.Grouping, m *matcher) {
	if integers, example := grouping.FindQuotedIntegers(); example != "" {
		warning := fmt.Sprintf("%s event: field %q is an integer, but statistic %q lists strings such as %q, so it counts in the bin %q: "+
			"list integers or value_ranges", eventType, grouping.GroupBy, statisticName, example, measurement.OtherBinName)
		p.quotedIntegers = append(p.quotedIntegers, quotedIntegers{m, integers, warning})
	}
}

// reportMismatches calls warn, unless it is nil, for each field that is absent or is a quoted integer. It reports whether there is one.
func (p *typePlan) reportMismatches(values []fieldValue, warn func(string)) (hasMismatch bool) {
	report := func(warning string) {
		hasMismatch = true
		if warn != nil {
			warn(warning)
		}
	}
	for index := range p.rules {
		if rule := &p.rules[index]; values[rule.field].kind == kindAbsent {
			report(rule.warning)
		}
	}
	for index := range p.quotedIntegers {
		quoted := &p.quotedIntegers[index]
		value := &values[quoted.matcher.field]
		if value.kind == kindInteger && value.integer >= quoted.integers.Low && value.integer <= quoted.integers.High &&
			quoted.matcher.findInteger(value.integer) == quoted.matcher.otherBin {
			report(quoted.warning)
		}
	}
	return hasMismatch
}

// findSimilarType returns the index of the used event type that the unused one in text misspells, or -1.
func (c *Classifier) findSimilarType(text []byte) int {
	if bytes.IndexByte(text, '\\') >= 0 {
		var scratch nameScratch
		defer confine.Erase(scratch[:])
		text = unescapeText(scratch[:], text)
	}
	for index, name := range c.types.names {
		if isMisspelling(text, name) {
			return index
		}
	}
	return -1
}

// isMisspelling reports whether text and name differ, ignoring ASCII letter case, only in one range of at most
// maxMisspelledBytes that is shorter than the rest. A replaced digit, as in ipv4 and ipv6, and two replaced letters, as in
// tcp and udp, make another name.
func isMisspelling(text []byte, name string) bool {
	const caseBit = 'a' - 'A'
	shorter, longer := min(len(text), len(name)), max(len(text), len(name))
	if longer-shorter > maxMisspelledBytes {
		return false
	}
	prefix, suffix := 0, 0
	for prefix < shorter && text[prefix]|caseBit == name[prefix]|caseBit {
		prefix++
	}
	for prefix+suffix < shorter && text[len(text)-1-suffix]|caseBit == name[len(name)-1-suffix]|caseBit {
		suffix++
	}
	differing := longer - prefix - suffix
	switch {
	case differing > maxMisspelledBytes || differing >= prefix+suffix:
		return false
	case longer > shorter || differing == 0:
		return true
	case differing == 1:
		return text[prefix]-'0' > 9 || name[prefix]-'0' > 9
	}
	return text[prefix]|caseBit == name[prefix+1]|caseBit && text[prefix+1]|caseBit == name[prefix]|caseBit
}
