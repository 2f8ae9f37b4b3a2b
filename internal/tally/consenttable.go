package tally

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// consentLevel is 0 for a relay that has not consented.
type consentLevel = byte

const (
	lateConsent consentLevel = iota + 1
	timelyConsent
)

// consentTable is what this node has heard from the relays of one collection. The tally's mutex guards it.
type consentTable struct {
	// offered is the commitment that this node shows to relays. levels is indexed by relay, and refers to it.
	offered protocol.Commitment
	levels  []consentLevel
	// firstSeen is the first commitment of which this run has learned, and isContested is set if there has been another.
	firstSeen   protocol.Commitment
	isContested bool
}

func (c *consentTable) recordCommitment(commitment protocol.Commitment) {
	if c.firstSeen == (protocol.Commitment{}) {
		c.firstSeen = commitment
	}
	c.isContested = c.isContested || commitment != c.firstSeen
}

// recordConsent takes a held round of a status request. Relays repeat their consent in each. The caller holds the mutex.
func (t *Tally) recordConsent(peer identity.PublicKey, held protocol.HeldRound) {
	r, commitment := t.findRound(held.Round), held.Consent.Commitment
	if commitment == (protocol.Commitment{}) || r == nil || r.collection == nil {
		return
	}
	switch relayIndex, isListed := r.collection.roster.Indexes[peer]; {
	case !isListed:
	case commitment != r.consents.offered:
		if r.collection.round.IsAuthenticCommitment(t.env.Key, commitment) {
			r.consents.recordCommitment(commitment)
		}
	case held.Consent.IsTimely:
		r.consents.levels[relayIndex] = timelyConsent
	default:
		r.consents.levels[relayIndex] = max(r.consents.levels[relayIndex], lateConsent)
	}
}

func (t *Tally) answerConsent(c *collection, request *protocol.ConsentRequest) protocol.Message {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.findRound(c.round.ID)
	if r == nil || r.collection != c {
		return protocol.Refuse(protocol.Unavailable, "node %d has stopped collecting for descriptor %s", t.env.NodeIndex, c.round.Digest)
	}
	table := &r.consents
	if table.recordCommitment(request.Commitment); table.offered != request.Commitment {
		table.offered, table.levels = request.Commitment, make([]consentLevel, len(c.relays))
		c.newsCount.Add(1)
		t.env.Wake()
	}
	return &protocol.ConsentResponse{Levels: slices.Clone(table.levels), RunStart: t.findLatestRunStart(r).UnixMilli(), IsContested: table.isContested, Conflicts: c.listConflictNotices()}
}

// isBypassed reports whether a round awaits its proposal, and a majority of its nodes that the keepers reach work without
// this one. They cannot read the consents of the relays that poll here. The caller holds the mutex.
func (t *Tally) isBypassed(now time.Time) bool {
	return slices.ContainsFunc(t.rounds, func(r *round) bool {
		c, entry := r.collection, t.ledger.Get(r.id)
		if c == nil || entry == nil || !entry.NeedsMasks() || entry.Proposal != nil || now.Before(c.round.GetReportDeadline()) || t.env.NodeIndex >= c.round.TallyNodeCount {
			return false
		}
		slots := listCoordinatorSlots(c.round.TallyNodeCount)
		var reachedSlots uint32
		for _, keeper := range c.round.Network.Keepers {
			reachedSlots |= t.ledger.GetPeerStatus(keeper.PublicKey).Keeper.ReachableTallySlots
		}
		others := slices.DeleteFunc(slices.Clone(slots), func(slot int) bool { return slot == t.env.NodeIndex || reachedSlots>>slot&1 == 0 })
		return len(others) >= node.ComputeMajority(len(slots)) && (t.isCutOffFrom(slots) || r.progress.siblings[t.env.NodeIndex].silence.isSilent)
	})
}
