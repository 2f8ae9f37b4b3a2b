package tally

import (
	"maps"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// consentSet is what a node knows of the relays' answers to one commitment. Conflicts travel with the consents, so that a proposal
// flags those of every node whose consents it counts.
type consentSet struct {
	relayCount int
	// consents is verified only in a pendingProposal.
	consents protocol.Consents
	// remoteBits holds by slot the protocol.ConsentResponse.Relays of that node's latest response.
	remoteBits map[int][]byte
	// conflicts holds the indexes of the relays that have a conflict notice at any node.
	conflicts map[int]bool
}

func newConsentSet(relayCount int) consentSet {
	return consentSet{relayCount, protocol.Consents{}, map[int][]byte{}, map[int]bool{}}
}

// merge adds what another node knows.
func (s *consentSet) merge(consents protocol.Consents, conflicts []int) {
	for relayIndex, signature := range consents {
		if _, isKnown := s.consents[relayIndex]; !isKnown {
			s.consents[relayIndex] = signature
		}
	}
	for _, relayIndex := range conflicts {
		s.conflicts[relayIndex] = true
	}
}

// buildResponse omits the signatures of receiverBits, which the receiver has.
func (s *consentSet) buildResponse(receiverBits []byte) protocol.ConsentResponse {
	return protocol.ConsentResponse{
		Relays: s.consents.ListBits(s.relayCount), Consents: s.consents.Encode(receiverBits, s.relayCount), Conflicts: slices.Sorted(maps.Keys(s.conflicts)),
	}
}

// consentTable is what this node has heard from the relays of one collection, and from coordinators. The tally's mutex guards it.
type consentTable struct {
	// announced is the commitment that this node shows to relays.
	announced protocol.Commitment
	consentSet
}

func (table *consentTable) isAnnounced() bool { return table.announced != (protocol.Commitment{}) }

// recordConsent takes a held round of a status request. Relays repeat their consent in each. The caller holds the mutex.
func (t *Tally) recordConsent(peer identity.PublicKey, held protocol.HeldRound) {
	r := t.findRound(held.Round)
	if held.Consent == (protocol.Commitment{}) || r == nil || r.collection == nil || held.Consent != r.consents.announced {
		return
	}
	if relayIndex, isListed := r.collection.roster.Indexes[peer]; isListed {
		r.consents.consents[relayIndex] = held.ConsentSignature
	}
}

func (t *Tally) answerConsent(c *collection, request *protocol.ConsentRequest) protocol.Message {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.findRound(c.round.ID)
	if r == nil || r.collection != c {
		return protocol.Refuse(protocol.Unavailable, "node %d has stopped collecting for descriptor %s", t.env.NodeIndex, c.round.Digest)
	}
	t.updateConsentTable(r, request.Commitment, &request.Known)
	return new(r.consents.buildResponse(request.Known.Relays))
}

// updateConsentTable shows commitment to the relays, and adds known. The caller holds the mutex.
func (t *Tally) updateConsentTable(r *round, commitment protocol.Commitment, known *protocol.ConsentResponse) {
	c := r.collection
	table := &r.consents
	if table.announced != commitment || table.conflicts == nil {
		*table = consentTable{commitment, newConsentSet(len(c.relays))}
		c.newsCount.Add(1)
		t.env.Wake()
	}
	table.merge(known.Consents.Decode(table.relayCount), known.Conflicts)
	for _, relayIndex := range c.listConflictNotices() {
		table.conflicts[relayIndex] = true
	}
}

// pushConsents takes the commitment of a sibling that cannot dial this node, and sends it the consents that it cannot read.
// The caller holds the mutex.
func (t *Tally) pushConsents(r *round, slot int, sibling *protocol.ProgressResponse, timeout time.Duration) {
	commitment, announced := sibling.Commitment, r.consents.announced
	if commitment == (protocol.Commitment{}) || sibling.ReachableSlots>>t.env.NodeIndex&1 != 0 || announced != commitment && announced != (protocol.Commitment{}) {
		return
	}
	t.updateConsentTable(r, commitment, new(protocol.ConsentResponse))
	remoteBits := r.consents.remoteBits
	request := &protocol.ConsentRequest{Round: r.id, Descriptor: r.collection.round.Digest, Commitment: commitment, Known: r.consents.buildResponse(remoteBits[slot])}
	requestNode(t, slot, request, timeout, func(response *protocol.ConsentResponse, err error) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if err == nil {
			remoteBits[slot] = response.Relays
		}
	})
}

func (t *Tally) addProposalProgress(c *collection, response *protocol.ProgressResponse) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r := t.findRound(c.round.ID); r != nil && r.collection == c {
		response.Commitment = r.consents.announced
		response.ProposalTime = max(r.coordinator.proposalTime.UnixMilli(), 0)
		response.IsClosing = !r.closing.startedAt.IsZero()
	}
}

// isOutsideWorkingMajority reports whether a round awaits reports here or its proposal, and a majority of its nodes may work without this
// one. They can neither wait for the reports of the relays that poll here, nor read their consents. Only all nodes of a keeper can tell that those nodes are down.
// The caller holds the mutex.
func (t *Tally) isOutsideWorkingMajority(now time.Time) bool {
	return slices.ContainsFunc(t.rounds, func(r *round) bool {
		c := r.collection
		entry := t.ledger.Get(r.id)
		if c == nil || entry == nil || !entry.NeedsMasks() || entry.Proposal != nil || t.env.NodeIndex >= c.round.TallyNodeCount {
			return false
		}
		slots := listCoordinatorSlots(c.round.TallyNodeCount)
		isPastDeadline := !now.Before(c.round.GetReportDeadline())
		// While reports arrive, polls can fail by chance.
		isCutOff := t.lacksMajorityOf(slots) && (isPastDeadline || c.hasLostMajority())
		isUnresponsive := r.progress.siblings[t.env.NodeIndex].responsiveness.isUnresponsive
		if !isPastDeadline && !c.expectsReports.Load() || !isCutOff && !isUnresponsive {
			return false
		}
		reachedSlots, isComplete := t.ledger.GetReachedTallySlots(c.round.Network)
		others := slices.DeleteFunc(slices.Clone(slots), func(slot int) bool { return slot == t.env.NodeIndex || isComplete && reachedSlots>>slot&1 == 0 })
		return len(others) >= node.ComputeMajority(len(slots))
	})
}
