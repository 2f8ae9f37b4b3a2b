// Package oracle checks the record of a run against the product's promises and the workload's expectations. It
// counts the generated traffic with its own code, and draws each included relay's seeded noise again.
package oracle

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/traffic"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

type oracle struct {
	plan            *workload.Plan
	record          *record.Record
	model           *traffic.Model
	rules           [traffic.KindCount][]rule
	collectorFaults []int
	segments        map[protocol.RoundID][]record.Segment
	// cutIndexes has the index of the crossing that a result has shown to be a cut.
	cutIndexes    map[boundary]int
	confirmations map[protocol.RoundID][]record.Confirmation
	violations    []string
}

// Check returns the summary of a run. It fails only if observed is not a record of plan.
func Check(plan *workload.Plan, observed *record.Record) (*Summary, error) {
	if observed.Workload != codec.HashBytes(plan.Text) || len(observed.Rounds) != plan.RoundCount || len(observed.Faults) != len(plan.Faults) {
		return nil, errors.New("the record is from a run of another workload")
	}
	o := newOracle(addMachineFaults(*plan, *observed))
	summary := &Summary{Name: plan.Name, LostHosts: observed.LostHosts}
	for index := range observed.Rounds {
		summary.Rounds = append(summary.Rounds, o.checkRound(index+1))
	}
	summary.Violations = o.violations
	summary.Resources = o.summarizeResources(summary.Rounds, func(process record.ProcessUsage) string { return process.Role })
	summary.Nodes = o.summarizeResources(summary.Rounds, func(process record.ProcessUsage) string {
		if workload.Target(process.Role).IsCollector() {
			return process.Name
		}
		return ""
	})
	return summary, nil
}

func newOracle(plan *workload.Plan, observed *record.Record) *oracle {
	o := &oracle{
		plan: plan, record: observed, model: traffic.NewModel(plan), rules: compileRules(plan.Measurement),
		segments: map[protocol.RoundID][]record.Segment{}, confirmations: map[protocol.RoundID][]record.Confirmation{},
		violations: append([]string{}, observed.Violations...), cutIndexes: map[boundary]int{},
	}
	for _, segment := range observed.Segments {
		o.segments[segment.Filed] = append(o.segments[segment.Filed], segment)
	}
	for _, confirmation := range observed.Confirmations {
		o.confirmations[confirmation.Round] = append(o.confirmations[confirmation.Round], confirmation)
	}
	for index := range plan.Faults {
		if plan.Faults[index].Target.IsCollector() {
			o.collectorFaults = append(o.collectorFaults, index)
		}
		if observed.Faults[index].Began.IsZero() {
			o.violations = append(o.violations, fmt.Sprintf("fault %d did not fire: %s", index+1, &plan.Faults[index]))
		}
	}
	return o
}

func (o *oracle) addViolation(round *RoundSummary, format string, arguments ...any) {
	o.violations = append(o.violations, fmt.Sprintf("round %d (%s): ", round.Number, round.ID)+fmt.Sprintf(format, arguments...))
}

func (o *oracle) checkRound(number int) RoundSummary {
	observed := &o.record.Rounds[number-1]
	getTime := func(phase workload.Phase) time.Time {
		return o.record.FirstRound.Time().Add(o.plan.ComputePhaseOffset(number, phase))
	}
	times := roundTimes{getTime(workload.Enrolling), getTime(workload.Counting), getTime(workload.Reporting), getTime(workload.Voting), observed.ClosedAt}
	id := protocol.RoundID(times.start.Unix())
	summary := RoundSummary{Number: number, ID: id.String(), State: observed.State, Reason: observed.Reason}
	enrollTimes, reportTimes := o.findFirstConfirmations(id, false), o.findFirstConfirmations(id, true)
	summary.setLatencies(o.measureLatency(enrollTimes, times.enroll, times), o.measureLatency(reportTimes, times.end, times))
	summary.Recovery = o.measureRecovery(number, id, times)
	unmaskedFaults := o.listUnmaskedFaults(times)
	verdicts := o.classifyRelays(times, unmaskedFaults)
	o.checkDecisions(&summary, id, unmaskedFaults)
	if observed.State == record.StatePublished {
		o.checkErasure(&summary, id, observed)
		summary.ServingNodeCount = len(slices.DeleteFunc(o.plan.Network.ListNodes(), func(node workload.Node) bool { return !slices.Contains(observed.Servers, node) }))
		summary.setFinalizeTime(times.closed.Sub(times.deadline))
		summary.Exact = new(false)
		if round, result, err := o.verifyResult(id, observed.Result); err != nil {
			o.addViolation(&summary, "%v", err)
		} else {
			o.checkInclusions(&summary, result.Proposal.Inclusions, verdicts)
			violationCount := len(o.violations)
			o.checkTotals(&summary, round, result)
			// No promise covers the totals of a round with a lie, which shows in Exact.
			summary.Liars = o.listLiars(result.Proposal.Inclusions, times)
			if len(summary.Liars) > 0 {
				o.violations = o.violations[:violationCount]
			}
			// The totals have selected the cuts.
			o.checkCoverage(&summary, id, result.Proposal.Inclusions)
		}
	}
	o.checkExpectations(&summary, len(unmaskedFaults) == 0 && o.meetThresholds(verdicts))
	return summary
}

func (o *oracle) verifyResult(id protocol.RoundID, data []byte) (*protocol.Round, *protocol.Result, error) {
	if data == nil {
		return nil, nil, errors.New("no record holds the result: add that of a host with a tally node, or with node 0 of keeper-0")
	}
	round, result, err := protocol.VerifyResult(o.record.Generations, data)
	if err != nil {
		return nil, nil, err
	}
	if round.ID != id || round.Measurement.ComputeDigest() != o.plan.Measurement.ComputeDigest() || len(result.Roster.Relays) != len(o.plan.Relays) {
		return nil, nil, errors.New("the result has another round, measurement or roster than the workload")
	}
	return round, result, nil
}

// meetThresholds reports whether the relays that must be included suffice for a result.
func (o *oracle) meetThresholds(verdicts []verdict) bool {
	relays := &roster.Roster{Relays: o.plan.Relays}
	isIncluded := make([]bool, len(verdicts))
	for index, expected := range verdicts {
		isIncluded[index] = expected == mustBeIncluded
	}
	thresholds, err := privacy.ComputeThresholds(o.plan.Measurement, relays)
	return err == nil && privacy.CheckIncluded(o.plan.Measurement, relays, thresholds, isIncluded) == nil
}

// checkExpectations applies the workload's expectations. mustPublish applies to a round without one.
func (o *oracle) checkExpectations(summary *RoundSummary, mustPublish bool) {
	expectations := slices.DeleteFunc(slices.Clone(o.plan.Expectations), func(e workload.Expectation) bool { return e.Round != summary.Number })
	if len(expectations) == 0 && mustPublish {
		expectations = append(expectations, workload.Expectation{Outcome: workload.ExpectPublished})
	}
	isPublished := summary.State == record.StatePublished
	includedFraction := float64(summary.IncludedCount) / float64(len(o.plan.Relays))
	for _, expectation := range expectations {
		if expectation.Outcome != workload.ExpectEither && isPublished != (expectation.Outcome == workload.ExpectPublished) {
			o.addViolation(summary, "state is %s (reason %q), expected %s", summary.State, summary.Reason, expectation.Outcome)
		}
		if isPublished && includedFraction < expectation.MinIncludedFraction {
			o.addViolation(summary, "included fraction is %.4f, expected at least %g", includedFraction, expectation.MinIncludedFraction)
		}
	}
}
