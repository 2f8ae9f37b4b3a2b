package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

const (
	goodbyeTimeout = 5 * time.Second
	// maxWaitedStep is the largest backward clock step, in ticks, through which a source stays in its open tick.
	maxWaitedStep = 60
	clientCount   = 24

	// A daemon handles its events eventPhase into a true second, and starts before that. Clocks are wrong by whole seconds
	// apart from their skew. Each tick thus has one event, and a gap of n ticks hides exactly n.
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
	// source and tick are nil if a revert to a memory snapshot has erased the event.
	source *source
	tick   *recordedTick
	// countedIn is the published round whose total has the event, or nil.
	countedIn *observedRound
}

// daemon is one run of a program that handles events. In batch mode it is a run of kalcount send.
type daemon struct {
	host  *host
	index int
	// sources lists the daemon's IDs. The last is the current one.
	sources []*source
	// clockDifference is the wall clock minus the monotonic clock at the latest reading, plus a constant.
	clockDifference time.Duration
	// latestTick is the latest second that the clock has shown under the current ID.
	latestTick int64
	// reachableAt is when the daemon is pointed at the relay's socket.
	reachableAt, stalledUntil time.Duration
	// isHandling is false while a batch daemon waits for a relay that counts, and after any daemon's stop.
	isHandling, isStopping, hasExited bool
	onExit                            func()
}

func (h *host) startDaemons() {
	h.hasReleasedClients = h.simulator.drawChance(0.35)
	for index := range h.daemons {
		h.startDaemon(index, 0, nil)
	}
}

// startDaemon starts a daemon in the first second that begins after delay, and then passes it to configure, which may be nil.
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
		d := &daemon{host: h, index: index, clockDifference: h.clockOffset + h.revertedTime, reachableAt: s.now, stalledUntil: s.now, isHandling: !h.identity.isBatch}
		d.onExit = func() { h.startDaemon(index, s.drawDuration(0, 4*time.Second), nil) }
		h.daemons[index] = d
		if configure != nil {
			configure(d)
		}
		if d.reachableAt < never {
			h.identity.endSourceAbsence(index, d.reachableAt)
		}
		d.startSource()
		d.scheduleBoundary()
		s.runAfter(eventPhase-startPhase, d.handleEvents)
	})
}

func (d *daemon) getSource() *source { return d.sources[len(d.sources)-1] }

func (d *daemon) scheduleBoundary() {
	s := d.host.simulator
	s.runAfter(time.Second-time.Duration(d.host.readClock().Nanosecond())+s.drawDuration(0, 5*time.Millisecond), func() {
		if !d.isStopping {
			d.advanceTick()
			d.scheduleBoundary()
		}
	})
}

// advanceTick reads the clocks. The current client continues under a new ID after every step, and that of v0.1.0 only
// after a backward one beyond maxWaitedStep.
func (d *daemon) advanceTick() {
	h, current := d.host, d.getSource()
	if d.isStopping || h.simulator.now < d.stalledUntil {
		return
	}
	now, difference := h.readClock().Unix(), h.clockOffset+h.revertedTime
	step := difference - d.clockDifference
	d.clockDifference, d.latestTick = difference, max(d.latestTick, now)
	if step == 0 || h.hasReleasedClients && now >= d.latestTick-maxWaitedStep {
		current.advanceTo(now)
		return
	}
	if !h.hasReleasedClients {
		current.advanceTo(h.readClock().Add(-step).Unix())
		for _, ended := range d.sources {
			ended.stepSize, ended.steppedAt = ended.stepSize+step.Abs(), max(ended.steppedAt, h.readClock().Add(max(-step, 0)).UnixMilli())
		}
	}
	current.sendGoodbye(h.readClock().Add(-step))
	d.startSource()
}

// handleEvents runs once per second. It draws the events from eventRandom only, and sends once whatever it draws.
func (d *daemon) handleEvents() {
	h, s := d.host, d.host.simulator
	if d.isStopping {
		return
	}
	s.runAfter(time.Second, d.handleEvents)
	isReverted := s.now < h.revertedUntil
	interval := max(s.schedule.RoundDuration/maxEventsPerRound, time.Second)
	if !d.isHandling || s.now < d.stalledUntil && !isReverted || s.now-floorTime(s.now, interval) >= time.Second {
		return
	}
	event := &handledEvent{daemon: d, at: s.now, client: fmt.Sprint("client-", s.eventRandom.IntN(clientCount))}
	var lines []byte
	if s.eventSeed == 0 || s.eventRandom.IntN(2) == 0 {
		bin, shift := locateEvent(len(s.events))
		lines = fmt.Appendf(nil, `{"type":"stream","bin":%d,"digit":%d,"client":%q}`+"\n", bin, 1<<shift, event.client)
		s.events = append(s.events, event)
	}
	if s.eventRandom.IntN(50) == 0 {
		lines = append(lines, "not an event\n"...)
	}
	if !isReverted {
		d.advanceTick()
		event.source, event.tick = d.getSource(), d.getSource().getOpenTick()
		event.tick.lines = append(event.tick.lines, lines...)
		if !h.hasReleasedClients {
			event.source.send(lines)
		}
	}
}

// handleWelcome makes a batch daemon poll until the relay counts, and then handle events for a few seconds.
func (d *daemon) handleWelcome(c *connection, welcome tick.Welcome) {
	s, r := d.host.simulator, d.host.identity
	r.welcomeTimes = append(r.welcomeTimes, s.now)
	switch {
	case d.isHandling || d.isStopping:
	case welcome.Counting:
		d.isHandling = true
		s.runAfter(s.drawDuration(0, 4*time.Second), d.stop)
	default:
		s.runAfter(reconnectInterval, c.close)
	}
}

// stop ends the daemon cleanly. Only a batch daemon waits without a timeout for the answer to its goodbye.
func (d *daemon) stop() {
	s := d.host.simulator
	if d.isStopping {
		return
	} else if s.now < d.stalledUntil {
		s.runAt(d.stalledUntil, d.stop)
		return
	}
	d.advanceTick()
	d.beginExit()
	d.getSource().sendGoodbye(d.host.readClock())
	if d.reachableAt == never {
		d.kill()
	} else if !d.host.identity.isBatch {
		s.runAfter(goodbyeTimeout, d.kill)
	}
}

func (d *daemon) beginExit() {
	if r := d.host.identity; !d.isStopping && !r.isBatch && r.host == d.host {
		r.beginSourceAbsence(d.index)
	}
	d.isStopping, d.isHandling = true, false
}

func (d *daemon) kill() {
	d.beginExit()
	for _, src := range d.sources {
		if !src.hasStopped {
			src.recordLoss()
			src.finish()
		}
	}
}

// recordLoss notes that the unacknowledged ticks may never reach the relay, which learns of it only when it runs.
func (s *source) recordLoss() {
	h := s.daemon.host
	if now := h.simulator.now; s.daemon.reachableAt <= now {
		h.addInterval(eventsLost, min(max(convertTick(s.acknowledged), h.simulator.startedAt), now), max(now, h.downUntil, h.pausedUntil)+time.Second)
	}
}

func (d *daemon) exitIfFinished() {
	if d.isStopping && !d.hasExited && !slices.ContainsFunc(d.sources, func(src *source) bool { return !src.hasStopped }) {
		d.hasExited, d.host.daemons[d.index] = true, nil
		d.onExit()
	}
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
