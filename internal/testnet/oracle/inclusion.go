package oracle

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// recoveryTime is the time that a relay gets after a fault to reconnect and create its masks.
	recoveryTime = time.Second
	// maxSourceWait is the relay's longest wait for sources, and uploadTime the time that it gets after that wait.
	maxSourceWait = 5 * time.Second
	uploadTime    = 250 * time.Millisecond
)

// verdict says whether a relay must be in a result. An included relay must be exact in any case.
type verdict int

const (
	mustBeIncluded verdict = iota
	mayBeIncluded
	mustBeExcluded
)

// roundTimes holds the scheduled instants of a round, and the time at which it closed.
type roundTimes struct {
	enroll, start, end, deadline, closed time.Time
}

// firedFault is a fault with the time during which it acted. ended is far in the future if it never ended.
type firedFault struct {
	*workload.Fault
	began, ended time.Time
}

// listOverlapping returns those of the given faults that acted between the enroll window and the close of a round.
func (o *oracle) listOverlapping(faultIndexes []int, times roundTimes) (faults []firedFault) {
	for _, index := range faultIndexes {
		span := o.record.Faults[index]
		fault := firedFault{&o.plan.Faults[index], span.Began, span.Ended}
		if span.Ended.IsZero() {
			fault.ended = times.closed.AddDate(1, 0, 0)
		}
		// A skewed clock reaches instants that much earlier or later.
		margin := fault.Amount.Abs()
		if !span.Began.IsZero() && fault.began.Before(times.closed.Add(margin)) && fault.ended.Add(margin+recoveryTime).After(times.enroll) {
			faults = append(faults, fault)
		}
	}
	return faults
}

// judgeFault returns what the promises imply for a relay that only the given fault selected.
func (o *oracle) judgeFault(fault firedFault, times roundTimes) verdict {
	isInRound := fault.began.Before(times.end) && fault.ended.After(times.start)
	isCrash := fault.Action == workload.Kill || fault.Action == workload.Wipe
	canResume := o.plan.Network.CheckpointInterval.Duration > 0 && fault.Action == workload.Kill && fault.Target != workload.Source
	isUnreachable := fault.Action.EndsProcess() || fault.Action == workload.Pause || fault.Action == workload.Partition
	reportTime := recoveryTime
	if fault.Action == workload.Stop || (fault.Action == workload.Pause && fault.Target != workload.Source) {
		// A relay waits for its sources before it seals after its own interruption, or if no source was running.
		reportTime = max(recoveryTime, min(times.deadline.Sub(times.end)/4, maxSourceWait)+uploadTime)
	}
	switch {
	case fault.Action.IsInstant(), fault.ended.Add(recoveryTime).Before(times.start) && isUnreachable:
		return mustBeIncluded
	case isInRound && isCrash && fault.began.After(times.start) && !canResume:
		return mustBeExcluded
	case isInRound && isUnreachable && fault.Target != workload.Source && fault.ended.After(times.closed):
		return mustBeExcluded
	case fault.began.Before(times.start) || fault.ended.Add(reportTime).After(times.deadline):
		return mayBeIncluded
	case fault.Action == workload.Stop || fault.Action == workload.Pause || fault.Action == workload.Partition:
		return mustBeIncluded
	}
	return mayBeIncluded
}

// judgeRelay returns the verdict for a relay. reportedAt is zero if no confirmation of its report was seen.
func (o *oracle) judgeRelay(relayIndex int, times roundTimes, reportedAt time.Time, collectorFaults []firedFault) verdict {
	result, isReportDurable := mustBeIncluded, !reportedAt.IsZero()
	for _, fault := range collectorFaults {
		// A tally with a fast clock ends the grace period early, and a second tally may win with a smaller set.
		if fault.Target == workload.Tally && (fault.Action == workload.Skew || fault.Action == workload.Duplicate) {
			result = mayBeIncluded
		}
		isReportDurable = isReportDurable && !fault.Action.LosesState()
	}
	faults := o.listOverlapping(o.plan.RelayFaults[relayIndex], times)
	for index, fault := range faults {
		if isReportDurable && fault.began.After(reportedAt) {
			continue
		}
		result = max(result, o.judgeFault(fault, times))
		isConcurrent := func(other firedFault) bool { return other.began.Before(fault.ended) && fault.began.Before(other.ended) }
		if slices.ContainsFunc(faults[:index], isConcurrent) {
			result = max(result, mayBeIncluded)
		}
	}
	return result
}

// checkInclusions compares the included set with the verdicts, and lists the excluded relays in summary.
func (o *oracle) checkInclusions(summary *RoundSummary, times roundTimes, inclusions []protocol.Inclusion, reportTimes map[int]time.Time) {
	const maxListedCount = 10
	collectorFaults := o.listOverlapping(o.collectorFaults, times)
	var missing, unexpected []string
	for relayIndex, inclusion := range inclusions {
		name := workload.FormatRelayName(relayIndex)
		if inclusion != protocol.Included {
			summary.Excluded = append(summary.Excluded, name)
		}
		switch expected := o.judgeRelay(relayIndex, times, reportTimes[relayIndex], collectorFaults); {
		case expected == mustBeIncluded && inclusion != protocol.Included:
			missing = append(missing, name+": "+inclusion.String())
		case expected == mustBeExcluded && inclusion == protocol.Included:
			unexpected = append(unexpected, name)
		}
	}
	summary.ExcludedCount = len(summary.Excluded)
	summary.IncludedCount = len(inclusions) - summary.ExcludedCount
	if len(missing) > 0 {
		o.addViolation(summary, "%d relays are excluded although no fault explains it: %q", len(missing), missing[:min(len(missing), maxListedCount)])
	}
	if len(unexpected) > 0 {
		o.addViolation(summary, "%d relays are included although they cannot account for the round: %q", len(unexpected), unexpected[:min(len(unexpected), maxListedCount)])
	}
}
