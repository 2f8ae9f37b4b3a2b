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
		merged.add(other)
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

func (r *Record) add(other *Record) {
	r.Segments = append(r.Segments, other.Segments...)
	r.Displacements = append(r.Displacements, other.Displacements...)
	r.Confirmations = append(r.Confirmations, other.Confirmations...)
	r.Dials = append(r.Dials, other.Dials...)
	r.Processes = append(r.Processes, other.Processes...)
	r.Violations = append(r.Violations, other.Violations...)
	for index, span := range other.Faults {
		own := &r.Faults[index]
		if own.Began.IsZero() || !span.Began.IsZero() && span.Began.Before(own.Began) {
			own.Began = span.Began
		}
		if span.Ended.After(own.Ended) {
			own.Ended = span.Ended
		}
	}
	for index, round := range other.Rounds {
		if !r.Rounds[index].add(round) {
			r.Violations = append(r.Violations, fmt.Sprintf("round %d: host %d saw another outcome than an earlier host", index+1, other.HostIndex))
		}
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
	if other.IsTimed && !r.IsTimed || other.IsTimed == r.IsTimed && other.ClosedAt.Before(r.ClosedAt) {
		r.ClosedAt, r.IsTimed = other.ClosedAt, other.IsTimed
	}
	if r.Result == nil {
		r.Result = other.Result
	}
	r.ResultDigest = cmp.Or(r.ResultDigest, other.ResultDigest)
	return r.State == other.State && (other.ResultDigest == codec.Digest{} || other.ResultDigest == r.ResultDigest)
}
