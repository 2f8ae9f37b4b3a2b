package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptrace"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

const pollTimeout = time.Second

// slowConn transfers 400 KB/s in each direction, and nothing once isDead is set.
type slowConn struct {
	net.Conn
	isDead *atomic.Bool
}

func (c slowConn) Read(data []byte) (int, error) {
	for {
		count, err := c.Conn.Read(data)
		time.Sleep(time.Duration(count) * time.Second / 400_000)
		if err != nil || !c.isDead.Load() {
			return count, err
		}
	}
}

// serveEchoes answers each report with one of responseSize bytes, and no other request.
func serveEchoes(socket net.Conn, responseSize int) {
	stream := &wire.Stream{Records: wire.RecordConn{Conn: socket}}
	stream.TLS = tls.Server(&stream.Records, wire.NewServerConfig(wire.CreateCertificate(transporttest.CreateKey(transporttest.ServerIndex)), transporttest.AcceptAnyPeer))
	var sender wire.Sender
	sender.Start(stream, wire.StartTask)
	for {
		header, err := stream.ReadHeader()
		if err != nil {
			return
		}
		switch request, _ := stream.ReadResponse(header, protocol.DecodeMessage); request.(type) {
		case *protocol.Report:
			sender.Send(wire.OutgoingFrame{RequestID: header.RequestID, Message: transporttest.CreateReport(responseSize)})
		case *protocol.Confirmation, *protocol.SyncRequest, *protocol.FetchRequest:
			sender.Send(wire.OutgoingFrame{RequestID: header.RequestID, Message: request})
		}
	}
}

// slowPath is a client whose dials take lookupTime and lead to serveEchoes.
type slowPath struct {
	client    *Client
	dialCount atomic.Int32
	isDead    atomic.Bool
}

func startSlowPath(t *testing.T, keyIndex int, lookupTime time.Duration, responseSize int) *slowPath {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // The goroutines of closed connections end meanwhile.
	path := &slowPath{}
	path.client = startClient(t, keyIndex, func(ctx context.Context, _, _ string) (net.Conn, error) {
		path.dialCount.Add(1)
		httptrace.ContextClientTrace(ctx).DNSStart(httptrace.DNSStartInfo{})
		time.Sleep(lookupTime)
		httptrace.ContextClientTrace(ctx).DNSDone(httptrace.DNSDoneInfo{})
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		clientSocket, serverSocket := net.Pipe()
		go serveEchoes(slowConn{serverSocket, &path.isDead}, responseSize)
		return slowConn{clientSocket, &path.isDead}, nil
	})
	return path
}

func (p *slowPath) beginCall(request protocol.Message, timeout time.Duration) <-chan transporttest.Outcome {
	return transporttest.BeginCall(p.client, network.Collector{PublicKey: transporttest.CreateKey(transporttest.ServerIndex).Public()}, request, timeout)
}

// countFailedPolls polls until a poll succeeds or maxCount have failed.
func (p *slowPath) countFailedPolls(maxCount int) (count int) {
	for count < maxCount && (<-p.beginCall(&protocol.Confirmation{}, pollTimeout)).Err != nil {
		count++
	}
	return count
}

// serveEchoes sends no progress frames, as if they were lost.
func TestPollTimeoutsDoNotCloseASlowTransfer(t *testing.T) {
	for name, test := range map[string]struct{ keyIndex, requestSize, responseSize, failedCount, dialCount int }{
		"relay's download":     {transporttest.FirstRelayIndex, 1, 1 << 20, 0, 1},
		"relay's upload":       {transporttest.FirstRelayIndex, 1 << 20, 1, 2, 1},
		"collector's download": {transporttest.CollectorIndex, 1, 1 << 20, 0, 1},
		"collector's upload":   {transporttest.CollectorIndex, 1 << 20, 1, 0, 2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				path := startSlowPath(t, test.keyIndex, 0, test.responseSize)
				path.countFailedPolls(1)
				transfer := path.beginCall(transporttest.CreateReport(test.requestSize), 10*pollTimeout)
				if count := path.countFailedPolls(10); count != test.failedCount {
					t.Errorf("%d polls failed, expected %d", count, test.failedCount)
				}
				assert.RequireNoError(t, (<-transfer).Err)
				if count := int(path.dialCount.Load()); count != test.dialCount {
					t.Errorf("%d dials, expected %d", count, test.dialCount)
				}
			})
		})
	}
}

func TestDeadPathFailsAHeldCall(t *testing.T) {
	checkDeadPathTimeouts(t, transporttest.FirstRelayIndex, map[int]time.Duration{1: pollTimeout, 1 << 20: 10 * pollTimeout})
	// A collector's upload has its own connection.
	checkDeadPathTimeouts(t, transporttest.CollectorIndex, map[int]time.Duration{1: pollTimeout, 1 << 20: pollTimeout})
}

func checkDeadPathTimeouts(t *testing.T, keyIndex int, expectedByUploadSize map[int]time.Duration) {
	for uploadSize, expected := range expectedByUploadSize {
		synctest.Test(t, func(t *testing.T) {
			path := startSlowPath(t, keyIndex, 0, 1)
			held := path.beginCall(&protocol.StatusRequest{}, time.Hour)
			path.countFailedPolls(1)
			path.isDead.Store(true)
			startTime := time.Now()
			path.beginCall(transporttest.CreateReport(uploadSize), 10*pollTimeout)
			path.beginCall(&protocol.Confirmation{}, pollTimeout)
			if err := (<-held).Err; !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(startTime) != expected {
				t.Errorf("upload of %d bytes: the held call returned %v after %s, expected a timeout after %s", uploadSize, err, time.Since(startTime), expected)
			}
		})
	}
}

func TestSlowNameLookupOutlastsDialAndCallTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := startSlowPath(t, transporttest.CollectorIndex, 15500*time.Millisecond, 1)
		if count := path.countFailedPolls(100); count != 15 || path.dialCount.Load() != 1 {
			t.Errorf("%d polls failed and %d dials began, expected 15 and 1", count, path.dialCount.Load())
		}
	})
}

func TestOnlyASilentEstablishedConnectionIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		peer := network.Collector{PublicKey: transporttest.CreateKey(transporttest.ServerIndex).Public()}
		path := startSlowPath(t, transporttest.FirstRelayIndex, 2*timeout, 1<<21)
		// The lookup and then the response each outlast timeout.
		held := path.beginCall(&protocol.StatusRequest{}, time.Hour)
		transfer := path.beginCall(transporttest.CreateReport(1), time.Hour)
		for len(transfer) == 0 {
			path.client.CloseIfSilent(peer, timeout)
			time.Sleep(timeout / 10)
		}
		assert.RequireNoError(t, (<-transfer).Err)
		time.Sleep(timeout)
		path.client.CloseIfSilent(peer, timeout)
		startTime := time.Now()
		if err := (<-held).Err; !errors.Is(err, os.ErrDeadlineExceeded) || time.Since(startTime) != 0 {
			t.Errorf("the held call returned %v after %s, expected a timeout at once", err, time.Since(startTime))
		}
	})
}

func TestHandshakeTimeoutGrowsWithTheCallTimeout(t *testing.T) {
	for callTimeout, expected := range map[time.Duration]time.Duration{time.Minute: 30 * time.Second, 30 * time.Minute: 5 * time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			path := startSlowPath(t, transporttest.FirstRelayIndex, 0, 1)
			path.isDead.Store(true)
			startTime := time.Now()
			if err := (<-path.beginCall(&protocol.StatusRequest{}, callTimeout)).Err; err == nil || time.Since(startTime).Truncate(time.Second) != expected {
				t.Errorf("a call with the timeout %s returned %v after %s, expected an error after %s", callTimeout, err, time.Since(startTime), expected)
			}
		})
	}
}

func TestStallTimeoutBetweenCollectorsFollowsThePolls(t *testing.T) {
	for timeout, expected := range map[time.Duration]time.Duration{0: 2 * time.Second, 20 * time.Second: 10 * time.Second} {
		connection := &clientConnection{client: &Client{pollTimeout: timeout}, keepalivePeriod: minKeepalivePeriod}
		if actual := connection.getStallTimeout(); actual != expected {
			t.Errorf("with a pollTimeout of %s the stall timeout is %s, expected %s", timeout, actual, expected)
		}
	}
}

// The poll takes as long as the name lookup, and the register's request gets no answer.
func TestRegisterTimeoutFollowsTheRoundTripOfPolls(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]time.Duration{0: 2 * time.Second, 3 * time.Second: 12 * time.Second, 20 * time.Second: time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			path := startSlowPath(t, transporttest.CollectorIndex, roundTrip, 1)
			assert.RequireNoError(t, (<-path.beginCall(&protocol.SyncRequest{}, time.Minute)).Err)
			startTime := time.Now()
			if err := (<-path.beginCall(&protocol.RegisterRequest{}, 2*time.Second)).Err; err == nil || time.Since(startTime).Truncate(time.Second) != expected {
				t.Errorf("after a poll of %s the request returned %v after %s, expected a timeout after %s", roundTrip, err, time.Since(startTime), expected)
			}
		})
	}
}

func TestIdleBulkConnectionIsClosed(t *testing.T) {
	for idleTime, expected := range map[time.Duration]int32{bulkIdleTimeout - time.Second: 1, bulkIdleTimeout + time.Second: 3} {
		synctest.Test(t, func(t *testing.T) {
			path := startSlowPath(t, transporttest.CollectorIndex, 0, 1)
			for range 3 {
				assert.RequireNoError(t, (<-path.beginCall(&protocol.FetchRequest{}, time.Minute)).Err)
				time.Sleep(idleTime)
			}
			if dialCount := path.dialCount.Load(); dialCount != expected {
				t.Errorf("calls at intervals of %s have taken %d dials, expected %d", idleTime, dialCount, expected)
			}
		})
	}
}
