package tally

import (
	"fmt"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// No process of the tally can know that no other has proposed: its disk may be an old one, and a copy may be running. A pending proposal
// is therefore signed only with the consent of the relays, each of which consents to one commitment per round.
// See protocol.CountMissingConsents and journal/bugs/second-proposal-from-concurrent-tally.md.

// The time between two polls for consents is the time since the first divided by consentPollDivisor, within limits.
const (
	minConsentPollInterval = 5 * time.Millisecond
	consentPollDivisor     = 16
	// consentRequestSpacing is the least mean time between two requests of a node, whatever the numbers of rounds and siblings.
	consentRequestSpacing = 10 * time.Millisecond
)

// pendingProposal is the committed content of the proposal's register until it is signed. The tally's mutex guards it.
type pendingProposal struct {
	// encoding is that of proposal.
	encoding     []byte
	proposal     *protocol.Proposal
	commitment   protocol.Commitment
	includedBits []byte
	// firstPoll and lastPoll are the times of the requests to the nodes. polls is indexed by slot.
	firstPoll, lastPoll time.Time
	polls               []node.Retry
	// consentSet is the union of the responses. Its conflicts include the relays that have a disputed record.
	consentSet
	// isChanged is set if missingCount does not reflect consentSet yet.
	isChanged bool
	// missingCount is the number of further consents that the proposal needs. It is 0 until the relays are asked.
	missingCount int
	isApproved   bool
	// isOverdue is set once the relays have had the time to answer, and consents are still missing.
	isOverdue bool
}

func (c *collection) newPendingProposal(encoding []byte) *pendingProposal {
	p := &pendingProposal{encoding: encoding, proposal: new(protocol.Proposal), consentSet: newConsentSet(len(c.relays)), isChanged: true}
	c.env.ExitOnError(codec.Decode(encoding, p.proposal))
	p.commitment = c.round.ComputeCommitment(c.env.Key, p.proposal)
	p.includedBits = protocol.ListIncludedBits(p.proposal.Inclusions)
	for _, relayIndex := range p.proposal.Disputed {
		p.conflicts[relayIndex] = true
	}
	return p
}

// proposalApproval is the log of the proposal's register.
type proposalApproval struct {
	Disputed []int                `cbor:"disputed"`
	Consents protocol.ConsentList `cbor:"consents"`
}

// encodeApproval has no more consents than a keeper needs.
func (c *collection) encodeApproval(p *pendingProposal) []byte {
	thresholds, err := c.round.GetThresholds(c.roster.Roster)
	c.env.ExitOnError(err)
	consents := p.consents.Encode(nil, protocol.ComputeConsentQuorum(thresholds[0]))
	return codec.Encode(proposalApproval{c.listDisputed(p.proposal, p.conflicts), consents})
}

// decodeApproval also accepts that of protocol 4, which has only the disputed relays.
func decodeApproval(encoded []byte) (approval proposalApproval, _ error) {
	if codec.Decode(encoded, &approval.Disputed) == nil {
		return approval, nil
	}
	err := codec.Decode(encoded, &approval)
	return approval, err
}

// stepConsent asks for the relays' consent to the pending proposal, and has it signed once that is safe.
func (t *Tally) stepConsent(r *round, alarm *node.Alarm, timing ledger.Timing) {
	c := r.collection
	state := &r.coordinator
	if !state.pending.isApproved {
		t.pollApproval(r, alarm, timing)
	}
	// Another node may have stored its approval, and failed since.
	isDue := state.pending.isApproved || len(c.proposal.GetValue().ReadLog()) > 0
	if isDue && !t.lacksMajorityOf(c.proposal.Slots) && state.update.Begin(alarm) {
		for relayIndex, flags := range t.mergeProgress(r, timing) {
			if flags&flagConflictNotice != 0 {
				state.pending.conflicts[relayIndex] = true
			}
		}
		if set := t.findPendingSet(c.round); set != nil {
			for _, relayIndex := range set.Conflicts {
				state.pending.conflicts[relayIndex] = true
			}
		}
		t.commitProposal(r, timing)
	}
}

// pollApproval sets p.isApproved, or sends the requests that are due.
func (t *Tally) pollApproval(r *round, alarm *node.Alarm, timing ledger.Timing) {
	c := r.collection
	p := r.coordinator.pending
	// A tally that loses its disks between the consent and keeper 0's copy of the proposal can only propose the same set.
	// Once a sibling has shown the commitment here, waiting protects nothing, and only this node may reach all the others.
	if p.firstPoll.IsZero() && r.consents.announced != p.commitment {
		set := protocol.PendingSet{Descriptor: c.round.Digest, Relays: p.includedBits, Conflicts: p.proposal.Disputed}
		if !t.ledger.IsReachable(c.round.Network.Keepers[0].PublicKey) || !t.pendingSets.enqueue(r.id, set, true) {
			return
		}
	}
	if p.isChanged {
		thresholds, err := c.round.GetThresholds(c.roster.Roster)
		t.env.ExitOnError(err)
		p.isChanged = false
		p.missingCount = protocol.CountMissingConsents(thresholds[0], p.includedBits, p.consents.ListBits(p.relayCount))
	}
	p.isApproved = p.missingCount == 0
	if p.isApproved {
		return
	}
	if p.firstPoll.IsZero() {
		t.env.Logger.Info("asking the relays for their consent", "round", c.round.ID, "needed", p.missingCount)
	}
	if p.firstPoll.IsZero() || p.firstPoll.After(alarm.Now) {
		p.firstPoll = alarm.Now
	}
	if !p.isOverdue && alarm.PollElapsed(p.firstPoll, 2*timing.SyncTimeout) {
		p.isOverdue = true
		t.env.Logger.Warn("the proposal lacks the relays' consent", "round", c.round.ID, "missing", p.missingCount, "expiry", c.round.Times.GetExpiryTime())
	}
	interval := min(max(p.lastPoll.Sub(p.firstPoll)/consentPollDivisor, minConsentPollInterval), timing.SyncInterval)
	interval = max(interval, time.Duration(t.countConsentRequests())*consentRequestSpacing)
	if alarm.PollElapsed(p.lastPoll, interval) {
		p.lastPoll = alarm.Now
		alarm.ScheduleStep(alarm.Now.Add(interval))
		t.pollConsents(c, p, alarm, timing)
	}
}

// countConsentRequests returns the number of requests that this node sends when every round that awaits consents polls once.
func (t *Tally) countConsentRequests() (requestCount int) {
	for _, r := range t.rounds {
		if p := r.coordinator.pending; p != nil && p.missingCount > 0 {
			requestCount += len(t.listSiblings())
		}
	}
	return requestCount
}

func (t *Tally) pollConsents(c *collection, p *pendingProposal, alarm *node.Alarm, timing ledger.Timing) {
	siblings := t.listSiblings()
	for slot := range max(len(siblings), t.env.NodeIndex) + 1 {
		if slot == len(p.polls) {
			p.polls = append(p.polls, node.Retry{})
		}
		if slot != t.env.NodeIndex && !findSibling(siblings, slot).IsReachable || !p.polls[slot].Begin(alarm) {
			continue
		}
		request := &protocol.ConsentRequest{Round: c.round.ID, Descriptor: c.round.Digest, Commitment: p.commitment, Known: p.buildResponse(p.remoteBits[slot])}
		requestNode(t, slot, request, timing.SyncTimeout, func(response *protocol.ConsentResponse, err error) {
			var consents protocol.Consents
			if err == nil {
				consents = c.round.SelectValidConsents(c.roster.Roster, p.commitment, response.Consents)
			}
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if err == nil {
				p.merge(consents, response.Conflicts)
				p.remoteBits[slot] = response.Relays
				p.isChanged = true
			}
			p.polls[slot].End(t.env, err, timing.SyncInterval)
		})
	}
}

// checkConsents describes a proposal that awaits consents, and reports a problem if they are overdue.
func (r *round) checkConsents(progress *node.RoundProgress) []node.Problem {
	p := r.coordinator.pending
	if p == nil || p.missingCount == 0 {
		return nil
	}
	progress.Detail = fmt.Sprintf("waiting for the consent of %d more relays", p.missingCount)
	if !p.isOverdue {
		return nil
	}
	return []node.Problem{{
		Kind:        node.TooFewRelays,
		Description: fmt.Sprintf("Round %s lacks the consent of %d relays, and is lost without it at %s.", r.id, p.missingCount, r.collection.round.Times.GetExpiryTime().Format(time.RFC3339)),
		Action:      "Have the relays that have reported running, with a writable state directory and a connection to the tally. Check that only one tally runs: relays that have consented to another set give no second consent.",
	}}
}
