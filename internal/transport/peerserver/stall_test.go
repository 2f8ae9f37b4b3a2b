package peerserver

import (
	"context"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/transport/transporttest"
)

// lengtheningConn adds 256 to the length of the first record of each write while isCorrupting is set.
type lengtheningConn struct {
	net.Conn
	isCorrupting atomic.Bool
}

func (c *lengtheningConn) Write(data []byte) (int, error) {
	if c.isCorrupting.Load() {
		data = slices.Clone(data)
		data[3]++
	}
	return c.Conn.Write(data)
}

func TestStallTimeoutsScaleWithTheSchedule(t *testing.T) {
	for name, test := range map[string]struct {
		corruptsRequest                     bool
		pollInterval, callTimeout, expected time.Duration
	}{
		"request, short schedule":    {true, time.Second, time.Hour, 2 * time.Second},
		"request, grace of 1 minute": {true, 30 * time.Second, time.Hour, 15 * time.Second},
		"request, default schedule":  {true, 5 * time.Minute, time.Hour, time.Minute},
		"response, short schedule":   {false, time.Hour, 30 * time.Second, 2 * time.Second},
		"response to a report":       {false, time.Hour, 10 * time.Minute, time.Minute},
		"response to a held poll":    {false, time.Hour, 48 * time.Hour, 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var log strings.Builder
				key := transporttest.CreateKey(transporttest.ServerIndex)
				handler := transporttest.HandlerFunc(transporttest.EchoUnlessStatus)
				options := testOptions
				options.GetPollSchedule = func() node.PollSchedule { return node.PollSchedule{Interval: test.pollInterval} }
				server := New(key, handler, slog.New(slog.NewTextHandler(&log, nil)), options)
				server.poller.close() // Its wait for a descriptor would stop the simulated clock.
				clientSocket, serverSocket := &lengtheningConn{}, &lengtheningConn{}
				clientSocket.Conn, serverSocket.Conn = net.Pipe()
				server.beginHandshake(serverSocket)
				client := startClient(t, transporttest.CollectorIndex, func(context.Context, string, string) (net.Conn, error) { return clientSocket, nil })
				callServer := func() error {
					return (<-transporttest.BeginCall(client, network.Collector{PublicKey: key.Public()}, transporttest.CreateReport(1), test.callTimeout)).Err
				}
				assert.RequireNoError(t, callServer())

				clientSocket.isCorrupting.Store(test.corruptsRequest)
				serverSocket.isCorrupting.Store(!test.corruptsRequest)
				startTime := time.Now()
				err := callServer()
				if elapsed := time.Since(startTime); err == nil || elapsed != test.expected {
					t.Fatalf("the call returned %v after %s, expected an error after %s", err, elapsed, test.expected)
				}
				assert.RequireNoError(t, server.Close())
				// With the default schedule, the limit on a request's read time comes first.
				if output := log.String() + err.Error(); !strings.Contains(output, "TLS record does not arrive") && !strings.Contains(output, "slow peer") {
					t.Errorf("neither the log nor the error names the cause: %s", output)
				}
			})
		})
	}
}

func TestHandshakeTimeoutScalesWithTheSchedule(t *testing.T) {
	for pollInterval, expected := range map[time.Duration]time.Duration{time.Second: 10 * time.Second, 5 * time.Minute: 150 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			options := testOptions
			options.GetPollSchedule = func() node.PollSchedule { return node.PollSchedule{Interval: pollInterval} }
			handler := transporttest.HandlerFunc(transporttest.EchoUnlessStatus)
			server := New(transporttest.CreateKey(transporttest.ServerIndex), handler, slog.New(slog.DiscardHandler), options)
			server.poller.close()
			clientSocket, serverSocket := net.Pipe()
			server.beginHandshake(serverSocket)
			startTime := time.Now()
			if _, err := clientSocket.Read(make([]byte, 1)); err == nil || time.Since(startTime) != expected {
				t.Errorf("with the poll interval %s, a read returned %v after %s, expected an error after %s", pollInterval, err, time.Since(startTime), expected)
			}
			assert.RequireNoError(t, server.Close())
		})
	}
}
