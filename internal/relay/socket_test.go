package relay_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/stream"
)

// connectSockets returns both ends of a Unix socket's connection.
func (f *fixture) connectSockets() (client *net.UnixConn, server net.Conn) {
	// The path of t.TempDir can exceed the length limit of a socket address.
	directory, err := os.MkdirTemp("", "relay")
	assert.RequireNoError(f.t, err)
	defer os.RemoveAll(directory)
	listener, err := net.Listen("unix", filepath.Join(directory, "events.sock"))
	assert.RequireNoError(f.t, err)
	defer listener.Close()
	client, err = net.DialUnix("unix", nil, listener.Addr().(*net.UnixAddr))
	assert.RequireNoError(f.t, err)
	server, err = listener.Accept()
	assert.RequireNoError(f.t, err)
	return client, server
}

// exchangeOverSocket runs send on a Unix socket that the relay serves, and returns the relay's replies.
func (f *fixture) exchangeOverSocket(send func(io.Writer)) string {
	client, server := f.connectSockets()
	defer client.Close()
	go f.relay.ServeConnection(server)
	replies := make(chan string, 1)
	go func() {
		data, _ := io.ReadAll(client)
		replies <- string(data)
	}()
	send(client)
	assert.RequireNoError(f.t, client.CloseWrite())
	return <-replies
}

func TestServeConnectionCountsAcrossBufferGrowth(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(1)
	f.sendBatch(0)
	replies := f.exchangeOverSocket(func(socket io.Writer) {
		_, err := io.WriteString(socket, batchHello+strings.Repeat(streamEvent, 20_000)+
			padEvent(event.MaxLineBytes)+padEvent(10*event.MaxLineBytes)+streamEvent+commitLine)
		assert.RequireNoError(t, err)
	})
	if !strings.HasSuffix(replies, formatLine(stream.Outcome{State: stream.Committed})) || strings.Count(replies, `["error"`) != 1 {
		t.Errorf("replies are %q, expected one error and a final outcome", replies)
	}
	f.requireCounts(20_002, 0)
}

// generateEvents follows the expected totals of the default measurement, with skewed ports and sizes.
func generateEvents(eventCount int) (lines []byte, circuitCount uint64) {
	random := rand.New(rand.NewPCG(1, 2))
	for range eventCount {
		switch percentile := random.IntN(100); {
		case percentile < 53:
			port := []int{443, 443, 443, 80, random.IntN(1024), random.IntN(65536)}[random.IntN(6)]
			lines = fmt.Appendf(lines, `{"type":"exit_stream","port":%d,"bytes_read":%d,"bytes_written":%d}`+"\n",
				port, random.IntN(16<<random.IntN(20)), random.IntN(16<<random.IntN(12)))
		case percentile < 63:
			lines = append(lines, `{"type":"exit_circuit"}`+"\n"...)
			circuitCount = circuitCount + 1
		case percentile < 96:
			lines = append(lines, `{"type":"guard_circuit"}`+"\n"...)
		default:
			lines = fmt.Appendf(lines, `{"type":"guard_connection","client":"10.%d.%d.%d"}`+"\n", random.IntN(256), random.IntN(256), random.IntN(256))
		}
	}
	return lines, circuitCount
}

// BenchmarkSocketEvents sends frames of 50,000 events. One operation is one event, rounded up to whole frames.
// With -cpu 1 the time includes the sender's checksums and writes.
func BenchmarkSocketEvents(b *testing.B) {
	const eventsPerFrame = 50_000
	f := newFixture(b, oneSource)
	f.Measurement = measurement.NewDefault()
	f.Roster = protocoltest.NewRoster(100)
	// roundID is a multiple of 8 hours.
	f.Measurement.Schedule.RoundDuration /= 3
	f.rounds[0] = f.SignRound(b, f.DraftDescriptor(b, roundID))
	f.announceDescriptor(f.rounds[0].Signed)
	d := f.startDaemon()
	f.advanceTo(0)
	d.kill()
	endSecond := f.rounds[0].Times.End - startSecond
	f.advanceBy(time.Duration(endSecond) * time.Second)
	f.advanceTo(float64(endSecond + 2))
	lines, circuitCount := generateEvents(eventsPerFrame)
	frameCount := int64(b.N+eventsPerFrame-1) / eventsPerFrame
	b.ReportAllocs()
	b.SetBytes(int64(len(lines) / eventsPerFrame))
	b.ResetTimer()
	f.exchangeOverSocket(func(socket io.Writer) {
		buffers := net.Buffers{d.log}
		for second := range frameCount {
			d.writer.AddEvents(lines)
			buffers = append(buffers, lines, d.writer.AppendHeartbeat(nil, f.buildStamp(second+1)))
		}
		_, err := buffers.WriteTo(socket)
		assert.RequireNoError(b, err)
	})
	b.StopTimer()
	b.ReportMetric(float64(frameCount*eventsPerFrame)/b.Elapsed().Seconds(), "events/s")
	rest := stream.AppendHeartbeat(nil, d.writer.GetLatestHeartbeat(), 0)
	for second := frameCount; second < endSecond; second++ {
		rest = d.writer.AppendHeartbeat(rest, f.buildStamp(second+1))
	}
	f.connectSource(string(rest))
	f.advanceTo(float64(endSecond + 60))
	if actual, expected := f.readReport(0).GetCounters()[0], circuitCount*uint64(frameCount); actual != expected {
		b.Fatalf("exit_circuits is %d, expected %d", actual, expected)
	}
}

// exitedSource is the connection of a source that has written its lines and exited.
type exitedSource struct {
	net.Conn
	lines io.Reader
}

func (c exitedSource) Read(buffer []byte) (int, error) { return c.lines.Read(buffer) }

func (exitedSource) Write([]byte) (int, error) { return 0, io.ErrClosedPipe }

func (exitedSource) Close() error { return nil }

func TestLinesOfAnExitedSourceCountAtAnyVolume(t *testing.T) {
	for _, eventCount := range []int{1, 5000} {
		f := newDescribedFixture(t, batchOnly)
		f.advanceTo(1)
		f.sendBatch(0)
		f.relay.ServeConnection(exitedSource{lines: strings.NewReader(batchHello + strings.Repeat(streamEvent, eventCount) + commitLine)})
		f.requireCounts(int64(eventCount))
	}
}

// blockedSource is the connection of a source that reads no reply until isReleased is closed.
type blockedSource struct {
	exitedSource
	isBlocked  func()
	isReleased chan struct{}
}

func (c blockedSource) Write(data []byte) (int, error) {
	c.isBlocked()
	<-c.isReleased
	return len(data), nil
}

// The session waits for a descriptor, and each Step notifies it once that wait has ended.
func TestSourceThatReadsNoReplyAddsNoGoroutines(t *testing.T) {
	f := newFixture(t, oneSource)
	lines := formatLine(stream.Hello{Version: stream.Version}) + string(f.startDaemon((*daemon).disconnect).log)
	isBlocked, hasReturned := make(chan struct{}), make(chan struct{})
	source := blockedSource{exitedSource{lines: strings.NewReader(lines)}, sync.OnceFunc(func() { close(isBlocked) }), make(chan struct{})}
	go func() {
		defer close(hasReturned)
		f.relay.ServeConnection(source)
	}()
	<-isBlocked
	initialCount := runtime.NumGoroutine()
	f.advanceTo(60)
	if addedCount := runtime.NumGoroutine() - initialCount; addedCount > 10 {
		t.Errorf("70 s have added %d goroutines, expected at most 10", addedCount)
	}
	f.stopRelay()
	close(source.isReleased)
	<-hasReturned
}
