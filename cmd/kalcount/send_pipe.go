package main

import (
	"cmp"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/logfile"
)

// maxPipeBytes is the default of Linux's pipe-max-size.
const maxPipeBytes = 1 << 20

// daemonPipe is the input of --continuous. It orders each mark after the lines that precede it, and applies numbered heartbeats.
type daemonPipe struct {
	sender *eventSender
	// descriptor is negative if the input is no file.
	descriptor int

	// The reader holds mutex except while it waits for input, so any other holder finds all bytes that were read handled.
	mutex        sync.Mutex
	readFinished sync.Cond
	// backlogBytes bounds the unread bytes that precede the current mark.
	backlogBytes      int
	hasRead, hasEnded bool
	checker           logfile.PipeChecker
	// Each unread line was written after drainedAt.
	drainedAt time.Time
	// firstUnverifiedTick is that of the lines which the next heartbeat must confirm, or 0.
	firstUnverifiedTick int64
	// loss is reported at the next heartbeat or mark, because each report reconnects.
	loss error
}

func newDaemonPipe(sender *eventSender, drainedAt time.Time) *daemonPipe {
	p := &daemonPipe{sender: sender, descriptor: -1, drainedAt: drainedAt}
	p.readFinished.L = &p.mutex
	if file, isFile := sender.stdin.(*os.File); isFile {
		p.descriptor = int(file.Fd())
	}
	return p
}

// sendLines sends the input until its end.
func (p *daemonPipe) sendLines() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	defer p.readFinished.Broadcast()
	err := p.sender.sendLines(p, p.checkLine)
	p.hasEnded, p.loss = true, cmp.Or(p.loss, p.checker.CheckEnd())
	p.flushLoss()
	p.firstUnverifiedTick = 0
	return err
}

// Read is for sendLines, which holds p.mutex.
func (p *daemonPipe) Read(buffer []byte) (int, error) {
	canPoll := p.descriptor >= 0
	if canPoll && !p.hasRead { // Only a read shows the end of a FIFO that has had no writer.
		p.hasRead = true
		if byteCount, err := readWithoutBlocking(p.descriptor, buffer); err == nil && byteCount == 0 {
			return 0, io.EOF
		} else if err == nil {
			return byteCount, nil
		}
	}
	p.readFinished.Broadcast()
	p.mutex.Unlock()
	if !canPoll {
		defer p.mutex.Lock()
		return p.sender.stdin.Read(buffer)
	}
	pollInput(p.descriptor, -1)
	p.mutex.Lock()
	byteCount, err := p.sender.stdin.Read(buffer)
	if p.backlogBytes -= byteCount; byteCount < len(buffer) {
		p.backlogBytes = 0
	}
	return byteCount, err
}

func (p *daemonPipe) checkLine(line []byte) {
	isHeartbeat, loss := p.checker.CheckLine(line, p.drainedAt, p.sender.maxLag)
	if p.loss = cmp.Or(p.loss, loss); !isHeartbeat {
		return
	}
	p.flushLoss()
	p.sender.holdUntilMark(p.firstUnverifiedTick)
	p.firstUnverifiedTick = p.sender.advanceTick(p.checker.GetHeartbeatTime(), p.checker.IsInFirstSecondOfRun())
	if p.checker.CheckEnd() == nil {
		p.firstUnverifiedTick = 0
	}
	p.sender.holdUntilMark(p.firstUnverifiedTick)
}

func (p *daemonPipe) flushLoss() {
	if p.loss != nil {
		p.sender.reportLoss(p.loss.Error())
		p.loss = nil
	}
}

// markCaughtUp first waits until the reader has handled the bytes that the pipe holds.
func (p *daemonPipe) markCaughtUp() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// If a second has ended meanwhile, its last lines may be unread.
	if p.waitUntilDrained(); p.sender.waitForDueHeartbeat() || time.Now().Unix() != p.drainedAt.Unix() {
		p.waitUntilDrained()
	}
	p.flushLoss()
	p.sender.markCaughtUp(p.firstUnverifiedTick)
}

func (p *daemonPipe) waitUntilDrained() {
	startedAt := time.Now()
	for p.backlogBytes = maxPipeBytes; p.backlogBytes > 0 && !p.hasEnded && p.descriptor >= 0 && pollInput(p.descriptor, 0); {
		p.readFinished.Wait()
	}
	p.drainedAt = startedAt
}

// readWithoutBlocking restores the flags of descriptor, which other processes may share.
func readWithoutBlocking(descriptor int, buffer []byte) (int, error) {
	flags, err := unix.FcntlInt(uintptr(descriptor), unix.F_GETFL, 0)
	if err == nil {
		err = unix.SetNonblock(descriptor, true)
	}
	if err != nil {
		return 0, err
	}
	defer func() { _ = unix.SetNonblock(descriptor, flags&unix.O_NONBLOCK != 0) }() // The same call has just succeeded.
	return unix.Read(descriptor, buffer)
}

// pollInput reports whether descriptor may hold bytes. It waits for those or for its end, without a limit if timeoutMilliseconds is negative.
func pollInput(descriptor, timeoutMilliseconds int) bool {
	for descriptors := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}; ; {
		if _, err := unix.Poll(descriptors, timeoutMilliseconds); !errors.Is(err, unix.EINTR) {
			return err != nil || descriptors[0].Revents&unix.POLLIN != 0
		}
	}
}
