package admin

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

// A value of more than maxValueBytes is shown as maxListedCount of its elements, and compared by element.
const maxValueBytes, maxListedCount = 2048, 20

// properties maps the name of each item in a file to the values of its keys.
type properties map[string]map[string]any

// writeDifferences writes one line per added item (+), removed item (-) and changed key (~), and returns the
// number of items of each kind.
func writeDifferences(output io.Writer, before, after properties) (addedCount, removedCount, changedCount int) {
	for _, name := range listKeys(before, after) {
		switch oldItem, newItem := before[name], after[name]; {
		case oldItem == nil:
			addedCount++
			fmt.Fprintf(output, "+ %s:%s\n", name, formatItem(newItem))
		case newItem == nil:
			removedCount++
			fmt.Fprintf(output, "- %s:%s\n", name, formatItem(oldItem))
		case formatValue(oldItem) != formatValue(newItem):
			changedCount++
			for _, key := range listKeys(oldItem, newItem) {
				if change := describeChange(oldItem[key], newItem[key]); change != "" {
					fmt.Fprintf(output, "~ %s: %s %s\n", name, key, change)
				}
			}
		}
	}
	return addedCount, removedCount, changedCount
}

// describeChange returns "" for equal values.
func describeChange(before, after any) string {
	oldText := formatValue(before)
	newText := formatValue(after)
	if oldText == newText {
		return ""
	} else if max(len(oldText), len(newText)) <= maxValueBytes {
		return oldText + " -> " + newText
	}
	subtract := func(a, b any) []string {
		subtracted := slices.Sorted(slices.Values(listElements("", b)))
		return slices.DeleteFunc(listElements("", a), func(element string) bool {
			_, isFound := slices.BinarySearch(subtracted, element)
			return isFound
		})
	}
	return "loses " + abbreviateList(subtract(before, after)) + "; gains " + abbreviateList(subtract(after, before))
}

// listElements returns each scalar in a TOML value, after its keys and the numbers of its tables in arrays.
func listElements(prefix string, value any) (elements []string) {
	switch value := value.(type) {
	case nil:
	case map[string]any:
		for _, key := range listKeys(value, nil) {
			elements = append(elements, listElements(prefix+key+" ", value[key])...)
		}
	case []any:
		for index, element := range value {
			if _, isTable := element.(map[string]any); isTable {
				element = map[string]any{fmt.Sprint(index + 1): element}
			}
			elements = append(elements, listElements(prefix, element)...)
		}
	default:
		return []string{prefix + formatValue(value)}
	}
	return elements
}

func abbreviateList(elements []string) string {
	count := formatCount(len(elements), "item")
	if len(elements) > maxListedCount {
		elements = append(elements[:maxListedCount], "...")
	}
	return strings.TrimSuffix(count+": "+strings.Join(elements, ", "), ": ")
}

func listKeys[Value any](a, b map[string]Value) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.SortFunc(keys, func(a, b string) int { return cmp.Or(roster.CompareNames(a, b), cmp.Compare(a, b)) })
	return slices.Compact(keys)
}

func formatItem(item map[string]any) (text string) {
	for _, key := range listKeys(item, nil) {
		value := formatValue(item[key])
		if len(value) > maxValueBytes {
			value = "(" + abbreviateList(listElements("", item[key])) + ")"
		}
		text += " " + key + "=" + value
	}
	return text
}

// formatValue uses JSON, which keeps different values distinct and escapes control characters.
func formatValue(value any) string {
	if value == nil {
		return "(unset)"
	}
	text, _ := json.Marshal(value)
	return string(text)
}

// CompareRosters writes the differences between two rosters, either of which may be empty.
func CompareRosters(output io.Writer, before, after *roster.Roster) {
	addedCount, removedCount, changedCount := writeDifferences(output, listRelayProperties(before), listRelayProperties(after))
	fmt.Fprintf(output, "Relays: %d added, %d removed, %d changed.\n", addedCount, removedCount, changedCount)
	if len(before.Relays) > 0 {
		fmt.Fprintf(output, "Before: %s\n", summarizeRoster(before))
	}
	fmt.Fprintf(output, "After:  %s\n", summarizeRoster(after))
}

func listRelayProperties(r *roster.Roster) properties {
	items := properties{}
	for _, relay := range r.Relays {
		items[relay.Name] = map[string]any{"public_key": relay.PublicKey, "operator": relay.Operator, "roles": relay.Roles.String(), "weight": relay.Weight}
		for _, override := range relay.RoleWeights {
			items[relay.Name][override.Role.FormatWeightHeading()] = override.Weight
		}
	}
	return items
}

// summarizeRoster includes the largest operator, because that can set the number of colluding relays.
func summarizeRoster(r *roster.Roster) string {
	operatorCounts := map[string]int{}
	largestCount := 0
	for _, relay := range r.Relays {
		operatorCounts[relay.Operator]++
		largestCount = max(largestCount, operatorCounts[relay.Operator])
	}
	relayCounts := privacy.CountIncluded(r, func(int) bool { return true })
	counts := []string{formatCount(len(r.Relays), "relay")}
	for _, role := range r.CollectRoles().Union(roster.GuardAndExit).List() {
		counts = append(counts, formatCount(relayCounts[role], role.FormatNoun()))
	}
	return fmt.Sprintf("%s, %s, of which the largest runs %d; %s; digest %.12s", strings.Join(counts, ", "),
		formatCount(len(operatorCounts), "operator"), largestCount, describeUnlistedWeights(r), r.ComputeDigest())
}

// describeUnlistedWeights returns the share of each role's weight that is outside the roster.
func describeUnlistedWeights(r *roster.Roster) string {
	if r.UnlistedWeights == nil {
		return "no record of the weight outside it"
	}
	var shares []string
	for _, element := range r.UnlistedWeights {
		listed, unlisted := r.SumWeights(element.Role)
		shares = append(shares, results.FormatPercent(float64(unlisted)/float64(listed+unlisted))+" of "+element.Role.FormatWeightHeading())
	}
	return "outside it " + strings.Join(shares, ", ")
}

// formatCount returns count and noun, which gets a plural s unless count is 1.
func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}

// compareGenerations writes the differences between the collectors of two generations.
func compareGenerations(output io.Writer, before, after *network.Generation) {
	listProperties := func(generation *network.Generation) properties {
		items := properties{}
		for index, collector := range generation.ListCollectors() {
			items[describeCollector(index, collector)] = map[string]any{"address": formatAddresses(collector), "public_key": collector.PublicKey}
		}
		return items
	}
	writeDifferences(output, listProperties(before), listProperties(after))
}

// describeCollector names the collector at index of Generation.ListCollectors.
func describeCollector(index int, collector network.Collector) string {
	if index == 0 {
		return "tally " + collector.Name
	}
	return "keeper " + collector.Name
}
