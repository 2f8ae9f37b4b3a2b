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
	addedCount, removedCount, changedCount := Writer{&lines, true}.writeRelayDifferences(before.Relays, after.Relays)
	if output.IsComplete || strings.Count(lines.String(), "\n") <= maxListedChangeCount {
		fmt.Fprint(output, &lines)
	} else {
		writeRosterSummary(output, before, after)
	}
	fmt.Fprintf(output, "Relays: %d added, %d removed, %d changed.\n", addedCount, removedCount, changedCount)
	group.Wait()
	fmt.Fprintf(output, "%sAfter:  %s\n", beforeSummary, afterSummary)
}

// writeRelayDifferences is writeDifferences for relays in canonical order. It formats only those that differ.
func (w Writer) writeRelayDifferences(before, after []roster.Relay) (addedCount, removedCount, changedCount int) {
	for len(before)+len(after) > 0 {
		order := len(after) - len(before)
		if len(before) > 0 && len(after) > 0 {
			order = compareKeys(before[0].Name, after[0].Name)
		}
		switch {
		case order > 0:
			addedCount++
			w.writeRelay("+", &after[0])
			after = after[1:]
		case order < 0:
			removedCount++
			w.writeRelay("-", &before[0])
			before = before[1:]
		default:
			if w.writeRelayChanges(&before[0], &after[0]) {
				changedCount++
			}
			before = before[1:]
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

func (w Writer) writeRelayChanges(before, after *roster.Relay) (isChanged bool) {
	hasSameCells := before.PublicKey == after.PublicKey && before.Operator == after.Operator && before.Roles == after.Roles
	if hasSameCells && before.Weight == after.Weight && slices.Equal(before.RoleWeights, after.RoleWeights) {
		return false
	}
	for _, key := range listRelayKeys(slices.Concat(before.RoleWeights, after.RoleWeights)) {
		if hasSameCells && !strings.HasSuffix(key, "weight") {
			continue
		}
		if oldValue, newValue := getRelayValue(before, key), getRelayValue(after, key); oldValue != newValue {
			fmt.Fprintf(w, "~ %s: %s %s\n", before.Name, key, w.formatChange(oldValue, newValue))
		}
	}
	return true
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
