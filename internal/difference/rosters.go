package difference

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
)

// CompareRosters writes the differences between two rosters, either of which may be empty.
func CompareRosters(output Writer, before, after *roster.Roster) {
	var beforeSummary, afterSummary string
	var group sync.WaitGroup
	if len(before.Relays) > 0 {
		group.Go(func() { beforeSummary = "Before: " + SummarizeRoster(before) + "\n" })
	}
	group.Go(func() { afterSummary = SummarizeRoster(after) })
	var lines strings.Builder
	addedCount, removedCount, changedCount := Writer{&lines, output.IsComplete}.writeRelayDifferences(before.Relays, after.Relays)
	if output.IsComplete || strings.Count(lines.String(), "\n") <= maxListedChangeCount {
		fmt.Fprint(output, &lines)
	} else {
		writeRosterSummary(output, before, after)
	}
	fmt.Fprintf(output, "Relays: %d added, %d removed, %d changed.\n", addedCount, removedCount, changedCount)
	group.Wait()
	fmt.Fprintf(output, "%sAfter:  %s\n", beforeSummary, afterSummary)
}

// writeRelayDifferences is writeDifferences for relays in canonical order. It formats only those that differ,
// and unless w is complete, no more than a summary would replace.
func (w Writer) writeRelayDifferences(before, after []roster.Relay) (addedCount, removedCount, changedCount int) {
	for len(before)+len(after) > 0 {
		order := len(after) - len(before)
		if len(before) > 0 && len(after) > 0 {
			order = compareKeys(before[0].Name, after[0].Name)
		}
		isListed := w.IsComplete || addedCount+removedCount+changedCount <= maxListedChangeCount
		switch {
		case order > 0:
			if addedCount++; isListed {
				w.writeRelay("+", &after[0])
			}
		case order < 0:
			if removedCount++; isListed {
				w.writeRelay("-", &before[0])
			}
		case !hasSameCells(&before[0], &after[0]) || before[0].Weight != after[0].Weight || !slices.Equal(before[0].RoleWeights, after[0].RoleWeights):
			if changedCount++; isListed {
				w.writeRelayChanges(&before[0], &after[0])
			}
		}
		if order <= 0 {
			before = before[1:]
		}
		if order >= 0 {
			after = after[1:]
		}
	}
	return addedCount, removedCount, changedCount
}

func (w Writer) writeRelay(sign string, relay *roster.Relay) {
	fmt.Fprintf(w, "%s %s:", sign, relay.Name)
	for _, key := range listRelayKeys(relay.RoleWeights) {
		fmt.Fprintf(w, " %s=%s", key, formatValue(getRelayValue(relay, key)))
	}
	fmt.Fprintln(w)
}

// hasSameCells ignores the names and the weights.
func hasSameCells(a, b *roster.Relay) bool {
	return a.PublicKey == b.PublicKey && a.Operator == b.Operator && a.Roles == b.Roles
}

func (w Writer) writeRelayChanges(before, after *roster.Relay) {
	differsByWeights := hasSameCells(before, after)
	for _, key := range listRelayKeys(slices.Concat(before.RoleWeights, after.RoleWeights)) {
		if differsByWeights && !strings.HasSuffix(key, "weight") {
			continue
		}
		if oldValue, newValue := getRelayValue(before, key), getRelayValue(after, key); oldValue != newValue {
			fmt.Fprintf(w, "~ %s: %s %s\n", before.Name, key, w.formatChange(oldValue, newValue))
		}
	}
}

var relayKeys = []string{"operator", "public_key", "roles", "weight"}

func listRelayKeys(overrides roster.RoleWeights) []string {
	if len(overrides) == 0 {
		return relayKeys
	}
	keys := slices.Clone(relayKeys)
	for _, override := range overrides {
		keys = append(keys, override.Role.FormatWeightHeading())
	}
	slices.SortFunc(keys, compareKeys)
	return slices.Compact(keys)
}

// getRelayValue returns nil for the weight of a role that the relay does not override.
func getRelayValue(relay *roster.Relay, key string) any {
	switch key {
	case "operator":
		return relay.Operator
	case "public_key":
		return relay.PublicKey
	case "roles":
		return relay.Roles.String()
	case "weight":
		return relay.Weight
	}
	if weight, isFound := relay.RoleWeights.FindWeight(roster.Role(strings.TrimSuffix(key, "_weight"))); isFound {
		return weight
	}
	return nil
}

// SummarizeRoster returns one line. It includes the largest operator, because that can set the number of colluding relays.
func SummarizeRoster(r *roster.Roster) string {
	countsByOperator := make([]int, len(r.Relays)+1)
	operatorCount := 0
	for index, firstIndex := range r.IndexOperators() {
		if countsByOperator[firstIndex]++; firstIndex == index {
			operatorCount++
		}
	}
	relayCounts := privacy.CountIncluded(r, func(int) bool { return true })
	counts := []string{FormatCount(len(r.Relays), "relay")}
	for _, role := range r.CollectRoles().Union(roster.GuardAndExit).List() {
		counts = append(counts, FormatCount(relayCounts[role], role.FormatNoun()))
	}
	return fmt.Sprintf("%s, %s, of which the largest runs %d; %s; digest %.12s", strings.Join(counts, ", "),
		FormatCount(operatorCount, "operator"), slices.Max(countsByOperator), formatUnlistedWeights(r), r.ComputeDigest())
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
