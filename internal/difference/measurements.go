package difference

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
)

// CompareMeasurements writes the differences between two measurements. before is nil at the first approval.
func CompareMeasurements(output Writer, before, after *measurement.Measurement) error {
	oldItems, oldErr := listMeasurementProperties(before)
	newItems, newErr := listMeasurementProperties(after)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return err
	}
	output.writeDifferences(oldItems, newItems)
	writeTableChanges(output, before, after)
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
		fields[statistic.Event] = append(fields[statistic.Event], statistic.ListFields()...)
	}
	for _, distinct := range m.Distincts {
		fields[distinct.Event] = append(fields[distinct.Event], distinct.ListFields()...)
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
	// A decoded copy names its large address tables only by digest.
	var decoded measurement.Measurement
	if err := cmp.Or(codec.Decode(codec.Encode(m), &decoded), decoded.WriteTOML(&text)); err != nil {
		return nil, err
	}
	if err := toml.Unmarshal(text.Bytes(), &tables); err != nil {
		return nil, err
	}
	delete(tables, "table")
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
		FormatCount(m.GetCounterCount(), "counter"), FormatCount(len(m.Distincts), "distinct count"), privacy.ComputeTotalEpsilon(m),
		privacy.ComposeEpsilon(m, privacy.CountRounds(m, dayCount)), dayCount, m.ComputeDigest())
}
