package plan

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
)

// Audit describes what the collectors' operators can audit, and the privacy loss of a round in which they audit all of it.
type Audit struct {
	// Sigmas holds, by statistic, the audit noise that each relay adds to a row.
	Sigmas map[string]uint64 `json:"sigmas"`
	// CounterEpsilon replaces the measurement's epsilon.
	CounterEpsilon float64 `json:"counter_epsilon"`
	// DistinctEpsilons replaces the epsilon of each distinct count, for the identifiers whose bits the audit reads.
	DistinctEpsilons map[string]projection.SketchLoss `json:"distinct_epsilons"`
	// Omissions says, by name, why the rest is not audited.
	Omissions map[string]string `json:"not_audited"`
}

// addAudit also adds the words of the audit's noise to p.Thresholds.
func (p *Plan) addAudit(m *measurement.Measurement, r *roster.Roster, parameters privacy.Parameters, thresholds []privacy.Threshold) {
	if m.Audit == nil {
		return
	}
	selection, omissions := projection.Select(m, r, parameters)
	audit := &Audit{Sigmas: map[string]uint64{}, DistinctEpsilons: map[string]projection.SketchLoss{}, Omissions: omissions}
	rho := noise.ComputeRho(m.Privacy.Epsilon.ToFloat(), m.Privacy.Delta.ToFloat())
	targets, _ := selection.ListTargets(m)
	for _, target := range targets {
		index := slices.IndexFunc(thresholds, func(threshold privacy.Threshold) bool { return threshold.Role == target.Role })
		threshold := thresholds[index]
		p.Thresholds[index].SegmentBytes += 8 * target.CountWords()
		switch {
		case threshold.ListedCount < projection.CountRequiredRelays(threshold):
			omissions[target.Name] = "too many of its relays may collude"
		case target.IsSketch:
			// A round with more relays than the target has more slices, and one with fewer has a top-up that no group shows.
			leastCount := max(parameters.GetSegment(target.Role).TargetCount, projection.CountRequiredRelays(threshold))
			audit.DistinctEpsilons[target.Name] = target.ComputeSketchLoss(parameters, leastCount, threshold.ColludingCount)
		default:
			audit.Sigmas[target.Name] = target.Sigma
			rho += target.ComputeRho(m)
		}
	}
	audit.CounterEpsilon = noise.ComputeEpsilon(rho, m.Privacy.Delta.ToFloat())
	p.Audit = audit
}

func (p *Plan) writeAudit(table io.Writer) {
	if p.Audit == nil {
		fmt.Fprintln(table, "\nWithout [audit] enabled = true, no audit can name a relay that spoils a total.")
		return
	}
	if len(p.Audit.Sigmas) == 0 {
		fmt.Fprintln(table, "\nNo statistic can be audited with this roster.")
	} else {
		fmt.Fprintf(table, "\nIn a round in which the operators audit all %d statistics that allow it, the counters have epsilon %.3f.\n",
			len(p.Audit.Sigmas), p.Audit.CounterEpsilon)
	}
	for _, name := range slices.Sorted(maps.Keys(p.Audit.DistinctEpsilons)) {
		fmt.Fprintf(table, "An audit of %s raises its epsilon to %s.\n", name, p.Audit.DistinctEpsilons[name])
	}
	for _, name := range slices.Sorted(maps.Keys(p.Audit.Omissions)) {
		fmt.Fprintf(table, "Not audited:\t%s\t%s\n", name, p.Audit.Omissions[name])
	}
}
