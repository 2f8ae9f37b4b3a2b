package results

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/estimate"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
)

// Scope names the relays to which coverage and network estimates refer.
type Scope string

// The values of Scope.
const (
	// ScopeNetwork applies if the roster records the weight outside it.
	ScopeNetwork Scope = "network"
	ScopeRoster  Scope = "roster"
)

// GetScope returns the scope of the round's coverage and estimates.
func (v *View) GetScope() Scope {
	if v.Totals.IsNetworkKnown {
		return ScopeNetwork
	}
	return ScopeRoster
}

// FormatRelays returns the scope as a noun phrase.
func (s Scope) FormatRelays() string {
	if s == ScopeNetwork {
		return "the whole network"
	}
	return "the listed relays only"
}

// ComputeCoverage returns the included share of the weight of role. It is 1 if the scope has no weight for role.
func (v *View) ComputeCoverage(role roster.Role) float64 {
	coverage := v.Totals.GetCoverage(role)
	weight := coverage.ListedWeight + coverage.UnlistedWeight
	if weight == 0 {
		return 1
	}
	return float64(coverage.IncludedWeight) / float64(weight)
}

// lacksRelays reports whether the round's scope has a relay of role that is not included. One of weight 0 can carry traffic too.
func (v *View) lacksRelays(role roster.Role) bool {
	coverage := v.Totals.GetCoverage(role)
	return v.ComputeCoverage(role) < 1 || coverage.IncludedCount < coverage.ListedCount
}

// FormatCoverage returns the included share of role, and whether that is a share of its weight or only of its relays.
func (v *View) FormatCoverage(role roster.Role) string {
	coverage := v.Totals.GetCoverage(role)
	unit := "weight"
	if coverage.ListedWeight == 0 {
		return "no " + privacy.FormatGroup(role)
	}
	// Format 1 has no squares, but a roster without weights gives each relay the weight 1.
	isUnweighted := v.Totals.All.ListedWeight == uint64(v.Totals.RelayCount)
	if v.Round.IsCurrentVersion() {
		isUnweighted = coverage.UnlistedWeight == 0 && !estimate.HasWeights(estimate.SplitCoverage(coverage))
	}
	if isUnweighted {
		unit = "relays"
	}
	return FormatPercent(v.ComputeCoverage(role)) + " of " + cmp.Or(string(role), "all") + " " + unit
}

// ListCoverages returns FormatCoverage for each role that has relays, or else for all relays.
func (v *View) ListCoverages() (coverages []string) {
	for _, role := range v.Totals.ListCoveredRoles() {
		if v.Totals.GetCoverage(role).ListedWeight > 0 {
			coverages = append(coverages, v.FormatCoverage(role))
		}
	}
	if coverages == nil {
		return []string{v.FormatCoverage(roster.Common)}
	}
	return coverages
}

func (v *View) extrapolate(role roster.Role) (estimate.Extrapolation, error) {
	if v.Round.IsCurrentVersion() {
		coverage := v.Totals.GetCoverage(role)
		included, excluded := estimate.SplitCoverage(coverage)
		return estimate.NewExtrapolation(included, excluded, float64(coverage.UnlistedWeight))
	} else if v.Totals.IncludedCount < v.Totals.RelayCount {
		return estimate.Extrapolation{}, estimate.ErrOldFormat
	}
	return estimate.Extrapolation{}, nil
}

// formatMissingEstimates returns a sentence on the roles whose counters have no network estimate, or "".
func (v *View) formatMissingEstimates() string {
	var groups, causes []string
	for _, role := range append(v.Totals.ListCoveredRoles(), roster.Common) {
		isUsed := slices.ContainsFunc(v.ListStatistics(), func(s *Statistic) bool { return s.Values != nil && s.Role == role })
		if _, err := v.extrapolate(role); err != nil && isUsed {
			groups, causes = append(groups, cmp.Or(string(role), "all")+" relays"), append(causes, err.Error())
		}
	}
	if len(groups) == 0 {
		return ""
	}
	return fmt.Sprintf("No network estimate for the counters of %s: %s. The missing relays may have carried any share of the traffic.",
		strings.Join(groups, ", "), strings.Join(slices.Compact(causes), "; "))
}
