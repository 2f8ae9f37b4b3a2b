package difference

import (
	"fmt"
	"strings"

	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

// CompareRosters writes the differences between two rosters, either of which may be empty.
func CompareRosters(output Writer, before, after *roster.Roster) {
	var lines strings.Builder
	addedCount, removedCount, changedCount := Writer{&lines, true}.writeDifferences(listRelayProperties(before), listRelayProperties(after))
	if output.IsComplete || strings.Count(lines.String(), "\n") <= maxListedChangeCount {
		fmt.Fprint(output, &lines)
	} else {
		writeRosterSummary(output, before, after)
	}
	fmt.Fprintf(output, "Relays: %d added, %d removed, %d changed.\n", addedCount, removedCount, changedCount)
	if len(before.Relays) > 0 {
		fmt.Fprintf(output, "Before: %s\n", SummarizeRoster(before))
	}
	fmt.Fprintf(output, "After:  %s\n", SummarizeRoster(after))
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

// SummarizeRoster returns one line. It includes the largest operator, because that can set the number of colluding relays.
func SummarizeRoster(r *roster.Roster) string {
	operatorCounts := map[string]int{}
	largestCount := 0
	for _, relay := range r.Relays {
		operatorCounts[relay.Operator]++
		largestCount = max(largestCount, operatorCounts[relay.Operator])
	}
	relayCounts := privacy.CountIncluded(r, func(int) bool { return true })
	counts := []string{FormatCount(len(r.Relays), "relay")}
	for _, role := range r.CollectRoles().Union(roster.GuardAndExit).List() {
		counts = append(counts, FormatCount(relayCounts[role], role.FormatNoun()))
	}
	return fmt.Sprintf("%s, %s, of which the largest runs %d; %s; digest %.12s", strings.Join(counts, ", "),
		FormatCount(len(operatorCounts), "operator"), largestCount, formatUnlistedWeights(r), r.ComputeDigest())
}

// formatUnlistedWeights returns the share of each role's weight that is outside the roster.
func formatUnlistedWeights(r *roster.Roster) string {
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

// FormatCount returns count and noun, which gets a plural s unless count is 1.
func FormatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}
