package tally

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// No disk can show that the tally has not proposed before, because it may be an old one. A draft is therefore signed only
//
//   - with the consent of a quorum of its relays, each of which consents to one commitment per round, or
//   - by processes that have run since before the round's end and have seen no other commitment. They need only the consent
//     of a set that meets the thresholds, which every quorum intersects, and from the last voting time on none.
//
// See journal/bugs/second-proposal-after-tally-amnesia.md.

// The time between two polls for consents is the time since the first divided by consentPollDivisor, within limits.
const (
	minConsentPollInterval = 20 * time.Millisecond
	consentPollDivisor     = 4
)

// pendingProposal is the committed content of the proposal's register until it is signed. The tally's mutex guards it.
type pendingProposal struct {
	// draft is the encoding of proposal.
	draft      []byte
	proposal   *protocol.Proposal
	commitment protocol.Commitment
	// conflicts holds the indexes of the relays that have a disputed record, or a conflict notice at any node.
	conflicts map[int]bool
	// firstPoll and lastPoll are the times of the requests to the nodes. polls is indexed by slot.
	firstPoll, lastPoll time.Time
	polls               []consentPoll
	// levels is the maximum over the responses. isChanged is set if one has arrived since the latest evaluation.
	levels    []consentLevel
	isChanged bool
	// missingCount is the number of further consents that the proposal needs, and needsConsent is set if it cannot do without.
	missingCount int
	needsConsent bool
	isApproved   bool
}

type consentPoll struct {
	retry node.Retry
	// runStart is that of the latest answer, or zero.
	runStart    time.Time
	isContested bool
}

func (c *collection) newPendingProposal(draft []byte) *pendingProposal {
	p := &pendingProposal{draft: draft, proposal: new(protocol.Proposal), conflicts: map[int]bool{}, levels: make([]consentLevel, len(c.relays))}
	c.env.ExitOnError(codec.Decode(draft, p.proposal))
	p.commitment = c.round.ComputeCommitment(c.env.Key, p.proposal)
	for _, relayIndex := range p.proposal.Disputed {
		p.conflicts[relayIndex] = true
	}
	return p
}

// stepConsent asks for the relays' consent to the pending proposal, and has it signed once that is safe.
func (t *Tally) stepConsent(r *round, alarm *node.Alarm, timing ledger.Timing) {
	c, state := r.collection, &r.coordinator
	if !state.pending.isApproved {
		t.pollApproval(r, alarm, timing)
	}
	// Another node may have stored its approval, and failed since.
	isDue := state.pending.isApproved || len(c.proposal.GetValue().ReadLog()) > 0
	if isDue && !t.isCutOffFrom(c.proposal.Slots) && state.update.Begin(alarm) {
		for relayIndex, flags := range t.mergeProgress(r, timing) {
			if flags&flagConflictNotice != 0 {
				state.pending.conflicts[relayIndex] = true
			}
		}
		t.approveProposal(r, timing)
	}
}

// pollApproval sets p.isApproved, or sends the requests that are due.
func (t *Tally) pollApproval(r *round, alarm *node.Alarm, timing ledger.Timing) {
	c, p := r.collection, r.coordinator.pending
	// A tally that loses its disks between the consent and keeper 0's copy of the proposal can only propose the same set.
	if p.firstPoll.IsZero() && !t.ledger.GetPeerStatus(c.round.Network.Keepers[0].PublicKey).IsReachable {
		return
	}
	if p.isChanged {
		p.isChanged, p.needsConsent = false, !p.hasMajoritySince(c.round, c.round.Times.GetEndTime()) || slices.ContainsFunc(p.polls, func(poll consentPoll) bool { return poll.isContested })
		p.missingCount = c.countMissingConsents(p)
	}
	if p.hasMajoritySince(c.round, time.Time{}) && (p.missingCount == 0 || !p.needsConsent && t.pollLastVotingTime(r, alarm)) {
		if p.isApproved = true; p.missingCount > 0 {
			t.env.Logger.Warn("proposing without the relays' consent", "round", c.round.ID, "missing", p.missingCount)
		}
		return
	}
	if p.firstPoll.IsZero() || p.firstPoll.After(alarm.Now) {
		p.firstPoll = alarm.Now
	}
	interval := min(max(p.lastPoll.Sub(p.firstPoll)/consentPollDivisor, minConsentPollInterval), timing.SyncInterval)
	if alarm.PollElapsed(p.lastPoll, interval) {
		p.lastPoll = alarm.Now
		alarm.ScheduleStep(alarm.Now.Add(interval))
		t.pollConsents(c, p, alarm, timing)
	}
}

func (t *Tally) pollConsents(c *collection, p *pendingProposal, alarm *node.Alarm, timing ledger.Timing) {
	request, siblings := &protocol.ConsentRequest{Round: c.round.ID, Descriptor: c.round.Digest, Commitment: p.commitment}, t.listSiblings()
	for slot := range max(len(siblings), t.env.NodeIndex) + 1 {
		if slot == len(p.polls) {
			p.polls = append(p.polls, consentPoll{})
		}
		if slot != t.env.NodeIndex && !findSibling(siblings, slot).IsReachable || !p.polls[slot].retry.Begin(alarm) {
			continue
		}
		requestNode(t, slot, request, timing.SyncTimeout, func(response *protocol.ConsentResponse, err error) {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			poll := &p.polls[slot]
			if err == nil && len(response.Levels) == len(p.levels) {
				for index, level := range response.Levels {
					p.levels[index] = max(p.levels[index], level)
				}
				for _, relayIndex := range response.Conflicts {
					p.conflicts[relayIndex] = true
				}
				poll.runStart = time.UnixMilli(response.RunStart)
				poll.isContested, p.isChanged = poll.isContested || response.IsContested, true
			}
			poll.retry.End(t.env, err, timing.SyncInterval)
		})
	}
}

// hasMajoritySince reports whether a majority of the coordinators know of p. Unless limit is zero, they must have run since
// before it and know of no other commitment. Every signed proposal is known to a majority, so none differs from p since then.
func (p *pendingProposal) hasMajoritySince(described *protocol.Round, limit time.Time) bool {
	coordinatorCount, count := protocol.CountReplicas(described.TallyNodeCount), 0
	for _, poll := range p.polls[:min(coordinatorCount, len(p.polls))] {
		if !poll.runStart.IsZero() && (limit.IsZero() || poll.runStart.Before(limit) && !poll.isContested) {
			count++
		}
	}
	return count >= node.ComputeMajority(coordinatorCount)
}

// countMissingConsents returns 0 if p has the consents that it needs. It counts a late consent only if no earlier run can
// have proposed without consent.
func (c *collection) countMissingConsents(p *pendingProposal) int {
	minLevel, includedCount, consentCount := timelyConsent, 0, 0
	if p.hasMajoritySince(c.round, c.round.GetConsentCutoff()) {
		minLevel = lateConsent
	}
	consenting := make([]protocol.Inclusion, len(p.levels))
	for index, inclusion := range p.proposal.Inclusions {
		if inclusion == protocol.Included {
			if includedCount++; p.levels[index] >= minLevel {
				consentCount, consenting[index] = consentCount+1, protocol.Included
			}
		}
	}
	if !p.needsConsent && c.round.CheckInclusions(c.roster.Roster, consenting) == nil {
		return 0
	}
	thresholds, err := c.round.GetThresholds(c.roster.Roster)
	c.env.ExitOnError(err)
	return max(protocol.CountRequiredConsents(thresholds[0], includedCount)-consentCount, 0)
}

// checkConsents describes a proposal that awaits consents, and reports a problem if it is overdue and cannot do without.
func (t *Tally) checkConsents(r *round, progress *node.RoundProgress, timing ledger.Timing) []node.Problem {
	p := r.coordinator.pending
	if p == nil || p.isApproved || p.missingCount == 0 {
		return nil
	}
	progress.Detail = fmt.Sprintf("waiting for the consent of up to %d more relays", p.missingCount)
	if !p.needsConsent {
		progress.Detail += ", at most until " + r.collection.round.GetLastVotingTime().Format(time.RFC3339)
	}
	if !p.needsConsent || t.env.Now().Sub(p.firstPoll) < 2*timing.SyncTimeout {
		return nil
	}
	return []node.Problem{{
		Kind:        node.TooFewRelays,
		Description: fmt.Sprintf("Round %s lacks the consent of %d relays, which it needs because the tally has restarted since the round's end or has run twice.", r.id, p.missingCount),
		Action:      "Check that the relays that have reported can reach the tally, and that only one tally runs. The round is lost if they have consented to another set.",
	}}
}
