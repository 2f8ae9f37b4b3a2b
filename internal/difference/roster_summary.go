package difference

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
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
	changes := make([]roster.Change, len(roles))
	var group sync.WaitGroup
	for index, role := range roles {
		group.Go(func() { changes[index] = roster.ComputeChange(before, after, role) })
	}
	operators := formatOperatorChanges(before, after, roles)
	group.Wait()
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "By public key\tbefore\tadded\tremoved\tother name, operator or roles\tother operator\tmoved weight")
	for index, change := range changes {
		fmt.Fprintf(table, "%ss\t%d\t%d\t%d\t%d\t%d\t%s\n", roles[index].FormatNoun(), change.OldCount, change.AddedCount, change.RemovedCount,
			change.ChangedCount, change.ReassignedCount, results.FormatPercent(change.MovedWeight))
	}
	_ = table.Flush()
	fmt.Fprintln(output, operators+"This is a summary; --full lists every change.")
}

func formatOperatorChanges(before, after *roster.Roster, roles []roster.Role) (text string) {
	// An operator's number is the index of its first relay in both.
	both := &roster.Roster{Relays: slices.Concat(before.Relays, after.Relays)}
	operatorIndexes := both.IndexOperators()
	for _, role := range roles {
		oldCounts, oldPercentages := sumByOperator(before, role, operatorIndexes, len(both.Relays))
		newCounts, newPercentages := sumByOperator(after, role, operatorIndexes[len(before.Relays):], len(both.Relays))
		text += fmt.Sprintf("Operators of %ss:\n  More relays:  %s\n  Fewer relays: %s\n  More weight:  %s\n", role.FormatNoun(),
			formatLargestGains(both, oldCounts, newCounts, "%q %.0f -> %.0f"),
			formatLargestGains(both, newCounts, oldCounts, "%q %.0[3]f -> %.0[2]f"),
			formatLargestGains(both, oldPercentages, newPercentages, "%q %.2f%% -> %.2f%%"))
	}
	return text
}

// sumByOperator returns each operator's number of relays with role, and its percentage of their weight. operatorIndexes
// has an index below indexLimit for each relay.
func sumByOperator(r *roster.Roster, role roster.Role, operatorIndexes []int, indexLimit int) (relayCounts, weightPercentages []float64) {
	relayCounts = make([]float64, indexLimit)
	weightPercentages = make([]float64, indexLimit)
	totalWeight, _ := r.SumWeights(role)
	for index := range r.Relays {
		if relay := &r.Relays[index]; relay.HasRole(role) {
			relayCounts[operatorIndexes[index]]++
			weightPercentages[operatorIndexes[index]] += 100 * float64(relay.GetWeight(role)) / float64(max(totalWeight, 1))
		}
	}
	return relayCounts, weightPercentages
}

// formatLargestGains applies format to the name and both values of the operators whose value rises the most. The values are
// indexed like the relays of r.
func formatLargestGains(r *roster.Roster, before, after []float64, format string) string {
	const minVisibleGain = 0.005
	compareGains := func(a, b int) int {
		if order := cmp.Compare(after[b]-before[b], after[a]-before[a]); order != 0 {
			return order
		}
		return compareKeys(r.Relays[a].Operator, r.Relays[b].Operator)
	}
	var largest []int
	gainCount := 0
	for index := range after {
		if after[index]-before[index] >= minVisibleGain {
			gainCount++
			position, _ := slices.BinarySearchFunc(largest, index, compareGains)
			largest = slices.Insert(largest, position, index)[:min(gainCount, maxOperatorCount)]
		}
	}
	var texts []string
	for _, index := range largest {
		texts = append(texts, fmt.Sprintf(format, r.Relays[index].Operator, before[index], after[index]))
	}
	if omittedCount := gainCount - len(texts); omittedCount > 0 {
		texts = append(texts, fmt.Sprintf("and %d more", omittedCount))
	}
	return cmp.Or(strings.Join(texts, ", "), "none")
}
