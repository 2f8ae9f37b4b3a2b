package tally

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// maxBatchLayerCount keeps a PartsRequest below about 400 KB.
	maxBatchLayerCount = 256
	// batchesInFlight lets a keeper compute while other batches are being read, sent, verified and written.
	batchesInFlight = 8
	// While a request to a keeper is running, the next waits for minBatchLength enrollments or for batchInterval. A request
	// costs the keeper a write, and signatures verify faster in batches. See journal/keeper-cpu.md.
	minBatchLength = 128
	batchInterval  = 40 * time.Millisecond
	// maxCachedSize bounds the bytes of stored encapsulations that wait in memory for a keeper's free slot. It exceeds
	// what batchesInFlight takes at once from six keepers' queues.
	maxCachedSize = 16 << 20
	// A keeper is behind while it has left minBacklogLength parts unanswered, one of them for maxPartDelay. The first keeps
	// a distant keeper or a slow disk busy, and the second a fast one.
	minBacklogLength = maxBatchLayerCount
	maxPartDelay     = time.Second
)

// partQueue holds the stored enrollments whose parts one keeper has yet to answer.
type partQueue struct {
	waiting []*enrollment
	slots   [batchesInFlight]node.Retry
	// sentCount is the number of parts in the running requests.
	sentCount int
	// sentAt holds the uptime of each slot's latest request.
	sentAt [batchesInFlight]time.Duration
	// failedSlot is that of the latest request if it failed. No other slot is used then, so that its retry delay holds.
	failedSlot *node.Retry
	lastSent   time.Time
}

func (q *partQueue) isSending() bool {
	return slices.ContainsFunc(q.slots[:], func(slot node.Retry) bool { return slot.IsRunning() })
}

// hasRequestBefore reports whether a running request was sent before the given uptime.
func (q *partQueue) hasRequestBefore(uptime time.Duration) bool {
	for index := range q.slots {
		if q.slots[index].IsRunning() && q.sentAt[index] < uptime {
			return true
		}
	}
	return false
}

// hasPartBefore reports whether a part that is waiting, or a running request, is from before the given uptime.
func (q *partQueue) hasPartBefore(uptime time.Duration) bool {
	return q.hasRequestBefore(uptime) || len(q.waiting) > 0 && q.waiting[0].queuedAt < uptime
}

func (q *partQueue) isBusy() bool { return len(q.waiting) > 0 || q.isSending() }

func (q *partQueue) pollBatchTime(alarm *node.Alarm) bool {
	return len(q.waiting) >= minBatchLength || len(q.waiting) > 0 && (!q.isSending() || alarm.PollElapsed(q.lastSent, batchInterval))
}

// clearFailures keeps an earlier failure of an idle slot from lengthening the retry delay after its next one.
func (q *partQueue) clearFailures() {
	q.failedSlot = nil
	for index := range q.slots {
		if !q.slots[index].IsRunning() {
			q.slots[index] = node.Retry{}
		}
	}
}

func (c *collection) enqueue(e *enrollment) {
	e.queuedAt = c.env.GetUptime()
	for index := range c.queues {
		c.queues[index].waiting = append(c.queues[index].waiting, e)
	}
}

// areKeepersBehind reports whether the keepers that are not behind are no majority. Further enrollments would then only wait,
// until their relays sent them to another node too. A keeper that fails its requests is not slow, and does not count.
func (c *collection) areKeepersBehind() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := c.round.GetAllKeepers()
	oldestUptime := c.env.GetUptime() - maxPartDelay
	for index := range c.queues {
		queue := &c.queues[index]
		hasBacklog := queue.failedSlot == nil && len(queue.waiting)+queue.sentCount >= minBacklogLength
		if hasBacklog && queue.hasPartBefore(oldestUptime) {
			current.Remove(index)
		}
	}
	return !c.round.IsMajority(current)
}

// limitToRelaysWait returns the latest time up to now at which a relay can have waited here for its enrollment. A relay of a
// replicated tally turns to another node after its stall timeout, and asks here again only if that fails too. So the enrollments
// that relays have left behind at a node that cannot reach a keeper keep no report out.
func (c *collection) limitToRelaysWait(now time.Time) time.Time {
	if c.round.TallyNodeCount > 1 {
		lastWait := c.lastEnrollRequest
		if deniedAt := time.Duration(c.lastDeniedGrant.Load()); deniedAt > 0 {
			lastWait = findLatest(lastWait, now.Add(deniedAt-c.env.GetUptime()))
		}
		return findEarliest(now, lastWait.Add(failover.ComputeStallTimeout(c.round)))
	}
	return now
}

// recordKeeperOutage notes that enrollments are waiting for a keeper that has failed.
func (c *collection) recordKeeperOutage(now time.Time) { c.lastKeeperOutage = c.limitToRelaysWait(now) }

// isWaitingForKeeper reports whether the latest request with a keeper's parts has failed.
func (c *collection) isWaitingForKeeper() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.queues {
		if c.queues[index].failedSlot != nil {
			return true
		}
	}
	return false
}

func (c *collection) getLastKeeperOutage() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.lastKeeperOutage
}

func (t *Tally) forwardParts(c *collection, entry *ledger.Entry, alarm *node.Alarm, timing ledger.Timing) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for keeperIndex, keeper := range c.round.Network.Keepers {
		queue := &c.queues[keeperIndex]
		if !entry.NeedsMasks() || (entry.Inventory.Aborts | entry.Inventory.Votes).Has(keeperIndex) || !queue.isBusy() {
			continue
		}
		// A node whose siblings are unresponsive answers its polls, and holds the request.
		uptime := t.env.GetUptime()
		if !t.ledger.IsReachable(keeper.PublicKey) || queue.hasRequestBefore(uptime-timing.SyncTimeout) {
			c.recordKeeperOutage(alarm.Now)
		} else if queue.failedSlot == nil && alarm.Now.After(c.round.Times.GetEndTime()) && queue.hasPartBefore(uptime-maxPartDelay) {
			// A seal that a slow keeper holds up keeps its report out, and a silent failure is no outage before the sync timeout.
			c.lastDelay = findLatest(c.lastDelay, c.limitToRelaysWait(alarm.Now))
		}
		if t.priority.isKeeperBusy(keeper.PublicKey) {
			continue
		}
		for index := range queue.slots {
			slot := &queue.slots[index]
			if queue.pollBatchTime(alarm) && cmp.Or(queue.failedSlot, slot) == slot && slot.Begin(alarm) {
				length := 0
				for layerCount := 0; length < len(queue.waiting) && layerCount < maxBatchLayerCount; length++ {
					layerCount += queue.waiting[length].layerCount
				}
				batch := queue.waiting[:length:length]
				queue.waiting = queue.waiting[length:]
				queue.lastSent = alarm.Now
				queue.sentAt[index] = uptime
				queue.sentCount += length
				t.env.Go(func() { t.sendParts(c, keeperIndex, batch, slot, timing) })
			}
		}
	}
}

// cacheEnrollment keeps whole, the content of e, in memory for the keepers' first requests if maxCachedSize allows.
func (c *collection) cacheEnrollment(e *enrollment, whole *protocol.Enrollment) {
	if size := len(whole.Encapsulations); c.cachedSize+size <= maxCachedSize {
		e.cached = whole
		e.unsent = c.round.GetAllKeepers()
		c.cachedSize += size
	}
}

// takeCachedParts returns one part per enrollment of batch. The part of one that is not cached is the zero value.
func (c *collection) takeCachedParts(keeperIndex int, batch []*enrollment) []protocol.Enrollment {
	parts := make([]protocol.Enrollment, len(batch))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, e := range batch {
		whole := e.cached
		if whole == nil {
			continue
		}
		parts[index] = whole.SharePart(keeperIndex)
		if e.unsent.Remove(keeperIndex); e.unsent == 0 {
			e.cached = nil
			c.cachedSize -= len(whole.Encapsulations)
		}
	}
	return parts
}

// sendParts reads the enrollments that are not cached back from the log, so that the tally's memory does not depend
// on how long a keeper is down.
func (t *Tally) sendParts(c *collection, keeperIndex int, batch []*enrollment, slot *node.Retry, timing ledger.Timing) {
	request := &protocol.PartsRequest{Round: c.round.ID, Descriptor: c.round.Digest, Parts: c.takeCachedParts(keeperIndex, batch)}
	isOpen := c.useFiles(func() {
		var buffer []byte
		for index, e := range batch {
			if request.Parts[index].Encapsulations == nil {
				request.Parts[index] = c.readEnrollment(e.position, &buffer).ExtractPart(keeperIndex)
			}
		}
	})
	if !isOpen {
		return
	}
	ledger.Request(t.ledger, c.round.Network.Keepers[keeperIndex].PublicKey, request, timing.RequestTimeout, func(response *protocol.PartsResponse, err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err == nil && len(response.Tags) != len(batch) {
			err = fmt.Errorf("keeper answered %d parts with %d tags", len(batch), len(response.Tags))
		}
		slot.End(c.env, err, timing.SyncInterval)
		queue := &c.queues[keeperIndex]
		queue.sentCount -= len(batch)
		if err != nil {
			queue.waiting = append(queue.waiting, batch...)
			queue.failedSlot = slot
			c.recordKeeperOutage(c.env.Now())
			return
		}
		queue.clearFailures()
		for index, e := range batch {
			c.addTag(e, keeperIndex, response.Tags[index])
		}
	})
}
