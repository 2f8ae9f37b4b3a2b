package relay

import (
	"fmt"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// GetHealth returns the relay's account of itself.
func (r *Relay) GetHealth() node.Health {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.env.Now()
	var health node.Health
	health.Headline, health.Problems = r.assessCurrentRound(now)
	for _, held := range r.rounds {
		health.Rounds = append(health.Rounds, r.describeRound(held, now))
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
	held := r.findRound(now.Unix())
	if held == nil {
		if count := len(r.rounds); count > 0 && now.Before(r.rounds[count-1].ID.Time()) {
			_, through := r.explainUncounted(new(source), now.Unix())
			if held = r.findRound(through + 1); r.explainWait(held) == "" {
				return fmt.Sprintf("No round is counting now; this relay will count in round %s.", held.ID), nil
			}
		} else {
			return explain(node.NoDescriptor, "This relay is not counting, because it has no descriptor for a current round",
				"check that the tally is reachable and that the approved roster lists this relay's public key")
		}
	}
	switch reason := r.explainWait(held); {
	case held.exclusion != "":
		return explain(node.RoundIncomplete, fmt.Sprintf("Round %s will not count, because %s", held.ID, held.exclusion),
			"keep the relay and its source running, and it takes part from "+held.Times.EndTime().Format(time.RFC3339))
	case reason == noSourceReason:
		return explain(node.NoSource, fmt.Sprintf("Round %s will not count while %s", held.ID, reason), "point the relay daemon at the event socket")
	case reason != "":
		return explain(node.RoundIncomplete, fmt.Sprintf("Round %s will not count while %s", held.ID, reason),
			"if that source was killed, start it again so that the next round counts, and stop it cleanly in future")
	}
	return fmt.Sprintf("Round %s will count.", held.ID), nil
}

func (r *Relay) describeRound(held *round, now time.Time) node.RoundProgress {
	progress := node.RoundProgress{ID: held.ID.String(), State: "closing"}
	if now.Before(held.ID.Time()) {
		progress.State = "scheduled"
	} else if now.Before(held.Times.EndTime()) {
		progress.State = "counting"
	}
	switch s := held.submission; {
	case held.exclusion != "":
		progress.Detail = "excluded: " + held.exclusion
	case s == nil:
		progress.Detail = "enrolls at " + held.EnrollTime().Format(time.RFC3339)
	case s.reportedTo != 0:
		progress.Detail = "report confirmed"
	case s.enrolledAt == 0:
		progress.Detail = "enrolling"
	case held.report != nil:
		progress.Detail = "reporting"
	case progress.State == "closing":
		progress.Detail = "not sealed: " + r.explainWait(held)
	default:
		progress.Detail = "enrolled"
	}
	return progress
}
