package oracle

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	// heartbeatInterval is the time after which a fault of a stream has reached a heartbeat.
	heartbeatInterval = time.Second
	// signalTime bounds the time from the recorded beginning of a fault until its target has been killed.
	signalTime = 500 * time.Millisecond
	// maxListedCount is the number of relays that one violation names.
	maxListedCount = 10
)

// verdict says whether a relay must be in a result. An included relay must be exact in any case.
type verdict int

const (
	mustBeIncluded verdict = iota
	mayBeIncluded
	mustBeExcluded
)

// relayProgress holds the times of a relay's first confirmations in a round. They are zero if none was seen.
type relayProgress struct {
	enrolled, reported time.Time
}

func isConfirmedBefore(confirmed, instant time.Time) bool {
	return !confirmed.IsZero() && confirmed.Before(instant)
}

func isCrash(action workload.Action) bool { return action == workload.Kill || action.LosesState() }

// classifyFault returns what the promises imply for a relay that only the given fault selected.
func (o *oracle) classifyFault(fault firedFault, times roundTimes, progress relayProgress) verdict {
	isSource := fault.Target == workload.Source
	isInterruption := slices.Contains([]workload.Action{workload.Stop, workload.Pause, workload.Partition, workload.TearFrames}, fault.Action)
	isEnrolled := isConfirmedBefore(progress.enrolled, fault.began)
	isBackBeforeStart := fault.ended.Add(recoveryTime).Before(times.start)
	// A fault at the enrolling failpoint lands before the enrollment leaves the relay.
	isHeld := fault.Phase == workload.Enrolling && fault.Offset == nil && !fault.began.Before(times.enroll) && !isEnrolled
	switch {
	case fault.Action.IsInstant():
		return mustBeIncluded
	case isSource && (fault.Action == workload.Duplicate || fault.Action == workload.DropFrames):
		return classifyBrokenChain(fault, times)
	case fault.Action == workload.Duplicate && fault.began.Add(2*recoveryTime).Before(times.enroll):
		return mustBeIncluded // The copy has no source by the enroll window.
	case isBackBeforeStart && (isInterruption || isCrash(fault.Action) && (isSource || isHeld || fault.began.Add(signalTime).Before(times.enroll))):
		return mustBeIncluded
	case isCrash(fault.Action) && fault.began.After(times.start) && fault.began.Add(signalTime).Before(times.end) && (isSource || isEnrolled):
		return mustBeExcluded
	case !isInterruption || fault.ended.Add(recoveryTime).After(times.deadline):
		return mayBeIncluded
	case fault.began.Before(times.start) && !isEnrolled:
		return mayBeIncluded
	}
	return mustBeIncluded
}

// classifyBrokenChain is classifyFault for a fault after which a source's heartbeats do not follow its earlier ones.
func classifyBrokenChain(fault firedFault, times roundTimes) verdict {
	brokenBy := fault.began.Add(signalTime + heartbeatInterval)
	switch {
	case fault.ended.Add(recoveryTime + heartbeatInterval).Before(times.start):
		return mustBeIncluded
	case fault.began.After(times.start) && brokenBy.Before(times.end) && brokenBy.Before(fault.ended):
		return mustBeExcluded
	}
	return mayBeIncluded
}

// classifyRelay returns the verdict for a relay, given the faults that selected it or its source.
func (o *oracle) classifyRelay(faults []firedFault, times roundTimes, progress relayProgress) (result verdict) {
	var sourceGap time.Duration
	faults = slices.DeleteFunc(faults, firedFault.isLie)
	for _, fault := range faults {
		if isConfirmedBefore(progress.reported, fault.began) {
			continue
		}
		isUnreachable := fault.Action.EndsProcess() || fault.Action == workload.Pause || fault.Action == workload.Partition
		if isUnreachable && fault.began.Add(signalTime).Before(times.end) && fault.ended.After(times.closed) && fault.Target != workload.Source {
			return mustBeExcluded
		}
		if fault.Target == workload.Source && fault.Action.EndsProcess() {
			sourceGap += max(min(fault.ended.Sub(times.start), times.end.Sub(times.start))-max(fault.began.Sub(times.start), 0), 0)
		}
		if slices.ContainsFunc(faults, func(other firedFault) bool { return other.Fault != fault.Fault && fault.overlaps(other, 0) }) {
			result = max(result, mayBeIncluded)
		} else {
			result = max(result, o.classifyFault(fault, times, progress))
		}
	}
	if sourceGap > o.plan.GetSchedule().GetMaxSourceGap() {
		result = max(result, mayBeIncluded) // checkCoverage has the exact limit.
	}
	if result == mayBeIncluded && !progress.reported.IsZero() {
		return mustBeIncluded // A confirmation binds the tally, whatever the relay has been through.
	}
	return result
}

// classifyRelays returns the verdict for each relay in a round.
func (o *oracle) classifyRelays(times roundTimes, unmaskedFaults []firedFault) []verdict {
	var least verdict
	isConfirmationDurable := true
	for _, fault := range unmaskedFaults {
		// Several wrong clocks move the collectors' time, and a second tally may win with a smaller set.
		if fault.Action == workload.Skew || fault.Action == workload.Duplicate {
			least = mayBeIncluded
		}
		isConfirmationDurable = isConfirmationDurable && !fault.Action.LosesState()
	}
	progress := make([]relayProgress, len(o.plan.Relays))
	if isConfirmationDurable {
		for _, confirmation := range o.confirmations[protocol.RoundID(times.start.Unix())] {
			first := &progress[confirmation.Relay].enrolled
			if confirmation.IsReport {
				first = &progress[confirmation.Relay].reported
			}
			if !isConfirmedBefore(*first, confirmation.Time) {
				*first = confirmation.Time
			}
		}
	}
	verdicts := make([]verdict, len(progress))
	for index := range verdicts {
		verdicts[index] = max(least, o.classifyRelay(o.listOverlapping(o.plan.RelayFaults[index], times), times, progress[index]))
	}
	return verdicts
}

// checkInclusions compares the included set with the verdicts, and lists the excluded relays in summary.
func (o *oracle) checkInclusions(summary *RoundSummary, inclusions []protocol.Inclusion, verdicts []verdict) {
	var missing, unexpected []string
	for relayIndex, inclusion := range inclusions {
		name := workload.FormatRelayName(relayIndex)
		if inclusion != protocol.Included {
			summary.Excluded = append(summary.Excluded, name)
		}
		switch expected := verdicts[relayIndex]; {
		case inclusion == protocol.Blocked: // That is the decision of whoever has edited the tally's configuration.
		case expected == mustBeIncluded && inclusion != protocol.Included:
			missing = append(missing, name+": "+inclusion.String())
		case expected == mustBeExcluded && inclusion == protocol.Included:
			unexpected = append(unexpected, name)
		}
	}
	summary.ExcludedCount = len(summary.Excluded)
	summary.IncludedCount = len(inclusions) - summary.ExcludedCount
	o.addRelayViolation(summary, missing, "are excluded although no fault explains it")
	o.addRelayViolation(summary, unexpected, "are included although they cannot account for the round")
}

func (o *oracle) addRelayViolation(summary *RoundSummary, relays []string, predicate string) {
	if len(relays) > 0 {
		o.addViolation(summary, "%d relays %s: %q", len(relays), predicate, relays[:min(len(relays), maxListedCount)])
	}
}
