package daemon

import (
	"bufio"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

func TestRelayCreatesItsRunFileAgainAfterARemoval(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	startNode(t, cfg, isolatedOptions)
	directory := runfile.GetDirectory(cfg.EventSocket)
	path := filepath.Join(directory, "daemon-1")
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o660 {
		t.Fatalf("run file is %v with error %v, expected mode 0660", info, err)
	}
	assert.RequireNoError(t, os.Rename(directory, directory+".removed"))
	waitForReport(t, cfg, func(*status.Report) bool {
		_, err := os.Stat(path)
		return err == nil
	})
}

func TestStoppedRelayWaitsForTheLastHeartbeatOfASourceWithAStopTimeout(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	stop := startNode(t, cfg, isolatedOptions)
	connection, err := unixsocket.Dial(t.Context(), cfg.EventSocket)
	assert.RequireNoError(t, err)
	defer connection.Close()
	replies := bufio.NewScanner(connection)
	exchangeLines := func(request []byte) stream.Message {
		_, err := connection.Write(request)
		assert.RequireNoError(t, err)
		replies.Scan()
		reply, err := stream.Parse(replies.Bytes())
		assert.RequireNoError(t, err)
		return reply
	}
	exchangeLines(stream.Append(nil, stream.Hello{Version: stream.Version, StopTimeoutMilliseconds: 60_000}))
	go stop()
	time.Sleep(time.Second) // A relay that does not wait has closed the connection by now.
	last := stream.Heartbeat{Run: strings.Repeat("a", stream.RunIDLength), Stamp: stream.Stamp{IsLast: true}}
	if reply, isAck := exchangeLines(stream.AppendHeartbeat(nil, last, 0)).(stream.Ack); !isAck {
		t.Errorf("reply is %+v, expected an ack", reply)
	}
}

// uptimeCountingRuntime counts the readings of the uptime.
type uptimeCountingRuntime struct {
	node.Runtime
	readCount *atomic.Int64
}

func (r uptimeCountingRuntime) GetUptime() time.Duration {
	r.readCount.Add(1)
	return r.Runtime.GetUptime()
}

// A silent source delays the stop, as a stalled disk does. A relay that reads no clock meanwhile takes that for a stall of its machine.
func TestStoppingRelayObservesItsClock(t *testing.T) {
	cfg := configtest.NewNode(t, config.Relay, 100)
	var readCount atomic.Int64
	options := isolatedOptions
	options.WrapRuntime = func(runtime node.Runtime) node.Runtime { return uptimeCountingRuntime{runtime, &readCount} }
	stop := startNode(t, cfg, options)
	connection, err := unixsocket.Dial(t.Context(), cfg.EventSocket)
	assert.RequireNoError(t, err)
	defer connection.Close()
	_, err = connection.Write(stream.Append(nil, stream.Hello{Version: stream.Version, StopTimeoutMilliseconds: 60_000}))
	assert.RequireNoError(t, err)
	_, err = bufio.NewReader(connection).ReadString('\n')
	assert.RequireNoError(t, err)

	hasStopped := make(chan struct{})
	go func() { stop(); close(hasStopped) }()
	for expectedCount := readCount.Load() + 100; readCount.Load() < expectedCount; {
		select {
		case <-hasStopped:
			t.Fatalf("the relay has stopped after %d readings of the uptime, expected %d", readCount.Load(), expectedCount)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

// A source that reads no replies blocks the relay's reading, so that the stop finds input in the socket.
func TestStoppingRelayReadsAllInputBeforeItsCheckpoint(t *testing.T) {
	defaultTimeout := inputDrainTimeout
	inputDrainTimeout = time.Hour
	t.Cleanup(func() { inputDrainTimeout = defaultTimeout })
	cfg := configtest.NewNode(t, config.Relay, 100)
	stop := startNode(t, cfg, isolatedOptions)
	connection, err := unixsocket.Dial(t.Context(), cfg.EventSocket)
	assert.RequireNoError(t, err)
	defer connection.Close()
	_, err = connection.Write(stream.Append(nil, stream.Hello{Version: stream.Version}))
	assert.RequireNoError(t, err)
	var writer stream.Writer
	opening := writer.AppendStart(nil, stream.Run{ID: strings.Repeat("a", stream.RunIDLength)}, stream.Stamp{})
	_, err = connection.Write(writer.AppendHeartbeat(opening, stream.Stamp{}))
	assert.RequireNoError(t, err)
	replies := bufio.NewScanner(connection)
	readAcks := func(lastSequence int64) {
		for replies.Scan() {
			reply, err := stream.Parse(replies.Bytes())
			assert.RequireNoError(t, err)
			if ack, isAck := reply.(stream.Ack); isAck && ack.Sequence == lastSequence {
				return
			}
		}
		t.Fatalf("the replies end without an ack of heartbeat %d", lastSequence)
	}
	// This ack follows the relay's wait for a first status.
	readAcks(1)
	for err == nil {
		assert.RequireNoError(t, connection.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		_, err = connection.Write(writer.AppendHeartbeat(nil, stream.Stamp{}))
	}

	go stop()
	for _, err := os.Stat(cfg.EventSocket); err == nil; _, err = os.Stat(cfg.EventSocket) {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(200 * time.Millisecond) // A relay that does not wait has written its checkpoint by now.
	readAcks(writer.GetLatestHeartbeat().Sequence - 1)
}
