package difference

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

// More than maxListedChangeCount changes of a roster are summarized, with maxOperatorCount operators in each line.
const maxListedChangeCount, maxOperatorCount = 40, 5

// writeRosterSummary shows what a person can judge of many changes: their size in each role, and the operators that gain or
// lose the most.
func writeRosterSummary(output io.Writer, before, after *roster.Roster) {
	roles := roster.ListComparedRoles(before, after)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "By public key\tbefore\tadded\tremoved\tother name, operator or roles\tother operator\tmoved weight")
	for _, role := range roles {
		change := roster.ComputeChange(before, after, role)
		fmt.Fprintf(table, "%ss\t%d\t%d\t%d\t%d\t%d\t%s\n", role.FormatNoun(), change.OldCount, change.AddedCount, change.RemovedCount,
			change.ChangedCount, change.ReassignedCount, results.FormatPercent(change.MovedWeight))
	}
	_ = table.Flush()
	for _, role := range roles {
		oldCounts, oldPercentages := sumByOperator(before, role)
		newCounts, newPercentages := sumByOperator(after, role)
		fmt.Fprintf(output, "Operators of %ss:\n", role.FormatNoun())
		fmt.Fprintln(output, "  More relays: ", formatLargestGains(oldCounts, newCounts, "%q %.0f -> %.0f"))
		fmt.Fprintln(output, "  Fewer relays:", formatLargestGains(newCounts, oldCounts, "%q %.0[3]f -> %.0[2]f"))
		fmt.Fprintln(output, "  More weight: ", formatLargestGains(oldPercentages, newPercentages, "%q %.2f%% -> %.2f%%"))
	}
	fmt.Fprintln(output, "This is a summary; --full lists every change.")
}

// sumByOperator returns each operator's number of relays with role, and its percentage of their weight.
func sumByOperator(r *roster.Roster, role roster.Role) (relayCounts, weightPercentages map[string]float64) {
	relayCounts = map[string]float64{}
	weightPercentages = map[string]float64{}
	totalWeight, _ := r.SumWeights(role)
	for _, relay := range r.Relays {
		if relay.HasRole(role) {
			relayCounts[relay.Operator]++
			weightPercentages[relay.Operator] += 100 * float64(relay.GetWeight(role)) / float64(max(totalWeight, 1))
		}
	}
	return relayCounts, weightPercentages
}

// formatLargestGains applies format to the name and both values of the operators whose value rises the most.
func formatLargestGains(before, after map[string]float64, format string) string {
	const minVisibleGain = 0.005
	type gain struct {
		operator string
		value    float64
	}
	var gains []gain
	for operator, value := range after {
		if value -= before[operator]; value >= minVisibleGain {
			gains = append(gains, gain{operator, value})
		}
	}
	slices.SortFunc(gains, func(a, b gain) int { return cmp.Or(cmp.Compare(b.value, a.value), compareKeys(a.operator, b.operator)) })
	var texts []string
	for _, g := range gains[:min(len(gains), maxOperatorCount)] {
		texts = append(texts, fmt.Sprintf(format, g.operator, before[g.operator], after[g.operator]))
	}
	if omittedCount := len(gains) - len(texts); omittedCount > 0 {
		texts = append(texts, fmt.Sprintf("and %d more", omittedCount))
	}
	return cmp.Or(strings.Join(texts, ", "), "none")
}
