package client

import (
	"cmp"
	"errors"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/bootclock"
	"github.com/kalvane/kalcount/internal/stream/runfile"
)

// maxWritePause is the time without a write after which the relay no longer counts as reading.
const maxWritePause = 100 * time.Millisecond

// producer dates, numbers and checksums a source's events. The buffer's mutex guards its fields.
type producer struct {
	*Client
	writer   stream.Writer
	recorder *runfile.Recorder
	bootID   string
	// frames are those that the relay has not acknowledged, oldest first. The last one is open.
	frames      []*frame
	hasHadEvent bool
	// blockedCount is the number of calls of Send that wait for space.
	blockedCount int
	// logWriter is nil without Options.LogPath.
	logWriter *logWriter
}

func startProducer(c *Client) *producer {
	p := &producer{Client: c, recorder: runfile.NewRecorder(c.socketPath, c.options.Source)}
	p.startRun(c.options.AfterLoss, c.options.ConnectTimeout)
	c.goroutines.Go(p.runTimer)
	if c.options.LogPath != "" {
		p.startLogWriter()
	} else {
		c.goroutines.Go(p.sendFrames)
	}
	return p
}

// WriteHeartbeat closes the open frame of a client with Options.Undated. An adapter calls it at the start of each
// second, as soon as its program has answered a poll and all earlier events are sent. Without that option it does nothing.
func (c *Client) WriteHeartbeat() {
	c.runLocked(func() {
		if c.options.Undated && c.sendErr == nil {
			confine.Run(func() { c.delivery.(*producer).writeHeartbeat(c.options.Now(), false) })
		}
	})
}

func (p *producer) runTimer() {
	defer p.recorder.Close()
	var delay time.Duration
	for p.runLocked(func() { delay = p.handleTimer() }) {
		select {
		case <-p.background.Done():
		case <-time.After(delay):
		}
	}
}

// handleTimer returns the time until its next call.
func (p *producer) handleTimer() time.Duration {
	p.discardExpiredFrames()
	if p.options.Undated || p.sendErr != nil {
		return time.Second
	}
	now := p.options.Now()
	confine.Run(func() { p.writeDueHeartbeat(now) })
	return time.Second - time.Duration(now.Nanosecond())
}

// startRun writes heartbeat 0. It cannot fail, because the daemon carries traffic regardless.
func (p *producer) startRun(isAfterLoss bool, syncTimeout time.Duration) {
	run, runErr := p.recorder.StartRun(syncTimeout)
	bootID, bootErr := bootclock.ReadBootID()
	if err := cmp.Or(runErr, bootErr); err != nil {
		run.Source = ""
		p.log.LogOnce("kalcount: the relay cannot count this source until it can start a run", err.Error())
	}
	if isAfterLoss {
		run.Previous = ""
	}
	p.status.Source, _, _ = strings.Cut(run.Source, "@")
	run.EventTypes = p.options.EventTypes
	p.bootID = bootID
	stamp := p.readStamp(p.options.Now())
	stamp.IsUndated = p.options.HasBacklog != nil && p.options.HasBacklog()
	p.openFrame(p.writer.AppendStart(nil, run, stamp))
}

func (p *producer) readStamp(now time.Time) stream.Stamp {
	return stream.Stamp{TimeMilliseconds: now.UnixMilli(), Boot: p.bootID, UptimeMilliseconds: p.options.ReadUptime().Milliseconds()}
}

func (p *producer) writeDueHeartbeat(now time.Time) {
	if p.writer.IsHeartbeatDue(now.UnixMilli()) {
		p.writeHeartbeat(now, false)
	}
}

// writeHeartbeat checks the run file after it has read the clocks, so no other run of the source began before the heartbeat's time.
func (p *producer) writeHeartbeat(now time.Time, isLast bool) {
	stamp := p.readStamp(now)
	p.checksumEvents()
	if hasSource := p.writer.GetLatestHeartbeat().Source != ""; !hasSource || !p.recorder.IsRunCurrent() {
		if hasSource {
			p.log.LogOnce("kalcount: the current round will not count", "another daemon uses this source's run file, or it was removed")
		}
		p.discardEvents(p.frames[len(p.frames)-1])
		// The chain is broken already, so Send need not wait for the disk.
		p.startRun(true, 0)
		if !isLast {
			return
		}
		stamp = p.readStamp(p.options.Now())
	}
	stamp.IsLast = isLast
	stamp.IsUndated = p.options.Undated
	p.openFrame(p.writer.AppendHeartbeat(nil, stamp))
}

// checksumEvents must precede each Flush of the buffer. A CRC of many lines at once is several times faster.
func (p *producer) checksumEvents() {
	p.runConfined(func(*Client) { p.buffer.VisitUnflushedBytes(p.writer.AddEvents) })
}

func (p *producer) flushEvents() {
	p.checksumEvents()
	p.buffer.Flush()
}

func (p *producer) reserveSpace(byteCount int) (tick int64, err error) {
	if !p.hasSpace(byteCount) {
		err = p.freeBufferSpace(byteCount)
	}
	if errors.Is(err, ErrClosed) {
		return 0, err
	}
	if !p.options.Undated && !p.isInOpenSecond() {
		p.writeDueHeartbeat(p.options.Now())
	}
	open := p.frames[len(p.frames)-1]
	tick = open.position.TimeMilliseconds / 1000
	open.hasEvents = true
	p.hasHadEvent = true
	if err != nil {
		p.recordLoss()
	}
	return tick, err
}

// isInOpenSecond reports whether the system's clock is known to show the open frame's second. Where Gettimeofday needs no system
// call, it costs half of time.Now, which also reads the monotonic clock. Under testing/synctest the seconds never match.
func (p *producer) isInOpenSecond() bool {
	var reading syscall.Timeval
	isFast := runtime.GOOS == "linux" && runtime.GOARCH == "amd64"
	return isFast && p.hasSystemClock && syscall.Gettimeofday(&reading) == nil && !p.writer.IsHeartbeatDue(reading.Nano()/1e6)
}

// freeBufferSpace slows a burst down to the speed of a relay that is reading. Otherwise it discards the oldest frames.
func (p *producer) freeBufferSpace(byteCount int) error {
	p.blockedCount++
	defer func() { p.blockedCount-- }()
	// An open frame gets no receipt. Closing it early would show load in the sequence numbers, which the relay stores.
	if offset := p.frames[len(p.frames)-1].start.GetOffset(); offset < 0 || int(p.buffer.GetSize()-offset)+byteCount >= p.options.BufferBytes {
		p.flushEvents()
		p.buffer.ReleaseFlushed()
	}
	if p.options.BlockTimeout > 0 {
		return p.waitForSpace(byteCount, p.options.BlockTimeout)
	}
	for !p.hasSpace(byteCount) {
		if timeout := maxWritePause - p.buffer.ComputeStallDuration(); timeout > 0 {
			if err := p.waitForSpace(byteCount, timeout); !errors.Is(err, ErrBlockTimeout) {
				return err
			}
		} else if index := p.findSecondBufferedFrame(); index < len(p.frames) {
			p.discardFrameBefore(index)
		} else {
			return ErrDiscarded
		}
	}
	return nil
}

func (p *producer) recordLoss() {
	if !p.options.Undated && p.sendErr == nil {
		p.writeDueHeartbeat(p.options.Now())
	}
	p.status.HasLoss = true
	p.writer.SkipSequence()
}

func (p *producer) endInput() {
	if p.blockedCount > 0 {
		p.recordLoss()
	}
	p.writeHeartbeat(p.options.Now(), true)
	p.recorder.Close()
	p.buffer.EndInput()
	// A run without a run file or an event has nothing to tell a relay, which may not even be installed.
	if p.writer.GetLatestHeartbeat().Source == "" && !p.hasHadEvent && !p.status.HasLoss {
		p.finish(nil)
	}
}
