package tally

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// A node cannot reach a relay whose connection is suspended, so it has the relay poll when a commitment is expected. Only the
// active coordinator knows a deadline that has moved, and it tells the others. See journal/suspended-connections.md.

// commitmentPolls is what the latest Step has found for node.PollSchedule.
type commitmentPolls struct {
	times  []time.Time
	window time.Duration
}

// GetPollSchedule is peerserver.Options.GetPollSchedule. It does not take the tally's mutex.
func (t *Tally) GetPollSchedule() node.PollSchedule {
	schedule := t.ledger.GetPollSchedule()
	if polls := t.announcer.commitmentPolls.Load(); polls != nil {
		schedule.CommitmentWindow = polls.window
		for _, instant := range polls.times {
			schedule.TimesToCommitment = append(schedule.TimesToCommitment, instant.Sub(t.env.Now()))
		}
	}
	return schedule
}

// updateCommitmentPolls omits a round once the answer to every held status request has its commitment.
func (t *Tally) updateCommitmentPolls() {
	polls := &commitmentPolls{window: max(t.announcer.admission.Report, t.announcer.spread)}
	for _, r := range t.rounds {
		entry := t.ledger.Get(r.id)
		isAnnounced := r.consents.isAnnounced() && t.announcer.dueCount == 0
		awaitsProposal := entry != nil && entry.NeedsMasks() && entry.Proposal == nil
		if r.collection != nil && awaitsProposal && !isAnnounced {
			polls.times = append(polls.times, t.listProposalTimes(r)...)
		}
	}
	t.announcer.commitmentPolls.Store(polls)
}

// listProposalTimes returns the latest proposalTime of each coordinator. Without any, it returns the scheduled deadline or this node's return.
func (t *Tally) listProposalTimes(r *round) []time.Time {
	times := []time.Time{r.coordinator.proposalTime}
	for index := range r.progress.siblings {
		times = append(times, r.progress.siblings[index].proposalTime)
	}
	if times = slices.DeleteFunc(times, time.Time.IsZero); len(times) > 0 {
		return times
	}
	return []time.Time{findLatest(r.collection.round.GetReportDeadline(), t.getReturnTime())}
}

// expectProposal sets proposalTime to deadline or, if that has passed, to when the coordinator has first found so.
func (state *coordinator) expectProposal(deadline, now time.Time) {
	if deadline.After(now) || state.proposalTime.IsZero() || state.proposalTime.After(now) {
		state.proposalTime = findLatest(deadline, now)
	}
}
