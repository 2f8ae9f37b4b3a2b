package transport

import (
	"context"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

func TestKeepaliveFollowsShortestPendingTimeout(t *testing.T) {
	_, peer := startServer(t)
	sockets := make(chan net.Conn, 1)
	client := startClient(t, transporttest.FirstRelayIndex, func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		sockets <- socket
		return socket, err
	})
	transporttest.BeginCall(client, peer, &protocol.StatusRequest{}, 48*time.Hour)
	assert.RequireNoError(t, (<-transporttest.BeginCall(client, peer, transporttest.CreateReport(1), transporttest.Timeout)).Err)
	raw, err := (<-sockets).(*net.TCPConn).SyscallConn()
	assert.RequireNoError(t, err)
	minTimeoutSeconds := 0
	checkPeriod := func(expectedSeconds int) {
		assert.RequireNoError(t, raw.Control(func(descriptor uintptr) {
			idle, _ := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
			userTimeout, _ := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
			// Kernels before 6.15 lack the option.
			if limit, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS); err == nil && limit != 1000*max(expectedSeconds, 2) {
				t.Errorf("the retransmission timeout is at most %d ms, expected the period of %d s, but at least 2 s", limit, expectedSeconds)
			}
			if idle != expectedSeconds || userTimeout != 1000*max(8*expectedSeconds, minTimeoutSeconds) {
				t.Errorf("period %d s and user timeout %d ms, expected a period of %d s", idle, userTimeout, expectedSeconds)
			}
		}))
	}
	checkPeriod(60)
	transporttest.BeginCall(client, peer, &protocol.StatusRequest{}, 100*time.Second)
	checkPeriod(5)
	transporttest.BeginCall(client, peer, &protocol.StatusRequest{}, 19*time.Second)
	checkPeriod(1)
	// The kernel gives up no sooner than a poll, also if the first poll leaves the period unchanged.
	minTimeoutSeconds = 30
	transporttest.BeginCall(client, peer, &protocol.SyncRequest{}, 30*time.Second)
	checkPeriod(1)
	// Between collectors, the timeout of the polls bounds the period.
	minTimeoutSeconds = 60
	transporttest.BeginCall(client, peer, &protocol.SyncRequest{}, time.Minute)
	checkPeriod(3)
}
