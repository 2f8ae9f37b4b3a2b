package nodetest

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// ErrUnreachable is the error of a call that a Responder does not answer.
var ErrUnreachable = errors.New("peer is unreachable")

// Responder plays the peers of a node. It returns nil for a peer that is unreachable.
type Responder func(peer network.Collector, request protocol.Message) protocol.Message

// Runtime is a node.Runtime whose clock and tasks advance only when the test says so.
type Runtime struct {
	// OnCall, if set, observes each call.
	OnCall func(request protocol.Message, timeout time.Duration)

	mutex           sync.Mutex
	now             time.Time
	uptime          time.Duration
	tasks           []func(Responder)
	isStepRequested bool
}

// NewEnvironment returns an environment with a new Runtime whose clock shows now. It discards log records.
func NewEnvironment(key identity.PrivateKey, store node.Store, settings *node.Settings, now time.Time) (*node.Environment, *Runtime) {
	runtime := &Runtime{now: now}
	return &node.Environment{
		Runtime: runtime, Key: key, Store: store, Logger: slog.New(slog.DiscardHandler),
		DrawNoiseSeed: func(protocol.RoundID) [32]byte { return [32]byte{} },
		GetSettings:   func() *node.Settings { return settings },
	}, runtime
}

// Now implements node.Runtime.
func (r *Runtime) Now() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.now
}

// GetUptime implements node.Runtime.
func (r *Runtime) GetUptime() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.uptime
}

// SetTime advances both clocks until the wall clock shows now. An earlier time is a step of the wall clock.
func (r *Runtime) SetTime(now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.now, r.uptime = now, r.uptime+max(now.Sub(r.now), 0)
}

// StepWallClock moves the wall clock by offset, and leaves the uptime.
func (r *Runtime) StepWallClock(offset time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.now = r.now.Add(offset)
}

// DrawRandom implements node.Runtime.
func (r *Runtime) DrawRandom() uint64 {
	// SeedRandom makes this source repeatable.
	var value [8]byte
	rand.Read(value[:])
	return binary.LittleEndian.Uint64(value[:])
}

// Call implements node.Runtime. RunUntilIdle delivers the request and the answer through their wire encoding.
func (r *Runtime) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	if r.OnCall != nil {
		r.OnCall(request, timeout)
	}
	r.addTask(func(respond Responder) {
		if answer := respond(peer, CopyMessage(request)); answer != nil {
			done(CopyMessage(answer), nil)
		} else {
			done(nil, ErrUnreachable)
		}
	})
}

// Go implements node.Runtime.
func (r *Runtime) Go(task func()) { r.addTask(func(Responder) { task() }) }

func (r *Runtime) addTask(task func(Responder)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.tasks = append(r.tasks, task)
}

// Wake implements node.Runtime.
func (r *Runtime) Wake() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStepRequested = true
}

// Exit implements node.Runtime by panicking with err.
func (r *Runtime) Exit(err error) { panic(err) }

// RunUntilIdle steps machine and runs its tasks and calls, without moving the clock, until none is left.
// It returns false if the machine is still busy after maxStepCount steps.
func (r *Runtime) RunUntilIdle(machine node.Machine, respond Responder) bool {
	const maxStepCount = 200
	for range maxStepCount {
		machine.Step()
		r.mutex.Lock()
		tasks := r.tasks
		isStepRequested := r.isStepRequested
		r.tasks = nil
		r.isStepRequested = false
		r.mutex.Unlock()
		if len(tasks) == 0 && !isStepRequested {
			return true
		}
		for _, task := range tasks {
			task(respond)
		}
	}
	return false
}

// CopyMessage returns message as its receiver would decode it.
func CopyMessage(message protocol.Message) protocol.Message {
	decoded, err := protocol.DecodeMessage(protocol.EncodeMessage(message))
	if err != nil {
		panic(err)
	}
	return decoded
}
