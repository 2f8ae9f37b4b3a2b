package unixsocket

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

func TestKernelKeepsNoTotalOfAConnectionsInput(t *testing.T) {
	const inputSize = 64 << 10
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	readTotal := func() (byteCount int) {
		text, err := os.ReadFile("/proc/thread-self/io")
		if err != nil {
			t.Skip("it needs a kernel with I/O accounting")
		}
		_, err = fmt.Sscanf(string(text), "rchar: %d", &byteCount)
		assert.RequireNoError(t, err)
		return byteCount
	}
	t.Chdir(t.TempDir())
	socket, err := Listen(t.Context(), "events.sock", 0o600, -1)
	assert.RequireNoError(t, err)
	defer socket.Close()
	peer, err := Dial(t.Context(), "events.sock")
	assert.RequireNoError(t, err)
	go func() {
		_, _ = peer.Write(make([]byte, inputSize)) // The reader checks the size.
		peer.Close()
	}()
	connection, err := socket.Accept()
	assert.RequireNoError(t, err)
	defer connection.Close()
	initialTotal := readTotal()
	input, err := io.ReadAll(connection)
	if growth := readTotal() - initialTotal; err != nil || len(input) != inputSize || growth >= inputSize {
		t.Errorf("%d bytes are read with the error %v, and rchar grows by %d, expected %d bytes that it omits", len(input), err, growth, inputSize)
	}
}
