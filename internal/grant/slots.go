package grant

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// The caller of every method in this file holds the queue's mutex.

// update applies the time since the latest update, if that is at least updateInterval. It returns the uptime.
func (q *Queue) update() time.Duration {
	now := q.env.GetUptime()
	elapsed := now - q.updatedAt
	if elapsed < updateInterval {
		return now
	}
	q.updatedAt = now
	q.uploads = slices.DeleteFunc(q.uploads, func(t *ticket) bool {
		if t.state == granted {
			q.updateUpload(t, now, elapsed)
		}
		return t.state == ended
	})
	q.window.advance(elapsed, q.stallTimeout)
	// A ticket that its relay has abandoned must not carry the end of one burst into the next.
	hasQueue := slices.ContainsFunc(q.lanes, func(l *lane) bool { return q.hasQueue(l, now) })
	if hasQueue || q.window.load >= 1 {
		q.busyAt = now
	}
	if !hasQueue {
		q.window.idleAt = q.window.age
	}
	if !slices.ContainsFunc(q.lanes, func(l *lane) bool { return l.hasRoom() && q.hasQueue(l, now) }) {
		q.window.emptyAt = q.window.age
	}
	q.peakRate = max(q.peakRate, q.window.peakRate)
	q.recentRate = max(q.recentRate, q.window.peakRate)
	if q.window.age-q.window.emptyAt >= measurementTime {
		// The link may have become slower, and each pause or burst would begin with the window of the former rate.
		q.recentRate = q.window.peakRate
		q.window.initialLimit = min(q.window.initialLimit, q.computeInitialLimit())
	}
	q.grantUploads(now)
	q.waitingSize = 0
	for _, l := range q.lanes {
		l.nextIndex = 0
		l.waiting = slices.DeleteFunc(l.waiting, func(t *ticket) bool {
			if t.state == absent && now-t.activeAt >= q.getTicketTimeout() {
				q.endTicket(t)
			}
			return t.state == granted || t.state == ended
		})
		activeCount := 0
		for _, t := range l.waiting {
			q.waitingSize += t.size
			if q.isActive(t, now) {
				activeCount++
			}
			if t.state == held && now >= t.heldUntil {
				t.state = absent
				t.answer(&protocol.UploadResponse{IdleTime: now - q.receivedAt}, now)
			}
		}
		if activeCount >= minLongQueueLength && q.window.age-q.window.grewAt >= burstTimeout && l.hasRoom() {
			q.peakRate = q.window.peakRate
			q.hasQueued = true
		}
	}
	return now
}

// updateUpload reads the progress of a granted upload, and decides whether it holds a slot.
func (q *Queue) updateUpload(t *ticket, now, elapsed time.Duration) {
	if q.env.CountReceivedBytes != nil {
		q.recordProgress(t, min(q.env.CountReceivedBytes(t.peer), t.size), now)
	}
	t.fairShare += q.window.computeFairShare(t.demand, elapsed)
	isSlow := t.fairShare >= float64(min(maxShareRatio*t.size, maxLagRatio*t.receivedSize+maxLagSize))
	// Until then the node's own buffers can explain the lag.
	isLagSignificant := now-t.grantedAt >= q.stallTimeout-minStallTimeout
	q.setSlot(t, now-t.activeAt < q.stallTimeout && (!isSlow || !isLagSignificant))
	if now-t.activeAt >= q.getTicketTimeout() {
		q.endTicket(t)
	}
}

func (q *Queue) recordProgress(t *ticket, receivedSize int, now time.Duration) {
	if receivedSize > t.receivedSize {
		q.window.recordBytes(receivedSize - t.receivedSize)
		q.receivedAt = now
		t.receivedSize = receivedSize
		t.activeAt = now
	}
}

// grantUploads fills the window. A lane that is paused or waits for the keepers leaves the link to the later ones.
// Reports that wait for a commit do not, because the commit needs the link.
func (q *Queue) grantUploads(now time.Duration) {
	for _, l := range q.lanes {
		for ; l.nextIndex < len(l.waiting) && l.hasRoom() && q.window.hasRoom(); l.nextIndex++ {
			if t := l.waiting[l.nextIndex]; t.state == held {
				t.state = granted
				t.grantedAt = now
				q.uploads = append(q.uploads, t)
				q.setSlot(t, true)
				t.answer(&protocol.UploadResponse{IsGranted: true}, now)
			}
		}
		if l.class.IsReport && !l.isPaused && l.nextIndex < len(l.waiting) {
			return
		}
	}
}

func (l *lane) hasRoom() bool {
	if l.class.IsReport {
		return !l.isPaused && l.backlogSize < maxReportBacklog && l.slotSize < maxSlotSize
	}
	return !l.isPaused && l.backlogSize < maxEnrollmentBacklog
}

func (q *Queue) setSlot(t *ticket, hasSlot bool) {
	switch {
	case hasSlot == t.hasSlot:
	case hasSlot:
		q.window.load += t.demand
		t.lane.backlogSize += t.size
		t.lane.slotSize += t.size
	default:
		q.window.load -= t.demand
		t.lane.backlogSize -= t.size
		t.lane.slotSize -= t.size
	}
	t.hasSlot = hasSlot
}

func (q *Queue) endTicket(t *ticket) {
	q.setSlot(t, false)
	t.state = ended
	delete(t.lane.tickets, t.peer)
}

// isActive reports whether the relay waits for a grant, or is about to ask again. Any other may have turned to another node.
func (q *Queue) isActive(t *ticket, now time.Duration) bool {
	return t.state == held || t.state == absent && now-t.activeAt < q.stallTimeout
}

func (t *ticket) answer(response *protocol.UploadResponse, now time.Duration) {
	t.respond(response)
	t.respond = nil
	t.activeAt = now
}
