package send_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// attachTerminal gives the process a controlling terminal other than its standard input, and returns the master side.
func (p *process) attachTerminal() *os.File {
	master, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	if err != nil {
		p.Skip("it needs /dev/ptmx")
	}
	p.Cleanup(func() { master.Close() })
	index, err := unix.IoctlGetUint32(int(master.Fd()), unix.TIOCGPTN)
	assert.RequireNoError(p.T, errors.Join(err, unix.IoctlSetPointerInt(int(master.Fd()), unix.TIOCSPTLCK, 0)))
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", index), os.O_RDWR|syscall.O_NOCTTY, 0)
	assert.RequireNoError(p.T, err)
	p.Cleanup(func() { terminal.Close() })
	p.command.Stdout = terminal
	p.command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true, Ctty: unix.Stdout}
	return master
}

func TestCtrlCReachesTheDaemonOnce(t *testing.T) {
	t.Parallel()
	const daemon = `trap 'echo interrupted >&2' INT; trap 'exit 0' TERM; echo ready >&2; while :; do sleep 0.05; done`
	// After setsid, the terminal does not signal the daemon.
	for _, launcher := range []string{"env", "setsid"} {
		relay := startRelay(t)
		send := prepareSend(t, relay, "--continuous", "--", "env", "--default-signal=INT", launcher, "sh", "-c", daemon)
		master := send.attachTerminal()
		// The pause keeps two signals from merging.
		send.startProcess().waitForOutput("ready")
		relay.WaitUntil(hasHeartbeat)
		send.sendSignal(syscall.SIGSTOP)
		_, err := master.WriteString("\x03")
		assert.RequireNoError(t, err)
		time.Sleep(500 * time.Millisecond)
		send.sendSignal(syscall.SIGCONT).waitForOutput("interrupted")
		time.Sleep(500 * time.Millisecond)
		if count := strings.Count(send.sendSignal(syscall.SIGTERM).expectExit(0), "interrupted"); count != 1 {
			t.Errorf("under %s, the daemon got SIGINT %d times, expected once", launcher, count)
		}
		relay.GetRecord().ExpectComplete(t)
	}
}

func TestSignalToSendAloneReachesTheDaemonInATerminalsForeground(t *testing.T) {
	t.Parallel()
	// send forwards signals in order, and the shell runs the trap of the lower number first.
	const daemon = `trap 'echo interrupted >&2' INT; trap 'exit 0' TERM; echo ready >&2; while :; do sleep 0.05; done`
	relay := startRelay(t)
	send := prepareSend(t, relay, "--continuous", "--", "env", "--default-signal=INT", "sh", "-c", daemon)
	send.attachTerminal()
	send.startProcess().waitForOutput("ready")
	relay.WaitUntil(func(record streamtest.Record) bool { return len(record.Heartbeats) > 1 })
	var violation error
	if !strings.Contains(send.sendSignal(syscall.SIGINT).sendSignal(syscall.SIGTERM).expectExit(0), "interrupted") {
		violation = errors.New("the daemon has got no SIGINT")
	}
	knownissue.ExpectFailure(t, "foreground-send-drops-sigint", violation, "no SIGINT")
}

func TestExitStatus0CoversNoWriterThatStaysInTheBackground(t *testing.T) {
	t.Parallel()
	// cat keeps the output open until the test ends.
	const daemonizing, flushing = "exec 3<&0; cat <&3 &", "(sleep 0.3; " + echoFirstEvent + ") &"
	for _, flag := range []string{"--continuous", "--continuous=false"} {
		t.Run(flag, func(t *testing.T) {
			t.Parallel()
			relay := startRelay(t)
			startSend(t, relay, flag, "--", "sh", "-c", flushing).expectExit(0)
			expectEvents(t, relay, firstEvent)
			startSend(t, relay, flag, "--", "sh", "-c", daemonizing).expectExit(1, "in the foreground")
			if record := relay.GetRecord(); record.HasEnded() || len(record.BatchIDs) > 1 {
				t.Errorf("the record is %+v, expected neither a last heartbeat nor a commit of the second command", record)
			}
		})
	}
}
