package results

import (
	"fmt"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
)

// ListDefinitions returns a short digest for each bin of a statistic. Values of two rounds are comparable if their
// digests are equal. A digest covers what is counted, for how long, and the scope of the estimate, but not the noise.
func (v *View) ListDefinitions(statistic *Statistic) []string {
	// The letter keeps a spreadsheet from reading digits, or text such as 12e34, as a number.
	formatDigest := func(parts ...any) string { return fmt.Sprintf("d%.11s", codec.HashValue(parts)) }
	duration := v.Round.Measurement.Schedule.RoundDuration
	role := statistic.GetRole().String()
	counter := statistic.Counter
	if counter == nil {
		return []string{formatDigest(duration, role, statistic.Distinct.Event, statistic.Distinct.Field)}
	}
	common := formatDigest(duration, role, counter.Event, counter.Sum, counter.GroupBy, v.GetScope())
	definitions := make([]string, len(statistic.Values))
	for index := range definitions {
		definitions[index] = common
	}
	var members []measurement.ValueSet
	for index, class := range counter.Classes {
		definitions[index] = formatDigest(common, class.Members)
		members = append(members, class.Members)
	}
	if hasOtherBin := counter.GroupBy != "" && len(counter.Edges) == 0; hasOtherBin {
		definitions[len(definitions)-1] = formatDigest(common, members, counter.Values)
	}
	return definitions
}
