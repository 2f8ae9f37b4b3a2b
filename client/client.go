// Package client sends a daemon's events to the kalcount relay on the same machine.
//
// A daemon calls Open once, Send or a typed helper from any goroutine, and Close before it exits.
// The client groups events into ticks of one second and keeps each tick in memory until the relay
// has applied it, so a clean restart of the relay within Options.Retention neither loses nor
// repeats an event. That buffer holds raw events; Options bounds its age and size.
// docs/event-protocol.md specifies the protocol.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/tick"
)

var (
	// ErrClosed is returned by Send after Close.
	ErrClosed = errors.New("event client is closed")
	// ErrBlockTimeout is returned by Send in blocking mode. The event is lost, as with ReportLoss.
	ErrBlockTimeout = errors.New("the event buffer is full and the relay acknowledged nothing within the timeout")
	// ErrDiscarded reports events that left the buffer without an acknowledgment.
	ErrDiscarded = errors.New("discarded without an acknowledgment")
	// ErrUncounted reports events that are not in a round that the relay can report.
	ErrUncounted = errors.New("not counted in a round")
	// ErrRefused reports that the relay refused this client permanently. The client has stopped.
	ErrRefused = errors.New("the relay refused the source")
	// ErrNoBye reports that the context of Close ended before the relay answered, or that Abort came first.
	ErrNoBye = errors.New("goodbye was not acknowledged")
	// ErrNeedsSource is returned by WaitUntilCounting with Options.Batch.
	ErrNeedsSource = errors.New("a file or a pipe covers no time")
)

// needsSourceTimeout is the time in which a daemon reconnects to a relay that has just started.
const needsSourceTimeout = 2 * time.Second

// Status is a snapshot of a Client. Its counts are exact and not noised: do not log or export
// them from a production daemon.
type Status struct {
	// Connected reports whether the relay has welcomed the current connection.
	Connected bool
	// Counting reports whether that welcome said that events would count in a round.
	Counting bool
	// IsDelivered reports whether Close has written everything to the relay, and only waits for its answer.
	IsDelivered bool
	// One of IsRequired and IsOptional is set once the relay has said whether it takes the absence of this client's
	// coverage for a gap.
	IsRequired, IsOptional bool
	// Reason says why Connected or Counting is false.
	Reason string
	// SourceID names the source that records new events, from the Unix millisecond StartMilliseconds on. A clock step changes it.
	SourceID          string
	StartMilliseconds int64

	// SentCount is the number of events passed to Send and filed under a tick. It is the sum of
	// the next four counts.
	SentCount int64
	// PendingCount is the number of events that await an acknowledgment.
	PendingCount int64
	// CountedCount is the number of events in ticks that were acknowledged as counted.
	CountedCount int64
	// UncountedCount is the number of events in ticks that were acknowledged as not counted. One
	// acknowledgment covers many events, so this is an upper bound.
	UncountedCount int64
	// DiscardedCount is the number of events that left the buffer without an acknowledgment.
	DiscardedCount int64
	// RejectedCount is the number of lines that the relay rejected. The other counts include them.
	RejectedCount int64
}

// Client is an event source. Its methods are safe for concurrent use.
type Client struct {
	socketPath string
	options    Options
	log        *defaultLog

	runDirectory runfile.Directory
	createRun    runCreator

	background context.Context // of the background goroutines
	stop       context.CancelFunc
	goroutines sync.WaitGroup
	dialMutex  sync.Mutex // keeps the calls of Options.Dial from overlapping

	callbackMutex sync.Mutex // orders the calls of the callbacks, and guards the next two fields; locked before mutex
	isInOutage    bool
	// reportedReason is the last argument of Options.OnUncounted.
	reportedReason string

	mutex sync.Mutex
	// streams holds the sources that have not received a bye, oldest first. Each has a connection
	// of its own, and only the last records events.
	streams       []*stream
	isReachable   bool // the last connection attempt was welcomed
	status        Status
	clock         clock
	lastHeartbeat time.Duration // uptime; only for a forwarder
	// datedTickCount is the number of consecutive ticks after that of the last MarkCaughtUp for which AdvanceTick has had a time
	// within maxHeartbeatOffset of the tick's start.
	datedTickCount   int64
	needsSourceSince time.Time // of the first of consecutive welcomes with NeedsSource, or zero
	// lastCoveringTick is that of the last MarkCaughtUp at which a stream that covers time had no bye, or the clock had stepped.
	lastCoveringTick int64
	// firstEventTick is the least tick of an event.
	firstEventTick int64
	// uncountedReason is the relay's last reason why a tick from firstEventTick on, or the goodbye of a batch job, does not count.
	uncountedReason string
	isUncounted     bool
	hasLoss         bool // loseTicks has run
	// noByeErr is set once the client has stopped without a bye, so that each later Close fails too.
	noByeErr       error
	warnedCauses   map[string]bool
	bufferedBytes  int // chunk memory of all streams
	unflushedBytes int // recorded since the writer last ran
	attemptCount   int // connection attempts that were welcomed or failed
	// pendingSyncCount is the number of run files whose fsync has not returned.
	pendingSyncCount int
	stopCause        error         // ErrClosed or ErrRefused; nil while events are accepted
	changed          chan struct{} // closed by notifyWaiters; nil without a waiter
}

// Open starts a source for the relay that listens on socketPath. It waits for the outcome of one
// connection attempt, at most options.ConnectTimeout, so that a running relay knows the source
// before its first event. An absent relay is not an error: the client logs it, buffers and
// reconnects.
//
// The source covers the time from Open to Close, so a daemon passes every event of that time to Send.
func Open(socketPath string, options Options) (*Client, error) {
	return openWithRunCreator(socketPath, options, runfile.Directory.CreateRun)
}

// runCreator is the type of runfile.Directory.CreateRun, which a test replaces to delay an fsync.
type runCreator func(runfile.Directory, tick.Hello) (syncRun func() error, err error)

func openWithRunCreator(socketPath string, options Options, createRun runCreator) (*Client, error) {
	log := &defaultLog{loggedCauses: map[string]bool{}}
	if err := options.applyDefaults(log); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Client{
		socketPath:     socketPath,
		options:        options,
		log:            log,
		runDirectory:   runfile.FindDirectory(socketPath),
		createRun:      createRun,
		background:     ctx,
		stop:           stop,
		firstEventTick: math.MaxInt64,
		warnedCauses:   map[string]bool{},
		clock:          newClock(options.Now),
		status:         Status{Reason: "the relay has not answered"},
	}
	connectContext, cancel := context.WithTimeout(ctx, options.ConnectTimeout)
	defer cancel()
	c.mutex.Lock()
	c.startStream(c.clock.milliseconds, options.Batch)
	c.goroutines.Go(func() { c.runClock(ctx) })
	c.waitUntil(connectContext, func() bool { return c.attemptCount > 0 && (c.isReachable || c.pendingSyncCount == 0) })
	c.mutex.Unlock()
	c.reportOutage()
	return c, nil
}

// GetStatus returns the connection's state and the event counts.
func (c *Client) GetStatus() Status {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	status := c.status
	status.PendingCount = status.SentCount - status.CountedCount - status.UncountedCount - status.DiscardedCount
	if len(c.streams) > 0 {
		status.SourceID, status.StartMilliseconds = c.getRecordingStream().source, c.getRecordingStream().startedAt
	}
	status.IsDelivered = !slices.ContainsFunc(c.streams, func(s *stream) bool { return !s.isDelivered() })
	return status
}

// WaitUntilCounting returns once the relay is connected and says that events would count in a
// round. If ctx ends first, the error says why they would not.
func (c *Client) WaitUntilCounting(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isDone := func() bool { return c.status.Counting || c.stopCause != nil }
	for !isDone() {
		if ctx.Err() != nil {
			return fmt.Errorf("%s: %w", c.status.Reason, context.Cause(ctx))
		}
		if !c.needsSourceSince.IsZero() && time.Since(c.needsSourceSince) >= needsSourceTimeout {
			return fmt.Errorf("%w: %s", ErrNeedsSource, c.status.Reason)
		}
		pollContext, cancel := context.WithTimeout(ctx, pollInterval)
		if !c.waitUntil(pollContext, isDone) && ctx.Err() == nil {
			if s := c.getRecordingStream(); s.session != nil && s.session.welcomed && !s.isWaiting {
				s.session.cancel(errPolling) // Only a welcome carries the relay's state.
			}
		}
		cancel()
	}
	return c.stopCause
}

// Close says goodbye, waits until the relay has acknowledged every tick or ctx ends, and zeroes
// the buffer. It returns nil only if no event was lost, and the relay has counted every tick since the first event,
// because an uncounted one revokes the earlier ticks of its round. Otherwise the error
// wraps ErrUncounted, ErrDiscarded, ErrRefused, or ErrNoBye and the cause of ctx. Rejected lines are reported
// only to Options.OnRejected. A batch job also waits while its round counts only if a daemon connects in time.
//
// Without a goodbye the relay cannot tell that no event was lost, and does not report the round.
func (c *Client) Close(ctx context.Context) error {
	c.waitForKeptTick(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stopCause == nil {
		if !c.isForwarder() {
			c.advanceClock()
		}
		if c.getRecordingStream().heldTick != 0 {
			c.loseCurrentTick()
			c.holdTicks(0)
		}
		c.markCovered(0)
		c.stopCause = ErrClosed
		if c.getRecordingStream().isProbe {
			c.isUncounted, c.uncountedReason = true, c.status.Reason
		}
		c.finishStream()
	}
	// A relay that never heard of a source without events needs no goodbye.
	isAnnounced := func(s *stream) bool { return s.announced }
	isDone := func() bool {
		return len(c.streams) == 0 || (c.status.SentCount == 0 && !c.hasLoss && !slices.ContainsFunc(c.streams, isAnnounced))
	}
	if !c.waitUntil(ctx, isDone) {
		reason := c.status.Reason
		if c.status.Connected {
			reason = "the relay is connected but has not answered"
		}
		for _, s := range c.streams {
			reason = cmp.Or(s.undecidedReason, reason)
		}
		c.noByeErr = fmt.Errorf("%w: %s: %w", ErrNoBye, reason, context.Cause(ctx))
	}
	var unseen []*stream
	if isDone() {
		unseen = c.streams
	}
	c.stopGoroutines() // Under the mutex, so that no hello follows the decision that none was sent.
	for _, s := range unseen {
		if s.hasRunFile {
			_ = c.runDirectory.RemoveRun(s.buildHello()) // A file that remains can only cost a round.
		}
	}
	errs := []error{c.noByeErr}
	if errors.Is(c.stopCause, ErrRefused) {
		errs = append(errs, c.stopCause)
	}
	// The messages omit the counts because a daemon is likely to log them.
	if c.isUncounted {
		errs = append(errs, fmt.Errorf("events were %w: %s", ErrUncounted, c.uncountedReason))
	}
	if c.status.DiscardedCount > 0 || c.hasLoss {
		errs = append(errs, fmt.Errorf("events were %w", ErrDiscarded))
	}
	return errors.Join(errs...)
}

// waitForKeptTick waits for the next second if a batch job has discarded its open tick. The goodbye follows the next tick,
// and the relay takes one that has not begun for a clock error.
func (c *Client) waitForKeptTick(ctx context.Context) {
	c.mutex.Lock()
	now := time.Now()
	isDiscarded := c.stopCause == nil && c.options.Batch && !c.isForwarder() && c.getRecordingStream().released >= now.Unix()
	c.mutex.Unlock()
	if isDiscarded {
		select {
		case <-ctx.Done():
		case <-time.After(time.Second - time.Duration(now.Nanosecond()) + time.Millisecond):
		}
	}
}

// Abort stops the client without a goodbye, as a crash does, and zeroes the buffer. The relay does not report the round.
func (c *Client) Abort() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopCause = cmp.Or(c.stopCause, ErrClosed)
	if len(c.streams) > 0 {
		c.noByeErr = fmt.Errorf("%w: the client was aborted", ErrNoBye)
	}
	c.stopGoroutines()
}

// stopGoroutines ends the connection and discards the buffer. The caller holds c.mutex, which is released while waiting.
func (c *Client) stopGoroutines() {
	c.stop()
	c.mutex.Unlock()
	c.goroutines.Wait()
	c.log.flushEntries()
	c.mutex.Lock()
	c.abandonStreams()
}

// waitUntil reports whether condition became true before ctx ended. The caller holds c.mutex,
// which is released while waiting.
func (c *Client) waitUntil(ctx context.Context, condition func() bool) bool {
	for !condition() {
		if ctx.Err() != nil {
			return false
		}
		if c.changed == nil {
			c.changed = make(chan struct{})
		}
		changed := c.changed
		c.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		c.mutex.Lock()
	}
	return true
}

// notifyWaiters makes every waitUntil evaluate its condition. The caller holds c.mutex.
func (c *Client) notifyWaiters() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}
