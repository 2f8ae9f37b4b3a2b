package admin

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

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
		case formatItem(oldItem) != formatItem(newItem):
			changedCount++
			for _, key := range listKeys(oldItem, newItem) {
				if oldValue, newValue := formatValue(oldItem[key]), formatValue(newItem[key]); oldValue != newValue {
					fmt.Fprintf(output, "~ %s: %s %s -> %s\n", name, key, oldValue, newValue)
				}
			}
		}
	}
	return addedCount, removedCount, changedCount
}

func listKeys[Value any](a, b map[string]Value) []string {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a)), maps.Keys(b))
	slices.SortFunc(keys, func(a, b string) int { return cmp.Or(roster.CompareNames(a, b), cmp.Compare(a, b)) })
	return slices.Compact(keys)
}

func formatItem(item map[string]any) (text string) {
	for _, key := range listKeys(item, nil) {
		text += " " + key + "=" + formatValue(item[key])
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
	var guardCount, exitCount, largestCount int
	for _, relay := range r.Relays {
		operatorCounts[relay.Operator]++
		largestCount = max(largestCount, operatorCounts[relay.Operator])
		if relay.Roles&roster.Guard != 0 {
			guardCount++
		}
		if relay.Roles&roster.Exit != 0 {
			exitCount++
		}
	}
	return fmt.Sprintf("%s, %s, %s, %s, of which the largest runs %d; %s; digest %.12s", formatCount(len(r.Relays), "relay"),
		formatCount(guardCount, "guard"), formatCount(exitCount, "exit"), formatCount(len(operatorCounts), "operator"), largestCount,
		describeUnlistedWeights(r), r.ComputeDigest())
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

// compareMeasurements writes the differences between two measurements. before is nil at the first approval.
func compareMeasurements(output io.Writer, before, after *measurement.Measurement) error {
	oldItems, oldErr := listMeasurementProperties(before)
	newItems, newErr := listMeasurementProperties(after)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return err
	}
	writeDifferences(output, oldItems, newItems)
	if before != nil {
		writeNewRequiredFields(output, before, after)
		fmt.Fprintf(output, "Before: %s\n", summarizeMeasurement(before))
	}
	fmt.Fprintf(output, "After:  %s\n", summarizeMeasurement(after))
	return nil
}

// listRequiredFields maps each event type that m uses to the fields that it reads.
func listRequiredFields(m *measurement.Measurement) map[string][]string {
	fields := map[string][]string{}
	for _, statistic := range m.Statistics {
		fields[statistic.Event] = append(fields[statistic.Event], statistic.Sum...)
		if statistic.GroupBy != "" {
			fields[statistic.Event] = append(fields[statistic.Event], statistic.GroupBy)
		}
	}
	for _, distinct := range m.Distincts {
		fields[distinct.Event] = append(fields[distinct.Event], distinct.Field)
	}
	return fields
}

// writeNewRequiredFields names each event type and field that after reads and before does not.
// Relays warn only their sources, so this is where a name that is misspelled in the measurement shows.
func writeNewRequiredFields(output io.Writer, before, after *measurement.Measurement) {
	oldFields, newFields := listRequiredFields(before), listRequiredFields(after)
	for _, eventType := range listKeys(newFields, nil) {
		if _, isUsed := oldFields[eventType]; !isUsed {
			fmt.Fprintf(output, "! A statistic on %q events stays near zero until sources send that type.\n", eventType)
		}
		for _, field := range slices.Compact(slices.Sorted(slices.Values(newFields[eventType]))) {
			if !slices.Contains(oldFields[eventType], field) {
				fmt.Fprintf(output, "! A statistic on the field %q of %q events stays near zero, or in the bin \"other\", until sources send the field.\n", field, eventType)
			}
		}
	}
}

// listMeasurementProperties derives its items from the canonical file, so that it covers every key.
func listMeasurementProperties(m *measurement.Measurement) (properties, error) {
	items := properties{}
	if m == nil {
		return items, nil
	}
	var text bytes.Buffer
	var tables map[string]any
	if err := m.WriteTOML(&text); err != nil {
		return nil, err
	}
	if err := toml.Unmarshal(text.Bytes(), &tables); err != nil {
		return nil, err
	}
	for tableName, content := range tables {
		switch content := content.(type) {
		case map[string]any:
			items[tableName] = content
		case []any:
			for _, element := range content {
				table, _ := element.(map[string]any)
				items[fmt.Sprint(tableName, " ", table["name"])] = table
				delete(table, "name")
			}
		}
	}
	return items, nil
}

// summarizeMeasurement includes the privacy loss of a year, because shorter rounds raise it at the same epsilon per round.
func summarizeMeasurement(m *measurement.Measurement) string {
	const dayCount = 365
	return fmt.Sprintf("%s, %s, epsilon %.6g per round in total and %.1f over %d days; digest %.12s",
		formatCount(m.GetCounterCount(), "counter"), formatCount(len(m.Distincts), "distinct count"), privacy.ComputeTotalEpsilon(m),
		privacy.ComposeEpsilon(m, privacy.CountRounds(m, dayCount)), dayCount, m.ComputeDigest())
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
