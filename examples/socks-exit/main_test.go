package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

func startListener(t *testing.T) net.Listener {
	listener, err := listenOnLoopback("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// exchangeBytes writes request, closes its direction, and returns the whole response.
func exchangeBytes(t *testing.T, proxy net.Listener, request string) string {
	connection, err := net.DialTCP("tcp", nil, proxy.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	_, _ = io.WriteString(connection, request) // A failure shows in the response.
	_ = connection.CloseWrite()
	response, err := io.ReadAll(connection)
	if err != nil {
		t.Fatal(err)
	}
	return string(response)
}

func TestExitReportsCircuitsAndStreams(t *testing.T) {
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	proxy, destination := startListener(t), startListener(t)
	go func() { // Answers each request with three copies of it.
		for {
			connection, err := destination.Accept()
			if err != nil {
				return
			}
			request, _ := io.ReadAll(connection)
			_, _ = connection.Write(bytes.Repeat(request, 3))
			connection.Close()
		}
	}()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	done := make(chan error)
	go func() { done <- runExit(ctx, proxy, relay.SocketPath) }()

	port := destination.Addr().(*net.TCPAddr).Port
	portBytes := string([]byte{byte(port >> 8), byte(port)})
	const greeting, bound = "\x05\x01\x00", "\x00\x01\x00\x00\x00\x00\x00\x00"
	for request, expected := range map[string]string{
		greeting + "\x05\x01\x00\x01\x7f\x00\x00\x01" + portBytes + "ab": "\x05\x00\x05\x00" + bound + "ababab",
		greeting + "\x05\x01\x00\x03\x09127.0.0.1" + portBytes + "cd":    "\x05\x00\x05\x00" + bound + "cdcdcd",
		greeting + "\x05\x02\x00\x01\x7f\x00\x00\x01" + portBytes:        "\x05\x00\x05\x07" + bound,
		"\x05\x01\x02": "\x05\xff",
	} {
		if response := exchangeBytes(t, proxy, request); response != expected {
			t.Errorf("response to %q is %q, expected %q", request, response, expected)
		}
	}
	stop()
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	stream := fmt.Sprintf(`{"type":"exit_stream","port":%d,"bytes_read":6,"bytes_written":2}`, port)
	expected := append(slices.Repeat([]string{`{"type":"exit_circuit"}`}, 4), stream, stream)
	record := relay.GetRecord()
	slices.Sort(record.Events)
	record.ExpectComplete(t, expected...)
	if types := record.Heartbeats[0].EventTypes; !slices.Equal(types, []string{"exit_circuit", "exit_stream"}) {
		t.Errorf("event_types is %q, expected the two types of an exit", types)
	}
}

func TestProcessEndsItsRunAtSIGTERM(t *testing.T) {
	binaryPath := filepath.Join(t.TempDir(), "socks-exit")
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", binaryPath, ".").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v: %s", err, output)
	}
	relay := streamtest.StartRelay(t, streamtest.Behavior{})
	proxy := exec.CommandContext(t.Context(), binaryPath, "--socket", relay.SocketPath, "--listen", "127.0.0.1:0")
	assert.RequireNoError(t, proxy.Start())
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Heartbeats) > 0 })
	assert.RequireNoError(t, proxy.Process.Signal(syscall.SIGTERM))
	assert.RequireNoError(t, proxy.Wait())
	relay.GetRecord().ExpectComplete(t)
}

func TestListenRefusesOtherAddresses(t *testing.T) {
	if _, err := listenOnLoopback("0.0.0.0:0"); err == nil || !strings.Contains(err.Error(), "loopback") {
		t.Errorf("error is %v", err)
	}
}
