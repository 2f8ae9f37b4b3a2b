// Package grant decides when each relay may upload its enrollment or report to a node of the tally. It keeps the node's link
// full with few uploads in flight, so that the number of waiting relays does not lower the throughput. It does no I/O.
// See journal/upload-grants.md.
package grant

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// The backlog of a class is the size in bytes of its uploads that hold a slot, or that have arrived and have no answer.
	maxReportBacklog, maxEnrollmentBacklog = 256 << 20, 32 << 20
	// maxSlotSize bounds the first part, which waits in the kernel's buffers.
	maxSlotSize = 64 << 20
	// updateInterval is that of the measurements while a relay waits.
	updateInterval = 50 * time.Millisecond
	// An upload has no slot while none of its bytes has arrived for the stall timeout. It also has none if the relay's own link is
	// the slow one: if its fair share would have carried it maxShareRatio times, or maxLagRatio times what has arrived plus maxLagSize.
	minStallTimeout                        = 3 * time.Second
	maxShareRatio, maxLagRatio, maxLagSize = 2, 8, 32 << 10
	// The ticket of a relay that neither repeats its request nor uploads ends after minTicketTimeout, or ticketStallCount stall timeouts.
	minTicketTimeout, ticketStallCount = 20 * time.Second, 3
	// The first window is at most initialRateFactor times the rate that the link is expected to have.
	initialRateFactor = 4
	// A burst ends after burstTimeout without a queue or a slot. The next one measures the link anew.
	burstTimeout = 2 * time.Second
	// A queue is long with minLongQueueLength active tickets at burstTimeout after the rate's latest growth, or later.
	minLongQueueLength = 128
	// Each relay gets the link's time for spreadSizePerRelay bytes, of which its first requests take a quarter. The node's
	// buffers absorb a spread of minSpread.
	spreadSizePerRelay, minSpread = 2 << 10, 500 * time.Millisecond
)

type ticketState uint8

const (
	// A held ticket has an unanswered request. An absent one keeps its position until the relay repeats the request.
	held ticketState = iota
	absent
	granted
	ended
)

// ticket is one upload, from the first request for its grant until it has arrived. Its times are uptimes.
type ticket struct {
	lane   *lane
	peer   identity.PublicKey
	size   int
	demand float64
	state  ticketState
	// respond is set while the ticket is held, which ends at heldUntil.
	respond   func(protocol.Message)
	heldUntil time.Duration
	// activeAt is the time of the latest answer, or of the latest byte that has arrived.
	activeAt, grantedAt time.Duration
	wasQueued, hasSlot  bool
	// receivedSize and fairShare are in bytes since the grant.
	receivedSize int
	fairShare    float64
}

// lane is the queue of one class.
type lane struct {
	class   protocol.UploadClass
	tickets map[identity.PublicKey]*ticket
	// waiting has the held and the absent tickets in order of arrival, and those that have ended since the latest update.
	// None before nextIndex is held.
	waiting   []*ticket
	nextIndex int
	// slotSize is the part of backlogSize that holds slots.
	backlogSize, slotSize int
	isPaused              bool
	// deferredUntil is the uptime by which the relays that have got no ticket return.
	deferredUntil time.Duration
}

// Queue grants the uploads to one node. It is safe for concurrent use. It calls only its environment and respond functions
// while it holds its mutex, so callers may hold any lock.
type Queue struct {
	env *node.Environment

	// relayMutex precedes mutex in Request and Receive, so that other callers wait for one of those and not for thousands.
	relayMutex sync.Mutex

	mutex sync.Mutex
	// lanes is in order of priority: earlier rounds first, and within a round the enrollments, which its reports need.
	lanes []*lane
	// uploads has the granted tickets, and those that have ended since the latest update.
	uploads []*ticket
	window  window
	// waitingSize is the size in bytes of the uploads without a grant, as of the latest update.
	waitingSize int
	// peakRate is the highest rate since the start of the latest burst with a long queue. hasQueued is set if there was one.
	peakRate  float64
	hasQueued bool
	// recentRate is the highest since the start of the latest burst that has measured the link, whatever the length of its queue.
	recentRate float64
	// These are uptimes: of the burst's first request, of the latest queue or slot, of the latest byte, and of the latest update.
	startedAt, busyAt, receivedAt, updatedAt time.Duration
	// isStepDue is set while the runtime will call Step within updateInterval.
	isStepDue bool
	// These follow from SetExpectedLink.
	stallTimeout time.Duration
	initialLimit float64
}

// NewQueue returns an empty queue.
func NewQueue(env *node.Environment) *Queue {
	return &Queue{env: env, busyAt: -burstTimeout, stallTimeout: minStallTimeout, initialLimit: minInitialLimit}
}

// SetExpectedLink takes the bytes per second that the link should have, and the time for which its buffers can delay a packet. If the
// slots timed out within that time, a full link would get further grants until no upload could finish.
func (q *Queue) SetExpectedLink(rate float64, maxDelay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.stallTimeout = max(maxDelay, minStallTimeout)
	q.initialLimit = minInitialLimit
	if maxDelay > minStallTimeout {
		q.initialLimit = min(initialRateFactor*rate, minInitialLimit)
	}
}

func (q *Queue) computeInitialLimit() float64 {
	return max(min(q.peakRate, q.recentRate)/2, q.initialLimit)
}

func (q *Queue) getTicketTimeout() time.Duration {
	return max(ticketStallCount*q.stallTimeout, minTicketTimeout)
}

// Request has respond called with a protocol.UploadResponse, at the latest in the first Step after request.HoldTime.
// A request without one takes no position in the queue. The caller has checked request.Class and request.Size.
func (q *Queue) Request(peer identity.PublicKey, request *protocol.UploadRequest, respond func(protocol.Message)) {
	q.relayMutex.Lock()
	defer q.relayMutex.Unlock()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.update()
	if now-q.busyAt >= burstTimeout {
		q.window = window{load: q.window.load, initialLimit: q.computeInitialLimit()}
		q.startedAt = now
		q.receivedAt = now
	}
	q.busyAt = now
	q.window.floor.recordRoundTrip(request.RoundTrip)
	l := q.findOrAddLane(request.Class)
	t := l.tickets[peer]
	switch {
	case request.HoldTime <= 0 && (t != nil && t.state != granted || !l.hasRoom() || !q.window.hasRoom()):
		respond(&protocol.UploadResponse{})
		return
	case t == nil && q.env.MaxQueuedUploads > 0 && len(l.tickets) >= q.env.MaxQueuedUploads:
		respond(&protocol.UploadResponse{RetryAfter: q.scheduleReturn(l, request.Size, now), IdleTime: now - q.receivedAt})
		return
	case t == nil:
		t = &ticket{lane: l, peer: peer, size: request.Size, demand: computeDemand(request.Size, request.RoundTrip)}
		l.tickets[peer] = t
		l.waiting = append(l.waiting, t)
	case t.state == granted:
		// The grant or the upload was lost with a connection. The slot's timeouts continue.
		respond(&protocol.UploadResponse{IsGranted: true})
		return
	case t.state == held:
		// The earlier request is that of a lost connection, or of another process with the key.
		t.respond(&protocol.UploadResponse{RetryAfter: time.Second, IdleTime: now - q.receivedAt})
	default:
		l.nextIndex = 0
	}
	t.state = held
	t.respond = respond
	t.heldUntil = now + min(request.HoldTime, time.Hour)
	q.grantUploads(now)
	if t.state == held {
		t.wasQueued = true
		if !q.isStepDue {
			q.isStepDue = true
			q.env.Wake()
		}
	}
}

// scheduleReturn returns the delay for a relay that finds its lane full. Such relays return at twice the rate at which the
// lane drains. The age of the burst bounds the delay, because the first estimates of that rate are too low.
func (q *Queue) scheduleReturn(l *lane, size int, now time.Duration) time.Duration {
	maxDelay := max(2*(now-q.startedAt), time.Second)
	minDelay := min(q.window.estimateTransferTime(size*len(l.tickets)), maxDelay) / 2
	delay := max(l.deferredUntil-now, minDelay, updateInterval) + q.window.estimateTransferTime(size)/2
	l.deferredUntil = now + min(delay, maxDelay)
	if delay > maxDelay {
		return maxDelay - time.Duration(q.env.DrawRandom()%uint64(maxDelay/2))
	}
	return delay
}

// Receive records that an upload of peer has arrived, which frees its slot. The upload stays in the backlog of its class until
// the call of release. An upload without a ticket counts for nothing.
func (q *Queue) Receive(peer identity.PublicKey, class protocol.UploadClass) (release func()) {
	q.relayMutex.Lock()
	defer q.relayMutex.Unlock()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index, hasLane := q.findLane(class)
	if !hasLane {
		return func() {}
	}
	l := q.lanes[index]
	t := l.tickets[peer]
	if t == nil || t.state != granted {
		return func() {}
	}
	q.recordProgress(t, t.size, q.env.GetUptime())
	q.endTicket(t)
	l.backlogSize += t.size
	q.grantUploads(q.update())
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		l.backlogSize -= t.size
		q.grantUploads(q.env.GetUptime())
	}
}

// SetPaused stops or resumes the grants of one class.
func (q *Queue) SetPaused(class protocol.UploadClass, isPaused bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.findOrAddLane(class).isPaused = isPaused
	q.grantUploads(q.env.GetUptime())
}

// EndHolds ends the hold time of every request. The next Step answers those without a grant.
func (q *Queue) EndHolds() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, l := range q.lanes {
		for _, t := range l.waiting {
			t.heldUntil = 0
		}
	}
}

// DropRound refuses the waiting relays of a round, and forgets its uploads.
func (q *Queue) DropRound(id protocol.RoundID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.lanes = slices.DeleteFunc(q.lanes, func(l *lane) bool {
		if l.class.Round != id {
			return false
		}
		for _, t := range slices.Concat(l.waiting, q.uploads) {
			if t.lane == l && t.state == held {
				t.respond(protocol.Refuse(protocol.Unavailable, "the tally has stopped collecting for round %s", id))
			}
			if t.lane == l {
				q.endTicket(t)
			}
		}
		return true
	})
}

// IsDelaying reports whether the node keeps an upload for a round waiting: a relay is queued, or has been and now holds a slot.
func (q *Queue) IsDelaying(id protocol.RoundID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.update()
	return slices.ContainsFunc(q.lanes, func(l *lane) bool { return l.class.Round == id && q.hasQueue(l, now) }) ||
		slices.ContainsFunc(q.uploads, func(t *ticket) bool { return t.lane.class.Round == id && t.wasQueued && t.hasSlot })
}

// IsExpecting reports whether an upload of class holds a slot, or is queued and not paused.
func (q *Queue) IsExpecting(class protocol.UploadClass) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.update()
	index, hasLane := q.findLane(class)
	if !hasLane {
		return false
	}
	l := q.lanes[index]
	return !l.isPaused && q.hasQueue(l, now) || slices.ContainsFunc(q.uploads, func(t *ticket) bool { return t.lane == l && t.hasSlot })
}

// CountPartialUploads returns the sum of the fractions that have arrived of the running uploads of class, rounded down.
func (q *Queue) CountPartialUploads(class protocol.UploadClass) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	sum := 0.0
	for _, t := range q.uploads {
		if t.state == granted && t.lane.class == class {
			sum += float64(t.receivedSize) / float64(t.size)
		}
	}
	return int(sum)
}

// hasQueue reports whether a relay waits for a grant, or is about to ask again.
func (q *Queue) hasQueue(l *lane, now time.Duration) bool {
	return now < l.deferredUntil || slices.ContainsFunc(l.waiting, func(t *ticket) bool { return q.isActive(t, now) })
}

// ComputeSpread returns the time over which relayCount relays must spread the small requests that precede a grant. On a slow link
// those would otherwise be lost, and the relays would leave the node. The first uploads fill the link meanwhile.
func (q *Queue) ComputeSpread(relayCount int) time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.hasQueued {
		return 0
	}
	seconds := float64(relayCount*spreadSizePerRelay) / max(q.peakRate, q.initialLimit/4)
	return max(time.Duration(seconds*float64(time.Second))-minSpread, 0)
}

// ComputeExtraTimeout returns protocol.Status.ExtraTimeout. The other nodes' queues are as long as this one, so a relay that
// noticed a failure of this node sooner would only wait there. The duration of the queue bounds the result, because the first
// estimates of the rate are too low.
func (q *Queue) ComputeExtraTimeout() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waitingSize == 0 {
		return 0
	}
	duration := q.window.age - max(q.window.idleAt, q.window.grewAt)
	return min(max(q.window.estimateTransferTime(q.waitingSize)/2, duration/8), 4*duration)
}

// Step measures the uploads, grants further ones, and answers the requests whose hold time has ended.
func (q *Queue) Step(alarm *node.Alarm) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.update()
	q.isStepDue = q.hasWaitingRelays()
	if q.isStepDue {
		alarm.ScheduleStep(alarm.Now.Add(q.updatedAt + updateInterval - now))
	}
}

func (q *Queue) hasWaitingRelays() bool {
	return slices.ContainsFunc(q.lanes, func(l *lane) bool { return len(l.waiting) > 0 })
}

func (q *Queue) findLane(class protocol.UploadClass) (index int, isFound bool) {
	computeRank := func(class protocol.UploadClass) int {
		if class.IsReport {
			return 1
		}
		return 0
	}
	return slices.BinarySearchFunc(q.lanes, class, func(l *lane, class protocol.UploadClass) int {
		return cmp.Or(cmp.Compare(l.class.Round, class.Round), computeRank(l.class)-computeRank(class))
	})
}

func (q *Queue) findOrAddLane(class protocol.UploadClass) *lane {
	index, isFound := q.findLane(class)
	if !isFound {
		q.lanes = slices.Insert(q.lanes, index, &lane{class: class, tickets: map[identity.PublicKey]*ticket{}})
	}
	return q.lanes[index]
}
