package results

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
)

// maxNameCount is the number of relays that a warning names.
const maxNameCount = 10

// ListWarnings returns the sentences that a reader of the round's figures must see.
func (v *View) ListWarnings() []string {
	warnings := []string{
		v.FormatImplausible(), v.FormatAnomalies(), v.formatOverflows(), v.formatWithheld(), v.formatDisputes(),
		v.formatMissingEstimates(), v.formatRejections(),
	}
	return slices.DeleteFunc(warnings, func(text string) bool { return text == "" })
}

// formatRejections returns a sentence on the rejected events if their count exceeds its noise, and else "".
func (v *View) formatRejections() string {
	rejected := v.FindStatistic(measurement.RejectedEventsName)
	if rejected.IsImplausible || rejected.GetValue(0).IsLost {
		return ""
	}
	return fmt.Sprintf("Relays rejected about %s event lines, or counted them only in the statistics whose fields they had. Other totals may lack them.", FormatQuantity(float64(rejected.Values[0]), false))
}

// FormatTopUp returns a sentence on the segments to which the collectors added noise, or "" if there is none.
func (v *View) FormatTopUp() string {
	var shortfalls []string
	for _, role := range v.Round.Measurement.ListSegmentRoles() {
		includedCount := v.Totals.GetCoverage(role).IncludedCount
		if targetCount := v.Round.Noise.GetSegment(role).TargetCount; includedCount < targetCount && !v.Totals.IsWithheld(role) {
			shortfalls = append(shortfalls, fmt.Sprintf("%d of %d %s", includedCount, targetCount, privacy.FormatGroup(role)))
		}
	}
	if len(shortfalls) == 0 {
		return ""
	}
	return "The total has the noise of only " + strings.Join(shortfalls, ", ") + ", so each collector added the rest. The stated errors include it."
}

// FormatImplausible returns a sentence on the implausible statistics and distinct counts, or "" if there is none.
func (v *View) FormatImplausible() string {
	isSelected := func(s *Statistic) bool { return s.IsImplausible && !s.Kind.IsDerived() }
	return v.formatStatistics("Implausible", selectName(isSelected), fmt.Sprintf("A total is far below zero, too large for its counter "+
		"or over %d times its expected_total, so a relay or a source probably sent false values.", protocol.ImplausibleFactor))
}

// formatDisputes returns a sentence on the disputed relays, or "" if there is none. Only a result has their names.
func (v *View) formatDisputes() string {
	if v.CountDisputed() == 0 {
		return ""
	}
	subject := fmt.Sprintf("%d of the included relays", v.CountDisputed())
	if names := v.listDisputed(); len(names) == v.CountDisputed() && len(names) <= maxNameCount {
		subject = strings.Join(names, ", ")
	}
	return fmt.Sprintf("Disputed: %s. A second run of such a relay had a source in this round, so the totals may lack its events.", subject)
}

func (v *View) listDisputed() (names []string) {
	if v.Result != nil {
		for _, index := range v.Result.Proposal.Disputed {
			names = append(names, v.Result.Roster.Relays[index].Name)
		}
	}
	return names
}

// formatOverflows returns a sentence on the statistics with an overflow, or "" if there is none.
func (v *View) formatOverflows() string {
	return v.formatStatistics("Overflow", selectName(func(s *Statistic) bool { return s.HasOverflow }),
		"A total is 2^63 or more and does not fit its counter, so these values are not the totals.")
}

func (v *View) formatWithheld() string {
	return v.formatStatistics("Withheld", selectName(func(s *Statistic) bool { return s.IsWithheld }),
		"Too few relays of their role are included, or too few that set it apart from another role with the same events, so they have no value in this round.")
}

func selectName(isSelected func(*Statistic) bool) func(*Statistic) string {
	return func(s *Statistic) string {
		if isSelected(s) {
			return s.Name
		}
		return ""
	}
}

// formatStatistics returns "label: names. explanation" with the non-empty results of getName, or "" if there is none.
func (v *View) formatStatistics(label string, getName func(*Statistic) string, explanation string) string {
	var names []string
	for _, statistic := range v.ListStatistics() {
		if name := getName(statistic); name != "" {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("%s: %s. %s", label, strings.Join(names, ", "), explanation)
}
