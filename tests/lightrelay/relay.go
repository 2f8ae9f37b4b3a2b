// Package lightrelay runs thousands of relays in one process, as the load for real collectors. Each is the product's state machine
// and transport in batch mode. It stores nothing, counts no event, and adds a known value in place of its noise.
package lightrelay

import (
	"context"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/transport"
)

// maxUptimeStep exceeds the interval of a relay's steps, and is less than what it takes for a pause.
const maxUptimeStep = 1200 * time.Millisecond

// CallFunc is node.Runtime.Call.
type CallFunc = func(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error))

// Options configures one relay.
type Options struct {
	// Index selects the relay's value. See ComputeValue.
	Index    int
	Key      identity.PrivateKey
	Settings *node.Settings
	// Dial is nil for transport.Dial.
	Dial       transport.DialFunc
	LogHandler slog.Handler
	// LastRound, unless it is 0, is the last round for which the relay enrolls.
	LastRound protocol.RoundID
	// PreparationLead, unless it is 0, is the time before an enroll window at which the relay computes its masks.
	PreparationLead time.Duration
	// WrapCall returns the function that the relay calls in place of the transport's.
	WrapCall func(call CallFunc) CallFunc
	// OnReportConfirmed is called for each confirmation, which a relay can get from a response or from a status.
	OnReportConfirmed func(protocol.RoundID)
}

// process is the node.Runtime and the node.Masker of one relay.
type process struct {
	Options
	ctx       context.Context
	call      CallFunc
	startedAt time.Time
	wakeups   chan struct{}
	// prepared maps a mask.Context to a func() (layer, error) that computes only once.
	prepared sync.Map
	// batchRounds has the rounds whose batch is scheduled.
	batchRounds sync.Map
	machine     *relay.Relay

	uptimeMutex sync.Mutex
	// stepUptime is the relay's uptime when the time since startedAt was readAt.
	stepUptime, readAt time.Duration
}

// Run runs a relay until ctx ends.
func Run(ctx context.Context, options Options) {
	client := transport.NewRelayClient(options.Key, options.Dial)
	defer client.Close()
	p := &process{Options: options, ctx: ctx, call: options.WrapCall(client.Call), startedAt: time.Now(), wakeups: make(chan struct{}, 1)}
	machine := relay.New(&node.Environment{
		Runtime: p, Key: p.Key, Store: discardingStore{nodetest.NewStore()}, GetSettings: func() *node.Settings { return p.Settings },
		RawClock:       node.RawClock{BootID: "boot", Read: func() time.Duration { return time.Since(p.startedAt) }},
		GetProgressAge: client.GetProgressAge, CloseIfSilent: client.CloseIfSilent,
		Logger: slog.New(confirmationHandler{p.LogHandler, p.OnReportConfirmed}),
	}, relay.Options{Masker: p, VerifyDescriptor: verifyDescriptorOnce})
	p.machine = machine
	connectSourceOnce(machine)
	for timer := time.NewTimer(0); ctx.Err() == nil; {
		timer.Reset(time.Until(machine.Step()))
		select {
		case <-ctx.Done():
		case <-p.wakeups:
		case <-timer.C:
		}
	}
}

// connectSourceOnce makes machine enroll, which a relay does only once it has had a source.
func connectSourceOnce(machine *relay.Relay) {
	source, connection := net.Pipe()
	go machine.ServeConnection(connection)
	go func() {
		defer source.Close()
		// The pipe fails only if the relay refuses the source, which it logs.
		_, _ = source.Write(stream.Append(nil, stream.Hello{Version: stream.Version, Batch: true}))
		_, _ = source.Read(make([]byte, 1))
	}()
}

func (p *process) Now() time.Time     { return time.Now().Round(0) }
func (p *process) DrawRandom() uint64 { return rand.Uint64() }
func (p *process) Go(task func())     { go task() }
func (p *process) Exit(err error)     { log.Panicf("relay %d: %v", p.Index, err) }

// GetUptime hides pauses. A loaded machine pauses all relays of the process at once, which separate machines do not.
func (p *process) GetUptime() time.Duration {
	p.uptimeMutex.Lock()
	defer p.uptimeMutex.Unlock()
	elapsed := time.Since(p.startedAt)
	p.stepUptime += min(elapsed-p.readAt, maxUptimeStep)
	p.readAt = elapsed
	return p.stepUptime
}

func (p *process) Wake() {
	select {
	case p.wakeups <- struct{}{}:
	default:
	}
}

func (p *process) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	p.call(peer, request, timeout, func(response protocol.Message, err error) {
		if status, isStatus := response.(*protocol.Status); isStatus {
			p.scheduleBatches(status)
			if p.PreparationLead > 0 {
				p.schedulePreparations(status)
			}
		}
		done(response, err)
	})
}

// discardingStore saves the memory of the files, which only a restart would read.
type discardingStore struct{ node.Store }

func (discardingStore) Write(string, []byte) error       { return nil }
func (discardingStore) Update(string, []byte, int) error { return nil }

type confirmationHandler struct {
	slog.Handler
	onConfirmation func(protocol.RoundID)
}

func (confirmationHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}

func (h confirmationHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Message == "report confirmed" {
		for attribute := range record.Attrs {
			if id, isRound := attribute.Value.Any().(protocol.RoundID); isRound {
				h.onConfirmation(id)
			}
		}
	}
	if !h.Handler.Enabled(ctx, record.Level) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}
