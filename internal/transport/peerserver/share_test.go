package peerserver

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

const abuseDuration = 8 * time.Second

// pipeNetwork is a server on the simulated clock, in which only the server's limits take time.
type pipeNetwork struct {
	*Server
	t    *testing.T
	peer network.Collector
	// handshakeCount counts the sockets to which the server has written.
	handshakeCount atomic.Int64
}

type sourceConn struct {
	net.Conn
	source     net.Addr
	hasWritten atomic.Bool
	network    *pipeNetwork
}

func (c *sourceConn) RemoteAddr() net.Addr { return c.source }

func (c *sourceConn) Write(data []byte) (int, error) {
	if !c.hasWritten.Swap(true) {
		c.network.handshakeCount.Add(1)
	}
	return c.Conn.Write(data)
}

func runOnPipes(t *testing.T, test func(n *pipeNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		key := transporttest.CreateKey(transporttest.ServerIndex)
		server := New(key, transporttest.HandlerFunc(transporttest.EchoUnlessStatus), slog.New(slog.DiscardHandler), testOptions)
		server.poller.close() // Its wait for a descriptor would stop the simulated clock.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		defer server.Close()
		test(&pipeNetwork{Server: server, t: t, peer: network.Collector{PublicKey: key.Public()}})
	})
}

func (n *pipeNetwork) dial(host byte) net.Conn {
	clientSocket, serverSocket := net.Pipe()
	n.beginHandshake(&sourceConn{Conn: serverSocket, source: &net.TCPAddr{IP: net.IPv4(192, 0, 2, host)}, network: n})
	return clientSocket
}

func (n *pipeNetwork) createClient(keyIndex int, host byte) *transport.Client {
	return startClient(n.t, keyIndex, func(context.Context, string, string) (net.Conn, error) { return n.dial(host), nil })
}

// timeReport returns the simulated duration of a report.
func (n *pipeNetwork) timeReport(client *transport.Client) time.Duration {
	startTime := time.Now()
	checkReportEcho(n.t, client, n.peer, transporttest.ReportVectorSize)
	return time.Since(startTime)
}

// beginFrame connects and sends the header of a frame.
func (n *pipeNetwork) beginFrame(keyIndex int, payloadSize uint32) *wire.Stream {
	stream := createStream(n.t, keyIndex, n.dial(1))
	_, err := stream.TLS.Write(transporttest.EncodeHeader(payloadSize, 1))
	assert.RequireNoError(n.t, err)
	return stream
}

// sendFrameSlowly sends a frame of the largest size at 1 KB/s, and closes the result once the server has disconnected.
func (n *pipeNetwork) sendFrameSlowly(keyIndex int) <-chan struct{} {
	stream := n.beginFrame(keyIndex, transporttest.RelayRequestLimit)
	disconnected := make(chan struct{})
	go func() {
		defer close(disconnected)
		for err := error(nil); err == nil; time.Sleep(100 * time.Millisecond) {
			_, err = stream.TLS.Write(make([]byte, 100))
		}
	}()
	return disconnected
}

func TestSlowRelaysDelayNoReport(t *testing.T) {
	for _, test := range []struct {
		keyCount, connectionCount int
		maxDelay                  time.Duration
	}{{9, 1, 0}, {30, maxConnectionsPerKey, 0}, {60, 1, time.Second}} {
		runOnPipes(t, func(n *pipeNetwork) {
			for index := range test.keyCount * test.connectionCount {
				n.sendFrameSlowly(transporttest.FirstRelayIndex + 1 + index%test.keyCount)
			}
			synctest.Wait()
			if delay := n.timeReport(n.createClient(transporttest.FirstRelayIndex, 1)); delay > test.maxDelay {
				t.Errorf("%+v: a report took %s", test, delay)
			}
		})
	}
}

func TestSlowUploadIsClosedOnlyIfAnotherWaitsForIt(t *testing.T) {
	runOnPipes(t, func(n *pipeNetwork) {
		disconnected := n.sendFrameSlowly(transporttest.FirstRelayIndex)
		select {
		case <-disconnected:
			t.Error("a slow upload was closed on an idle server")
		case <-time.After(time.Minute):
		}
		if delay := n.timeReport(n.createClient(transporttest.FirstRelayIndex, 1)); delay > time.Second {
			t.Errorf("a report on a new connection of the same key took %s", delay)
		}
		<-disconnected
	})
}

func TestHugeFrameIsNotRead(t *testing.T) {
	runOnPipes(t, func(n *pipeNetwork) {
		stream := n.beginFrame(transporttest.FirstRelayIndex, math.MaxUint32)
		go checkClosed(t, stream.TLS)
		if count, err := stream.TLS.Write(make([]byte, wire.RecordPayloadSize)); err == nil {
			t.Errorf("the server read %d bytes of the payload", count)
		}
	})
}

func TestFloodingRelayGetsOneShareOverAllConnections(t *testing.T) {
	for vectorSize, cost := range map[int]int64{1: 1, transporttest.RelayRequestLimit - 200: largestRequestCost} {
		runOnPipes(t, func(n *pipeNetwork) {
			var answerCount atomic.Int64
			for range maxConnectionsPerKey {
				client := n.createClient(transporttest.FirstRelayIndex+1, 1)
				go func() {
					for (<-transporttest.BeginCall(client, n.peer, transporttest.CreateReport(vectorSize), transporttest.Timeout)).Err == nil {
						answerCount.Add(1)
					}
				}()
			}
			time.Sleep(abuseDuration)
			if delay := n.timeReport(n.createClient(transporttest.FirstRelayIndex, 1)); delay > 0 {
				t.Errorf("another relay's report took %s", delay)
			}
			const share = keyTokenBurst + keyTokenRate*int64(abuseDuration/time.Second)
			if spent := answerCount.Load() * cost; spent < share/2 || spent > share {
				t.Errorf("requests of %d bytes were answered for %d tokens, expected most of %d", vectorSize, spent, share)
			}
		})
	}
}

func TestReconnectingPeerGetsFewHandshakesAndLocksNobodyOut(t *testing.T) {
	for _, keyIndex := range []int{transporttest.FirstRelayIndex + 9, transporttest.UnlistedIndex} {
		runOnPipes(t, func(n *pipeNetwork) {
			connected := n.createClient(transporttest.FirstRelayIndex, 1)
			n.timeReport(connected)
			for range 4 {
				go func() {
					for n.ctx.Err() == nil {
						stream := newClientStream(keyIndex, n.dial(1))
						_ = stream.Handshake(transporttest.Timeout)
						stream.Records.Close()
					}
				}()
			}
			time.Sleep(abuseDuration)
			if count, limit := n.handshakeCount.Load(), addressTokenBurst+(addressTokenRate+5)*int64(abuseDuration/time.Second); count > limit {
				t.Errorf("the server computed %d handshakes, expected at most %d", count, limit)
			}
			if delay := n.timeReport(connected) + n.timeReport(n.createClient(transporttest.FirstRelayIndex+1, 2)); delay > 0 {
				t.Errorf("a connected relay and one at another address took %s", delay)
			}
			if delay := n.timeReport(n.createClient(transporttest.FirstRelayIndex+2, 1)); delay > maxTokenWait {
				t.Errorf("a relay at the same address took %s", delay)
			}
		})
	}
}

func TestThrottledAddressKeepsFewHandshakeSlotsWaiting(t *testing.T) {
	runOnPipes(t, func(n *pipeNetwork) {
		source := &net.TCPAddr{IP: net.ParseIP("2001:db8::1")}
		for range 2 * addressTokenBurst {
			n.chargeAddress(source)
		}
		for range testOptions.MaxHandshakes / handshakeSlotDivisor {
			go func() { assert.RequireNoError(t, n.waitForAddress(n.ctx, source)) }()
		}
		synctest.Wait()
		if err := n.waitForAddress(n.ctx, &net.TCPAddr{IP: net.ParseIP("2001:db8::2")}); !errors.Is(err, errAddressThrottled) {
			t.Errorf("a further handshake from the same /64 got %v", err)
		}
	})
}
