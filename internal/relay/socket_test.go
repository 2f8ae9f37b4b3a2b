package relay_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/event"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

// exchangeOverSocket runs send on a Unix socket that the relay serves, and returns the relay's replies.
func (f *fixture) exchangeOverSocket(send func(io.Writer)) string {
	// The path of t.TempDir can exceed the length limit of a socket address.
	directory, err := os.MkdirTemp("", "relay")
	assert.RequireNoError(f.t, err)
	defer os.RemoveAll(directory)
	listener, err := net.Listen("unix", filepath.Join(directory, "events.sock"))
	assert.RequireNoError(f.t, err)
	defer listener.Close()
	client, err := net.DialUnix("unix", nil, listener.Addr().(*net.UnixAddr))
	assert.RequireNoError(f.t, err)
	defer client.Close()
	server, err := listener.Accept()
	assert.RequireNoError(f.t, err)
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
	f := newDescribedFixture(t, relay.BatchMode)
	f.sendBatch(0)
	f.advanceTo(1)
	replies := f.exchangeOverSocket(func(socket io.Writer) {
		_, err := io.WriteString(socket, prologue+formatTicks(0, 0, 20_000)+formatLine(tick.Begin(startTick+1))+
			padEvent(event.MaxLineBytes)+padEvent(10*event.MaxLineBytes)+streamEvent+goodbye)
		assert.RequireNoError(t, err)
	})
	if !strings.HasSuffix(replies, formatLine(tick.Bye{Counted: true})) || strings.Count(replies, `["error"`) != 1 {
		t.Errorf("replies are %q, expected one error and a final bye", replies)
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
			lines, circuitCount = append(lines, `{"type":"exit_circuit"}`+"\n"...), circuitCount+1
		case percentile < 96:
			lines = append(lines, `{"type":"guard_circuit"}`+"\n"...)
		default:
			lines = fmt.Appendf(lines, `{"type":"guard_connection","client":"10.%d.%d.%d"}`+"\n", random.IntN(256), random.IntN(256), random.IntN(256))
		}
	}
	return lines, circuitCount
}

// BenchmarkSocketEvents sends ticks of 50,000 events. One operation is one event, rounded up to whole ticks.
// With -cpu 1 the time includes the sender's writes.
func BenchmarkSocketEvents(b *testing.B) {
	const eventsPerTick = 50_000
	f := newFixture(b, relay.BatchMode)
	f.Measurement, f.Roster = measurement.Default(), protocoltest.NewRoster(100)
	// roundID is a multiple of 8 hours.
	f.Measurement.Schedule.RoundDuration /= 3
	f.rounds[0] = f.SignRound(b, f.DraftDescriptor(b, roundID))
	f.offerDescriptor(f.rounds[0].Signed)
	f.sendBatch(0)
	f.advanceBy(f.rounds[0].Times.GetEndTime().Sub(f.now) - time.Second)
	lines, circuitCount := generateEvents(eventsPerTick)
	tickCount := int64(b.N+eventsPerTick-1) / eventsPerTick
	b.ReportAllocs()
	b.SetBytes(int64(len(lines) / eventsPerTick))
	b.ResetTimer()
	f.exchangeOverSocket(func(socket io.Writer) {
		// The jump to the round's end is a pause of the relay, which would count against an untimed daemon.
		hello := tick.Hello{Version: tick.Version, Source: "a", Start: startTick, StartMilliseconds: startTick * 1000, Acknowledged: startTick - 1, Batch: true}
		buffers := net.Buffers{tick.Append(nil, hello)}
		for offset := range tickCount {
			buffers = append(buffers, tick.Append(nil, tick.Begin(startTick+offset)), lines, tick.Append(nil, tick.End(startTick+offset)))
		}
		buffers = append(buffers, []byte(goodbye))
		_, err := buffers.WriteTo(socket)
		assert.RequireNoError(b, err)
	})
	b.StopTimer()
	b.ReportMetric(float64(tickCount*eventsPerTick)/b.Elapsed().Seconds(), "events/s")
	f.advanceTo(float64(f.rounds[0].Times.End - startTick + 20))
	if actual, expected := f.readReport(0).Counters()[0], circuitCount*uint64(tickCount); actual != expected {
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
		f := newDescribedFixture(t, relay.BatchMode)
		f.advanceTo(1)
		f.relay.ServeConnection(exitedSource{lines: strings.NewReader(prologue + formatTicks(0, 0, eventCount) + goodbye)})
		f.requireCounts(int64(eventCount))
	}
}
