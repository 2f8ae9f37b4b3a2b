package simulation

import (
	"slices"
	"time"
)

// restart ends the daemon and starts its next run, which it passes to configure.
func (d *daemon) restart(end func(), configure func(*daemon)) {
	s := d.host.simulator
	delay := drawElement(s, []time.Duration{0, s.drawDuration(0, 2*time.Second), s.drawDuration(0, 5*time.Second)})
	d.onExit = func() { d.host.startDaemon(d.index, delay, configure) }
	s.runFaultStep(delay+exitTimeout+time.Second, func() {})
	end()
}

// restartUnreachable starts a run that handles events without reaching the relay. The run is pointed at the socket
// late, or is replaced by one that reaches it. It then has a wrong log path, or a wrong socket path and so no run file.
func (d *daemon) restartUnreachable() {
	s := d.host.simulator
	d.restart(drawElement(s, []func(){d.stop, d.stop, d.kill}), func(next *daemon) {
		duration := s.drawDuration(0, drawElement(s, []time.Duration{3 * time.Second, 2 * s.schedule.RoundDuration}))
		if s.random.IntN(3) == 0 {
			next.delayOutput(duration)
			return
		}
		next.output = d.host.newSender("misdirected daemon")
		next.output.reachableAt = never
		next.producer.hasRunFile = s.drawChance(0.3)
		if next.producer.hasRunFile {
			next.addInterval(eventsLost, s.now, never)
		}
		s.runFaultStep(duration, func() {
			if !next.isStopping {
				next.restart(next.stop, nil)
			}
		})
	})
}

func (d *daemon) delayOutput(duration time.Duration) {
	s := d.host.simulator
	d.output.disconnect()
	d.output.reachableAt = max(d.output.reachableAt, s.now+duration)
	d.addInterval(backlogDelayed, s.now, s.now+duration+reconnectInterval)
}

func (d *daemon) stall() {
	s := d.host.simulator
	d.stallUntil(s.now + s.drawOutage())
	d.host.addInterval(unavailable, s.now, d.stalledUntil+time.Second)
}

// replayFrames makes the sender forget receipts, and send up to 30 frames again.
func (d *daemon) replayFrames() {
	d.output.disconnect()
	if d.producer != nil {
		frames := d.producer.frames
		d.output.receivedSize = min(d.output.receivedSize, frames[max(len(frames)-1-d.host.simulator.random.IntN(30), 0)].offset)
	}
}

// crashFollower makes the follower of the daemon's log start again, from the log's beginning.
func (d *daemon) crashFollower() {
	d.delayOutput(d.host.simulator.drawOutage())
	d.output.resend()
}

// recordLossSince notes that the chain is broken from a frame until the daemon's next heartbeats.
func (d *daemon) recordLossSince(first *frame) {
	d.addInterval(eventsLost, first.openedAt, d.host.simulator.now+2*time.Second)
}

// discardFrames makes the sender lose its buffer, or the unread part of its log, up to and including the open frame.
func (d *daemon) discardFrames() {
	first := d.findUnreceivedFrame()
	d.recordLossSince(first)
	d.output.disconnect()
	d.overwriteOutput(max(first.offset, d.output.receivedSize), len(d.output.data))
}

// overwriteOutput makes a blank line of a range of the sender's data, which keeps the offsets of later frames.
func (d *daemon) overwriteOutput(from, until int) {
	for index := from; index < until-1; index++ {
		d.output.data[index] = ' '
	}
}

// corruptFrame makes the open frame lack a line, have a foreign one, or end in a torn line that spoils the next.
func (d *daemon) corruptFrame() {
	const foreignEvent = `{"type":"stream","bin":1,"digit":3}` + "\n"
	d.recordLossSince(d.producer.getOpenFrame())
	switch d.host.simulator.random.IntN(5) {
	case 0:
		d.producer.writer.AddEvents([]byte(foreignEvent))
	case 1:
		d.producer.writer.SkipSequence()
	case 2:
		d.output.send([]byte(foreignEvent))
	case 3:
		d.output.send([]byte(foreignEvent[:10]))
	default:
		d.output.send([]byte(`["heartbeat",{"sou`))
	}
}

// repeatFrames appends old frames and the open one again, as a job that copies an old log does.
func (d *daemon) repeatFrames() {
	frames := d.producer.frames
	first := frames[max(len(frames)-1-d.host.simulator.random.IntN(30), 0)]
	d.output.send(slices.Clone(d.output.data[first.offset:]))
}

func (d *daemon) replaceRunFile() {
	d.recordLossSince(d.producer.getOpenFrame())
	delete(d.host.runFiles, d.index)
}

// overlapSuccessor starts the daemon's successor before it stops the daemon, as some reloads do.
func (d *daemon) overlapSuccessor() {
	s := d.host.simulator
	duration := time.Second + startPhase + s.drawDuration(0, drawElement(s, []time.Duration{time.Second, s.schedule.RoundDuration}))
	d.output.sharedUntil = s.now + duration
	d.overlapSuccessorFor(duration, drawElement(s, []func(){d.stop, d.kill}))
}

func (d *daemon) overlapSuccessorFor(duration time.Duration, end func()) {
	h, s := d.host, d.host.simulator
	h.identity.reservedUntil = s.now + duration + exitTimeout
	d.addInterval(eventsLost, d.producer.getOpenFrame().openedAt, s.now+duration+2*time.Second)
	d.onExit = func() {}
	h.daemons[d.index] = nil
	h.startDaemon(d.index, 0, nil)
	s.runFaultStep(duration, end)
}

// restoreImage takes a memory image of the daemon's process, and restores it some seconds later. No clock is reverted.
func (d *daemon) restoreImage() {
	h, s := d.host, d.host.simulator
	writer, first, eventCount := d.producer.writer, d.producer.getOpenFrame(), len(s.events)
	buffered := slices.Clone(d.output.data[first.offset:])
	duration := s.drawDuration(0, drawElement(s, []time.Duration{time.Second, s.schedule.RoundDuration}))
	h.identity.reservedUntil = s.now + duration
	s.runFaultStep(duration, func() {
		if d.isStopping {
			return
		}
		for _, event := range s.events[eventCount:] {
			event.isReverted = event.isReverted || event.daemon == d
		}
		h.identity.recordHiddenRevert(s.now-duration, s.now)
		d.recordLossSince(first)
		d.producer.writer = writer
		d.producer.frames = append(d.producer.frames, &frame{second: first.second, openedAt: first.openedAt, offset: len(d.output.data)})
		d.output.send(buffered)
	})
}
