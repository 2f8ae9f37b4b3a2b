package simulation

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// The first node of a keeper that a sibling asks for the result stops answering at that moment.
func TestSilentDeathOfASourceDelaysAResultByLessThanAPollsTimeout(t *testing.T) {
	size := newSmallLayout(3, 3, 3)
	size.schedule.RoundDuration, size.schedule.EnrollWindow, size.schedule.ReportGrace = 20*time.Second, 16*time.Second, 16*time.Second
	var failedAt, storedAt time.Duration
	plan := func(s *simulator) {
		s.setHorizon(2)
		s.callHooks = append(s.callHooks, func(c *call, response protocol.Message) (isDone bool) {
			request, isFetch := c.request.(*protocol.FetchRequest)
			if !isFetch || response != nil || c.callee.role != keeperRole || request.Inventory.HasResult() {
				return false
			}
			id := request.Inventory.Times.ID
			if entry := c.callee.process.ledger.Get(id); entry == nil || !entry.Inventory.HasResult() {
				return false
			}
			failedAt = s.now
			c.callee.pause(s.schedule.ReportGrace)
			var poll func()
			poll = func() {
				if storedAt = s.now; !c.caller.ledger.Get(id).Inventory.HasResult() {
					s.runAfter(readInterval, poll)
				}
			}
			s.runAfter(0, poll)
			return true
		})
	}
	s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: "silent source", layout: size, plan: plan}})
	if limit := 3 * protocol.ComputeSyncInterval(s.schedule); s.violation != "" || failedAt == 0 || storedAt-failedAt > limit {
		t.Errorf("the source fails at %s and the result arrives at %s, expected within %s; violation: %q", failedAt, storedAt, limit, s.violation)
	}
}
