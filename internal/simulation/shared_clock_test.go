package simulation

import "slices"

var sharedClockFaults = []fault{{"collector clock step of one node of each", (*simulator).stepClockOfOneNodeEach}}

// stepClockOfOneNodeEach gives one node of each replicated collector the same wrong time, as a shared time server would.
// That node is its collector's faulty one meanwhile, and may restart with the wrong time.
func (s *simulator) stepClockOfOneNodeEach() (isInjected bool) {
	if slices.ContainsFunc(s.intervals.filter(clockWrong, s.now-rejoinTime, never), func(interval *faultInterval) bool { return interval.collector != nil }) {
		return false
	}
	step := s.drawClockStep()
	duration := s.drawDuration(0, 3*s.schedule.RoundDuration)
	restarts := s.drawChance(0.3)
	// Without latencies of their own, all answers to a node's polls would arrive before its next Step.
	s.encodesPolls = true
	for _, c := range s.collectors {
		if h := s.selectMinority(drawElement(s, c.nodes)); h != nil && c.replicatedAt == -never {
			h.stepClock(step, duration)
			h.addInterval(unavailable, s.now, s.now+duration)
			if restarts {
				h.stop(s.drawDuration(0, duration), false)
			}
			isInjected = true
		}
	}
	return isInjected
}
