// Package transports compares the product's transport with HTTP/2, QUIC and connections on demand.
// See journal/transport-libraries.md.
package transports

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

const (
	serverArgument = "--serve"
	// meanReportSize is that of a network with 53% guards and 24% exits, and partsSize that of a batch of parts.
	meanReportSize, partsSize = 39_000, 400_000
)

var (
	relayCount = flag.Int("relays", 2000, "number of connections in BenchmarkRelays")
	serverHost = flag.String("server-host", "127.0.0.1", "address on which the server listens")
	dialedHost = flag.String("dialed-host", "127.0.0.1", "address that the clients dial, which differs behind the link emulator")
)

// usage is the processor time of a process before it measures its live heap and stacks, and after.
type usage struct {
	CPUBefore, CPUAfter time.Duration
	LiveBytes           float64
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureUsage() usage {
	cpuBefore := readCPUTime()
	runtime.GC()
	runtime.GC() // The second collection empties the buffer pools.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return usage{cpuBefore, readCPUTime(), float64(statistics.HeapAlloc + statistics.StackInuse)}
}

// TestMain runs a server in a child process. That prints its port, and its usage for each byte on its standard input.
func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != serverArgument {
		os.Exit(m.Run())
	}
	output := json.NewEncoder(os.Stdout)
	for err := output.Encode(stacks[os.Args[2]].serve(os.Args[3])); err == nil; _, err = os.Stdin.Read(make([]byte, 1)) {
		check(output.Encode(measureUsage()))
	}
}

// session is a running server of one stack.
type session struct {
	connect func(keyIndex int) func(*protocol.Report)
	// measure returns the processor time in microseconds and the growth of live memory in bytes since its previous
	// call, for the server and for the clients.
	measure func() (cpu, memory [2]float64)
}

func runEachStack(b *testing.B, run func(b *testing.B, s session)) {
	for _, name := range slices.Sorted(maps.Keys(stacks)) {
		b.Run(name, func(b *testing.B) {
			command := exec.Command(os.Args[0], serverArgument, name, *serverHost)
			input, output := require(command.StdinPipe()), json.NewDecoder(require(command.StdoutPipe()))
			check(command.Start())
			defer func() { input.Close(); _ = command.Wait() }()
			var port int
			previous := [2]usage{1: measureUsage()}
			check(output.Decode(&port))
			check(output.Decode(&previous[0]))
			run(b, session{
				connect: func(keyIndex int) func(*protocol.Report) {
					return stacks[name].connect(keyIndex, fmt.Sprintf("%s:%d", *dialedHost, port))
				},
				measure: func() (cpu, memory [2]float64) {
					time.Sleep(500 * time.Millisecond)
					require(input.Write([]byte{0}))
					current := [2]usage{1: measureUsage()}
					check(output.Decode(&current[0]))
					for end := range current {
						cpu[end] = float64((current[end].CPUBefore - previous[end].CPUAfter).Microseconds())
						memory[end] = current[end].LiveBytes - previous[end].LiveBytes
					}
					previous = current
					return cpu, memory
				},
			})
		})
	}
}

// timeCalls makes count calls, concurrency at a time, and returns their sorted durations.
func timeCalls(count, concurrency int, call func(index int)) []time.Duration {
	durations := make([]time.Duration, count)
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range count {
		group.Go(func() error {
			startTime := time.Now()
			call(index)
			durations[index] = time.Since(startTime)
			return nil
		})
	}
	check(group.Wait())
	slices.Sort(durations)
	return durations
}

func reportEnds(b *testing.B, values [2]float64, divisor int, unit string) {
	b.ReportMetric(values[0]/float64(divisor), "server-"+unit)
	b.ReportMetric(values[1]/float64(divisor), "client-"+unit)
}

func reportLatency(b *testing.B, durations []time.Duration) {
	for unit, percent := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(float64(durations[(len(durations)-1)*percent/100].Milliseconds()), unit)
	}
}

// BenchmarkRelays needs -benchtime=1x, and one process for each stack. It connects the relays, and sends two reports each.
func BenchmarkRelays(b *testing.B) {
	const concurrency = 200
	runEachStack(b, func(b *testing.B, s session) {
		senders, report := make([]func(*protocol.Report), *relayCount), transporttest.CreateReport(meanReportSize)
		timeCalls(len(senders), concurrency/8, func(index int) {
			senders[index] = s.connect(transporttest.FirstRelayIndex + index)
			senders[index](transporttest.CreateReport(2))
		})
		connectCPU, memory := s.measure()
		durations := timeCalls(2*len(senders), min(concurrency, len(senders)), func(index int) { senders[index%len(senders)](report) })
		reportCPU, growth := s.measure()
		reportEnds(b, connectCPU, len(senders), "us/connection")
		reportEnds(b, reportCPU, len(durations), "us/report")
		reportEnds(b, [2]float64{memory[0] + growth[0], memory[1] + growth[1]}, len(senders), "B/idle")
		reportLatency(b, durations)
		runtime.KeepAlive(senders)
	})
}

// BenchmarkCollectors sends b.N batches of parts over one connection, 8 at a time.
func BenchmarkCollectors(b *testing.B) { benchmarkLargeRequests(b, 8) }

// BenchmarkSequentialRequests sends them one at a time, as the steps of finalizing a round are.
func BenchmarkSequentialRequests(b *testing.B) { benchmarkLargeRequests(b, 1) }

func benchmarkLargeRequests(b *testing.B, concurrency int) {
	runEachStack(b, func(b *testing.B, s session) {
		send, parts := s.connect(transporttest.CollectorIndex), transporttest.CreateReport(partsSize)
		send(transporttest.CreateReport(2))
		s.measure()
		b.ResetTimer()
		reportLatency(b, timeCalls(b.N, concurrency, func(int) { send(parts) }))
		b.StopTimer()
		cpu, _ := s.measure()
		reportEnds(b, cpu, b.N, "us/request")
	})
}
