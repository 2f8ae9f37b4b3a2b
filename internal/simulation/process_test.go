package simulation

import (
	"errors"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
)

// Limits per process and simulated second. Past them, a process is in a busy loop or sends a request storm.
const (
	maxStepRate = 600
	maxCallRate = 400
)

// process is one run of a role, and its node.Runtime.
type process struct {
	*host
	machine node.Machine
	server  node.Server
	ledger  *ledger.Ledger
	relay   *relay.Relay
	keys    *nodetest.RoundKeys

	// startedAt is a reading of the monotonic clock.
	startedAt     time.Duration
	isWakePending bool
	timerSequence int
	// served holds the calls that the process has not answered, and connections its sources' connections.
	served      []*call
	connections []*connection
	// entries holds the ledger entries that have been checked.
	entries map[protocol.RoundID]*ledger.Entry
	// offers follows the AdvanceRequests that the process has sent, to expand the proposals in them.
	offers sync.Map
	// earliestKeyExpiry is no later than the expiry of any round key that the process holds.
	earliestKeyExpiry time.Duration

	rateSecond           time.Duration
	stepCount, callCount int
}

// processExit is the panic value that unwinds a process that has crashed or failed.
type processExit struct{}

func newProcess(h *host) *process {
	return &process{host: h, startedAt: h.readMonotonicClock(), earliestKeyExpiry: -never, entries: map[protocol.RoundID]*ledger.Entry{}}
}

// execute runs work as part of the process, and then checks the evidence that it has added.
func (p *process) execute(work func()) {
	defer func() {
		switch value := recover(); value.(type) {
		case nil:
		case processExit:
			p.stop(p.simulator.drawDuration(0, 2*time.Second), false)
		default:
			p.simulator.reportViolation("panic", "%s: %v\n%s", p.name, value, debug.Stack())
		}
	}()
	work()
	if operators := p.simulator.operators; p.ledger != nil && operators != nil {
		operators.checkEntries(p)
	} else if p.ledger != nil {
		p.checkLedger()
	}
}

// runAfter executes work after delay or, if the process is paused then, after the pause. A dead process drops it.
func (p *process) runAfter(delay time.Duration, work func()) {
	s := p.simulator
	s.runAfter(delay, func() {
		switch {
		case p.process != p:
		case s.now < p.pausedUntil:
			p.runAfter(p.pausedUntil-s.now+s.drawDuration(0, 5*time.Millisecond), work)
		default:
			p.execute(work)
		}
	})
}

// countActivity increments a counter of the current simulated second.
func (p *process) countActivity(counter *int, limit int, subject string) {
	if second := p.simulator.now.Truncate(time.Second); second != p.rateSecond {
		p.rateSecond = second
		p.stepCount = 0
		p.callCount = 0
	}
	*counter++
	if *counter > limit {
		p.simulator.reportViolation("rate", "%s exceeds %d %s per second", p.name, limit, subject)
	}
}

// step follows the loop of a real process, which sleeps for at most a second.
func (p *process) step() {
	p.countActivity(&p.stepCount, maxStepRate, "steps")
	delay := p.machine.Step().Sub(p.Now())
	if p.keys != nil {
		p.checkExpiredKeys()
	}
	if p.simulator.isTraced && p.relay != nil {
		p.recordTrace("health", p.relay.GetHealth())
	}
	p.timerSequence++
	sequence := p.timerSequence
	p.runAfter(min(max(delay, 0), time.Second)+p.simulator.drawDuration(time.Microsecond, time.Millisecond), func() {
		if sequence == p.timerSequence {
			p.step()
		}
	})
}

func (p *process) drawTaskDelay() time.Duration {
	if p.simulator.drawChance(0.05) {
		return p.simulator.drawDuration(0, 40*time.Millisecond)
	}
	return p.simulator.drawDuration(0, 2*time.Millisecond)
}

func (p *process) Now() time.Time { return p.readClock() }

func (p *process) GetUptime() time.Duration { return p.readMonotonicClock() - p.startedAt }

func (p *process) DrawRandom() uint64 { return p.simulator.random.Uint64() }

func (p *process) Go(work func()) { p.runAfter(p.drawTaskDelay(), work) }

func (p *process) Wake() {
	if !p.isWakePending {
		p.isWakePending = true
		p.runAfter(time.Millisecond+p.drawTaskDelay(), func() {
			p.isWakePending = false
			p.step()
		})
	}
}

// Fail accepts only the errors that the simulation has injected.
func (p *process) Exit(err error) {
	p.simulator.writeLog(p.name, "fails: %v", err)
	if !errors.Is(err, errInjected) {
		p.simulator.reportViolation("fatal error", "%s: %v", p.name, err)
	}
	panic(processExit{})
}

// Write receives the lines of the process's logger.
func (p *process) Write(line []byte) (int, error) {
	p.simulator.writeLog(p.name, "%s", line[:len(line)-1])
	p.recordTrace("log", string(line))
	return len(line), nil
}

func (p *process) newLogger() *slog.Logger {
	if !p.simulator.isLogged && (!p.simulator.isTraced || p.role != relayRole) {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(p, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}}))
}
