package send_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

// timeout(1) sends SIGTERM and then SIGCONT. The outcome and the signal are then both pending, and either can be handled first.
func TestSignalToAStoppedSendLeavesTheBatchUnconfirmed(t *testing.T) {
	t.Parallel()
	const attemptCount = 40
	relay := streamtest.NewRelay(t)
	listener, err := net.Listen("unix", relay.SocketPath)
	assert.RequireNoError(t, err)
	defer listener.Close()
	for index := range attemptCount {
		send := startSend(t, relay, writeFile(t, firstEvent))
		connection, err := listener.Accept()
		assert.RequireNoError(t, err)
		_, err = io.WriteString(connection, `["welcome",{"counting":true,"reason":"","batch_id":"1"}]`+"\n")
		reader := bufio.NewReader(connection)
		for line := ""; err == nil && !strings.Contains(line, "commit"); {
			line, err = reader.ReadString('\n')
		}
		send.sendSignal(syscall.SIGSTOP)
		assert.RequireNoError(t, errors.Join(err, unix.Waitid(unix.P_PID, send.command.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil)))
		_, err = io.WriteString(connection, `["outcome",{"state":"committed","needs_confirmation":true}]`+"\n")
		assert.RequireNoError(t, err)
		send.sendSignal(syscall.SIGTERM).sendSignal(syscall.SIGCONT).expectExit(3, "--batch-id")
		// The read fails if send has exited without reading the outcome.
		if rest, _ := io.ReadAll(reader); strings.Contains(string(rest), "confirm") {
			t.Fatalf("attempt %d has confirmed its batch after the signal, so a repeat would count twice", index)
		}
		connection.Close()
	}
}
