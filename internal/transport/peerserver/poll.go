package peerserver

import (
	"math/rand/v2"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// maxPollScheduleAge keeps thousands of resumptions per second from each taking the ledger's mutex.
const maxPollScheduleAge = 50 * time.Millisecond

// datedPollSchedule is a result of getPollSchedule.
type datedPollSchedule struct {
	node.PollSchedule
	computedAt time.Time
}

// updatePollSchedule replaces a schedule that has reached maxPollScheduleAge.
func (s *Server) updatePollSchedule() {
	if time.Since(s.pollSchedule.Load().computedAt) >= maxPollScheduleAge {
		s.pollSchedule.Store(&datedPollSchedule{s.getPollSchedule(), time.Now()})
	}
}

// drawPollDelay returns the time until a relay's next poll.
func (s *Server) drawPollDelay() time.Duration {
	schedule := s.pollSchedule.Load()
	return schedule.DrawDelay(time.Since(schedule.computedAt), int(s.relayCount.Load()), rand.Uint64)
}

// addJitter shortens delay by up to a quarter.
func addJitter(delay time.Duration) time.Duration { return delay - rand.N(delay/4+1) }
