package main

import (
	"context"
	"encoding/json"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/wire"
	"github.com/kalvane/kalcount/tests/lightrelay"
)

const (
	// maxConnectingCount bounds the relays of a process that wait for their first status.
	maxConnectingCount = 32
	// heapGrowthPercent is low because the relays' vectors are most of the machine's memory.
	heapGrowthPercent = 50
)

// assignment starts a process of relays. It answers with a relayFigures once all have a status, and then after each query.
type assignment struct {
	Options      *options
	ProcessIndex int
}

// query asks for the figures of Round. The missing relays stop at the first one.
type query struct{ Round protocol.RoundID }

// relayFigures has the time of each relay's first confirmations in one round, and the counts since the previous query.
type relayFigures struct {
	EnrolledAt, ReportedAt map[int]time.Time
	// CallCounts is indexed by the type of the request, and FailureCounts by that and the refusal's code.
	CallCounts, FailureCounts map[string]int
	// Calls has those of the relays with the last enrollment and the last report, by relay index.
	Calls map[int][]callRecord
}

type callRecord struct {
	SentAt, EndedAt time.Time
	// Outcome is empty for a call that has succeeded.
	Request, Address, Outcome string
}

type recorder struct {
	mutex                     sync.Mutex
	enrolledAt, reportedAt    confirmationTimes
	callCounts, failureCounts map[string]int
	calls                     map[int][]callRecord
}

type confirmationTimes map[protocol.RoundID]map[int]time.Time

func (r *recorder) recordConfirmation(times confirmationTimes, id protocol.RoundID, relayIndex int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if times[id] == nil {
		times[id] = map[int]time.Time{}
	}
	if times[id][relayIndex].IsZero() {
		times[id][relayIndex] = time.Now()
	}
}

// recordOutcome reports whether the call has succeeded.
func (r *recorder) recordOutcome(relayIndex int, record callRecord, response protocol.Message, err error) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.callCounts[record.Request]++
	if refusal, isRefusal := response.(*protocol.Refusal); isRefusal {
		r.failureCounts[record.Request+" "+string(refusal.Code)]++
		record.Outcome = refusal.Error()
	} else if err != nil {
		r.failureCounts[record.Request]++
		record.Outcome = err.Error()
	}
	r.calls[relayIndex] = append(r.calls[relayIndex], record)
	return record.Outcome == ""
}

func (r *recorder) wrapCall(call lightrelay.CallFunc, relayIndex int, onSuccess func()) lightrelay.CallFunc {
	return func(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
		sentAt := time.Now()
		call(peer, request, timeout, func(response protocol.Message, err error) {
			record := callRecord{SentAt: sentAt, EndedAt: time.Now(), Request: reflect.TypeOf(request).Elem().Name(), Address: peer.Address}
			if r.recordOutcome(relayIndex, record, response, err) {
				onSuccess()
				if enrollment, isEnrollment := request.(*protocol.EnrollRequest); isEnrollment {
					r.recordConfirmation(r.enrolledAt, enrollment.Round, relayIndex)
				}
			}
			done(response, err)
		})
	}
}

// newDialer gives a relay its own loopback address. Relays would otherwise share the ephemeral ports and the tally's limits of one.
func newDialer(relayIndex int) *net.Dialer {
	source := &net.TCPAddr{IP: net.IPv4(127, byte(1+relayIndex>>16), byte(relayIndex>>8), byte(relayIndex))}
	return &net.Dialer{KeepAlive: -1, LocalAddr: source, Control: func(_, _ string, raw syscall.RawConn) error {
		wire.TuneSocket(raw)
		return raw.Control(func(descriptor uintptr) {
			// Without the option, bind searches for a port that no other address uses.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
		})
	}}
}

// delayCalls gives a relay a random latency, so that requests of the same instant arrive apart, as those of distant machines do.
func delayCalls(call lightrelay.CallFunc, maxLatency time.Duration) lightrelay.CallFunc {
	if maxLatency <= 0 {
		return call
	}
	latency := rand.N(maxLatency)
	return func(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
		time.AfterFunc(latency, func() { call(peer, request, timeout, done) })
	}
}

func (r *recorder) writeFigures(output *json.Encoder, id protocol.RoundID) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	calls := map[int][]callRecord{}
	for _, relayIndex := range []int{findLastRelay(r.enrolledAt[id]), findLastRelay(r.reportedAt[id])} {
		calls[relayIndex] = r.calls[relayIndex]
	}
	err := output.Encode(relayFigures{r.enrolledAt[id], r.reportedAt[id], r.callCounts, r.failureCounts, calls})
	clear(r.callCounts)
	clear(r.failureCounts)
	return err
}

// findLastRelay returns the index with the latest time, or 0.
func findLastRelay(confirmedAt map[int]time.Time) (lastIndex int) {
	for index, instant := range confirmedAt {
		if instant.After(confirmedAt[lastIndex]) {
			lastIndex = index
		}
	}
	return lastIndex
}

// runRelays ends with its input.
func runRelays(ctx context.Context) error {
	input := json.NewDecoder(os.Stdin)
	output := json.NewEncoder(os.Stdout)
	var share assignment
	if err := input.Decode(&share); err != nil {
		return err
	}
	o := share.Options
	files, err := o.buildLayout()
	if err != nil {
		return err
	}
	runtime.GOMAXPROCS(max(2*runtime.NumCPU()/o.ProcessCount, 2))
	debug.SetGCPercent(heapGrowthPercent)
	missingContext, stopMissing := context.WithCancel(ctx)
	defer stopMissing()
	r := &recorder{enrolledAt: confirmationTimes{}, reportedAt: confirmationTimes{}, callCounts: map[string]int{}, failureCounts: map[string]int{}, calls: map[int][]callRecord{}}
	settings := &node.Settings{Generations: files.BuildGenerations()}
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	connectingSlots := make(chan struct{}, maxConnectingCount)
	for index := share.ProcessIndex; index < o.RelayCount; index += o.ProcessCount {
		relayContext := ctx
		if o.isMissing(index) {
			relayContext = missingContext
		}
		connectingSlots <- struct{}{}
		releaseSlot := sync.OnceFunc(func() { <-connectingSlots })
		go lightrelay.Run(relayContext, lightrelay.Options{
			Index: index, Key: files.DeriveIdentity(files.Relays[index].Name), Settings: settings, Dial: newDialer(index).DialContext,
			LogHandler: logger.With("relay", index).Handler(), PreparationLead: o.ReportGrace,
			WrapCall: func(call lightrelay.CallFunc) lightrelay.CallFunc {
				return r.wrapCall(delayCalls(call, o.MaxLatency), index, releaseSlot)
			},
			OnReportConfirmed: func(id protocol.RoundID) { r.recordConfirmation(r.reportedAt, id, index) },
		})
	}
	for range maxConnectingCount {
		connectingSlots <- struct{}{}
	}
	for next := (query{}); r.writeFigures(output, next.Round) == nil && input.Decode(&next) == nil; {
		stopMissing()
	}
	return nil
}
