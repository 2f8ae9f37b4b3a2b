package relay

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// maxEnrollmentWait is the time after which sources that wait for the keepers are a problem.
const maxEnrollmentWait = time.Minute

const unlistedReason = "the tally's roster does not list this relay"

// GetHealth returns the relay's problems and its progress in each round.
func (r *Relay) GetHealth() node.Health {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.observeClock()
	now := time.UnixMilli(r.clock.now.GetEstimate())
	r.reloadDeclaration()
	var health node.Health
	addProblem := func(kind node.ProblemKind, action, format string, arguments ...any) {
		health.Problems = append(health.Problems, node.Problem{Kind: kind, Description: fmt.Sprintf(format, arguments...), Action: action})
	}
	next := slices.IndexFunc(r.rounds, func(round *roundState) bool { return now.Before(round.Times.GetEndTime()) && !round.Phase.isSealed() })
	awaitsApproval := next < 0 && slices.ContainsFunc(r.links, func(l *link) bool {
		return l.LastError == nil && l.awaitsApproval || errors.Is(l.LastError, node.ErrKeyNotListed)
	})
	if awaitsApproval {
		health.Headline = "This relay is waiting until every collector has approved a roster that lists its public key."
	} else if next >= 0 && r.isKeyRefusedIn(r.rounds[next]) {
		// The link's problem has the action.
		health.Headline = fmt.Sprintf("Round %s will not count while %s.", r.rounds[next].ID, unlistedReason)
	} else if kind, description, action := r.assessRound(next, now); kind == "" {
		health.Headline = description + "."
	} else {
		health.Headline = fmt.Sprintf("%s; %s.", description, action)
		addProblem(kind, formatSentence(action), "%s.", description)
		// A silent source costs the following rounds too.
		if kind == node.RoundIncomplete {
			if problem := r.findStalledSource(r.rounds[next]); problem != nil {
				addProblem(node.NoSource, formatSentence(problem.Action), "%s", formatSentence(problem.Cause))
			}
		}
	}
	var roundDuration time.Duration
	for _, round := range r.rounds {
		roundDuration = round.Measurement.Schedule.RoundDuration
		health.Rounds = append(health.Rounds, r.buildRoundProgress(round, now))
		if round.Phase == enrolling && min(now.Sub(round.ID.Time()), r.env.GetUptime()) > maxEnrollmentWait {
			addProblem(node.CollectorUnreachable, "Check that the tally and a majority of the keepers are running. The round counts if they are back in time.",
				"The collectors have not stored this relay's enrollment for round %s, so its sources get no confirmation.", round.ID)
		}
	}
	for _, l := range r.links {
		if r.generations.IsIncoming(l.tally.PublicKey, now, roundDuration) {
			continue
		}
		if err := l.LastError; err != nil && (!awaitsApproval || !errors.Is(err, node.ErrKeyNotListed)) {
			addProblem(node.CollectorUnreachable, node.SuggestAction(err, "Check outbound connections to that address. Counting goes on meanwhile."),
				"The tally at %s does not answer: %v.", strings.Join(l.ListAddresses(), ", "), err)
		}
	}
	if r.descriptorError != nil {
		addProblem(node.NoDescriptor, "Install the current network file and the current release of kalcount.", "The tally's latest descriptor was refused: %v.", r.descriptorError)
	}
	if err := r.findStorageError(); err != nil {
		addProblem(node.StorageFailing, r.adviseOnStorage(), "The relay's state cannot be written: %v.", err)
	}
	return health
}

func formatSentence(text string) string { return strings.ToUpper(text[:1]) + text[1:] + "." }

// assessRound says whether the current or else the next round, which has the given index, will count. If not, it returns
// the kind of the problem and what to do.
func (r *Relay) assessRound(index int, now time.Time) (kind node.ProblemKind, description, action string) {
	if index < 0 {
		return node.NoDescriptor, "This relay is not counting, because it has no descriptor for a current round",
			"check that the tally is reachable, that every keeper is running and that this machine's clock is right"
	}
	round := r.rounds[index]
	prefix := fmt.Sprintf("Round %s will not count", round.ID)
	problem := cmp.Or(r.declaration.findProblem(), r.tracker.FindProblem(round.Coverage))
	// A reason that has advice gives it after a semicolon.
	reason, advice, _ := strings.Cut(cmp.Or(round.Exclusion, problem.String()), "; ")
	clockProblem := r.tracker.FindClockProblem(round.Coverage)
	sourceProblem := r.findStalledSource(round)
	switch {
	case round.isUnlisted:
		return node.NoDescriptor, prefix + " while " + unlistedReason, "ask the maintainers to list its public key again"
	case round.isBlocked:
		return node.RoundIncomplete, prefix + " while this relay is in the tally's blocked_relays", "ask the tally's operator why"
	case clockProblem != nil:
		return node.ClockSkew, prefix + " while " + clockProblem.Cause, clockProblem.Action
	case round.Phase.isCounting() && sourceProblem == nil && r.declaration.findProblem() == nil && r.tracker.IsAtLimit(round.Coverage):
		return node.RoundIncomplete, fmt.Sprintf("Round %s may not count, because its gaps and clock errors have reached max_source_gap (%s)",
			round.ID, round.getAllowance()), "keep the relay and its source running"
	case reason != "":
		return node.RoundIncomplete, prefix + ", because " + reason,
			cmp.Or(advice, "keep the relay and its source running") + "; the next round starts at " + round.Times.GetEndTime().Format(time.RFC3339)
	case sourceProblem != nil:
		return node.NoSource, prefix + " while " + sourceProblem.Cause, sourceProblem.Action
	case now.Before(round.ID.Time()):
		return "", fmt.Sprintf("No round is counting now; this relay will count in round %s", round.ID), ""
	case round.lacksBatch():
		return "", fmt.Sprintf("Round %s will count once a batch commits in it", round.ID), ""
	}
	return "", fmt.Sprintf("Round %s will count", round.ID), ""
}

func (r *Relay) isKeyRefusedIn(round *roundState) bool {
	return slices.ContainsFunc(r.links, func(l *link) bool {
		return l.tally.PublicKey == round.Network.Tally.PublicKey && errors.Is(l.LastError, node.ErrKeyNotListed)
	})
}

func (r *Relay) buildRoundProgress(round *roundState, now time.Time) node.RoundProgress {
	progress := node.RoundProgress{ID: round.ID.String(), State: "closing"}
	if now.Before(round.ID.Time()) {
		progress.State = "scheduled"
	} else if now.Before(round.Times.GetEndTime()) {
		progress.State = "counting"
	}
	problem := cmp.Or(r.tracker.FindProblem(round.Coverage), r.findStalledSource(round))
	switch enrollTime := round.GetEnrollTime().Add(round.enrollDelay); {
	case round.Phase.isAbandoned() && progress.State == "closing":
		progress.Detail = "given up, and the result shows whether the tally had a report: " + round.Exclusion
	case round.Phase.isAbandoned():
		progress.Detail = "excluded: " + round.Exclusion
	case round.Phase == described && now.Before(enrollTime):
		progress.Detail = "enrolls at " + enrollTime.Format(time.RFC3339)
	case round.Phase == unverified && problem != nil:
		progress.Detail = "sealed, and withheld: " + problem.String()
	case round.Phase == counting && progress.State == "closing":
		progress.Detail = "not sealed: " + cmp.Or(problem.String(), "waiting for the last frames, the sealing time or the collectors' time")
	default:
		progress.Detail = phaseDetails[round.Phase]
	}
	return progress
}

var phaseDetails = map[phase]string{
	described: "enrolls once a source is connected", enrolling: "enrolling", counting: "enrolled",
	unverified: "sealed, and waiting for the collectors' time", sealed: "reporting", reported: "report confirmed",
}
