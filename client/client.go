// Package client sends a daemon's events to the kalcount relay on the same machine.
//
// A daemon calls Open once, Send or a typed helper from any goroutine, and Close before it exits.
// The client groups events into frames of one second and keeps each frame in memory until the relay
// has received it, so a clean restart of the relay within Options.Retention neither loses nor
// repeats an event. That buffer holds raw events; Options bounds its age and size.
// docs/event-protocol.md specifies the protocol.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"sync"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/stream/sender"
)

var (
	// ErrClosed is returned by Send after Close.
	ErrClosed = errors.New("event client is closed")
	// ErrBlockTimeout is returned by Send in blocking mode. The event is lost, as with ReportLoss.
	ErrBlockTimeout = errors.New("the event buffer is full and the relay received nothing within the timeout")
	// ErrDiscarded reports events that were lost, or left the buffer before the relay had received them.
	ErrDiscarded = errors.New("discarded without an acknowledgment")
	// ErrUncounted reports events that are not in a round that the relay can report.
	ErrUncounted = errors.New("not counted in a round")
	// ErrRefused reports that the relay refused this client permanently. The client has stopped.
	ErrRefused = sender.ErrRefused
	// ErrNoBye reports that the context of Close ended before the relay answered, or that Abort came first.
	ErrNoBye = errors.New("the relay has not confirmed the end of the events")
	// ErrUndecided reports that a batch may have committed. Repeat it with Options.BatchID.
	ErrUndecided = errors.New("the batch may have committed")
	// ErrUnknownOutcome comes with ErrUndecided if the relay has no record of the batch's round, so that a repeat cannot decide it.
	ErrUnknownOutcome = errors.New("the relay cannot tell")

	errAborted = fmt.Errorf("%w: the client was aborted", ErrNoBye)
	errLoss    = fmt.Errorf("events were %w", ErrDiscarded)
)

// Status is a snapshot of a Client. It has no counts of events, which no memory of a relay's machine may keep.
type Status struct {
	// Connected reports whether the relay has welcomed the current connection. A batch connects only in
	// WaitUntilCounting, in Close, or once its buffer is full.
	Connected bool
	// Counting reports whether the relay has last said that events count in a round.
	Counting bool
	// IsDelivered reports whether Close has written everything to the relay, and only waits for its answer.
	IsDelivered bool
	// Reason says why Connected or Counting is false.
	Reason string
	// Source is the name of the run file that the stream uses. It is empty if the client could not write one.
	Source string
	// BatchID is the ID under which the batch has or may have committed. It is empty while it cannot have.
	BatchID string
	// HasLoss reports whether an event was lost, or has left the buffer before the relay had received it.
	HasLoss bool
}

// delivery is what differs between a stream and a batch. Its methods need the buffer's mutex.
type delivery interface {
	// reserveSpace makes room for events of byteCount bytes in all, and returns the results of Send.
	reserveSpace(byteCount int) (tick int64, err error)
	// flushEvents is called whenever the buffer has enough new events for a write.
	flushEvents()
	recordLoss()
	// endInput leads to Client.finish.
	endInput()
}

// Client is an event source. Its methods are safe for concurrent use.
type Client struct {
	socketPath string
	options    Options
	log        sender.Log
	delivery   delivery
	// hasSystemClock is set unless the caller has given Options.Now.
	hasSystemClock bool

	// background is the context of goroutines. It ends in finish.
	background context.Context
	stop       context.CancelFunc
	goroutines sync.WaitGroup
	// confinedTasks and confinedResults connect runConfined with serveConfinedTasks.
	confinedTasks   chan func(*Client)
	confinedResults chan struct{}

	// The mutex of buffer guards the following fields, and those of delivery.
	buffer sender.Buffer
	status Status
	// line is zeroed memory in which Send encodes an event, and address the argument of SendGuardConnection meanwhile.
	line    []byte
	address netip.Addr
	// sendErr is nil while events are accepted.
	sendErr error
	// failure is the argument of the first call of finish.
	failure error
	// uncountedErr has the relay's last reason why a frame since the first event does not count.
	uncountedErr error
	hasAttempted bool
	// rejectionToken gets a new random value at each rejection. A counter would be a count of events.
	rejectionToken uint64

	// warnedCauses belongs to the goroutine that reads replies.
	warnedCauses map[string]bool
}

// Open starts a run of a source of the relay that listens on socketPath. It waits for the run file's fsync and
// the outcome of one connection attempt, together at most options.ConnectTimeout.
//
// It fails only for invalid options. If the relay is absent, the client logs
// that, buffers and reconnects. If it cannot write the source's run file, it logs that too, and rounds exclude the relay
// until it can.
//
// The run covers the time from Open to Close, so a daemon passes every event of that time to Send.
func Open(socketPath string, options Options) (*Client, error) {
	c := &Client{socketPath: resolvePath(socketPath), options: options, hasSystemClock: options.Now == nil, warnedCauses: map[string]bool{}}
	c.options.applyDefaults(&c.log)
	if err := c.options.validate(); err != nil {
		return nil, err
	}
	c.status = Status{Reason: "the relay has not answered", BatchID: options.BatchID}
	c.background, c.stop = context.WithCancel(context.Background())
	c.confinedTasks, c.confinedResults = make(chan func(*Client)), make(chan struct{}, 1)
	c.goroutines.Go(c.serveConfinedTasks)
	c.buffer.Lock()
	defer c.buffer.Unlock()
	if options.Batch {
		c.delivery = startBatch(c)
		return c, nil
	}
	ctx, cancel := context.WithTimeout(c.background, c.options.ConnectTimeout)
	defer cancel()
	c.delivery = startProducer(c)
	// A backlog would age during the wait.
	c.buffer.WaitUntil(ctx, func() bool { return c.hasAttempted || options.LogPath != "" || options.HasBacklog != nil })
	return c, nil
}

// resolvePath makes a relative path independent of a later chdir. Unlike filepath.Abs it keeps "..", which may follow a link.
func resolvePath(path string) string {
	directory, err := os.Getwd()
	if path == "" || filepath.IsAbs(path) || err != nil {
		return path
	}
	return directory + "/" + path
}

// GetStatus returns the connection's state and whether an event was lost.
func (c *Client) GetStatus() Status {
	c.buffer.Lock()
	defer c.buffer.Unlock()
	return c.status
}

// WaitUntilCounting returns once the relay is connected and says that events would count in a
// round. If ctx ends first, the error says why they would not.
func (c *Client) WaitUntilCounting(ctx context.Context) error {
	c.buffer.Lock()
	defer c.buffer.Unlock()
	if b, isBatch := c.delivery.(*batch); isBatch {
		b.requestConnection()
	}
	if !c.buffer.WaitUntil(ctx, func() bool { return c.status.Counting || c.sendErr != nil }) {
		return fmt.Errorf("%s: %w", c.status.Reason, context.Cause(ctx))
	}
	return c.sendErr
}

// ReportLoss declares that the caller has lost an event just now. That costs the current round, or fails the batch.
func (c *Client) ReportLoss() {
	c.buffer.Lock()
	defer c.buffer.Unlock()
	if c.sendErr == nil {
		c.delivery.recordLoss()
	}
}

// Close ends the run, waits until the relay has acknowledged every frame, and zeroes the buffer. ctx and Options.Retention
// bound the wait. It returns nil only if no event was lost, and the relay has counted every frame since the first event.
// Otherwise the error wraps ErrUncounted, ErrDiscarded, ErrRefused, or ErrNoBye and the cause of ctx. Without Close, the
// relay cannot tell that no event was lost, and does not report the round.
//
// For a batch, nil means that it has committed, and an error that wraps ErrUndecided that it may have. After any other
// error, none of its events counts. While the outcome of its commit is open, only ctx ends the wait.
//
// Rejected lines are reported only to Options.OnRejected.
func (c *Client) Close(ctx context.Context) error {
	c.buffer.Lock()
	isCanceledBatch := c.options.Batch && ctx.Err() != nil
	if c.sendErr == nil && !isCanceledBatch {
		c.sendErr = ErrClosed
		confine.Run(c.delivery.endInput)
	}
	retained, cancel := context.WithTimeout(ctx, c.options.Retention)
	defer cancel()
	if b, isBatch := c.delivery.(*batch); !c.buffer.WaitUntil(retained, c.isFinished) && isBatch && b.hasWrittenCommit {
		c.buffer.DiscardUntil(c.buffer.GetSize())
		c.buffer.WaitUntil(ctx, func() bool { return c.isFinished() || c.status.BatchID == "" })
	}
	c.finish(c.buildUnconfirmedError(cmp.Or(context.Cause(ctx), retained.Err())))
	err := c.buildResult()
	c.buffer.Unlock()
	c.waitForGoroutines()
	return err
}

func (c *Client) buildUnconfirmedError(cause error) error {
	return fmt.Errorf("%w: %s: %w", ErrNoBye, cmp.Or(c.status.Reason, "the relay is connected but has not answered"), cause)
}

func (c *Client) buildResult() error {
	switch {
	case c.failure != nil && c.status.BatchID != "":
		return fmt.Errorf("%w under the ID %s: %w", ErrUndecided, c.status.BatchID, c.failure)
	case c.status.HasLoss:
		return errors.Join(c.failure, c.uncountedErr, errLoss)
	}
	return errors.Join(c.failure, c.uncountedErr)
}

// Abort stops the client as a crash does, and zeroes the buffer. The relay does not report the round. A batch that is
// aborted before Close counts nothing, and costs no round.
func (c *Client) Abort() {
	c.buffer.Lock()
	c.finish(errAborted)
	c.buffer.Unlock()
	c.waitForGoroutines()
}

func (c *Client) isFinished() bool { return c.background.Err() != nil }

// finish stops the client for good, with a nil failure if its work is done. The caller holds the buffer's mutex.
func (c *Client) finish(failure error) {
	if c.isFinished() {
		return
	}
	c.failure = failure
	if c.sendErr == nil {
		c.sendErr = fmt.Errorf("%w: %w", ErrClosed, failure)
	}
	c.stop()
	c.recordDisconnection(c.sendErr)
	c.buffer.DiscardUntil(c.buffer.GetSize())
	c.buffer.Rewind()
}

func (c *Client) waitForGoroutines() {
	c.goroutines.Wait()
	c.log.FlushEntries()
}

// runLocked calls update with the buffer's mutex, unless the client has finished. It reports whether it has called it.
func (c *Client) runLocked(update func()) bool {
	c.buffer.Lock()
	defer c.buffer.Unlock()
	if c.isFinished() {
		return false
	}
	update()
	return true
}
