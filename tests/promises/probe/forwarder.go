package probe

import (
	"context"
	"crypto/rand"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/producer"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// A forwarder's daemon writes between these offsets in a second, so that `kalcount send` reads in the same one.
const firstWriteOffset, lastWriteOffset = 300 * time.Millisecond, 500 * time.Millisecond

// childCrashTimeout is the time in which `kalcount send` could wrongly end its run cleanly after its child's crash.
const childCrashTimeout = 250 * time.Millisecond

// Forwarder is one run of a daemon that writes plain events to `kalcount send --continuous`: to its pipe, or through its child `cat`.
type Forwarder struct {
	relay          Relay
	writer         *record.Writer
	id             string
	output         io.WriteCloser
	send           *harness.Process
	cancel         context.CancelFunc
	daemonFinished chan struct{}
	hasChild       bool
	// initialRunFile is the content of the run file before the start of `kalcount send`.
	initialRunFile string
}

// StartForwarder starts the daemon and its `kalcount send`.
func StartForwarder(relay Relay, binsPerRelay int, hasChild bool, startCommand CommandStarter, writer *record.Writer) (*Forwarder, error) {
	f := &Forwarder{relay: relay, writer: writer, id: rand.Text(), daemonFinished: make(chan struct{})}
	f.initialRunFile = f.readRunFile()
	input, output, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer input.Close()
	f.output = output
	arguments := []string{"send", "--socket", relay.Socket, "--continuous", "--source", relay.SourceName}
	// Without a run file, `kalcount send` would not start its child.
	if f.hasChild = hasChild && f.initialRunFile != ""; f.hasChild {
		arguments = append(arguments, "--", "cat")
	}
	if f.send, err = startCommand(input, arguments...); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	f.cancel = cancel
	go f.runDaemon(ctx, binsPerRelay)
	return f, nil
}

func (f *Forwarder) runDaemon(ctx context.Context, binsPerRelay int) {
	defer close(f.daemonFinished)
	earliest := time.Now()
	for {
		writeTime := earliest.Add(-firstWriteOffset).Truncate(time.Second).Add(time.Second + firstWriteOffset)
		entry := record.Tick{Source: f.id, Time: writeTime, IsForwarded: true, IsUndated: true}
		lines := generateEvents(f.relay, binsPerRelay, &entry)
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
		// The write dates the events, so nothing that can block precedes it. The daemon goes on if `kalcount send` has exited.
		_, _ = f.output.Write(lines)
		entry.WriteDuration = time.Since(earliest)
		entry.Time = earliest
		entry.FrameStart = earliest
		entry.Tick = earliest.Add(f.relay.GetClockOffset()).Unix()
		f.writer.Append(record.Record{Ticks: []record.Tick{entry}})
	}
}

// Crash kills `kalcount send` and ends the daemon. A daemon that is a source dies first: a child, of a signal that `kalcount send`
// passes on, and another by closing its pipe.
func (f *Forwarder) Crash() {
	if isSource := f.readRunFile() != f.initialRunFile; isSource && f.hasChild && f.send.SendSignal(syscall.SIGUSR1) == nil {
		f.send.WaitForExit(childCrashTimeout)
	} else if isSource && !f.hasChild && f.output.Close() == nil {
		f.send.WaitForExit(childCrashTimeout)
	}
	f.send.Kill()
	f.endDaemon()
}

// Stop ends the daemon, and reports whether `kalcount send` has then ended its run within timeout. If not, it crashes.
func (f *Forwarder) Stop(timeout time.Duration) bool {
	defer f.send.Kill()
	f.endDaemon()
	return f.send.WaitForExit(timeout) && f.hasChild
}

func (f *Forwarder) endDaemon() {
	f.cancel()
	<-f.daemonFinished
	f.writer.Append(record.Record{SourceEnds: []record.SourceEnd{{Source: f.id, Time: time.Now()}}})
	_ = f.output.Close()
	if f.readRunFile() != f.initialRunFile {
		f.writer.Append(record.Record{RecordedSources: []string{f.id}})
	}
}

func (f *Forwarder) readRunFile() string {
	text, _ := os.ReadFile(producer.GetRunFile(f.relay.Socket, f.relay.SourceName)) // A wrong socket path has none.
	return string(text)
}

// Replay does nothing, because only `kalcount send` holds the frames.
func (f *Forwarder) Replay() {}
