package tally

import (
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// consentTable is what this node has heard from the relays of one collection, and from coordinators. The tally's mutex guards it.
type consentTable struct {
	// offered is the commitment that this node shows to relays. hasConsented is indexed by relay, and refers to it.
	offered      protocol.Commitment
	hasConsented []bool
	// conflicts holds the indexes of the relays that have a conflict notice at any node.
	conflicts map[int]bool
}

// mergeConsents adds what another node knows to hasConsented and conflicts. Conflicts travel with the consents, so that a proposal
// flags those of every node whose consents it counts.
func mergeConsents(hasConsented []bool, conflicts map[int]bool, known *protocol.ConsentResponse) {
	if len(known.HasConsented) != len(hasConsented) {
		return
	}
	for index := range hasConsented {
		hasConsented[index] = hasConsented[index] || known.HasConsented[index]
	}
	for _, relayIndex := range known.Conflicts {
		conflicts[relayIndex] = true
	}
}

func describeConsents(hasConsented []bool, conflicts map[int]bool) protocol.ConsentResponse {
	return protocol.ConsentResponse{HasConsented: slices.Clone(hasConsented), Conflicts: slices.Sorted(maps.Keys(conflicts))}
}

// recordConsent takes a held round of a status request. Relays repeat their consent in each. The caller holds the mutex.
func (t *Tally) recordConsent(peer identity.PublicKey, held protocol.HeldRound) {
	r := t.findRound(held.Round)
	if held.Consent == (protocol.Commitment{}) || r == nil || r.collection == nil || held.Consent != r.consents.offered {
		return
	}
	if relayIndex, isListed := r.collection.roster.Indexes[peer]; isListed {
		r.consents.hasConsented[relayIndex] = true
	}
}

func (t *Tally) answerConsent(c *collection, request *protocol.ConsentRequest) protocol.Message {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.findRound(c.round.ID)
	if r == nil || r.collection != c {
		return protocol.Refuse(protocol.Unavailable, "node %d has stopped collecting for descriptor %s", t.env.NodeIndex, c.round.Digest)
	}
	return new(t.updateConsentTable(r, request.Commitment, &request.Known))
}

// updateConsentTable shows commitment to the relays, adds known, and returns the table's content. The caller holds the mutex.
func (t *Tally) updateConsentTable(r *round, commitment protocol.Commitment, known *protocol.ConsentResponse) protocol.ConsentResponse {
	c, table := r.collection, &r.consents
	if table.offered != commitment || table.conflicts == nil {
		*table = consentTable{commitment, make([]bool, len(c.relays)), map[int]bool{}}
		c.newsCount.Add(1)
		t.env.Wake()
	}
	mergeConsents(table.hasConsented, table.conflicts, known)
	for _, relayIndex := range c.listConflictNotices() {
		table.conflicts[relayIndex] = true
	}
	return describeConsents(table.hasConsented, table.conflicts)
}

// pushConsents takes the commitment of a sibling that cannot dial this node, and sends it the consents that it cannot read.
// The caller holds the mutex.
func (t *Tally) pushConsents(r *round, slot int, sibling *protocol.ProgressResponse, timeout time.Duration) {
	commitment, offered := sibling.Commitment, r.consents.offered
	if commitment == (protocol.Commitment{}) || sibling.ReachableSlots>>t.env.NodeIndex&1 != 0 || offered != commitment && offered != (protocol.Commitment{}) {
		return
	}
	known := t.updateConsentTable(r, commitment, new(protocol.ConsentResponse))
	request := &protocol.ConsentRequest{Round: r.id, Descriptor: r.collection.round.Digest, Commitment: commitment, Known: known}
	requestNode(t, slot, request, timeout, func(*protocol.ConsentResponse, error) {})
}

func (t *Tally) getOfferedCommitment(c *collection) protocol.Commitment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r := t.findRound(c.round.ID); r != nil && r.collection == c {
		return r.consents.offered
	}
	return protocol.Commitment{}
}

// isBypassed reports whether a round awaits its proposal, and a majority of its nodes may work without this one. They
// cannot read the consents of the relays that poll here. Only all nodes of a keeper can tell that those nodes are down.
// The caller holds the mutex.
func (t *Tally) isBypassed(now time.Time) bool {
	return slices.ContainsFunc(t.rounds, func(r *round) bool {
		c, entry := r.collection, t.ledger.Get(r.id)
		if c == nil || entry == nil || !entry.NeedsMasks() || entry.Proposal != nil || now.Before(c.round.GetReportDeadline()) || t.env.NodeIndex >= c.round.TallyNodeCount {
			return false
		}
		slots := listCoordinatorSlots(c.round.TallyNodeCount)
		if !t.isCutOffFrom(slots) && !r.progress.siblings[t.env.NodeIndex].silence.isSilent {
			return false
		}
		reachedSlots, isComplete := t.ledger.GetReachedTallySlots(c.round.Network)
		others := slices.DeleteFunc(slices.Clone(slots), func(slot int) bool { return slot == t.env.NodeIndex || isComplete && reachedSlots>>slot&1 == 0 })
		return len(others) >= node.ComputeMajority(len(slots))
	})
}
