package peerserver

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

const shortTimeout = 3 * time.Second

// throttledConn writes rate bytes per second, and nothing while isCut is set.
type throttledConn struct {
	net.Conn
	rate  int
	isCut *atomic.Bool
}

func (c throttledConn) Write(data []byte) (count int, err error) {
	for ; count < len(data) && err == nil; count += c.rate / 10 {
		time.Sleep(time.Second / 10)
		if !c.isCut.Load() {
			_, err = c.Conn.Write(data[count:min(count+c.rate/10, len(data))])
		}
	}
	return len(data), err
}

// connectThrottledClient returns a client that has had an answer.
func (n *pipeNetwork) connectThrottledClient(keyIndex, rate int, isCut *atomic.Bool) *transport.Client {
	client := startClient(n.t, keyIndex, func(context.Context, string, string) (net.Conn, error) {
		return throttledConn{n.dial(1), rate, isCut}, nil
	})
	assert.RequireNoError(n.t, (<-transporttest.BeginCall(client, n.peer, &protocol.ConflictNotice{}, transporttest.Timeout)).Err)
	return client
}

func TestCallsOutlastTheirTimeoutsWhileAnUploadMakesProgress(t *testing.T) {
	runOnPipes(t, func(n *pipeNetwork) {
		client := n.connectThrottledClient(transporttest.FirstRelayIndex, 1000, new(atomic.Bool))
		upload := transporttest.BeginCall(client, n.peer, transporttest.CreateReport(190_000), shortTimeout)
		poll := transporttest.BeginCall(client, n.peer, &protocol.ConflictNotice{}, shortTimeout)
		time.Sleep(3 * time.Minute)
		if age, isKnown := client.GetProgressAge(n.peer); !isKnown || age > progressInterval {
			t.Errorf("the latest progress is %s old, expected at most %s", age, progressInterval)
		}
		if size := n.CountReceivedBytes(transporttest.CreateKey(transporttest.FirstRelayIndex).Public()); size < 175_000 || size > 180_000 {
			t.Errorf("the server counts %d bytes after 180 s at 1,000 bytes per second", size)
		}
		assert.RequireNoError(t, errors.Join((<-upload).Err, (<-poll).Err))
	})
}

func TestUploadTimesOutOnceItsProgressEnds(t *testing.T) {
	runOnPipes(t, func(n *pipeNetwork) {
		var isCut atomic.Bool
		client := n.connectThrottledClient(transporttest.FirstRelayIndex, 1000, &isCut)
		upload := transporttest.BeginCall(client, n.peer, transporttest.CreateReport(190_000), shortTimeout)
		time.Sleep(time.Minute)
		isCut.Store(true)
		cutAt := time.Now()
		if err := (<-upload).Err; !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(cutAt) > shortTimeout+progressInterval {
			t.Errorf("the call returned %v after %s, expected a timeout after %s", err, time.Since(cutAt), shortTimeout)
		}
		time.Sleep(3 * time.Minute) // The writer ends meanwhile.
	})
}

func TestCollectorsPollPassesParallelBulkRequests(t *testing.T) {
	runOnPipes(t, func(n *pipeNetwork) {
		client := n.connectThrottledClient(transporttest.CollectorIndex, 100_000, new(atomic.Bool))
		startTime := time.Now()
		var uploads [4]<-chan transporttest.Outcome
		for index := range uploads {
			uploads[index] = transporttest.BeginCall(client, n.peer, transporttest.CreateReport(1_000_000), shortTimeout)
		}
		time.Sleep(time.Second)
		assert.RequireNoError(t, (<-transporttest.BeginCall(client, n.peer, &protocol.SyncRequest{}, shortTimeout)).Err)
		pollTime := time.Since(startTime) - time.Second
		for _, upload := range uploads {
			assert.RequireNoError(t, (<-upload).Err)
		}
		if pollTime > time.Second || time.Since(startTime) > 15*time.Second {
			t.Errorf("the poll took %s and the uploads %s, expected at most 1 s and 15 s", pollTime, time.Since(startTime))
		}
	})
}

func TestRelayThatWaitsForAGrantKeepsItsSocket(t *testing.T) {
	server := startHoldingServer(t, func(l *limits) { l.stallInterval = 50 * time.Millisecond })
	client, _, _ := server.startRelay(t, 0, false)
	<-server.responders
	call := transporttest.BeginCall(client, server.peer, &protocol.UploadRequest{}, transporttest.Timeout)
	respond := <-server.responders
	for range 30 {
		if time.Sleep(10 * time.Millisecond); server.countSuspended() > 0 {
			t.Fatal("the connection is suspended while it waits for a grant")
		}
	}
	respond(&protocol.UploadResponse{RetryAfter: time.Minute})
	assert.RequireNoError(t, (<-call).Err)
	waitUntil(t, "the deferred relay is suspended", func() bool { return server.countSuspended() == 1 })
}
