package roster

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// UnknownOperator is the operator that Import gives to every relay without one.
const UnknownOperator = "unknown"

// keySuffixLength is the number of digits of a public key that Import appends to a name.
const keySuffixLength = 16

// Repairs counts the relays that Import has changed.
type Repairs struct{ RenamedCount, MissingOperatorCount, ChangedOperatorCount int }

// Import is Parse for a network's directory, whose names and operators nobody has checked. It only ever merges
// operators, because splitting one would understate the relays that can collude. The order of rows has no effect on the digest.
// A row without a public key is a relay outside the roster. Of the flags, guard, exit and those in roles become roles.
func Import(name string, data []byte, headings Headings, roles ...Role) (*Roster, Repairs, error) {
	t := &table{layout: newRosterLayout(headings, roles...), isListing: true}
	if !t.readFile(name, data) {
		return nil, Repairs{}, t.errs.join()
	}
	t.resolveWeights(t.rows)
	rows := t.rows[:0]
	var unlisted Roster
	for _, row := range t.rows {
		if row.hasKey {
			rows = append(rows, row)
		} else {
			unlisted.Relays = append(unlisted.Relays, row.relay)
		}
	}
	repairs := Repairs{RenamedCount: repairNames(rows)}
	repairs.MissingOperatorCount, repairs.ChangedOperatorCount = repairOperators(rows)
	imported, err := t.assembleRoster(rows)
	// A listing that is itself a roster keeps its record.
	if err == nil && imported.UnlistedWeights == nil {
		imported.UnlistedRelays = unlisted.Relays
		imported.UnlistedWeights = unlisted.sumListedWeights()
	}
	return imported, repairs, err
}

var totalLabelPattern = regexp.MustCompile(`(?i)^$|total|sum`)

// refuseTotalRow refuses the row of a spreadsheet's totals. As an unlisted relay, it would double the network's weight.
func (t *table) refuseTotalRow() {
	sum := 0.0
	for _, row := range t.rows {
		sum += row.weight
	}
	for _, row := range t.rows {
		equalsOtherRows := math.Abs(2*row.weight-sum) < 1e-3*sum
		if equalsOtherRows && !row.hasKey && row.relay.Roles == "" && totalLabelPattern.MatchString(row.relay.Name) {
			t.errs.add(invalidWeights, row.line, fmt.Errorf("weight %v is the total of the other rows: delete the row", row.weight))
		}
	}
}

var roleAssignmentPattern = regexp.MustCompile(`([\w-]+)['"\s]*[:=]`)

// parseFlags returns the known roles among a directory's flags, such as "Exit,Fast,Running". It refuses a flag in which
// other punctuation adjoins a role, such as "exit=false", which may or may not assign that role.
func parseFlags(cell string, known []Role) (RoleSet, error) {
	isKnown := func(name string) bool { return slices.Contains(known, Role(strings.ToLower(name))) }
	isSeparator := func(character rune) bool {
		return unicode.IsSpace(character) || strings.ContainsRune(`,;|/+[]{}()'"`, character)
	}
	isPunctuation := func(character rune) bool { return !unicode.IsLetter(character) && !unicode.IsDigit(character) }
	for _, assignment := range roleAssignmentPattern.FindAllStringSubmatch(cell, -1) {
		if isKnown(assignment[1]) {
			return "", fmt.Errorf("flag %.40q has a value: list only the flags that are set", assignment[0])
		}
	}
	var roles []Role
	for flag := range strings.FieldsFuncSeq(cell, isSeparator) {
		words := strings.FieldsFunc(flag, isPunctuation)
		if isKnown(flag) {
			roles = append(roles, Role(strings.ToLower(flag)))
		} else if index := slices.IndexFunc(words, isKnown); index >= 0 {
			return "", fmt.Errorf("flag %.40q may or may not mean the role %s: separate flags by commas or spaces", flag, strings.ToLower(words[index]))
		}
	}
	return NewRoleSet(roles...), nil
}

// removeUnprintable keeps the characters that a name may have.
func removeUnprintable(text string) string {
	if isPlainName(text) {
		return text
	}
	return normalizeName(strings.Map(func(character rune) rune {
		if character == utf8.RuneError || !unicode.IsPrint(character) {
			return -1
		}
		return character
	}, text))
}

// truncateName returns the first characters of a normalized name that fit maxBytes.
func truncateName(name string, maxBytes int) string {
	return strings.TrimSpace(strings.ToValidUTF8(name[:min(len(name), maxBytes)], ""))
}

// repairNames renames every relay of a shared name, so that none passes for the name's owner.
func repairNames(rows []row) (renamedCount int) {
	isShared := make([]bool, len(rows))
	lowerNames := make([]string, len(rows))
	for index := range rows {
		lowerNames[index] = strings.ToLower(rows[index].relay.Name)
	}
	for index, firstIndex := range indexEqualKeys(len(rows), func(index int) string { return lowerNames[index] }) {
		if firstIndex != index {
			isShared[index] = true
			isShared[firstIndex] = true
		}
	}
	for index := range rows {
		relay := &rows[index].relay
		if isShared[index] || validateName(relay.Name) != nil || hasKeySuffix(relay) {
			prefix := truncateName(removeUnprintable(relay.Name), MaxNameBytes-keySuffixLength-1)
			relay.Name = strings.TrimPrefix(prefix+"-"+relay.PublicKey.String()[:keySuffixLength], "-")
			renamedCount++
		}
	}
	return renamedCount
}

// hasKeySuffix reports whether the relay's name could be that of another relay after repairNames.
func hasKeySuffix(relay *Relay) bool {
	suffix := strings.ToLower(relay.Name[strings.LastIndex(relay.Name, "-")+1:])
	return len(suffix) == keySuffixLength && strings.Trim(suffix, "0123456789abcdef") == "" && !strings.HasPrefix(relay.PublicKey.String(), suffix)
}

func repairOperators(rows []row) (missingCount, changedCount int) {
	operators := make([]string, len(rows))
	for index, row := range rows {
		operators[index] = removeUnprintable(row.relay.Operator)
	}
	// Spellings that differ by spaces would be truncated at different characters.
	mergeSpellings(operators)
	isMissing := make([]bool, len(rows))
	isReplaced := false
	for index, operator := range operators {
		operators[index] = truncateName(operator, MaxNameBytes)
		isMissing[index] = operator == ""
		if isMissing[index] {
			operators[index] = UnknownOperator
		}
		isReplaced = isReplaced || operators[index] != operator
	}
	if isReplaced {
		mergeSpellings(operators)
	}
	for index, operator := range operators {
		if isMissing[index] {
			missingCount++
		} else if operator != rows[index].relay.Operator {
			changedCount++
		}
		rows[index].relay.Operator = operator
	}
	return missingCount, changedCount
}

// mergeSpellings replaces each operator by its greatest spelling, which prefers lowercase letters.
func mergeSpellings(operators []string) {
	firstIndexes := indexSpellings(len(operators), func(index int) string { return operators[index] })
	for index, firstIndex := range firstIndexes {
		operators[firstIndex] = max(operators[firstIndex], operators[index])
	}
	for index, firstIndex := range firstIndexes {
		operators[index] = operators[firstIndex]
	}
}
