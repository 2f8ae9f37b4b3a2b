package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/sender"
)

// batch sends events as one transaction. The buffer's mutex guards its fields.
//
// Status.BatchID is set before a commit is written, and cleared only by the outcome absent. A new ID is taken only while
// it is empty, so at most one of a batch's IDs commits.
type batch struct {
	*Client
	// welcomeBatchID is the ID in the current connection's welcome.
	welcomeBatchID  string
	isLinkRequested bool
	// isCommitted can be set before Close, if an earlier attempt has committed Options.BatchID. Further events are then dropped.
	isCommitted      bool
	hasWrittenCommit bool
	// needsConfirmation is set from an outcome that asks for a stream.Confirm until the next attempt.
	needsConfirmation bool
	// nextRejectedIndex is that of the first line whose rejection has not been reported.
	nextRejectedIndex int64
}

func startBatch(c *Client) *batch {
	expiry := time.AfterFunc(c.options.Retention, func() {
		c.runLocked(func() {
			if c.sendErr == nil {
				c.finish(fmt.Errorf("the batch has been open for %v; a daemon must send a stream instead", c.options.Retention))
			}
		})
	})
	context.AfterFunc(c.background, func() { expiry.Stop() })
	return &batch{Client: c}
}

// CancelBatch makes Close fail with cause, unless the batch may have committed. It reports whether the client has stopped.
// Unlike the end of Close's context, it never leaves a batch undecided.
func (c *Client) CancelBatch(cause error) bool {
	c.runLocked(func() {
		if c.options.Batch && c.status.BatchID == "" {
			c.finish(c.buildUnconfirmedError(cause))
		}
	})
	return c.isFinished()
}

// requestConnection is called as late as possible, because a hello makes a relay without sources enroll, and report
// zeros if the job then fails.
func (b *batch) requestConnection() {
	if b.isLinkRequested || b.isFinished() {
		return
	}
	b.isLinkRequested = true
	b.goroutines.Go(func() {
		b.runLink(sender.Link{BeginAttempt: b.beginAttempt, WriteInput: b.writeBatch, HandleReply: b.handleReply, EndAttempt: b.endAttempt})
	})
}

func (b *batch) reserveSpace(byteCount int) (tick int64, err error) {
	if b.isCommitted {
		b.applyCommit()
	}
	if b.hasSpace(byteCount) {
		return 0, nil
	}
	b.buffer.DropsWrittenBytes = true
	b.buffer.Flush()
	b.requestConnection()
	if err = b.waitForSpace(byteCount, cmp.Or(b.options.BlockTimeout, b.options.Retention)); err != nil && b.sendErr == nil {
		b.finish(fmt.Errorf("%w: %s", err, cmp.Or(b.status.Reason, "the relay is connected")))
	}
	return 0, err
}

// flushEvents sends nothing before Close unless it must, because the relay holds a batch's counts unmasked until the commit.
func (b *batch) flushEvents() {
	if b.buffer.DropsWrittenBytes {
		b.buffer.Flush()
	}
}

func (b *batch) recordLoss() { b.finish(errLoss) }

func (b *batch) endInput() {
	if b.isCommitted {
		b.applyCommit()
	}
	b.buffer.EndInput()
	b.requestConnection()
}

func (b *batch) beginAttempt() stream.Hello {
	// A relay that is stopped meanwhile must still take the confirmation.
	hello := stream.Hello{Batch: true, BatchReceipt: true, StopTimeoutMilliseconds: b.options.StopTimeout.Milliseconds()}
	hello.BatchConfirmation = b.options.SaveBatchID == nil || b.options.WrapConfirmation != nil
	b.runLocked(func() {
		b.buffer.Rewind()
		b.welcomeBatchID = ""
		if b.needsConfirmation {
			b.isCommitted, b.needsConfirmation = false, false
		}
		hello.BatchID = b.status.BatchID
	})
	return hello
}

func (b *batch) endAttempt(cause error) {
	b.runLocked(func() {
		if b.status.Connected && !b.status.Counting {
			cause = nil // The relay has said why it closes the connection.
		}
		if b.isCommitted && !b.needsConfirmation {
			b.buffer.WaitUntil(b.background, b.isFinished)
			return
		}
		b.recordDisconnection(cause)
		// After a commit, the next hello may get the outcome without a resend.
		if b.status.BatchID == "" {
			b.requireAllEvents()
		}
	})
}

// requireAllEvents fails a batch of which a part has been streamed to an earlier connection, or received by an earlier run of the relay.
func (b *batch) requireAllEvents() {
	if b.buffer.HasDroppedBytes() {
		b.finish(fmt.Errorf("a batch that has over %d bytes, or that the relay has lost in a crash, cannot be resent, and was %w: %s",
			b.options.BufferBytes, ErrDiscarded, b.status.Reason))
	}
}

func (b *batch) writeBatch(ctx context.Context, connection io.Writer) {
	b.buffer.Lock()
	b.buffer.WaitUntil(ctx, func() bool { return b.welcomeBatchID != "" || b.needsConfirmation })
	id := b.welcomeBatchID
	b.buffer.Unlock()
	if id == "" || b.buffer.WriteFlushed(ctx, connection) == nil && b.writeCommit(id, connection) {
		b.writeConfirmation(ctx, connection)
	}
}

// writeCommit reports whether it has succeeded. Otherwise the next hello asks for the outcome.
func (b *batch) writeCommit(id string, connection io.Writer) bool {
	if b.options.SaveBatchID != nil {
		if err := b.options.SaveBatchID(id); err != nil {
			b.runLocked(func() { b.finish(err) })
		}
	}
	// A client that has finished has erased its events, and has told its caller that they do not count.
	if !b.runLocked(func() { b.recordCommit(id) }) {
		return false
	}
	_, err := connection.Write(stream.Append(nil, stream.Commit{}))
	return err == nil
}

// writeConfirmation waits for an outcome that needs one, and for Close. It waits for no answer, because a caller that is killed after
// the confirmation repeats a batch that counts. A relay that stops reads all that has been written.
func (b *batch) writeConfirmation(ctx context.Context, connection io.Writer) {
	b.buffer.Lock()
	isDue := b.buffer.WaitUntil(ctx, func() bool { return b.needsConfirmation && b.sendErr != nil }) && !b.isFinished()
	b.buffer.Unlock()
	if !isDue {
		return
	}
	line := stream.Append(nil, stream.Confirm{})
	// With the mutex, Close succeeds exactly if the line is written. The relay has read all earlier ones, so the write does not block.
	confirm := func() (hasSucceeded bool) {
		b.runLocked(func() {
			_, err := connection.Write(line)
			if hasSucceeded = err == nil; hasSucceeded {
				b.finish(nil)
			}
		})
		return hasSucceeded
	}
	if b.options.WrapConfirmation != nil {
		b.options.WrapConfirmation(confirm)
	} else {
		confirm()
	}
}

func (b *batch) recordCommit(id string) {
	b.status.BatchID = id
	b.status.IsDelivered = true
	b.hasWrittenCommit = true
}

func (b *batch) handleReply(reply stream.Message, numbers stream.ReplyNumbers) {
	switch reply := reply.(type) {
	case stream.Welcome:
		b.runLocked(func() {
			b.requireAllEvents()
			b.welcomeBatchID = reply.BatchID
			b.recordCounting(reply.BatchID != "", reply.Reason)
		})
	case stream.Received:
		b.runLocked(func() {
			b.buffer.DropReceived(numbers.Value)
			b.nextRejectedIndex = 0
		})
	case stream.Outcome:
		b.runLocked(func() { b.applyOutcome(reply) })
	default:
		b.reportLine(reply, numbers, func(int64) (int64, *int64) { return 0, &b.nextRejectedIndex })
	}
}

func (b *batch) applyOutcome(outcome stream.Outcome) {
	switch outcome.State {
	case stream.Committed:
		b.isCommitted, b.needsConfirmation = true, outcome.NeedsConfirmation
		b.applyCommit()
	case stream.Absent:
		b.status.BatchID = ""
		b.recordCounting(false, outcome.Reason)
		// The caller would keep the old ID, and each further repeat with it would commit again.
		if b.options.BatchID != "" && b.options.SaveBatchID == nil {
			b.finish(fmt.Errorf("the batch was %w, and the ID %s can no longer commit: send it again without that ID", ErrUncounted, b.options.BatchID))
		}
	default:
		b.finish(fmt.Errorf("%w: %s", ErrUnknownOutcome, cmp.Or(outcome.Reason, "it does not have that round's batch IDs")))
	}
}

// applyCommit drops the events of a batch that has committed, and finishes once Close has been called, unless writeConfirmation must.
func (b *batch) applyCommit() {
	b.recordCounting(true, "")
	b.buffer.DiscardUntil(b.buffer.GetSize())
	b.nextRejectedIndex = 0
	if b.sendErr != nil && !b.needsConfirmation {
		b.finish(nil)
	}
}
