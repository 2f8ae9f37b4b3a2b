package peerserver

import (
	"bufio"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

var (
	benchmarkRelayCount = flag.Int("relays", 6500, "number of connections in BenchmarkReportBurst")
	benchmarkHeldCount  = flag.Int("held", DefaultMaxHeldConnections, "number of connections above which BenchmarkReportBurst suspends them")
)

// maxOpenCallCount keeps the relays' process below its limit on open files.
const maxOpenCallCount = 6500

// maxRelaySocketCount is the share of a tally with 20,000 open files.
const maxRelaySocketCount = 18_208

const relaysArgument = "--benchmark-relays"

func TestMain(m *testing.M) {
	if len(os.Args) == 4 && os.Args[1] == relaysArgument {
		runRelays(os.Args[2], os.Args[3])
		return
	}
	os.Exit(m.Run())
}

// runRelays connects the relays, and then sends one report per relay for each line on its standard input.
// It prints a line after each phase.
func runRelays(address, countText string) {
	relayCount, _ := strconv.Atoi(countText)
	peer := network.Collector{Address: address, PublicKey: transporttest.CreateKey(transporttest.ServerIndex).Public()}
	clients := make([]*transport.Client, relayCount)
	for index := range clients {
		clients[index] = transport.NewClient(transporttest.CreateKey(transporttest.FirstRelayIndex+index), nil)
	}
	openCalls := make(chan struct{}, maxOpenCallCount)
	var request protocol.Message = &protocol.SyncRequest{}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); request = transporttest.CreateReport(transporttest.ReportVectorSize) {
		var calls sync.WaitGroup
		for _, client := range clients {
			calls.Add(1)
			openCalls <- struct{}{}
			if _, isFirst := request.(*protocol.SyncRequest); isFirst {
				client.Call(peer, &protocol.StatusRequest{}, time.Hour, func(protocol.Message, error) {})
			}
			client.Call(peer, request, 10*time.Minute, func(_ protocol.Message, err error) {
				if err != nil {
					panic(err)
				}
				<-openCalls
				calls.Done()
			})
		}
		calls.Wait()
		fmt.Println()
	}
}

func readUsage(b *testing.B) (cpuTime time.Duration, peakResidentKiB int64) {
	var usage syscall.Rusage
	assert.RequireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), int64(usage.Maxrss) //nolint:unconvert // It is int32 on some platforms.
}

func measureLiveMemory() (heapSize, stackSize float64) {
	runtime.GC()
	runtime.GC() // The second collection empties the buffer pools.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc), float64(statistics.StackInuse)
}

// BenchmarkReportBurst measures a server alone: the relays run in a child process. One operation is one report
// from every relay, all sent at once.
func BenchmarkReportBurst(b *testing.B) {
	handler := transporttest.HandlerFunc(func(_ identity.PublicKey, request protocol.Message, respond func(protocol.Message)) {
		if _, isStatus := request.(*protocol.StatusRequest); !isStatus {
			respond(&protocol.Confirmation{})
		}
	})
	listener, err := Listen(b.Context(), "tcp", "127.0.0.1:0")
	assert.RequireNoError(b, err)
	options := Options{
		MaxHandshakes: 1024, MaxRelaySockets: maxRelaySocketCount, MaxHeldConnections: *benchmarkHeldCount,
		GetPollSchedule: func() node.PollSchedule { return node.PollSchedule{Interval: time.Hour} },
	}
	peer := transporttest.ServeListener(b, New(transporttest.CreateKey(transporttest.ServerIndex), handler, slog.New(slog.DiscardHandler), options), listener)
	command := exec.Command(os.Args[0], relaysArgument, peer.Address, strconv.Itoa(*benchmarkRelayCount))
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	assert.RequireNoError(b, err)
	output, err := command.StdoutPipe()
	assert.RequireNoError(b, err)
	assert.RequireNoError(b, command.Start())
	defer func() { input.Close(); assert.RequireNoError(b, command.Wait()) }()
	runPhase := func() {
		_, err := fmt.Fprintln(input)
		assert.RequireNoError(b, err)
		_, err = output.Read(make([]byte, 1))
		assert.RequireNoError(b, err)
	}

	relayCount := float64(*benchmarkRelayCount)
	initialHeap, initialStack := measureLiveMemory()
	initialCPU, _ := readUsage(b)
	runPhase()
	connectedCPU, _ := readUsage(b)
	for b.Loop() {
		runPhase()
	}
	finalCPU, peakResidentKiB := readUsage(b)
	heap, stack := measureLiveMemory()
	b.ReportMetric(float64((connectedCPU-initialCPU).Microseconds())/relayCount, "cpu-us/handshake")
	b.ReportMetric(float64((finalCPU-connectedCPU).Microseconds())/relayCount/float64(b.N), "cpu-us/report")
	b.ReportMetric((heap-initialHeap)/relayCount, "heap-B/conn")
	b.ReportMetric((stack-initialStack)/relayCount, "stack-B/conn")
	b.ReportMetric(float64(peakResidentKiB)/1024, "peak-MiB")
}
