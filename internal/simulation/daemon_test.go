package simulation

import (
	"fmt"
	"slices"
	"time"
)

const (
	// exitTimeout is the time for which a stopping daemon waits for its last acknowledgment.
	exitTimeout = 5 * time.Second
	clientCount = 24

	// A daemon handles its events eventPhase into a true second, and starts before that. Clocks are wrong by whole seconds
	// apart from their skew. A gap of n seconds thus hides exactly n events.
	eventPhase = 500 * time.Millisecond
	startPhase = 250 * time.Millisecond
	// maxEventsPerRound limits a daemon's events in a long round.
	maxEventsPerRound = 16
)

// handledEvent is an event that a daemon has handled, whether or not it has reached a relay.
type handledEvent struct {
	daemon *daemon
	at     time.Duration
	client string
	// frame is nil for an event of a batch.
	frame *frame
	// isReverted is set if a revert to a memory image has erased the event on its machine.
	isReverted bool
	// isClockWrong is set if the wall clock had an uncorrected step.
	isClockWrong bool
	// countedIn is the published round whose total has the event, or nil.
	countedIn *observedRound
}

// daemon is one process that handles events. For a relay without sources it is a job that sends one batch.
type daemon struct {
	host  *host
	index int
	// output is the daemon's own sender, or the follower of its log.
	output *sender
	// Exactly one of producer and batch is set.
	producer     *producer
	batch        *batch
	stalledUntil time.Duration
	// isHandling is false while a job waits for its first ID, and after any daemon's stop.
	isHandling, isStopping, hasExited bool
	onExit                            func()
}

func (h *host) startDaemons() {
	if h.simulator.drawChance(0.35) && !h.identity.isBatch {
		for index := range h.daemons {
			h.followers = append(h.followers, h.newSender(fmt.Sprint("follower-", index)))
		}
	}
	for index := range h.daemons {
		h.startDaemon(index, 0, nil)
	}
}

// startDaemon starts a daemon in the first second that begins after delay, and first passes it to configure, which may be nil.
func (h *host) startDaemon(index int, delay time.Duration, configure func(*daemon)) {
	s := h.simulator
	startAt := floorTime(s.now+delay, time.Second) + time.Second + startPhase
	s.runAt(startAt, func() {
		if h.areDaemonsRetired {
			return
		} else if s.now < h.revertedUntil {
			h.startDaemon(index, 0, configure)
			return
		}
		s.daemonCount++
		d := &daemon{host: h, index: index, output: h.newSender(fmt.Sprint("daemon-", s.daemonCount)), stalledUntil: s.now}
		d.onExit = func() { h.startDaemon(index, s.drawDuration(0, 4*time.Second), nil) }
		h.daemons[index] = d
		if h.identity.isBatch {
			d.startBatch()
		} else {
			d.startProducer(configure)
		}
		d.output.connect()
		s.runAfter(eventPhase-startPhase, d.handleEvents)
	})
}

func (d *daemon) writesLog() bool { return slices.Contains(d.host.followers, d.output) }

// handleEvents runs once per second. It draws the events from eventRandom only, and sends once whatever it draws.
func (d *daemon) handleEvents() {
	h := d.host
	s := d.host.simulator
	if d.isStopping || s.profile.hasAudit && slices.Index(s.relays, h.identity) >= auditActiveRelayCount {
		return
	}
	s.runAfter(time.Second, d.handleEvents)
	isReverted := s.now < h.revertedUntil
	interval := max(s.schedule.RoundDuration/maxEventsPerRound, time.Second)
	if !d.isHandling || s.now < d.stalledUntil && !isReverted && !h.identity.usesAdapter || s.now-floorTime(s.now, interval) >= time.Second {
		return
	}
	event := &handledEvent{daemon: d, at: s.now, client: fmt.Sprint("client-", s.eventRandom.IntN(clientCount)), isReverted: isReverted}
	event.isClockWrong = h.clockStepSum != 0
	var lines []byte
	// Whether a log with two writers has a foreign event is a proven limit, so that is equal for every eventSeed.
	sharesLog := d.writesLog() && s.now <= d.output.sharedUntil
	if s.eventSeed == 0 || sharesLog || s.eventRandom.IntN(2) == 0 {
		bin, shift := locateEvent(len(s.events))
		// Overlapping roles that count one type of event would be withheld.
		for _, eventType := range []string{"stream", "exit_stream", "guard_stream"} {
			lines = fmt.Appendf(lines, `{"type":%q,"bin":%d,"digit":%d,"client":%q}`+"\n", eventType, bin, 1<<shift, event.client)
		}
		s.events = append(s.events, event)
	}
	if s.eventRandom.IntN(50) == 0 {
		lines = append(lines, "not an event\n"...)
	}
	switch {
	case isReverted:
	case d.batch != nil:
		d.output.send(lines)
	default:
		event.frame = d.writeEvents(lines)
	}
}

// stallUntil stops the daemon's process, which handles no events meanwhile.
func (d *daemon) stallUntil(until time.Duration) {
	d.stalledUntil = max(d.stalledUntil, until)
	if !d.writesLog() {
		d.output.stalledUntil = d.stalledUntil
	}
	if d.producer != nil {
		d.addInterval(sourceStalled, d.producer.getOpenFrame().openedAt, until)
	}
}

// stop ends the daemon cleanly. Only a job waits without a timeout for the relay's answer.
func (d *daemon) stop() {
	s := d.host.simulator
	if d.isStopping {
		return
	} else if s.now < d.stalledUntil {
		s.runAt(d.stalledUntil, d.stop)
		return
	}
	d.beginExit()
	if d.batch != nil {
		d.commitBatch()
		return
	}
	d.writeHeartbeat()
	if d.writesLog() || d.output.reachableAt == never {
		d.kill()
	} else {
		s.runAfter(exitTimeout, d.kill)
	}
}

func (d *daemon) beginExit() {
	if !d.isStopping && d.producer != nil && d.producer.hasRunFile && d.host.daemons[d.index] == d {
		d.addInterval(sourceAbsent, d.host.simulator.now, never)
	}
	d.isStopping, d.isHandling = true, false
}

// kill ends the daemon's process.
func (d *daemon) kill() {
	if d.hasExited {
		return
	}
	d.output.writeLog("exits")
	d.beginExit()
	if d.producer != nil {
		d.recordExitLoss()
	}
	if !d.writesLog() {
		d.output.hasStopped = true
		d.output.disconnect()
	}
	d.hasExited = true
	if d.host.daemons[d.index] == d {
		d.host.daemons[d.index] = nil
	}
	d.onExit()
}

// stopDaemons ends the host's daemons cleanly, and calls done once the running ones have exited.
func (h *host) stopDaemons(done func()) {
	running := slices.DeleteFunc(slices.Clone(h.daemons), func(d *daemon) bool { return d == nil })
	remainingCount := len(running)
	if remainingCount == 0 {
		done()
	}
	for _, d := range running {
		d.onExit = func() {
			if remainingCount--; remainingCount == 0 {
				h.simulator.runAfter(0, done)
			}
		}
		d.stop()
	}
}
