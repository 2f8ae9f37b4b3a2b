// Package tally is the state machine of the tally. It describes rounds, relays enrollments to the keepers, adds
// up reports, and leads the keepers from a proposal to a result. It holds no secret but its identity key.
package tally

import (
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// messageOverhead bounds the bytes of a relay's request besides its vector or its layers.
	messageOverhead = 16 << 10
	// layerSizePerKeeper bounds the bytes of one encapsulation with its digest.
	layerSizePerKeeper = mask.EncapsulationSize + 64
)

// Tally implements node.Machine and node.Server.
type Tally struct {
	env         *node.Environment
	ledger      *ledger.Ledger
	clock       *statusClock
	incarnation uint64

	// mutex guards the fields below, and the rounds except for their collections, which have their own locks.
	mutex     sync.Mutex
	rounds    []*round
	describer describer
	announcer announcer
}

// round is the tally's volatile state for one round that it runs.
type round struct {
	id protocol.RoundID
	// scope names the generation for which closing is sized.
	scope protocol.Scope
	// collection is nil while the roster is missing and once no masks are needed.
	collection *collection
	closing    closing
	// closedAt is when this run of the tally saw the round's outcome.
	closedAt time.Time
}

// New restores a tally from its store.
func New(env *node.Environment) *Tally {
	start := time.Now()
	return NewWithUptime(env, func() time.Duration { return time.Since(start) })
}

// NewWithUptime is New with getUptime, which never steps, instead of the system's monotonic clock.
func NewWithUptime(env *node.Environment, getUptime func() time.Duration) *Tally {
	clock, ledgerEnv := newStatusClock(env.Runtime, getUptime), *env
	ledgerEnv.Runtime = clock
	t := &Tally{env: env, ledger: ledger.Open(&ledgerEnv), clock: clock, incarnation: env.Random() | 1}
	t.announcer = announcer{token: t.incarnation, pending: map[identity.PublicKey][]pendingRequest{}}
	t.updateRounds()
	t.deleteOrphanedFiles()
	return t
}

// Ledger returns the tally's evidence, from which it serves results.
func (t *Tally) Ledger() *ledger.Ledger { return t.ledger }

// Step implements node.Machine.
func (t *Tally) Step() time.Time {
	alarm := node.NewAlarm(t.env.Now(), time.Minute)
	t.ledger.Step(alarm)
	t.clock.retainSamples(func(key identity.PublicKey) bool { return t.ledger.GetPeerStatus(key).PublicKey == key })
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.updateRounds()
	timing := t.ledger.GetTiming()
	t.rounds = slices.DeleteFunc(t.rounds, func(r *round) bool { return !t.stepRound(r, alarm, timing) })
	t.stepDescriber(alarm, timing)
	t.stepAnnouncer(alarm)
	return alarm.Next
}

// stepRound returns false once the tally has nothing left to do for r.
func (t *Tally) stepRound(r *round, alarm *node.Alarm, timing ledger.Timing) bool {
	entry := t.ledger.Get(r.id)
	if entry == nil {
		return r.collection != nil
	}
	if r.collection != nil {
		t.forwardParts(r.collection, entry, alarm, timing)
		t.sendForecastIfDue(r, entry, alarm, timing)
		if t.proposeIfDue(r.collection, entry, alarm) {
			entry = t.ledger.Get(r.id)
		}
	}
	if entry == nil {
		return true
	}
	t.advanceKeepers(r, entry, alarm, timing)
	if !entry.IsClosed() {
		return true
	}
	if r.closedAt.IsZero() || r.closedAt.After(alarm.Now) {
		r.closedAt = alarm.Now
	}
	// Relays learn the outcome one SyncInterval later, so that the answers to them do not delay readers' requests.
	return !alarm.IsDue(r.closedAt.Add(timing.SyncInterval)) || r.collection != nil
}

// updateRounds makes the rounds and their collections follow the ledger.
func (t *Tally) updateRounds() {
	// The ledger may already hold another generation's entry for a round that the network file has reassigned.
	t.rounds = slices.DeleteFunc(t.rounds, func(r *round) bool {
		isReassigned := !r.scope.BelongsTo(t.ledger.GetChain())
		if isReassigned && r.collection != nil {
			r.collection.discard()
			r.collection = nil
		}
		return isReassigned
	})
	for _, entry := range t.ledger.ListOpen() {
		if entry.Network.Tally.PublicKey == t.env.Key.Public() && t.findRound(entry.ID) == nil {
			t.rounds = append(t.rounds, &round{id: entry.ID, scope: entry.Scope})
		}
	}
	for _, r := range t.rounds {
		entry := t.ledger.Get(r.id)
		isCollecting := entry != nil && entry.Roster != nil && entry.NeedsMasks() &&
			(t.env.Now().Before(entry.Times.ExpiryTime()) || entry.Outline.Aborts == 0)
		// Deleting a collection's files can wait for the outcome, so that it does not delay the result.
		isPublishing := entry != nil && entry.Outline.HasResult() && !entry.IsClosed()
		if r.collection != nil && !isPublishing && (!isCollecting || r.collection.round.Digest != entry.Round.Digest) {
			r.collection.discard()
			r.collection = nil
		}
		if r.collection == nil && isCollecting {
			r.collection = openCollection(t.env, entry.Round, entry.Roster, t.incarnation)
		}
	}
}

func (t *Tally) findRound(id protocol.RoundID) *round {
	if index := slices.IndexFunc(t.rounds, func(r *round) bool { return r.id == id }); index >= 0 {
		return t.rounds[index]
	}
	return nil
}

func (t *Tally) deleteOrphanedFiles() {
	for _, directory := range []string{enrollmentDirectory, sumDirectory} {
		for _, name := range t.env.ListFiles(directory) {
			if !slices.ContainsFunc(t.rounds, func(r *round) bool { return r.collection != nil && r.collection.name == name }) {
				t.env.Delete(directory + "/" + name)
			}
		}
	}
}

// GetRequestLimit implements node.Server. A relay is admitted if an open round or an approved roster lists it.
func (t *Tally) GetRequestLimit(peer identity.PublicKey) int {
	limit := 0
	for _, entry := range t.ledger.ListOpen() {
		if entry.Roster != nil && entry.Roster.HasRelay(peer) {
			enrollmentSize := protocol.MaxLayerCount * len(entry.Network.Keepers) * layerSizePerKeeper
			limit = max(limit, messageOverhead+max(entry.Round.Shape.ByteCount(), enrollmentSize))
		}
	}
	if t.ledger.IsCollector(peer) {
		return max(limit, messageOverhead)
	}
	listsPeer := func(approved node.Approved[*node.Roster]) bool { return approved.Content.HasRelay(peer) }
	if limit == 0 && slices.ContainsFunc(t.ledger.GetApprovals().Rosters, listsPeer) {
		return messageOverhead
	}
	return limit
}

// IsCollector implements node.Server.
func (t *Tally) IsCollector(peer identity.PublicKey) bool { return t.ledger.IsCollector(peer) }

// Handle implements node.Server.
func (t *Tally) Handle(peer identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
	switch request := request.(type) {
	case *protocol.EnrollRequest:
		t.handleEnroll(peer, request, respond)
		return
	case *protocol.Report:
		t.handleReport(peer, request, respond)
		return
	case *protocol.TimeRequest:
		if now, _, isConfirmed := t.clock.readTime(); isConfirmed {
			respond(&protocol.TimeResponse{Time: now.UnixMilli()})
		} else {
			respond(protocol.Refuse(protocol.Unavailable, "no other collector has confirmed the tally's time"))
		}
		return
	case *protocol.StatusRequest:
		if t.GetRequestLimit(peer) > 0 {
			t.handleStatus(peer, request, respond)
			return
		}
	case *protocol.SyncRequest:
		if t.ledger.IsCollector(peer) {
			respond(t.ledger.HandleSync(request))
			return
		}
	case *protocol.FetchRequest:
		if t.ledger.IsCollector(peer) {
			respond(t.ledger.HandleFetch(request))
			return
		}
	}
	respond(protocol.Refuse(protocol.Rejected, "the tally does not handle %T from %s", request, peer))
}

// findCollection returns the collection that takes the enrollments and reports of peer, and the index of peer in it.
func (t *Tally) findCollection(peer identity.PublicKey, id protocol.RoundID) (*collection, int, *protocol.Refusal) {
	t.mutex.Lock()
	var c *collection
	if r := t.findRound(id); r != nil {
		c = r.collection
	}
	t.mutex.Unlock()
	if c == nil {
		if entry := t.ledger.Get(id); entry != nil && !entry.NeedsMasks() {
			return nil, 0, protocol.Refuse(protocol.Rejected, "round %s is closed", id)
		}
		return nil, 0, protocol.Refuse(protocol.Unavailable, "the tally is not collecting for round %s", id)
	}
	relayIndex, isListed := c.roster.Indexes[peer]
	if !isListed {
		return nil, 0, protocol.Refuse(protocol.Rejected, "the roster of round %s does not list this relay", id)
	}
	return c, relayIndex, nil
}
