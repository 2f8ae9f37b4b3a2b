package simulation

import "time"

var majorityReturnFaults = []fault{
	{"node absence with a brief outage of the others", (*simulator).planMajorityReturn},
	{"absences of a keeper's nodes in turn", (*simulator).planAbsencesInTurn},
}

// planMajorityReturn silences one node of a collector until after an expiry, unless one is away already. It then crashes
// some or all of the others for a moment.
func (s *simulator) planMajorityReturn() bool {
	c := drawElement(s, s.collectors)
	if len(s.focus) > 0 {
		c = s.focus[0].collector
	}
	absent := drawElement(s, c.nodes)
	crashesAll := s.drawChance(0.7)
	if current := s.listNodeIntervals(c).filter(unavailable, s.now, s.now); len(current) > 0 {
		absent = c.nodes[current[0].index]
	} else {
		drawElement(s, []func(time.Duration){absent.pause, absent.powerOff, absent.isolate})(s.computeNextExpiry() - s.now + s.drawDuration(0, 3*time.Second))
	}
	s.runFaultStep(s.drawDuration(0, drawElement(s, []time.Duration{0, time.Second, s.schedule.ReportGrace})), func() {
		for _, h := range c.nodes {
			if h != absent && (crashesAll || s.drawChance(0.5)) {
				h.stop(s.drawDuration(0, time.Second), false)
			}
		}
	})
	return true
}
