package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"sort"
	"time"

	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/sender"
)

var errSkippedRound = fmt.Errorf("events were perhaps %w: the relay stopped before it had acknowledged an earlier round", ErrUncounted)

// frame describes a heartbeat and the events after it.
type frame struct {
	position stream.Position
	// start marks the heartbeat in the buffer.
	start    *sender.Mark
	openedAt time.Time
	// followsEvent is set if an earlier frame has had an event.
	followsEvent bool
	// isOrphaned is set if a connection that has ended has received the frame, and has not acknowledged it.
	isOrphaned bool
	// These two depend on the frame's events, and are zeroed once it has left the buffer. nextRejectedIndex is that of the
	// first line whose rejection has not been reported.
	hasEvents         bool
	nextRejectedIndex int64
}

// openFrame buffers and zeroes lines, which end with the writer's latest heartbeat.
func (p *producer) openFrame(lines []byte) {
	defer clear(lines)
	separatorSize := bytes.IndexByte(lines, '[')
	p.buffer.Append(lines[:separatorSize])
	p.frames = append(p.frames, &frame{
		position:     p.writer.GetLatestHeartbeat().GetPosition(),
		start:        p.buffer.MarkEnd(),
		openedAt:     time.Now(),
		followsEvent: p.hasHadEvent,
	})
	p.buffer.Append(lines[separatorSize:])
	p.buffer.Flush()
}

// findFirstBufferedFrame returns the index of the oldest frame that the relay has not received.
func (p *producer) findFirstBufferedFrame() int { return max(p.findSecondBufferedFrame()-1, 0) }

func (f *frame) eraseEvents() {
	f.hasEvents = false
	f.nextRejectedIndex = 0
}

// findSecondBufferedFrame returns the index of the frame after the oldest one in the buffer, or len(p.frames).
func (p *producer) findSecondBufferedFrame() int {
	return sort.Search(len(p.frames), func(index int) bool { return p.frames[index].start.GetOffset() > 1 })
}

// discardFrameBefore drops the oldest frame in the buffer, whose absence stops the relay's cursor. It keeps the final
// newline, which ends a line that the connection has got in part.
func (p *producer) discardFrameBefore(index int) {
	p.buffer.DiscardUntil(p.frames[index].start.GetOffset() - 1)
	if index > 0 {
		p.discardEvents(p.frames[index-1])
		p.frames = slices.Delete(p.frames, index-1, index)
	}
}

func (p *producer) discardEvents(f *frame) {
	p.status.HasLoss = p.status.HasLoss || f.hasEvents
	f.eraseEvents()
}

// discardExpiredFrames treats empty frames like others, or only idle relays would survive a long outage.
func (p *producer) discardExpiredFrames() {
	for {
		index := p.findSecondBufferedFrame()
		if index == len(p.frames) || time.Since(p.frames[max(index-1, 0)].openedAt) < p.options.Retention {
			return
		}
		p.discardFrameBefore(index)
		p.buffer.InterruptWrite()
	}
}

func (p *producer) sendFrames() {
	p.runLink(sender.Link{
		BeginAttempt: func() stream.Hello {
			p.runLocked(p.rewindFrames)
			return stream.Hello{StopTimeoutMilliseconds: p.options.StopTimeout.Milliseconds(), RetentionMilliseconds: p.options.Retention.Milliseconds()}
		},
		WriteInput: func(ctx context.Context, connection io.Writer) {
			err := p.buffer.WriteFlushed(ctx, connection)
			p.runLocked(func() { p.status.IsDelivered = err == nil })
		},
		HandleReply: p.handleReply,
		EndAttempt:  func(cause error) { p.runLocked(func() { p.recordDisconnection(cause) }) },
	})
}

func (p *producer) rewindFrames() {
	p.buffer.Rewind()
	for _, received := range p.frames[:p.findFirstBufferedFrame()] {
		received.isOrphaned = true
	}
}

func (p *producer) dropReceived(byteCount int64) {
	firstIndex := p.findFirstBufferedFrame()
	p.buffer.DropReceived(byteCount)
	for _, received := range p.frames[firstIndex:p.findFirstBufferedFrame()] {
		received.eraseEvents()
	}
}

func (p *producer) handleReply(reply stream.Message, numbers stream.ReplyNumbers) {
	switch reply := reply.(type) {
	case stream.Welcome:
		p.runLocked(func() { p.recordCounting(reply.Counting, reply.Reason) })
	case stream.Received:
		p.runLocked(func() { p.dropReceived(numbers.Value) })
	case stream.Ack:
		p.runLocked(func() { p.applyAck(reply) })
	default:
		p.reportLine(reply, numbers, p.findFrame)
	}
}

func (p *producer) applyAck(ack stream.Ack) {
	p.recordCounting(ack.Counted, ack.Reason)
	index := slices.IndexFunc(p.frames, func(f *frame) bool { return f.position.Sequence == ack.Sequence && f.position.Run == ack.Run })
	if index < 0 {
		return
	}
	for closedIndex, closed := range p.frames[:index] {
		closed.eraseEvents()
		// The acknowledgments that an earlier connection has withheld end with it, and this one covers only its own round.
		isSkipped := closed.isOrphaned && (closed.position.Run != ack.Run || closed.position.Sequence < ack.FirstSequence)
		if isSkipped && p.frames[closedIndex+1].followsEvent {
			p.uncountedErr = cmp.Or(p.uncountedErr, errSkippedRound)
		}
	}
	p.frames = slices.Delete(p.frames, 0, index)
	// An uncounted frame revokes the earlier ones of its round.
	isRevoked := ack.Revoked || !ack.Counted && index > 0
	if isRevoked && p.frames[0].followsEvent {
		p.uncountedErr = fmt.Errorf("events were %w: %s", ErrUncounted, ack.Reason)
	}
	if p.sendErr != nil && len(p.frames) == 1 {
		p.finish(nil)
	}
}

func (p *producer) findFrame(sequence int64) (tick int64, nextRejectedIndex *int64) {
	for _, f := range p.frames[p.findFirstBufferedFrame():] {
		if f.position.Sequence == sequence {
			return f.position.TimeMilliseconds / 1000, &f.nextRejectedIndex
		}
	}
	return 0, nil
}
