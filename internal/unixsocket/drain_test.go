package unixsocket

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

// A connection can be the only trace of a daemon's run, so a stopping relay must read it before its checkpoint.
func TestDrainWaitsUntilQueuedConnectionsAreRead(t *testing.T) {
	t.Chdir(t.TempDir())
	socket, err := Listen(t.Context(), "events.sock", 0o600, -1)
	assert.RequireNoError(t, err)
	defer socket.Close()
	var peers [2]net.Conn
	for index := range peers {
		peers[index], err = Dial(t.Context(), "events.sock")
		assert.RequireNoError(t, err)
		_, err = io.WriteString(peers[index], "line")
		assert.RequireNoError(t, err)
	}
	peers[0].Close()
	defer peers[1].Close()
	inputs := make(chan string, len(peers))
	go func() {
		<-socket.draining.Done()
		for connection, err := socket.Accept(); err == nil; connection, err = socket.Accept() {
			input, _ := io.ReadAll(io.LimitReader(connection, 4))
			inputs <- string(input)
			_, _ = io.ReadAll(connection)
		}
	}()
	assert.RequireNoError(t, socket.Drain(time.Hour))
	if len(inputs) != len(peers) || <-inputs != "line" || <-inputs != "line" {
		t.Error("Drain has returned before the server had the input of both connections")
	}
	_, err = io.WriteString(peers[1], "line")
	assert.ExpectError(t, err, "broken pipe")
}
