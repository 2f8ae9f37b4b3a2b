package tally

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A clean stop waits up to maxUploadTime for the uploads in flight, and up to maxDrainTime in all for their commit.
const maxUploadTime, maxDrainTime = 5 * time.Second, 9 * time.Second

// drain is the state of a clean stop. The tally's mutex guards it.
type drain struct {
	// done is nil before the stop and after its call.
	done      func()
	startedAt time.Time
}

// Drain precedes a clean stop, and needs further Steps. It stops the grants of reports, and calls done once those in flight and in
// memory are committed, or after maxDrainTime. Their relays would otherwise upload them again. See journal/rolling-restarts.md.
func (t *Tally) Drain(done func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.drain = drain{done, t.env.Now()}
	t.env.Wake()
}

func (t *Tally) isDraining() bool { return !t.drain.startedAt.IsZero() }

func (t *Tally) stepDrain(alarm *node.Alarm) {
	if t.drain.done == nil {
		return
	}
	alarm.ScheduleStep(t.drain.startedAt.Add(maxUploadTime))
	hasReports := slices.ContainsFunc(*t.collections.Load(), func(c *collection) bool {
		holdsReport := slices.ContainsFunc(c.shards, func(s *shard) bool { return s != nil && s.holdsReport() })
		return holdsReport || t.isAwaitingUploads(c, alarm.Now)
	})
	if !hasReports || alarm.PollElapsed(t.drain.startedAt, maxDrainTime) {
		t.env.Go(t.drain.done)
		t.drain.done = nil
	}
}

// isAwaitingUploads reports whether the commits of c wait for further reports.
func (t *Tally) isAwaitingUploads(c *collection, now time.Time) bool {
	isOverdue := t.isDraining() && now.Sub(t.drain.startedAt) >= maxUploadTime
	return !isOverdue && t.uploads.IsExpecting(protocol.UploadClass{Round: c.round.ID, IsReport: true})
}
