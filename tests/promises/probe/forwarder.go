package probe

import (
	"context"
	"crypto/rand"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	// A forwarder's daemon writes between these offsets in a second, so that `kalcount send` reads in the same one.
	firstWriteOffset, lastWriteOffset = 300 * time.Millisecond, 500 * time.Millisecond
	// followerStartDelay orders the daemon after the follower of its log.
	followerStartDelay = time.Second
	heartbeatLine      = `{"type":"heartbeat"}` + "\n"
)

// Forwarder is one run of a daemon whose events reach the relay through `kalcount send`, and so through the Go client.
type Forwarder struct {
	relay   Relay
	writer  *record.Writer
	id      string
	isLog   bool
	output  io.WriteCloser
	process *os.Process
	cancel  context.CancelFunc
	// daemonFinished and sendFinished are closed when each has ended. sendError is valid after the latter.
	daemonFinished, sendFinished chan struct{}
	sendError                    error
}

// StartForwarder adds its arguments to send, a kalcount command, and starts it. The daemon writes to the pipe of
// `send --continuous` or, unless logFile is empty, to that file for `send --follow`.
func StartForwarder(relay Relay, binsPerRelay int, send *exec.Cmd, logFile string, writer *record.Writer) (_ *Forwarder, err error) {
	f := &Forwarder{relay: relay, writer: writer, id: rand.Text(), isLog: logFile != "", daemonFinished: make(chan struct{}), sendFinished: make(chan struct{})}
	send.Args = append(send.Args, "send", "--socket", relay.Socket)
	if f.isLog {
		send.Args = append(send.Args, "--follow", logFile)
		f.output, err = os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	} else {
		send.Args = append(send.Args, "--continuous")
		f.output, err = send.StdinPipe()
	}
	if err == nil {
		err = send.Start()
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	f.process, f.cancel = send.Process, cancel
	go func() {
		f.sendError = send.Wait()
		close(f.sendFinished)
	}()
	go f.runDaemon(ctx, binsPerRelay)
	return f, nil
}

func (f *Forwarder) runDaemon(ctx context.Context, binsPerRelay int) {
	defer close(f.daemonFinished)
	earliest, interval := time.Now(), time.Duration(0)
	if f.isLog {
		earliest = earliest.Add(followerStartDelay)
	}
	for {
		writeTime := earliest.Add(-firstWriteOffset).Truncate(time.Second).Add(time.Second + firstWriteOffset)
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(writeTime)):
		}
		earliest = time.Now()
		// A daemon that has stalled handles no events in that second.
		if earliest.Sub(writeTime) > lastWriteOffset-firstWriteOffset {
			continue
		}
		entry := record.Tick{Source: f.id, Time: earliest, Interval: interval, Tick: earliest.Add(f.relay.GetClockOffset()).Unix(), IsForwarded: true}
		lines := generateEvents(f.relay, binsPerRelay, entry, f.writer)
		if f.isLog {
			lines = append(lines, heartbeatLine...)
		}
		// The daemon goes on if `kalcount send` has exited.
		_, _ = f.output.Write(lines)
		interval = time.Second
	}
}

// Crash kills `kalcount send` and ends the daemon.
func (f *Forwarder) Crash() {
	_ = f.process.Kill()
	f.cancel()
	<-f.daemonFinished
	_ = f.output.Close()
	<-f.sendFinished
}

// Stop ends the daemon and then `kalcount send`, and reports whether that ended within timeout. If not, it crashes.
func (f *Forwarder) Stop(timeout time.Duration) bool {
	defer f.Crash()
	f.cancel()
	<-f.daemonFinished
	_ = f.output.Close()
	if f.isLog {
		_ = f.process.Signal(syscall.SIGTERM)
	}
	select {
	case <-f.sendFinished:
		if f.sendError == nil {
			f.RecordWelcome()
		}
		return true
	case <-time.After(timeout):
		return false
	}
}

// RecordWelcome states that `kalcount send` has reached the relay, so that none of its events may be missing.
func (f *Forwarder) RecordWelcome() { f.writer.Append(record.Record{Welcomes: []string{f.id}}) }

// Replay does nothing, because only `kalcount send` holds the ticks.
func (f *Forwarder) Replay() {}
