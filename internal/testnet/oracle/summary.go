package oracle

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// Summary is the content of summary.json.
type Summary struct {
	Name       string         `json:"name"`
	Violations []string       `json:"violations"`
	Rounds     []RoundSummary `json:"rounds"`
	// Resources has an entry for each of tally, keeper, relay and source of which a process ran throughout.
	Resources map[string]*Resources `json:"resources"`
	// Nodes has an entry for each collector node that ran throughout.
	Nodes map[string]*Resources `json:"nodes"`
	// LostHosts lists the machines whose records were missing, and whose nodes were therefore not audited.
	LostHosts []int `json:"lost_hosts,omitempty"`
}

// RoundSummary describes one round. Figures that the round does not have are nil.
type RoundSummary struct {
	Number                int       `json:"number"`
	ID                    string    `json:"id"`
	State                 string    `json:"state"`
	Reason                string    `json:"reason"`
	IncludedCount         int       `json:"included_count"`
	ExcludedCount         int       `json:"excluded_count"`
	Exact                 *bool     `json:"exact"`
	DistinctRelativeError *float64  `json:"distinct_relative_error"`
	EnrollSeconds         *float64  `json:"enroll_seconds"`
	ReportSeconds         *float64  `json:"report_seconds"`
	FinalizeSeconds       *float64  `json:"finalize_seconds"`
	TurnaroundSeconds     *float64  `json:"turnaround_seconds"`
	EnrollLatency         *Latency  `json:"enroll_latency"`
	ReportLatency         *Latency  `json:"report_latency"`
	Recovery              *Recovery `json:"recovery,omitempty"`
	// PreciseGroupCount is the number of groups of the distinct count whose standard error is at most 10% of their estimate.
	PreciseGroupCount int `json:"groups_within_10_percent"`
	// Distinct has the total and then the groups of a grouped distinct count.
	Distinct []DistinctAnswer `json:"distinct,omitempty"`
	// ServingNodeCount is the number of collector nodes that have served the published bytes.
	ServingNodeCount int `json:"serving_node_count"`
	// EventCount is the number of events that the included relays' sources sent.
	EventCount uint64   `json:"event_count"`
	Excluded   []string `json:"excluded,omitempty"`
	// Liars lists the included relays on which the fault lie has acted.
	Liars   []string `json:"liars,omitempty"`
	Answers []Answer `json:"-"`
}

// Latency describes the times from the start of a phase to the confirmations of the relays without a fault.
type Latency struct {
	RelayCount int     `json:"relay_count"`
	P50Seconds float64 `json:"p50_seconds"`
	P99Seconds float64 `json:"p99_seconds"`
	MaxSeconds float64 `json:"max_seconds"`
}

// Resources describes a set of processes. The figures of collector nodes are those of one node, as a mean over the set.
type Resources struct {
	ProcessCount int `json:"process_count"`
	// StartupCPU covers the start of the processes and their TLS handshakes, and RoundCPU a round without them.
	StartupCPU        float64 `json:"startup_cpu_ms_per_relay"`
	RoundCPU          float64 `json:"cpu_ms_per_relay_per_round"`
	SentBytes         float64 `json:"upload_bytes_per_relay_per_round"`
	PeakResidentBytes int64   `json:"peak_resident_bytes"`
}

func (r *RoundSummary) setLatencies(enroll, report *Latency) {
	r.EnrollLatency, r.ReportLatency = enroll, report
	if enroll != nil {
		r.EnrollSeconds = &enroll.MaxSeconds
	}
	if report != nil {
		r.ReportSeconds = &report.MaxSeconds
	}
}

// setFinalizeTime follows setLatencies. If faults touched every relay, turnaround is the finalize time alone.
func (r *RoundSummary) setFinalizeTime(duration time.Duration) {
	turnaround := max(duration, 0).Seconds()
	r.FinalizeSeconds = new(turnaround)
	for _, seconds := range []*float64{r.EnrollSeconds, r.ReportSeconds} {
		if seconds != nil {
			turnaround += *seconds
		}
	}
	r.TurnaroundSeconds = &turnaround
}

// findFirstConfirmations maps relay indexes to the time of their first confirmed report, or to the time from which
// their enrollment was both confirmed and held by every keeper.
func (o *oracle) findFirstConfirmations(id protocol.RoundID, isReport bool) map[int]time.Time {
	confirmed, held := map[int]record.Confirmation{}, map[int]record.Confirmation{}
	for _, confirmation := range o.confirmations[id] {
		earliest := confirmed
		if confirmation.IsHeldByAll {
			earliest = held
		}
		if first, isKnown := earliest[confirmation.Relay]; confirmation.IsReport == isReport && (!isKnown || confirmation.Time.Before(first.Time)) {
			earliest[confirmation.Relay] = confirmation
		}
	}
	times := map[int]time.Time{}
	for relayIndex, first := range confirmed {
		times[relayIndex] = first.Time
		// A node that began after the confirmation has only repeated the work of one whose record is lost.
		if all := held[relayIndex]; all.Time.After(first.Time) && all.ForwardedAt.Before(first.Time.Add(signalTime)) {
			times[relayIndex] = all.Time
		}
	}
	return times
}

func (o *oracle) measureLatency(confirmed map[int]time.Time, phaseStart time.Time, times roundTimes) *Latency {
	var seconds []float64
	for relayIndex, confirmedAt := range confirmed {
		if len(o.listOverlapping(o.plan.RelayFaults[relayIndex], times)) == 0 {
			seconds = append(seconds, confirmedAt.Sub(phaseStart).Seconds())
		}
	}
	if len(seconds) == 0 {
		return nil
	}
	slices.Sort(seconds)
	getPercentile := func(percent int) float64 { return seconds[(len(seconds)*percent+99)/100-1] }
	return &Latency{len(seconds), getPercentile(50), getPercentile(99), getPercentile(100)}
}

// summarizeResources divides the usage from the start of round 1 to the close of the last round by the number of
// rounds. That interval holds as many enrollments as reports, because each round contains the next one's enrollment.
// getKey assigns a process to an entry, or with "" to none.
func (o *oracle) summarizeResources(rounds []RoundSummary, getKey func(record.ProcessUsage) string) map[string]*Resources {
	includedCount := 0
	for _, round := range rounds {
		includedCount += round.IncludedCount
	}
	resources := map[string]*Resources{}
	relayCounts := map[string]int{}
	reportCounts := map[string]int{}
	for _, process := range o.record.Processes {
		key := getKey(process)
		if key == "" {
			continue
		}
		if resources[key] == nil {
			resources[key] = new(Resources)
		}
		total := resources[key]
		total.ProcessCount++
		total.StartupCPU += process.Connected.CPU.Seconds() * 1000
		total.RoundCPU += (process.Final.CPU - process.FirstRound.CPU).Seconds() * 1000
		total.SentBytes += float64(process.Final.SentBytes - process.FirstRound.SentBytes)
		total.PeakResidentBytes = max(total.PeakResidentBytes, process.Final.PeakResidentBytes)
		if workload.Target(process.Role).IsCollector() {
			relayCounts[key] += len(o.plan.Relays)
			reportCounts[key] += includedCount
		} else {
			relayCounts[key] += process.RelayCount
			reportCounts[key] += process.RelayCount * len(rounds)
		}
	}
	for key, total := range resources {
		if reportCounts[key] == 0 {
			delete(resources, key)
			continue
		}
		total.StartupCPU /= float64(relayCounts[key])
		total.RoundCPU /= float64(reportCounts[key])
		total.SentBytes /= float64(reportCounts[key])
	}
	return resources
}
