package peerserver

import (
	"math/rand/v2"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

const (
	// maxLastPollRate, per second, keeps the last polls from delaying the reports that follow them.
	maxLastPollRate = 2500
	// maxPollScheduleAge keeps thousands of resumptions per second from each taking the ledger's mutex.
	maxPollScheduleAge = 50 * time.Millisecond
)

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

// drawPollDelay returns the time until the next poll of one of relayCount relays, from a schedule of the given age.
func drawPollDelay(schedule node.PollSchedule, age time.Duration, relayCount int) time.Duration {
	delay := schedule.Interval
	if wait := schedule.TimeToBurst - age; wait > 0 && wait < delay {
		delay += wait
	}
	delay = addJitter(delay)
	wait, window := schedule.TimeToLastPoll-age, schedule.LastPollWindow
	if wait > 0 && delay > wait+window && float64(relayCount) < maxLastPollRate*window.Seconds() {
		return wait + rand.N(window)
	}
	return delay
}

// addJitter shortens delay by up to a quarter.
func addJitter(delay time.Duration) time.Duration { return delay - rand.N(delay/4+1) }
