package simulation

import "time"

// restart ends the daemon and starts its next run, which it passes to configure.
func (d *daemon) restart(end func(), configure func(*daemon)) {
	s := d.host.simulator
	delay := drawElement(s, []time.Duration{0, s.drawDuration(0, 2*time.Second), s.drawDuration(0, 5*time.Second)})
	d.onExit = func() { d.host.startDaemon(d.index, delay, configure) }
	s.runFaultStep(delay+goodbyeTimeout+time.Second, func() {})
	end()
}

// restartUnreachable starts a run that handles events without reaching the relay. The run is pointed at the socket
// late, or is replaced by one that reaches it.
func (d *daemon) restartUnreachable() {
	s := d.host.simulator
	d.restart(drawElement(s, []func(){d.stop, d.stop, d.kill}), func(next *daemon) {
		duration := s.drawDuration(0, drawElement(s, []time.Duration{3 * time.Second, 2 * s.schedule.RoundDuration}))
		next.reachableAt = drawElement(s, []time.Duration{never, never, s.now + duration})
		if next.reachableAt < never {
			d.host.addInterval(backlogDelayed, s.now, next.reachableAt)
		}
		s.runFaultStep(duration, func() {
			if next.reachableAt == never && !next.isStopping {
				next.restart(next.stop, nil)
			}
		})
	})
}

// stall stops the daemon's process, which handles no events meanwhile.
func (d *daemon) stall() {
	s := d.host.simulator
	d.stalledUntil = s.now + s.drawOutage()
	d.host.addInterval(unavailable, s.now, d.stalledUntil+time.Second)
}

// replayTicks makes the source forget acknowledgments, and send those ticks again.
func (d *daemon) replayTicks() {
	src := d.getSource()
	src.acknowledged = max(src.start-1, src.acknowledged-d.host.simulator.random.Int64N(30))
	src.disconnect()
}

// discardTicks makes the source lose its buffer up to and including the open tick.
func (d *daemon) discardTicks() {
	src := d.getSource()
	d.host.addInterval(eventsLost, d.host.simulator.now, d.host.simulator.now+2*time.Second)
	src.recordLoss()
	src.disconnect()
	src.acknowledged = src.getOpenTick().first
	src.advanceTo(src.acknowledged + 1)
}
