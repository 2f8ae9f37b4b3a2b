package simulation

import (
	"errors"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tally"
)

// Limits per process and simulated second. Past them, a process is in a busy loop or sends a request storm.
const (
	maxStepRate = 600
	maxCallRate = 300
)

type role int

const (
	relayRole role = iota
	keeperRole
	tallyRole
)

// host is a machine. It outlives its processes.
type host struct {
	world    *world
	name     string
	role     role
	key      identity.PrivateKey
	settings *node.Settings
	disk     *disk
	// process is nil while the host is down.
	process                *process
	clockOffset            time.Duration
	downUntil, pausedUntil time.Duration
	isRetired              bool
	// preferredTally selects between two tallies with one key.
	preferredTally int

	checkpointInterval  time.Duration
	hasShortSourcesOnly bool
	// source is the relay's latest long-lived source.
	source *source
	// reported lists the rounds for which the relay has sent a report.
	reported []protocol.Times
	// isCopy is set on the second of two hosts with one key.
	isCopy bool
	// hasOldDisk is set once the disk has been rolled back, wiped or corrupted.
	hasOldDisk bool
	// hasHadWrongClock is set by the first clock step. observeStatusTime appends to wrongStatusTimes.
	hasHadWrongClock bool
	wrongStatusTimes []time.Duration
	// hasRestoredKeys is set once erased round keys have come back from a backup.
	hasRestoredKeys bool
	// wipedAt is when the keeper last lost all of its round keys.
	wipedAt time.Duration
	// workerLossCount is the number of times that a key worker is still to lose its accumulator.
	workerLossCount int
}

// process is one run of a role, and its node.Runtime.
type process struct {
	*host
	machine node.Machine
	server  node.Server
	ledger  *ledger.Ledger
	relay   *relay.Relay

	// startedAt is a true time.
	startedAt     time.Duration
	isWakePending bool
	timerSequence int
	// served holds the calls that the process has not answered, and connections its sources' connections.
	served      []*call
	connections []*connection
	// entries holds the ledger entries that have been checked.
	entries map[protocol.RoundID]*ledger.Entry
	// keyTimes lists the round keys on a keeper's disk.
	keyTimes []protocol.Times

	rateSecond           time.Duration
	stepCount, callCount int
}

// processExit is the panic value that unwinds a process that has crashed or failed.
type processExit struct{}

func (h *host) readClock() time.Time { return firstStart.Add(h.world.now + h.clockOffset) }

func (h *host) start() {
	w := h.world
	if h.process != nil || h.isRetired || w.now < h.downUntil {
		return
	}
	w.writeLog(h.name, "starts")
	p := &process{host: h, startedAt: w.now, entries: map[protocol.RoundID]*ledger.Entry{}}
	h.process, h.pausedUntil, h.disk.isDirty = p, w.now, true
	env := &node.Environment{Runtime: p, Key: h.key, Store: store{p}, Logger: p.newLogger(), GetSettings: func() *node.Settings { return h.settings }}
	getUptime := func() time.Duration { return w.now - p.startedAt }
	p.execute(func() {
		switch h.role {
		case relayRole:
			p.relay = relay.New(env, relay.Options{Masker: masker{p}, CheckpointInterval: h.checkpointInterval, GetUptime: getUptime})
			p.machine = p.relay
		case keeperRole:
			machine := keeper.New(env, &roundKeys{process: p})
			p.machine, p.server, p.ledger = machine, machine, machine.Ledger()
			p.checkExpiredKeys()
		case tallyRole:
			machine := tally.NewWithUptime(env, getUptime)
			p.machine, p.server, p.ledger = machine, machine, machine.Ledger()
		}
		p.step()
	})
}

// stop ends the host's process, if it has one, and starts another after downtime.
func (h *host) stop(downtime time.Duration, isClean bool) {
	w, p := h.world, h.process
	isClean = isClean && w.now >= h.pausedUntil
	if isClean && p != nil && p.relay != nil {
		p.execute(func() { isClean = p.relay.Shutdown() == nil })
		for _, c := range p.connections {
			c.flush()
		}
	}
	h.downUntil = max(h.downUntil, w.now+downtime)
	w.writeLog(h.name, "is down until %.3f, clean: %t", h.downUntil.Seconds(), isClean)
	w.addDisturbance(h, unavailable, w.now, h.downUntil)
	w.runAt(h.downUntil, h.start)
	if h.process == nil {
		return
	}
	h.process = nil
	for _, c := range p.served {
		c.failLater()
	}
	for _, c := range p.connections {
		c.close()
	}
	if !isClean {
		h.recordCrash()
	}
}

// execute runs work as part of the process, and then checks the invariants that its writes could break.
func (p *process) execute(work func()) {
	defer func() {
		switch value := recover(); value.(type) {
		case nil:
		case processExit:
			p.stop(p.world.drawDuration(0, 2*time.Second), false)
		default:
			p.world.reportViolation("panic", "%s: %v\n%s", p.name, value, debug.Stack())
		}
	}()
	work()
	if p.ledger != nil && p.disk.isDirty {
		p.disk.isDirty = false
		p.checkLedger()
	}
}

// runAfter executes work after delay or, if the process is paused then, after the pause. A dead process drops it.
func (p *process) runAfter(delay time.Duration, work func()) {
	w := p.world
	w.runAfter(delay, func() {
		switch {
		case p.process != p:
		case w.now < p.pausedUntil:
			p.runAfter(p.pausedUntil-w.now+w.drawDuration(0, 5*time.Millisecond), work)
		default:
			p.execute(work)
		}
	})
}

// countActivity increments a counter of the current simulated second.
func (p *process) countActivity(counter *int, limit int, subject string) {
	if second := p.world.now.Truncate(time.Second); second != p.rateSecond {
		p.rateSecond, p.stepCount, p.callCount = second, 0, 0
	}
	*counter++
	if *counter > limit {
		p.world.reportViolation("rate", "%s exceeds %d %s per second", p.name, limit, subject)
	}
}

// step follows the daemon's loop, which sleeps for at most a second.
func (p *process) step() {
	p.countActivity(&p.stepCount, maxStepRate, "steps")
	delay := p.machine.Step().Sub(p.Now())
	p.checkExpiredKeys()
	if p.world.isTraced && p.relay != nil {
		p.recordTrace("health", p.relay.GetHealth())
	}
	p.timerSequence++
	sequence := p.timerSequence
	p.runAfter(min(max(delay, 0), time.Second)+p.world.drawDuration(time.Microsecond, time.Millisecond), func() {
		if sequence == p.timerSequence {
			p.step()
		}
	})
}

func (p *process) drawTaskDelay() time.Duration {
	if p.world.drawChance(0.05) {
		return p.world.drawDuration(0, 40*time.Millisecond)
	}
	return p.world.drawDuration(0, time.Millisecond)
}

func (p *process) Now() time.Time { return p.readClock() }

func (p *process) GetUptime() time.Duration { return p.world.now - p.startedAt }

func (p *process) Random() uint64 { return p.world.random.Uint64() }

func (p *process) Go(work func()) { p.runAfter(p.drawTaskDelay(), work) }

func (p *process) Wake() {
	if !p.isWakePending {
		p.isWakePending = true
		p.Go(func() {
			p.isWakePending = false
			p.step()
		})
	}
}

// Fail accepts only the errors that the simulation has injected.
func (p *process) Fail(err error) {
	p.world.writeLog(p.name, "fails: %v", err)
	if !errors.Is(err, errInjected) {
		p.world.reportViolation("fatal error", "%s: %v", p.name, err)
	}
	panic(processExit{})
}

// Write receives the lines of the process's logger.
func (p *process) Write(line []byte) (int, error) {
	p.world.writeLog(p.name, "%s", line[:len(line)-1])
	p.recordTrace("log", string(line))
	return len(line), nil
}

func (p *process) newLogger() *slog.Logger {
	if !p.world.isLogged && !p.world.isTraced {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(p, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}}))
}
