package measurement

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kalvane/kalcount/internal/addresstable"
	"github.com/kalvane/kalcount/internal/textfile"
)

var errEmptyList = errors.New("the list is empty")

// ValueSet is a set of values of an event field.
type ValueSet struct {
	// Ranges holds the integers, in ascending order. Two ranges neither overlap nor adjoin.
	Ranges []Range `cbor:"ranges,omitempty"`
	// Strings holds the other values, in ascending order. ParseInteger accepts none of them.
	Strings []string `cbor:"strings,omitempty"`
}

// Range is the integers from Low to High, both included.
type Range struct {
	_         struct{} `cbor:",toarray"`
	Low, High int64
}

// String returns "80" or "6881-6999".
func (r Range) String() string {
	if r.Low == r.High {
		return strconv.FormatInt(r.Low, 10)
	}
	return fmt.Sprintf("%d-%d", r.Low, r.High)
}

// ParseInteger parses an integer of magnitude at most MaxInteger, with no plus sign or leading zero.
// Such a string and its integer are one value, in measurement files and in events.
func ParseInteger[Text string | []byte](text Text) (value int64, ok bool) {
	sign := int64(1)
	if len(text) > 1 && text[0] == '-' && text[1] != '0' {
		sign = -1
		text = text[1:]
	}
	hasLeadingZero := len(text) > 1 && text[0] == '0'
	if len(text) == 0 || len(text) > 18 || hasLeadingZero {
		return 0, false
	}
	for index := range len(text) {
		digit := text[index] - '0'
		if digit > 9 {
			return 0, false
		}
		value = value*10 + int64(digit)
	}
	return sign * value, true
}

// ParseRange parses "80" or "6881-6999", with optional spaces around each integer. It does not allocate.
func ParseRange(text []byte) (Range, bool) {
	text = bytes.TrimSpace(text)
	lowText, highText := text, text
	if index := bytes.IndexByte(text[min(len(text), 1):], '-') + 1; index > 0 {
		lowText, highText = text[:index], text[index+1:]
	}
	low, isLowValid := ParseInteger(bytes.TrimSpace(lowText))
	high, isHighValid := ParseInteger(bytes.TrimSpace(highText))
	return Range{Low: low, High: high}, isLowValid && isHighValid
}

func parseRange(text string) (Range, bool) { return ParseRange([]byte(text)) }

func (v *ValueSet) isEmpty() bool { return len(v.Ranges) == 0 && len(v.Strings) == 0 }

// addItems adds the items of a TOML array, and normalizes the set. With hasRanges, a string such as "6881-6999" is a range.
func (v *ValueSet) addItems(items []any, match Match, hasRanges bool) error {
	for _, item := range items {
		switch item := item.(type) {
		case int64, float64:
			integer, err := convertInteger(item)
			if err != nil {
				return fmt.Errorf("item %w: quote it if it is a string", err)
			}
			v.Ranges = append(v.Ranges, Range{Low: integer, High: integer})
		case bool:
			v.Strings = append(v.Strings, strconv.FormatBool(item))
		case string:
			if err := v.addText(item, match, hasRanges); err != nil {
				return err
			}
		default:
			return fmt.Errorf("item %.40q is neither a string nor an integer", fmt.Sprint(item))
		}
	}
	v.normalize()
	return nil
}

func (v *ValueSet) addText(text string, match Match, hasRanges bool) error {
	_, isInteger := ParseInteger(text)
	switch integers, isRange := parseRange(text); {
	case match == MatchCIDR:
		addresses, err := addresstable.ParseRange(text)
		if err != nil {
			return err
		}
		v.Strings = append(v.Strings, addresses.String())
	case isInteger || (isRange && hasRanges):
		v.Ranges = append(v.Ranges, integers)
	case match == MatchSuffix:
		v.Strings = append(v.Strings, strings.TrimPrefix(strings.TrimSuffix(strings.ToLower(strings.TrimSpace(text)), "."), "."))
	default:
		v.Strings = append(v.Strings, text)
		return checkStringItem(text, hasRanges)
	}
	return nil
}

// normalize sorts the set and merges adjoining ranges. It leaves overlaps and reversed ranges for validate.
func (v *ValueSet) normalize() {
	slices.Sort(v.Strings)
	slices.SortFunc(v.Ranges, compareRanges)
	merged := v.Ranges[:0]
	for _, next := range v.Ranges {
		last := len(merged) - 1
		if last >= 0 && merged[last].High+1 == next.Low && next.Low <= next.High {
			merged[last].High = next.High
		} else {
			merged = append(merged, next)
		}
	}
	v.Ranges = merged
}

func compareRanges(a, b Range) int { return cmp.Compare(a.Low, b.Low) }

func (v *ValueSet) validate() error {
	if v.isEmpty() {
		return errEmptyList
	}
	for index, integers := range v.Ranges {
		switch {
		case integers.Low > integers.High:
			return fmt.Errorf("range %s ends before it starts", integers)
		case integers.Low < -MaxInteger || integers.High > MaxInteger:
			return fmt.Errorf("%s has more than 18 digits", integers)
		case index > 0 && integers.Low <= v.Ranges[index-1].High:
			return fmt.Errorf("%s overlaps %s", integers, v.Ranges[index-1])
		case index > 0 && integers.Low == v.Ranges[index-1].High+1:
			return fmt.Errorf("%s must be merged with %s", integers, v.Ranges[index-1])
		}
	}
	for _, text := range v.Strings {
		if _, isInteger := ParseInteger(text); isInteger {
			return fmt.Errorf("%q must be encoded as a range", text)
		}
	}
	return validateSortedNames(v.Strings)
}

func validateSortedNames(names []string) error {
	for index, name := range names {
		if err := textfile.ValidateName(name, MaxNameBytes); err != nil {
			return fmt.Errorf("an item %w", err)
		}
		if index > 0 && name <= names[index-1] {
			return fmt.Errorf("%q is listed twice or out of order", name)
		}
	}
	return nil
}
