package record

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Merge combines the records of all hosts of one run. The observations of host 0, which runs the tally, take
// precedence. Hosts that saw different outcomes of a round add a violation.
func Merge(records []*Record) (*Record, error) {
	if len(records) == 0 {
		return nil, errors.New("no record is given")
	}
	records = slices.SortedFunc(slices.Values(records), func(a, b *Record) int { return cmp.Compare(a.HostIndex, b.HostIndex) })
	merged := records[0]
	for index, other := range records {
		if other.HostIndex != index || other.HostCount != len(records) {
			return nil, fmt.Errorf("%d records are given, expected one from each of %d hosts", len(records), other.HostCount)
		}
		if other.Workload != merged.Workload || other.FirstRound != merged.FirstRound ||
			len(other.Rounds) != len(merged.Rounds) || len(other.Faults) != len(merged.Faults) {
			return nil, fmt.Errorf("the records of hosts 0 and %d are from different runs", index)
		}
	}
	for _, other := range records[1:] {
		merged.add(other)
	}
	return merged, nil
}

func (r *Record) add(other *Record) {
	r.Segments = append(r.Segments, other.Segments...)
	r.Confirmations = append(r.Confirmations, other.Confirmations...)
	r.Dials = append(r.Dials, other.Dials...)
	r.CopyEnrollments = append(r.CopyEnrollments, other.CopyEnrollments...)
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
		own := &r.Rounds[index]
		switch {
		case round.State != StatePublished && round.State != StateAborted:
		case own.State != StatePublished && own.State != StateAborted:
			*own = round
		case !bytes.Equal(own.Result, round.Result):
			r.Violations = append(r.Violations, fmt.Sprintf("round %d: hosts saw different outcomes", index+1))
		}
	}
}
