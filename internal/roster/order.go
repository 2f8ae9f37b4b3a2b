package roster

import (
	"cmp"
	"slices"
	"strings"
)

// Sort puts the relays in canonical order. Call it after adding relays.
func (r *Roster) Sort() {
	slices.SortFunc(r.Relays, func(a, b Relay) int { return CompareNames(a.Name, b.Name) })
}

// FindName returns the index of the relay with the given name, in any spelling that a file may use.
func (r *Roster) FindName(name string) (index int, isListed bool) {
	return slices.BinarySearchFunc(r.Relays, normalizeName(name), func(relay Relay, name string) int { return CompareNames(relay.Name, name) })
}

// CompareNames orders relay names bytewise, except that it ignores ASCII letter case and compares
// runs of digits as numbers: relay-2 precedes relay-10, and relay-2 precedes relay-02.
func CompareNames(a, b string) int {
	for a != "" && b != "" {
		length, order := 1, 0
		if isDigit(a[0]) && isDigit(b[0]) {
			length = countDigits(a)
			order = compareNumbers(a[:length], b[:countDigits(b)])
		} else if a[0] != b[0] {
			order = cmp.Compare(toLower(a[0]), toLower(b[0]))
		}
		if order != 0 {
			return order
		}
		a, b = a[length:], b[length:]
	}
	return cmp.Compare(len(a), len(b))
}

// foldName returns the same text for all names that CompareNames finds equal.
func foldName(name string) string {
	folded := []byte(name)
	for index, character := range folded {
		folded[index] = toLower(character)
	}
	return string(folded)
}

func compareNumbers(a, b string) int {
	trimmedA, trimmedB := strings.TrimLeft(a, "0"), strings.TrimLeft(b, "0")
	return cmp.Or(cmp.Compare(len(trimmedA), len(trimmedB)), strings.Compare(trimmedA, trimmedB), cmp.Compare(len(a), len(b)))
}

func countDigits(text string) int {
	count := 0
	for count < len(text) && isDigit(text[count]) {
		count++
	}
	return count
}

func isDigit(character byte) bool { return character >= '0' && character <= '9' }

func toLower(character byte) byte {
	if character >= 'A' && character <= 'Z' {
		return character + 'a' - 'A'
	}
	return character
}
