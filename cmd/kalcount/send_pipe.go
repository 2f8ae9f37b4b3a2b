package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/splice"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/bootclock"
	"github.com/kalvane/kalcount/internal/stream/sender"
)

const (
	// maxPipeBytes is the default of Linux's pipe-max-size, so one read of this size empties a pipe.
	maxPipeBytes = 1 << 20
	// maxBacklogAge is the age up to which the events in a pipe count as current.
	maxBacklogAge = 500 * time.Millisecond
	// supervisorPollInterval is the time between two checks for an answer that is overdue.
	supervisorPollInterval = 20 * time.Millisecond
)

var errOwnHeartbeat = errors.New("it writes the heartbeats of event protocol 2, so no round counts: use --follow - in place of --continuous")

// daemonPipe produces the stream of a daemon that writes only events.
type daemonPipe struct {
	descriptor int
	source     *client.Client
	log        *sender.Log
	// terminal is nil unless descriptor is the pseudo-terminal of openTerminal.
	terminal *terminalFilter
	// hasOtherDaemon is nil unless it was true at its latest call.
	hasOtherDaemon func() bool
	// confirmExits is that of a COMMAND's childProcess, or nil.
	confirmExits func() bool
	splitter     lineSplitter
	// readAt is the time after the latest read, or zero before the first. partialReadAt is that of an incomplete line's start.
	readAt, partialReadAt time.Time
	// readUptime belongs to readAt. It is read first, so that sendEvents notices a stall between the two.
	readUptime time.Duration
}

// getTime dates a heartbeat by the read before it, so that a stall between the two cannot make it a round's cut.
func (p *daemonPipe) getTime() time.Time {
	if p.readAt.IsZero() {
		return time.Now()
	}
	return p.readAt
}

// getUptime belongs to getTime. With a later uptime, the relay would correct the date to the end of the stall.
func (p *daemonPipe) getUptime() time.Duration {
	if p.readAt.IsZero() {
		return bootclock.ReadUptime()
	}
	return p.readUptime
}

// hasOldBacklog reports whether the pipe has data, and was created or last read over maxBacklogAge ago. A splice
// does not count as a read, so the age can be too high, and never too low.
func (p *daemonPipe) hasOldBacklog() bool {
	var status unix.Stat_t
	if pollInput(p.descriptor, 0)&unix.POLLIN == 0 {
		return false
	}
	return unix.Fstat(p.descriptor, &status) != nil || time.Since(time.Unix(status.Atim.Unix())).Abs() > maxBacklogAge
}

// sendEvents returns nil if the pipe ends between two events.
func (p *daemonPipe) sendEvents(ctx context.Context) error {
	p.splitter.handleLines = p.sendLines
	buffer := make([]byte, maxPipeBytes)
	for heartbeatAt := (time.Time{}); ctx.Err() == nil; {
		polledAt := time.Now()
		delay := computeHeartbeatDelay(heartbeatAt, polledAt)
		isHeartbeatDue := delay <= 0
		if !isHeartbeatDue && pollInput(p.descriptor, delay) == 0 {
			continue
		}
		var isComplete bool
		var err error
		confine.Run(func() { isComplete, err = p.forwardLines(buffer, isHeartbeatDue) })
		if errors.Is(err, io.EOF) {
			p.reportOtherDaemon()
			return nil
		} else if err != nil {
			return err
		}
		// The heartbeat must follow every line of the earlier seconds, so the read must lie within its own.
		isComplete = isComplete && p.readAt.Unix() == polledAt.Unix()
		if isComplete && p.confirmExits != nil && !p.confirmExits() {
			pollInput(p.descriptor, supervisorPollInterval)
		} else if isComplete {
			p.reportOtherDaemon()
			p.source.WriteHeartbeat()
			heartbeatAt = polledAt
		} else if isHeartbeatDue && p.hasStalePartialLine() {
			pollInput(p.descriptor, maxBacklogAge)
		}
	}
	return context.Cause(ctx)
}

// computeHeartbeatDelay returns the time from now until the second of the heartbeat at previous ends. A wall clock that has been set
// back shows that second again, so it also ends by the monotonic clock.
func computeHeartbeatDelay(previous, now time.Time) time.Duration {
	// Without tolerance, only a busy daemon would get a further heartbeat from the time between the readings of the two clocks.
	const tolerance = 50 * time.Millisecond
	if now.Unix() != previous.Unix() {
		return 0
	}
	return time.Second - max(time.Duration(now.Nanosecond()), time.Duration(previous.Nanosecond())+now.Sub(previous)-tolerance)
}

// forwardLines sends the pending lines. If isHeartbeatDue, it reports whether those are all the events that the daemon has written
// before the call. It returns io.EOF at an end between two events.
func (p *daemonPipe) forwardLines(buffer []byte, isHeartbeatDue bool) (isComplete bool, err error) {
	size, readErr := readPending(p.descriptor, buffer)
	p.readUptime = bootclock.ReadUptime()
	p.readAt = time.Now()
	data := buffer[:size]
	if p.terminal != nil {
		data = p.terminal.removeEscapes(data)
	}
	if !p.splitter.hasPartialLine() || bytes.ContainsAny(data, "\n\r") {
		p.partialReadAt = p.readAt
	}
	if err := p.splitter.splitLines(data); err != nil {
		return false, err
	} else if errors.Is(readErr, io.EOF) {
		return false, cmp.Or(p.splitter.endPipe(), readErr)
	} else if readErr != nil || !isHeartbeatDue {
		return false, readErr
	}
	if err := p.splitter.flushObject(); err != nil {
		return false, err
	}
	// The start of an event shows that the daemon holds back its end, and perhaps further events.
	if p.hasStalePartialLine() {
		p.log.LogOnce("kalcount: a round counts only if the daemon ends each event with a newline and flushes it", "its output has stopped within a line")
		if p.readAt.Sub(p.partialReadAt) > client.DefaultRetention {
			p.splitter.erasePartialLine()
			p.source.ReportLoss()
		}
		return false, nil
	}
	// A privileged writer can enlarge a pipe, whereas a terminal holds far less than buffer.
	return size < len(buffer) || p.terminal != nil, nil
}

func (p *daemonPipe) hasStalePartialLine() bool {
	return p.splitter.hasPartialLine() && p.readAt.Sub(p.partialReadAt) > maxBacklogAge
}

// reportOtherDaemon precedes each heartbeat, so that no frame counts in which an earlier daemon has run.
func (p *daemonPipe) reportOtherDaemon() {
	if p.hasOtherDaemon != nil {
		p.source.ReportLoss()
		if !p.hasOtherDaemon() {
			p.hasOtherDaemon = nil
		}
	}
}

// readPending fills buffer with the data that needs no wait, and may return io.EOF with it. It does not set O_NONBLOCK, because the
// daemon may share the descriptor's flags, and would then lose events at a full pipe.
func readPending(descriptor int, buffer []byte) (size int, err error) {
	for size < len(buffer) && pollInput(descriptor, 0) != 0 {
		switch readSize, err := splice.Read(descriptor, buffer[size:]); {
		case readSize > 0:
			size += readSize
		case err == nil || errors.Is(err, unix.EIO): // A pseudo-terminal ends with EIO.
			return size, io.EOF
		case errors.Is(err, unix.EAGAIN):
			return size, nil
		case !errors.Is(err, unix.EINTR):
			return size, err
		}
	}
	return size, nil
}

// discardOutput lets a daemon write until its output ends.
func discardOutput(descriptor int) {
	buffer := make([]byte, 4<<10)
	for err := error(nil); err == nil; clear(buffer) {
		pollInput(descriptor, time.Hour)
		_, err = readPending(descriptor, buffer)
	}
}

// pollInput waits up to timeout for data or the end of the input, and returns 0 if neither has come.
func pollInput(descriptor int, timeout time.Duration) int16 {
	descriptors := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}
	for deadline := time.Now().Add(timeout); ; timeout = max(time.Until(deadline), 0) {
		if _, err := unix.Poll(descriptors, int((timeout + time.Millisecond - 1).Milliseconds())); err == nil {
			return descriptors[0].Revents
		} else if !errors.Is(err, unix.EINTR) {
			return unix.POLLERR // The read will tell.
		}
	}
}

// sendLines ignores the client's errors, which Close reports too, because the daemon must be able to go on writing.
func (p *daemonPipe) sendLines(lines []byte) error {
	// Every heartbeat has a sequence, and a search that starts with a rare letter is several times faster.
	if bytes.Contains(lines, []byte(`quence"`)) && bytes.Contains(lines, []byte(`"heartbeat"`)) {
		for line := range bytes.Lines(lines) {
			if _, isHeartbeat, _ := stream.ParseHeartbeat(line, 0); isHeartbeat {
				return errOwnHeartbeat
			}
		}
	}
	if p.terminal != nil && hasTornLine(lines) {
		p.log.LogOnce("kalcount: the current round will not count",
			"a line has an unmatched brace or text around an event, like one that a pseudo-terminal has torn; "+
				"print such text to standard error, or pass --pipe if the daemon flushes each event")
		p.source.ReportLoss()
	}
	_ = p.source.SendLines(lines)
	return nil
}
