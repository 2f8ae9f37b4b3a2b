package coverage

import (
	"fmt"
	"strings"
	"time"
)

// Problem says why a round does not count, and what the operator can do. Neither text depends on an event.
type Problem struct {
	Cause  string `cbor:"cause"`
	Action string `cbor:"action"`
}

// String returns the cause and the action, separated by a semicolon, or "" for nil.
func (p *Problem) String() string {
	if p == nil {
		return ""
	}
	return p.Cause + "; " + p.Action
}

// NewProblem returns a problem whose cause is formatted from format and arguments.
func NewProblem(action, format string, arguments ...any) *Problem {
	return &Problem{Cause: fmt.Sprintf(format, arguments...), Action: action}
}

const (
	// clockAction leaves open whose clock is wrong, because a reading shows only the difference.
	clockAction = "synchronize the clock, for example with NTP, or tell the collectors' operators if it has been right"
	// DeclarationAction is the remedy for a daemon that the configuration lacks.
	DeclarationAction = "declare each daemon in `sources` of config.toml and run `kalcount reset-sources --config FILE`"
)

var (
	lateStartProblem = NewProblem("keep the relay running, and stop it only cleanly",
		"the relay has started without a recent checkpoint, and no reading of the collectors' time shows that to precede the round")
	missingBootReadingProblem = NewProblem("check that the tally is reachable",
		"the relay has had no reading of the collectors' time since this machine's boot")
	endedRoundProblem       = NewProblem("try again", "it has ended by an earlier reading of the collectors' time")
	unconfirmedStartProblem = NewProblem("try again", "the readings of the collectors' time do not yet show the round's start")
	bootLimitProblem        = NewProblem("reboot less often", "the machine has had %d boots or more in the round", maxBootCount)
	missingReadingProblem   = NewProblem("check that the tally is reachable",
		"the relay had no reading of the collectors' time before the round")
	slowBootClockProblem = NewProblem(clockAction,
		"at the round's start or end this machine's clock was behind, or the machine was paused, before the boot's first reading")
	refutedCutProblem = NewProblem(clockAction,
		"a later reading of the collectors' time shows that this machine's clock has misplaced the round's start or end by over 1s")
	uncheckedCutProblem = NewProblem(clockAction,
		"this machine's clock was wrong, and has jumped twice, or once before a reboot, between the last reading and the round's start or end")
	unverifiedRebootProblem = NewProblem("reboot while the tally is reachable, and stop the relay before its proxy and the network",
		"the relay has had no answer of the tally just before this machine's reboot, so a revert to a snapshot could pass for the downtime")
	possibleRevertProblem = NewProblem("before a snapshot or a suspension, stop the daemon, and then the relay while the tally is reachable",
		"this machine was stalled, suspended or reverted to a snapshot for more than %s at a time", convertDuration(maxStall))
)

// FormatSource returns the NAME of a source's NAME@KEY for a message.
func FormatSource(source string) string {
	name, _, _ := strings.Cut(source, "@")
	return fmt.Sprintf("source %.32q", name)
}

// FormatDate returns a heartbeat's date, to the second.
func FormatDate(date int64) string { return time.UnixMilli(date).UTC().Format(time.RFC3339) }

func convertDuration(milliseconds int64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func (s Schedule) formatAllowance() string {
	return fmt.Sprintf("max_source_gap (%s)", convertDuration(s.Allowance))
}

// newBreakProblem says why h, which the cursor has not passed, does not follow it.
func newBreakProblem(cursor, h Heartbeat) *Problem {
	const logAction = "look for the loss in the daemon's own log, and rotate an event log with `create`, not `copytruncate`"
	source, date := FormatSource(h.Source), FormatDate(cursor.Date)
	switch {
	case !cursor.exists():
		return NewProblem("keep its daemon running: a source's first run, a crash or a loss costs only that round",
			"the stream of %s does not continue from before the round's start", source)
	case h.Run == cursor.Run:
		return NewProblem(logAction, "events of %s after %s are missing or damaged, or the relay's disk was reverted", source, date)
	case !cursor.IsLast:
		return NewProblem("stop its daemon cleanly before the next one starts, and declare each further daemon in `sources` of config.toml",
			"a run of %s has no clean exit after %s, so its daemon has crashed, lost events or overlapped another", source, date)
	}
	return NewProblem("give every run of its daemon this relay's socket or the followed log, and keep the socket's directory on a disk",
		"the run of %s that followed its exit at %s is missing, or its run file was replaced", source, date)
}

func newSecondRunProblem(source string) *Problem {
	return NewProblem("stop a daemon before its successor starts, or "+DeclarationAction,
		"%s has had a run outside its chain of runs, as that of a second daemon is", FormatSource(source))
}

func newUnknownSourceProblem(h Heartbeat) *Problem {
	if h.Source == "" {
		return NewProblem(DeclarationAction+", and let the daemon write to the .sources directory beside the event socket",
			"a daemon has run without a run file")
	}
	return NewProblem(DeclarationAction+", and follow only this relay's logs",
		"a stream names the source %.64q, which is undeclared or another relay's", h.Source)
}

func newRunLimitProblem(h Heartbeat) *Problem {
	return NewProblem("send the events of short jobs as batches", "%s has reached the limit of %d runs", FormatSource(h.Source), maxRunCount)
}

func newForeignUptimeProblem(h Heartbeat) *Problem {
	return NewProblem("run the relay in every boot and in the daemon's container, and let both read the boot ID",
		"%s states a boot ID or an uptime that the relay has not had", FormatSource(h.Source))
}

func newUndatedBoundaryProblem(h Heartbeat, boundary string) *Problem {
	return NewProblem("give `kalcount send` enough CPU time, or let the daemon write heartbeats itself",
		"%s cannot date its events, and has passed %s over 0.5 s late", FormatSource(h.Source), boundary)
}

func newEarlyCutProblem(round *Round) *Problem {
	return NewProblem(clockAction, "at the round's start or end this machine's clock was ahead, or the machine had been off or suspended, "+
		"by more than %s", round.formatAllowance())
}

func newMissingCutProblem(source string) *Problem {
	return NewProblem(clockAction, "%s has run in the round, and its clock has not passed the round's start", FormatSource(source))
}

func newLateCutProblem(round *Round) *Problem {
	return NewProblem(clockAction, "at the round's start or end this machine's clock was behind by more than %s", round.formatAllowance())
}

func newExcessProblem(round *Round, source string, e timeError) *Problem {
	e.uncovered, e.misplaced = e.uncovered+e.stalled, e.misplaced-e.stalled
	if e.misplaced <= maxReadingError || e.uncovered-e.misplaced > round.Allowance {
		return NewProblem("keep its daemon running, the machine awake and its clock right",
			"%s has not covered %s of the round, which exceeds %s",
			FormatSource(source), convertDuration(e.uncovered+e.misplaced), round.formatAllowance())
	}
	return NewProblem(clockAction, "this machine's clock differed from the collectors' time, or the machine was off or suspended, "+
		"by up to %s, which with the %s that %s has not covered exceeds %s",
		convertDuration(e.misplaced), convertDuration(e.uncovered), FormatSource(source), round.formatAllowance())
}

func newSlowReadingsProblem(round *Round) *Problem {
	return NewProblem("reduce the load on this machine and its link, or tell the tally's operator if both are idle",
		"the tally's answers have taken too long to place the round's start and end within %s", round.formatAllowance())
}

func newStoppedUptimeProblem(round *Round) *Problem {
	return NewProblem("keep the machine running", "this machine was stalled, off, suspended or reverted for more than %s", round.formatAllowance())
}

func newTimeReversalProblem(round *Round) *Problem {
	return NewProblem("tell the collectors' operators", "the collectors' time has gone back in the round by more than %s", round.formatAllowance())
}

func newClockOffsetProblem(round *Round) *Problem {
	return NewProblem(clockAction, "this machine's clock differs from the collectors' time by more than %s", round.formatAllowance())
}
