package transport

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/peerserver"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

func startServer(t *testing.T) (*peerserver.Server, network.Collector) {
	server := peerserver.New(transporttest.CreateKey(transporttest.ServerIndex), transporttest.HandlerFunc(transporttest.EchoUnlessStatus), slog.New(slog.DiscardHandler), peerserver.Options{
		MaxHandshakes: 16, MaxRelaySockets: 16, MaxHeldConnections: peerserver.DefaultMaxHeldConnections,
		GetPollSchedule: func() node.PollSchedule { return node.PollSchedule{} },
	})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	assert.RequireNoError(t, err)
	return server, transporttest.ServeListener(t, server, listener)
}

func startClient(t *testing.T, keyIndex int, dial DialFunc) *Client {
	client := NewClient(transporttest.CreateKey(keyIndex), dial)
	client.isSerial = keyIndex != transporttest.CollectorIndex
	t.Cleanup(func() { client.Close() })
	return client
}

func countDials(dialCount *atomic.Int32) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		dialCount.Add(1)
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

func TestConcurrentCallsShareConnections(t *testing.T) {
	_, peer := startServer(t)
	for keyIndex, maxDialCount := range map[int]int32{transporttest.CollectorIndex: 5, transporttest.FirstRelayIndex: 1} {
		var dialCount atomic.Int32
		client := startClient(t, keyIndex, countDials(&dialCount))
		held := transporttest.BeginCall(client, peer, &protocol.StatusRequest{}, time.Hour)
		sizes := []int{0, 1, wire.SocketBufferSize, transporttest.ReportVectorSize, transporttest.RelayRequestLimit - 200}
		for size := wire.RecordPayloadSize - 170; size < wire.RecordPayloadSize; size++ {
			sizes = append(sizes, size)
		}
		calls := map[int]<-chan transporttest.Outcome{}
		for _, size := range sizes {
			calls[size] = transporttest.BeginCall(client, peer, transporttest.CreateReport(size), transporttest.Timeout)
		}
		for size, call := range calls {
			result := <-call
			assert.RequireNoError(t, result.Err)
			if !bytes.Equal(result.Response.(*protocol.Report).Vector, transporttest.CreateReport(size).Vector) {
				t.Errorf("the echo of %d bytes differs", size)
			}
		}
		if dialCount.Load() > maxDialCount {
			t.Errorf("%d dials, expected at most %d", dialCount.Load(), maxDialCount)
		}
		assert.RequireNoError(t, client.Close())
		for _, call := range []<-chan transporttest.Outcome{held, transporttest.BeginCall(client, peer, transporttest.CreateReport(1), transporttest.Timeout)} {
			if err := (<-call).Err; !errors.Is(err, net.ErrClosed) {
				t.Errorf("call of a closed client returned %v", err)
			}
		}
	}
}

func TestCollectorSendsMessageLargerThanPooledBuffers(t *testing.T) {
	_, peer := startServer(t)
	report := transporttest.CreateReport(5 << wire.MaxPooledClass)
	result := <-transporttest.BeginCall(startClient(t, transporttest.CollectorIndex, nil), peer, report, transporttest.Timeout)
	assert.RequireNoError(t, result.Err)
	if !bytes.Equal(result.Response.(*protocol.Report).Vector, report.Vector) {
		t.Error("the echo differs")
	}
}

func TestTimeoutOnSilentConnectionFailsOtherCallsAndNextCallRedials(t *testing.T) {
	_, peer := startServer(t)
	var dialCount atomic.Int32
	client := startClient(t, transporttest.FirstRelayIndex, countDials(&dialCount))
	held := transporttest.BeginCall(client, peer, &protocol.StatusRequest{}, time.Hour)
	assert.RequireNoError(t, (<-transporttest.BeginCall(client, peer, transporttest.CreateReport(1), transporttest.Timeout)).Err)
	for _, call := range []<-chan transporttest.Outcome{transporttest.BeginCall(client, peer, &protocol.StatusRequest{}, time.Millisecond), held} {
		if err := (<-call).Err; !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("error is %v, expected a timeout", err)
		}
	}
	assert.RequireNoError(t, (<-transporttest.BeginCall(client, peer, transporttest.CreateReport(1), transporttest.Timeout)).Err)
	if dialCount.Load() != 2 {
		t.Errorf("%d dials, expected 2", dialCount.Load())
	}
}

func TestTimeoutOfARegisterLeavesTheConnectionOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startClient(t, transporttest.FirstRelayIndex, func(context.Context, string, string) (net.Conn, error) {
			unresponsiveSocket, _ := net.Pipe()
			return unresponsiveSocket, nil
		})
		const pollTimeout = 20 * time.Second
		startTime := time.Now()
		poll := transporttest.BeginCall(client, network.Collector{}, &protocol.SyncRequest{}, pollTimeout)
		assert.ExpectError(t, (<-transporttest.BeginCall(client, network.Collector{}, &protocol.RegisterRequest{}, 2*time.Second)).Err, "within 2s")
		if err := (<-poll).Err; time.Since(startTime) != pollTimeout {
			t.Errorf("the poll returned %v after %s, expected a timeout after %s", err, time.Since(startTime), pollTimeout)
		}
	})
}

func TestHangingDialIsBoundedAndCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startClient(t, transporttest.FirstRelayIndex, func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		startTime := time.Now()
		err := (<-transporttest.BeginCall(client, network.Collector{}, transporttest.CreateReport(1), 48*time.Hour)).Err
		if elapsed := time.Since(startTime); !errors.Is(err, os.ErrDeadlineExceeded) || elapsed != maxDialTimeout {
			t.Errorf("the call returned %v after %s, expected a timeout after %s", err, elapsed, maxDialTimeout)
		}
		call := transporttest.BeginCall(client, network.Collector{}, transporttest.CreateReport(1), 48*time.Hour)
		synctest.Wait()
		assert.RequireNoError(t, client.Close())
		if err := (<-call).Err; !errors.Is(err, net.ErrClosed) {
			t.Errorf("the call of a closed client returned %v", err)
		}
	})
}

func TestClientRecoversAfterServerRestart(t *testing.T) {
	server, peer := startServer(t)
	var address atomic.Value
	address.Store(peer.Address)
	client := startClient(t, transporttest.FirstRelayIndex, func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address.Load().(string))
	})
	held := transporttest.BeginCall(client, peer, &protocol.StatusRequest{}, time.Hour)
	assert.RequireNoError(t, (<-transporttest.BeginCall(client, peer, transporttest.CreateReport(1), transporttest.Timeout)).Err)
	assert.RequireNoError(t, server.Close())
	if (<-held).Err == nil {
		t.Error("a held call succeeded after the server closed")
	}
	_, replacement := startServer(t)
	address.Store(replacement.Address)
	assert.RequireNoError(t, (<-transporttest.BeginCall(client, peer, transporttest.CreateReport(1), transporttest.Timeout)).Err)
}
