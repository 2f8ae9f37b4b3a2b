package tally

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A node cannot reach a relay whose connection is suspended, so it has the relay poll when a commitment or a descriptor is expected.
// Only the active coordinator knows a deadline that has moved, and it tells the others. See journal/suspended-connections.md.

// maxUnpacedSize is the size in bytes of the descriptors that leave at once, as they do in the first window of a grant.Queue.
const maxUnpacedSize = 512 << 10

// commitmentPolls is what the latest Step has found for node.PollSchedule.
type commitmentPolls struct {
	times  []time.Time
	window time.Duration
	// scheduledDeadline is that of the first round in times. descriptionTime is when the next descriptor is due. Either may be zero.
	scheduledDeadline, descriptionTime time.Time
	descriptionWindow                  time.Duration
}

// GetPollSchedule is peerserver.Options.GetPollSchedule. It does not take the tally's mutex.
func (t *Tally) GetPollSchedule() node.PollSchedule {
	schedule := t.ledger.GetPollSchedule()
	polls := t.announcer.commitmentPolls.Load()
	if polls == nil {
		return schedule
	}
	now := t.env.Now()
	schedule.CommitmentWindow = polls.window
	for _, instant := range polls.times {
		schedule.TimesToCommitment = append(schedule.TimesToCommitment, instant.Sub(now))
	}
	if !polls.scheduledDeadline.IsZero() {
		schedule.TimeToDeadline = new(polls.scheduledDeadline.Sub(now))
	}
	if !polls.descriptionTime.IsZero() {
		schedule.TimeToDescription = new(polls.descriptionTime.Sub(now))
		schedule.DescriptionWindow = polls.descriptionWindow
	}
	return schedule
}

// updateCommitmentPolls omits a commitment or a descriptor once the answer to every held status request has it.
func (t *Tally) updateCommitmentPolls() {
	a := &t.announcer
	polls := &commitmentPolls{window: a.pollWindow}
	var latest *collection
	for _, r := range t.rounds {
		if r.collection == nil {
			continue
		}
		latest = r.collection
		entry := t.ledger.Get(r.id)
		isAnnounced := r.consents.isAnnounced() && a.dueCount == 0
		if awaitsProposal := entry != nil && entry.NeedsMasks() && entry.Proposal == nil; awaitsProposal && !isAnnounced {
			polls.times = append(polls.times, t.listProposalTimes(r)...)
			polls.scheduledDeadline = cmp.Or(polls.scheduledDeadline, latest.round.GetReportDeadline())
		}
	}
	if latest != nil {
		polls.descriptionTime = latest.round.Times.GetEndTime().Add(-protocol.ComputeDescriptionLead(latest.round.Measurement.Schedule))
		// A relay that finds no grant loses a poll interval. The next descriptor has about the size of the latest.
		polls.descriptionWindow = a.pollWindow
		if size := pollSpreadSize + len(latest.round.Signed.Body); size*t.countOwnRelays(latest) > maxUnpacedSize {
			polls.descriptionWindow = max(a.pollWindow, t.computeLinkTime(size))
		}
	}
	if previous := a.commitmentPolls.Load(); previous != nil && a.dueCount > 0 {
		polls.descriptionTime = previous.descriptionTime
	}
	a.commitmentPolls.Store(polls)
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
