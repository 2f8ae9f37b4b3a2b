package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/stream"
)

const (
	// maxPipeBytes is the default of Linux's pipe-max-size, so one read of this size empties a pipe.
	maxPipeBytes = 1 << 20
	// maxBacklogAge is the age up to which the events in a pipe count as current.
	maxBacklogAge = 500 * time.Millisecond
)

var (
	errOldHeartbeat = errors.New("it writes the numbered heartbeats of event protocol 1, which are no longer checked: remove them")
	errOwnHeartbeat = errors.New("it writes the heartbeats of event protocol 2: use --follow - in place of --continuous")
)

// daemonPipe produces the stream of a daemon that writes only events.
type daemonPipe struct {
	descriptor int
	source     *client.Client
	// readAt is the time after the latest read, or zero before the first.
	readAt time.Time
}

// getTime dates a heartbeat by the read before it, so that a stall between the two cannot make it a round's cut.
func (p *daemonPipe) getTime() time.Time {
	if p.readAt.IsZero() {
		return time.Now()
	}
	return p.readAt
}

// hasOldBacklog reports whether the pipe has data, and was created or last read over maxBacklogAge ago.
func (p *daemonPipe) hasOldBacklog() bool {
	var status unix.Stat_t
	if p.pollEvents(0)&unix.POLLIN == 0 {
		return false
	}
	return unix.Fstat(p.descriptor, &status) != nil || time.Since(time.Unix(status.Atim.Unix())).Abs() > maxBacklogAge
}

// sendEvents returns nil if the pipe ends between two events.
func (p *daemonPipe) sendEvents(ctx context.Context) error {
	flags, err := unix.FcntlInt(uintptr(p.descriptor), unix.F_GETFL, 0)
	if err := errors.Join(err, unix.SetNonblock(p.descriptor, true)); err != nil {
		return err
	}
	// Other processes may share the descriptor's flags. The same call has just succeeded.
	defer func() { _ = unix.SetNonblock(p.descriptor, flags&unix.O_NONBLOCK != 0) }()

	splitter := lineSplitter{handleLines: p.sendLines}
	buffer := make([]byte, maxPipeBytes)
	for heartbeatSecond := int64(0); ctx.Err() == nil; {
		polledAt := time.Now()
		isHeartbeatDue := polledAt.Unix() != heartbeatSecond
		if !isHeartbeatDue && p.pollEvents(time.Second-time.Duration(polledAt.Nanosecond())) == 0 {
			continue
		}
		size, err := p.readPending(buffer)
		p.readAt = time.Now()
		if errors.Is(err, io.EOF) {
			return splitter.endPipe()
		}
		if err := errors.Join(err, splitter.splitLines(buffer[:size])); err != nil {
			return err
		}
		// The heartbeat must follow every line of the earlier seconds, so the read must lie within its own.
		if isHeartbeatDue && p.readAt.Unix() == polledAt.Unix() && size < len(buffer) {
			if err := splitter.flushObject(); err != nil {
				return err
			}
			p.source.WriteHeartbeat()
			heartbeatSecond = polledAt.Unix()
		}
	}
	return context.Cause(ctx)
}

// readPending needs a descriptor that does not block.
func (p *daemonPipe) readPending(buffer []byte) (int, error) {
	size, err := unix.Read(p.descriptor, buffer)
	switch {
	case errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR):
		return 0, nil
	case size == 0:
		return 0, io.EOF
	}
	return max(size, 0), err
}

// pollEvents waits up to timeout for data or the end of the pipe, and returns 0 if neither has come.
func (p *daemonPipe) pollEvents(timeout time.Duration) int16 {
	descriptors := []unix.PollFd{{Fd: int32(p.descriptor), Events: unix.POLLIN}}
	if _, err := unix.Poll(descriptors, int((timeout + time.Millisecond - 1).Milliseconds())); err != nil {
		return unix.POLLIN // The read will tell.
	}
	return descriptors[0].Revents
}

// sendLines ignores the client's errors, which Close reports too, because the daemon must be able to go on writing.
func (p *daemonPipe) sendLines(lines []byte) error {
	// Every heartbeat has a sequence, and a search that starts with a rare letter is several times faster.
	if bytes.Contains(lines, []byte("quence")) {
		for line := range bytes.Lines(lines) {
			if err := refuseHeartbeat(line); err != nil {
				return err
			}
		}
	}
	_ = p.source.SendLines(lines)
	return nil
}

// refuseHeartbeat fails for a heartbeat whose writer expects checks that this command does not make.
func refuseHeartbeat(line []byte) error {
	if !bytes.Contains(line, []byte("heartbeat")) {
		return nil
	}
	var fields struct {
		Type     string `json:"type"`
		Sequence *int64 `json:"sequence"`
	}
	if json.Unmarshal(line, &fields) == nil && fields.Type == "heartbeat" && fields.Sequence != nil {
		return errOldHeartbeat
	} else if _, isParsed, _ := stream.ParseHeartbeat(line, 0); isParsed {
		return errOwnHeartbeat
	}
	return nil
}
