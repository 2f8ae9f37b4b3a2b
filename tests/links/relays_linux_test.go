package links

import (
	"context"
	"log"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/transport/wire"
	"github.com/kalvane/kalcount/internal/vector"
)

// computeSlots bounds the relays that verify a descriptor or create masks at once. Thousands of runnable goroutines would delay
// the others' timers and reads by seconds, which separate machines do not.
var computeSlots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

func acquireComputeSlot() (release func()) {
	computeSlots <- struct{}{}
	return func() { <-computeSlots }
}

// discardingStore saves the memory of the files, which only a restart would read.
type discardingStore struct{ node.Store }

func (discardingStore) Write(string, []byte) error     { return nil }
func (discardingStore) Overwrite(string, []byte) error { return nil }

// relayRuntime is the node.Runtime and the node.Masker of one relay.
type relayRuntime struct {
	ctx context.Context
	// lastRoundStart is that of the last round for which the relay enrolls, in Unix seconds.
	lastRoundStart int64
	index          int
	traffic        *trafficRecord
	client         *transport.Client
	startedAt      time.Time
	wakeups        chan struct{}
}

// getRelayAddress returns an address of relayPrefix other than that of its device.
func getRelayAddress(relayIndex int) netip.Addr {
	address := relayPrefix.Addr().As4()
	address[2] = byte(1 + relayIndex/250)
	address[3] = byte(1 + relayIndex%250)
	return netip.AddrFrom4(address)
}

// getRelayValue returns what a relay adds to the last counter of the common segment, which is the last published one.
func getRelayValue(relayIndex int) int64 { return int64(relayIndex+1) * int64(relayIndex+1) }

// startRelay runs a relay in batch mode until the end of the test.
func (r *run) startRelay(index int, settings *node.Settings) *relay.Relay {
	dialer := net.Dialer{
		LocalAddr: &net.TCPAddr{IP: getRelayAddress(index).AsSlice()},
		KeepAlive: -1,
		Control: func(_, _ string, raw syscall.RawConn) error {
			wire.TuneSocket(raw)
			return nil
		},
	}
	key := r.files.DeriveIdentity(r.files.Relays[index].Name)
	process := &relayRuntime{
		ctx: r.t.Context(), lastRoundStart: r.traffic.round.Time().Add(r.files.Measurement.Schedule.RoundDuration).Unix(),
		index: index, traffic: r.traffic, client: transport.NewRelayClient(key, dialer.DialContext),
		startedAt: time.Now(), wakeups: make(chan struct{}, 1),
	}
	onConfirmation := sync.OnceFunc(func() { r.traffic.recordConfirmation(index) })
	env := &node.Environment{
		Runtime: process, Key: key, Store: discardingStore{nodetest.NewStore()}, GetSettings: func() *node.Settings { return settings },
		RawClock:       node.RawClock{BootID: "boot", Read: process.GetUptime},
		GetProgressAge: process.client.GetProgressAge,
		Logger:         slog.New(confirmationHandler{r.traffic.logger.With("relay", index).Handler(), onConfirmation}),
	}
	machine := relay.New(env, relay.Options{Masker: process})
	r.relays.Go(func() { process.runSteps(machine) })
	return machine
}

// connectSourceOnce makes machine enroll, which a relay does only once it has had a source.
func connectSourceOnce(t testing.TB, listener net.Listener, machine *relay.Relay) {
	go func() {
		if connection, err := listener.Accept(); err == nil {
			machine.ServeConnection(connection)
		}
	}()
	source, err := net.Dial("unix", listener.Addr().String())
	assert.RequireNoError(t, err)
	defer source.Close()
	_, err = source.Write(stream.Append(nil, stream.Hello{Version: stream.Version, Batch: true}))
	assert.RequireNoError(t, err)
	_, err = source.Read(make([]byte, 1))
	assert.RequireNoError(t, err)
}

func (r *relayRuntime) runSteps(machine node.Machine) {
	defer r.client.Close()
	for timer := time.NewTimer(0); r.ctx.Err() == nil; {
		timer.Reset(time.Until(machine.Step()))
		select {
		case <-r.ctx.Done():
		case <-r.wakeups:
		case <-timer.C:
		}
	}
}

func (r *relayRuntime) Now() time.Time           { return time.Now().Round(0) }
func (r *relayRuntime) GetUptime() time.Duration { return time.Since(r.startedAt) }
func (r *relayRuntime) Random() uint64           { return rand.Uint64() }
func (r *relayRuntime) Go(task func())           { go task() }
func (r *relayRuntime) Exit(err error)           { log.Panicf("relay %d: %v", r.index, err) }

func (r *relayRuntime) Wake() {
	select {
	case r.wakeups <- struct{}{}:
	default:
	}
}

func (r *relayRuntime) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	if reading, precedesSeal := request.(*protocol.TimeRequest); precedesSeal && reading.Sequence.Round > r.traffic.round {
		go done(protocol.Refuse(protocol.Rejected, "only a compressed schedule ends the next round this soon"), nil)
		return
	}
	r.traffic.recordRequest(r.index, peer.Address, request)
	sentAt := time.Now()
	r.client.Call(peer, request, timeout, func(response protocol.Message, err error) {
		r.traffic.traceCall(r.index, peer.Address, sentAt, request, response)
		r.traffic.recordOutcome(r.index, request, response, err)
		if status, isStatus := response.(*protocol.Status); isStatus && len(status.Descriptors) > 0 {
			defer acquireComputeSlot()()
		}
		done(response, err)
	})
}

// CreateLayer replaces the noise by the relay's value. It blocks for the rounds after the next, whose enroll windows only a
// compressed schedule opens during the burst.
func (r *relayRuntime) CreateLayer(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
	if request.RoundStart > r.lastRoundStart {
		<-r.ctx.Done()
		return nil, r.ctx.Err()
	}
	defer acquireComputeSlot()()
	noiseless := *request
	noiseless.Slice = nil
	encapsulations, err := mask.CreateLayer(&noiseless, [32]byte{}, output)
	if request.Slice != nil {
		counts := vector.New(output.GetShape())
		common, _, _, _ := counts.GetSegment(string(roster.Common))
		common[len(common)-1] = uint64(getRelayValue(r.index))
		counts.SetChecksums()
		output.Add(counts)
	}
	return encapsulations, err
}

// confirmationHandler observes the confirmation of a report, which a relay can get from a response or from a status.
type confirmationHandler struct {
	slog.Handler
	onConfirmation func()
}

func (h confirmationHandler) Handle(ctx context.Context, record slog.Record) error {
	if record.Message == "report confirmed" {
		h.onConfirmation()
	}
	return h.Handler.Handle(ctx, record)
}
