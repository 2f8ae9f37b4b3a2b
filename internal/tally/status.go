package tally

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// maxPendingPerRelay allows for a second copy of a relay, and for requests whose connections have closed.
	maxPendingPerRelay = 4
	// A change reaches announceBatchLength relays per announceInterval, which bounds the answers in memory.
	announceBatchLength = 256
	announceInterval    = 10 * time.Millisecond
)

// announcer holds the relays' StatusRequests until there is something new to tell them.
type announcer struct {
	// token changes whenever rounds, generation or clockVersion does.
	token        uint64
	rounds       []protocol.HeldRound
	generation   *network.Generation
	clockVersion uint64

	pending map[identity.PublicKey][]pendingRequest
	// waiting lists the keys of pending in order of arrival. The first dueCount of them predate token.
	waiting   []identity.PublicKey
	dueCount  int
	lastBatch time.Time
}

type pendingRequest struct {
	request *protocol.StatusRequest
	respond func(protocol.Message)
}

func (t *Tally) handleStatus(peer identity.PublicKey, request *protocol.StatusRequest, respond func(protocol.Message)) {
	for index := 1; index < len(request.Rounds); index++ {
		if request.Rounds[index].Round <= request.Rounds[index-1].Round || index >= protocol.MaxHeldRoundCount {
			respond(protocol.Refuse(protocol.Rejected, "status request must list at most %d rounds, in ascending order", protocol.MaxHeldRoundCount))
			return
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	a := &t.announcer
	if request.Token != a.token {
		// Without a confirmed time the request waits for the token that the next confirmed reading brings.
		if statusTime, _, isConfirmed := t.clock.readTime(); isConfirmed {
			respond(t.buildStatus(peer, request, statusTime))
			return
		}
	}
	pending, isWaiting := a.pending[peer]
	if !isWaiting {
		a.waiting = append(a.waiting, peer)
	}
	if len(pending) == maxPendingPerRelay {
		pending[0].respond(protocol.Refuse(protocol.Unavailable, "relay has more than %d open status requests", maxPendingPerRelay))
		pending = pending[1:]
	}
	a.pending[peer] = append(pending, pendingRequest{request, respond})
}

func (t *Tally) stepAnnouncer(alarm *node.Alarm) {
	a := &t.announcer
	statusTime, clockVersion, isConfirmed := t.clock.readTime()
	if !isConfirmed {
		return
	}
	rounds := make([]protocol.HeldRound, len(t.rounds))
	for index, r := range t.rounds {
		rounds[index].Round = r.id
		if r.collection != nil {
			rounds[index].Descriptor = r.collection.round.Digest
		} else if oldIndex := slices.IndexFunc(a.rounds, func(old protocol.HeldRound) bool { return old.Round == r.id }); oldIndex >= 0 {
			// The end of a collection is not announced until the round leaves the list.
			rounds[index] = a.rounds[oldIndex]
		}
	}
	if generation := t.ledger.GetChain().Latest(); clockVersion != a.clockVersion || !slices.Equal(rounds, a.rounds) || !isSameGeneration(generation, a.generation) {
		a.token, a.rounds, a.generation, a.clockVersion, a.dueCount = a.token+1, rounds, generation, clockVersion, len(a.waiting)
	}
	if a.dueCount == 0 || !alarm.HasElapsed(a.lastBatch, announceInterval) {
		return
	}
	batchLength := min(a.dueCount, announceBatchLength)
	for _, peer := range a.waiting[:batchLength] {
		for _, pending := range a.pending[peer] {
			pending.respond(t.buildStatus(peer, pending.request, statusTime))
		}
		delete(a.pending, peer)
	}
	a.waiting, a.dueCount, a.lastBatch = a.waiting[batchLength:], a.dueCount-batchLength, alarm.Now
	if a.dueCount > 0 {
		alarm.IsDue(a.lastBatch.Add(announceInterval))
	}
}

// isSameGeneration also compares endorsements, since relays can adopt a successor only once it has them all.
func isSameGeneration(generation, other *network.Generation) bool {
	return generation == other || other != nil && codec.HashValue(generation) == codec.HashValue(other)
}

func (t *Tally) buildStatus(peer identity.PublicKey, request *protocol.StatusRequest, now time.Time) *protocol.Status {
	status := &protocol.Status{Token: t.announcer.token, Incarnation: t.incarnation, Time: now.UnixMilli()}
	chain := t.ledger.GetChain()
	if index := slices.IndexFunc(chain, func(generation *network.Generation) bool { return generation.Previous == request.Network }); index > 0 {
		status.Successors = chain[index:]
	}
	for _, r := range t.rounds {
		c := r.collection
		if c != nil && c.roster.HasRelay(peer) && now.Before(c.round.Times.EndTime()) &&
			!slices.Contains(request.Rounds, protocol.HeldRound{Round: r.id, Descriptor: c.round.Digest}) {
			status.Descriptors = append(status.Descriptors, c.round.Signed)
			status.Roles = append(status.Roles, c.roster.Relays[c.roster.Indexes[peer]].Roles)
		}
	}
	// Only the tally's own rounds have a long answer, and each gets it once, however often the request repeats it.
	var described []*round
	for _, held := range request.Rounds {
		entry := t.ledger.Get(held.Round)
		// Every keeper holds the masked sum of a round with a result, so no relay needs to repeat its report.
		roundStatus := protocol.RoundStatus{Round: held.Round, Closed: entry != nil && !entry.NeedsMasks()}
		r := t.findRound(held.Round)
		if slices.Contains(described, r) {
			continue
		}
		if r != nil && r.collection != nil {
			described = append(described, r)
			r.collection.describeRelay(peer, &roundStatus)
		}
		status.Rounds = append(status.Rounds, roundStatus)
	}
	return status
}

func (c *collection) describeRelay(peer identity.PublicKey, status *protocol.RoundStatus) {
	relayIndex, isListed := c.roster.Indexes[peer]
	if !isListed {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	relay := &c.relays[relayIndex]
	for _, e := range relay.enrollments {
		if e.isStored {
			status.Enrollments = append(status.Enrollments, e.digest)
		}
	}
	status.Reported = relay.included != nil && relay.includedAt <= c.committedCount
}
