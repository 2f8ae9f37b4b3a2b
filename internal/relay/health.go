package relay

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// GetHealth returns the relay's problems and its progress in each round.
func (r *Relay) GetHealth() node.Health {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.env.Now()
	var health node.Health
	health.Headline, health.Problems = r.assessCurrentRound(now)
	for _, round := range r.rounds {
		health.Rounds = append(health.Rounds, r.describeRound(round, now))
		waitFrom := slices.MaxFunc([]time.Time{r.startedAt, round.ID.Time()}, time.Time.Compare)
		if round.needsStoredEnrollment && round.isCounting() && now.Sub(waitFrom) > maxStartDelay {
			health.Problems = append(health.Problems, node.Problem{
				Kind:        node.CollectorUnreachable,
				Description: fmt.Sprintf("The collectors have not stored this relay's enrollment for round %s, so its sources keep their events.", round.ID),
				Action:      "Check that the tally and a majority of the keepers are running. The round is lost once a source's buffer is full or too old.",
			})
		}
	}
	for _, l := range r.links {
		if err := l.retry.LastError; err != nil {
			health.Problems = append(health.Problems, node.Problem{
				Kind:        node.CollectorUnreachable,
				Description: fmt.Sprintf("The tally at %s does not answer: %v.", l.Address, err),
				Action:      "Check outbound connections to that address, and that the approved roster lists this relay's public key. Counting goes on meanwhile.",
			})
		}
	}
	if r.descriptorError != nil {
		health.Problems = append(health.Problems, node.Problem{
			Kind:        node.NoDescriptor,
			Description: fmt.Sprintf("The tally's latest descriptor was refused: %v.", r.descriptorError),
			Action:      "Install the current network file and the current release of kalcount.",
		})
	}
	if r.storageError != nil {
		health.Problems = append(health.Problems, node.Problem{
			Kind:        node.StorageFailing,
			Description: fmt.Sprintf("The state directory cannot be written: %v.", r.storageError),
			Action:      "Free space or repair the disk. Until then, a restart costs the round.",
		})
	}
	return health
}

// assessCurrentRound says in one sentence whether the current round will count and, if not, why and what to do.
func (r *Relay) assessCurrentRound(now time.Time) (string, []node.Problem) {
	explain := func(kind node.ProblemKind, description, action string) (string, []node.Problem) {
		return fmt.Sprintf("%s; %s.", description, action), []node.Problem{{Kind: kind, Description: description + ".", Action: strings.ToUpper(action[:1]) + action[1:] + "."}}
	}
	round := r.findRound(now.Unix())
	if round == nil {
		if count := len(r.rounds); count > 0 && now.Before(r.rounds[count-1].ID.Time()) {
			_, through := r.explainUncounted(new(sourceState), now.Unix())
			round = r.findRound(through + 1)
			if r.explainWait(round) == "" {
				return fmt.Sprintf("No round is counting now; this relay will count in round %s.", round.ID), nil
			}
		} else {
			return explain(node.NoDescriptor, "This relay is not counting, because it has no descriptor for a current round",
				"check that the tally is reachable, that every keeper is running and that the approved roster lists this relay's public key")
		}
	}
	switch reason := r.explainWait(round); {
	case round.exclusion != "":
		return explain(node.RoundIncomplete, fmt.Sprintf("Round %s will not count, because %s", round.ID, round.exclusion),
			"keep the relay and its source running, and it takes part from "+round.Times.EndTime().Format(time.RFC3339))
	case reason == noSourceReason:
		return explain(node.NoSource, fmt.Sprintf("Round %s will not count while %s", round.ID, reason), "point the relay daemon at the event socket")
	case reason != "":
		return explain(node.RoundIncomplete, fmt.Sprintf("Round %s will not count while %s", round.ID, reason),
			"if that source was killed, start it again so that the next round counts, and stop it cleanly in future")
	case len(r.sessions) == 0 && now.Sub(r.lastSourceAt) > round.Measurement.Schedule.RoundDuration:
		return explain(node.NoSource, fmt.Sprintf("Round %s will count with no events, because no source has been connected since %s", round.ID, formatTick(r.lastSourceAt.Unix())),
			"point the relay daemon at the event socket, or stop this relay")
	}
	return fmt.Sprintf("Round %s will count.", round.ID), nil
}

func (r *Relay) describeRound(round *roundState, now time.Time) node.RoundProgress {
	progress := node.RoundProgress{ID: round.ID.String(), State: "closing"}
	if now.Before(round.ID.Time()) {
		progress.State = "scheduled"
	} else if now.Before(round.Times.EndTime()) {
		progress.State = "counting"
	}
	switch s := round.submission; {
	case round.exclusion != "" && round.mayBeIncluded:
		progress.Detail = "the tally may have a report, and the result shows whether it is included: " + round.exclusion
	case round.exclusion != "":
		progress.Detail = "excluded: " + round.exclusion
	case s == nil:
		progress.Detail = "enrolls at " + round.EnrollTime().Add(round.enrollDelay).Format(time.RFC3339)
	case s.reportedTo != 0:
		progress.Detail = "report confirmed"
	case s.enrolledAt == 0:
		progress.Detail = "enrolling"
	case round.report != nil:
		progress.Detail = "reporting"
	case progress.State == "closing":
		progress.Detail = "not sealed: " + cmp.Or(r.explainWait(round), "waiting for late sources, the tally's time or the sealing time")
	default:
		progress.Detail = "enrolled"
	}
	return progress
}
