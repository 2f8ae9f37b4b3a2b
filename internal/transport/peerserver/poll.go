package peerserver

import (
	"math/rand/v2"
	"time"
)

// maxPollScheduleAge keeps thousands of resumptions per second from each taking the ledger's mutex.
const maxPollScheduleAge = 50 * time.Millisecond

// updatePollSchedule replaces a schedule that has reached maxPollScheduleAge.
func (s *Server) updatePollSchedule() {
	s.mutex.Lock()
	isCurrent := time.Since(s.pollScheduleTime) < maxPollScheduleAge
	s.mutex.Unlock()
	if isCurrent {
		return
	}
	schedule := s.getPollSchedule()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pollSchedule, s.pollScheduleTime = schedule, time.Now()
}

// drawPollDelay returns the time until a relay's next poll. The caller holds the mutex.
func (s *Server) drawPollDelay() time.Duration {
	return s.pollSchedule.DrawDelay(time.Since(s.pollScheduleTime), s.relays.Len()+s.suspended.Len(), rand.Uint64)
}

// addJitter shortens delay by up to a quarter.
func addJitter(delay time.Duration) time.Duration { return delay - rand.N(delay/4+1) }
