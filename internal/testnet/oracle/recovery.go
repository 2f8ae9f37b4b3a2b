package oracle

import (
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// Recovery describes how the relays without a fault got through a collector's fault in the reporting phase.
type Recovery struct {
	// Seconds runs from the collector's return to the last confirmed report, and is 0 if that came earlier. For a
	// node that never returns, it runs from the beginning of the fault.
	Seconds float64 `json:"seconds"`
	// ReportAttempts counts up to each relay's last confirmation, and ConnectionAttempts from the beginning of the
	// fault until the round has closed.
	ReportAttempts     Attempts `json:"report_attempts"`
	ConnectionAttempts Attempts `json:"connection_attempts"`
}

// Attempts summarizes a number of attempts over the relays.
type Attempts struct {
	Mean float64 `json:"mean_per_relay"`
	Max  int     `json:"max_per_relay"`
}

func summarizeAttempts(counts map[int]int, relayCount int) (attempts Attempts) {
	total := 0
	for _, count := range counts {
		total, attempts.Max = total+count, max(attempts.Max, count)
	}
	attempts.Mean = float64(total) / float64(relayCount)
	return attempts
}

// findReportingOutage returns the span that covers the collector faults of a round's reporting phase.
func (o *oracle) findReportingOutage(number int) (outage record.FaultSpan) {
	for _, index := range o.collectorFaults {
		fault := &o.plan.Faults[index]
		span := o.record.Faults[index]
		if fault.Round != number || fault.Phase != workload.Reporting || span.Began.IsZero() || fault.Action.IsInstant() {
			continue
		}
		if span.Ended.IsZero() {
			span.Ended = span.Began
		}
		if outage.Began.IsZero() || span.Began.Before(outage.Began) {
			outage.Began = span.Began
		}
		if span.Ended.After(outage.Ended) {
			outage.Ended = span.Ended
		}
	}
	return outage
}

// measureRecovery returns nil for a round without such a fault or without a confirmed report.
func (o *oracle) measureRecovery(number int, id protocol.RoundID, times roundTimes) *Recovery {
	outage := o.findReportingOutage(number)
	if outage.Ended.IsZero() {
		return nil
	}
	var delay time.Duration
	reportCounts, dialCounts := map[int]int{}, map[int]int{}
	for _, confirmation := range o.confirmations[id] {
		if confirmation.IsReport && len(o.listOverlapping(o.plan.RelayFaults[confirmation.Relay], times)) == 0 {
			reportCounts[confirmation.Relay] = max(reportCounts[confirmation.Relay], confirmation.AttemptCount)
			delay = max(delay, confirmation.Time.Sub(outage.Ended))
		}
	}
	if len(reportCounts) == 0 {
		return nil
	}
	for _, dial := range o.record.Dials {
		if _, hasReported := reportCounts[dial.Relay]; hasReported && dial.Time.After(outage.Began) && dial.Time.Before(times.closed) {
			dialCounts[dial.Relay]++
		}
	}
	return &Recovery{delay.Seconds(), summarizeAttempts(reportCounts, len(reportCounts)), summarizeAttempts(dialCounts, len(reportCounts))}
}
