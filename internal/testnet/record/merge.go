package record

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// Merge combines the records of the hosts of one run of plan. Only that of a host without relays may be missing,
// because the others hold the true counts. Hosts that saw different outcomes of a round add a violation.
func Merge(plan *workload.Plan, records []*Record) (*Record, error) {
	if len(records) == 0 {
		return nil, errors.New("no record is given")
	}
	records = slices.SortedFunc(slices.Values(records), func(a, b *Record) int { return cmp.Compare(a.HostIndex, b.HostIndex) })
	merged := records[0]
	for position, other := range records[1:] {
		if other.HostIndex == records[position].HostIndex {
			return nil, fmt.Errorf("two records are from host %d", other.HostIndex)
		}
		if other.Workload != merged.Workload || other.FirstRound != merged.FirstRound || other.HostCount != merged.HostCount ||
			len(other.Rounds) != len(merged.Rounds) || len(other.Faults) != len(merged.Faults) {
			return nil, fmt.Errorf("the records of hosts %d and %d are from different runs", merged.HostIndex, other.HostIndex)
		}
		merged.Add(&other.Observations)
		merged.AddFaults(other.Faults)
		merged.Processes = append(merged.Processes, other.Processes...)
		for index, outcome := range other.Rounds {
			merged.AddOutcome(index, outcome, fmt.Sprint("host ", other.HostIndex))
		}
	}
	for hostIndex := range merged.HostCount {
		if slices.ContainsFunc(records, func(r *Record) bool { return r.HostIndex == hostIndex }) {
			continue
		}
		if _, groups := plan.ListShare(hostIndex, merged.HostCount); len(groups) > 0 {
			return nil, fmt.Errorf("the record of host %d of %d is missing, and it holds the true counts of relays", hostIndex, merged.HostCount)
		}
		merged.LostHosts = append(merged.LostHosts, hostIndex)
	}
	return merged, nil
}

// Add appends the observations of other.
func (o *Observations) Add(other *Observations) {
	o.Segments = append(o.Segments, other.Segments...)
	o.Displacements = append(o.Displacements, other.Displacements...)
	o.Confirmations = append(o.Confirmations, other.Confirmations...)
	o.Dials = append(o.Dials, other.Dials...)
	o.Decisions = append(o.Decisions, other.Decisions...)
	o.KeyFiles = append(o.KeyFiles, other.KeyFiles...)
	o.MachineFaults = append(o.MachineFaults, other.MachineFaults...)
	o.Violations = append(o.Violations, other.Violations...)
}

// AddFaults extends each fault's span to cover the corresponding one of spans.
func (r *Record) AddFaults(spans []FaultSpan) {
	for index, span := range spans {
		own := &r.Faults[index]
		if own.Began.IsZero() || !span.Began.IsZero() && span.Began.Before(own.Began) {
			own.Began = span.Began
		}
		if span.Ended.After(own.Ended) {
			own.Ended = span.Ended
		}
	}
}

// AddOutcome merges what observer saw of the round with the given index, and adds a violation if the two differ.
func (r *Record) AddOutcome(index int, outcome Round, observer string) {
	if !r.Rounds[index].add(outcome) {
		r.Violations = append(r.Violations, fmt.Sprintf("round %d: %s saw another outcome than the others", index+1, observer))
	}
}

// add merges another host's observation into r, and reports whether the two agree.
func (r *Round) add(other Round) bool {
	if !r.IsFinal() || !other.IsFinal() {
		if other.IsFinal() || r.State == StateAbsent {
			*r = other
		}
		return true
	}
	r.KeyHolders = append(r.KeyHolders, other.KeyHolders...)
	r.Servers = append(r.Servers, other.Servers...)
	if other.IsTimed && !r.IsTimed || other.IsTimed == r.IsTimed && other.ClosedAt.Before(r.ClosedAt) {
		r.ClosedAt = other.ClosedAt
		r.IsTimed = other.IsTimed
	}
	if r.Result == nil {
		r.Result = other.Result
	}
	r.ResultDigest = cmp.Or(r.ResultDigest, other.ResultDigest)
	return r.State == other.State && (other.ResultDigest == codec.Digest{} || other.ResultDigest == r.ResultDigest)
}
