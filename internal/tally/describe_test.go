package tally_test

import (
	"log/slog"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
)

// failingRuntime fails each RoundKeyRequest with cause, unless that is nil, and with a new local port.
type failingRuntime struct {
	node.Runtime
	cause     error
	localPort int
}

func (r *failingRuntime) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	r.Runtime.Call(peer, request, timeout, func(answer protocol.Message, err error) {
		if _, isKeyRequest := request.(*protocol.RoundKeyRequest); isKeyRequest && r.cause != nil {
			r.localPort++
			local, remote := &net.TCPAddr{IP: net.IPv6loopback, Port: r.localPort}, &net.TCPAddr{IP: net.IPv6loopback, Port: 7000}
			answer, err = nil, &net.OpError{Op: "read", Net: "tcp", Source: local, Addr: remote, Err: r.cause}
		}
		done(answer, err)
	})
}

func TestTallyLogsEachCauseOfMissingDescriptorOnce(t *testing.T) {
	f := newFixture(t)
	var output strings.Builder
	runtime := &failingRuntime{Runtime: f.runtime, localPort: 40000}
	f.env.Runtime, f.env.Logger = runtime, slog.New(slog.NewTextHandler(&output, nil))
	f.tally = tally.New(f.env)
	for index, step := range []struct {
		cause         error
		expectedCount int
	}{{syscall.ECONNRESET, 1}, {syscall.ETIMEDOUT, 2}, {syscall.ECONNRESET, 2}, {nil, 2}, {syscall.ECONNRESET, 3}} {
		runtime.cause = step.cause
		f.advanceTo(f.runtime.Now().Add(f.Measurement.Schedule.RoundDuration))
		if count := strings.Count(output.String(), "cannot describe the next round yet"); count != step.expectedCount {
			t.Fatalf("the log has %d warnings after step %d, expected %d:\n%s", count, index, step.expectedCount, &output)
		}
	}
}
