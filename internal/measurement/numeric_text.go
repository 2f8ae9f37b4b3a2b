package measurement

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

var (
	// numberWordPattern matches the words that people write around port numbers and between the ends of a range.
	numberWordPattern = regexp.MustCompile(`(?i)ports?|tcp|udp|through|thru|until|from|range|to|and|or`)
	// numericTextPattern matches integers among punctuation and spaces.
	numericTextPattern = regexp.MustCompile(`^[^\pL\d]*\d[^\pL]*$`)
	// labelPattern matches the numeric text that is an ordinary string: a code such as "007" or "+44", a version, an address or a prefix.
	labelPattern = regexp.MustCompile(`^(\+?\d+|\d+(\.\d+)+(/\d+)?|[\d:]*::[\d:]*(/\d+)?)$`)
	// otherRangePattern matches a range in the syntax of firewalls and programming languages.
	otherRangePattern = regexp.MustCompile(`^\s*(\d+)\s*(:|\.\.[.=<]?|…)\s*(\d+)\s*$`)
	digitsPattern     = regexp.MustCompile(`\d+`)
)

// isNumericText reports whether text has digits, and no letters except in numberWordPattern.
func isNumericText(text string) bool {
	return strings.ContainsAny(text, "0123456789") && numericTextPattern.MatchString(numberWordPattern.ReplaceAllString(text, " "))
}

// checkStringItem refuses a mistyped integer, list or range, which as a string would match no integer. It does not guess,
// because "1:5" and "1..5" include their end in some languages only. Labels such as "18-24" and "65+" are ordinary in values.
//
// Validate does not include this check, because stored descriptors must stay valid.
func checkStringItem(text string, isClassMember bool) error {
	if isClassMember && isNumericText(text) && !labelPattern.MatchString(text) {
		return fmt.Errorf(`write each integer or range as its own item, such as ["80", "6881-6999"], not %.40q`, text)
	}
	if match := otherRangePattern.FindStringSubmatch(text); match != nil {
		if integers, isRange := parseRange(match[1] + "-" + match[3]); isRange && integers.Low < integers.High {
			return fmt.Errorf("%.40q would be one string, not a range: write value_ranges = [%q]", text, integers)
		}
	}
	return nil
}

// FindQuotedIntegers returns the least range that holds the integers in the grouping's numeric strings, such as "18-24",
// "1024+" and "080", and one of those strings. example is empty if there is none.
func (g *Grouping) FindQuotedIntegers() (integers Range, example string) {
	integers = Range{Low: math.MaxInt64, High: math.MinInt64}
	for _, text := range g.ListStrings {
		if g.Match != MatchExact || !isNumericText(text) {
			continue
		}
		example = text
		for _, digits := range digitsPattern.FindAllString(text, -1) {
			integer, _ := strconv.ParseInt(digits, 10, 64) // It saturates.
			integers.Low, integers.High = min(integers.Low, integer), max(integers.High, integer)
		}
		if strings.HasPrefix(text, "<") {
			integers.Low = 0
		}
		if strings.HasPrefix(text, ">") || strings.ContainsAny(text[len(text)-1:], "+-:.") {
			integers.High = math.MaxInt64
		}
	}
	return integers, example
}
