package client

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sort"
	"time"

	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/sender"
)

// frame describes a heartbeat and the events after it.
type frame struct {
	position stream.Position
	// offset is that of the heartbeat in the buffer.
	offset   int64
	openedAt time.Time
	// firstEventIndex is Status.SentCount at the heartbeat, and pendingCount the frame's part of Status.PendingCount.
	firstEventIndex, pendingCount int64
}

// openFrame buffers the line of the writer's latest heartbeat.
func (p *producer) openFrame(line []byte) {
	p.frames = append(p.frames, frame{
		position:        p.writer.GetLatestHeartbeat().GetPosition(),
		offset:          p.buffer.GetEnd(),
		openedAt:        time.Now(),
		firstEventIndex: p.status.SentCount,
	})
	p.buffer.Append(line)
	p.buffer.Flush()
}

// findSecondBufferedFrame returns the index of the frame after the oldest one in the buffer, or len(p.frames).
func (p *producer) findSecondBufferedFrame() int {
	return sort.Search(len(p.frames), func(index int) bool { return p.frames[index].offset > p.buffer.GetStart()+1 })
}

// discardFrameBefore drops the oldest frame in the buffer, whose absence stops the relay's cursor. It keeps the final
// newline, which ends a line that the connection has got in part.
func (p *producer) discardFrameBefore(index int) {
	p.buffer.DiscardUntil(p.frames[index].offset - 1)
	if index > 0 {
		p.discardEvents(&p.frames[index-1])
		p.frames = slices.Delete(p.frames, index-1, index)
	}
}

func (p *producer) discardEvents(f *frame) {
	p.hasLoss = p.hasLoss || f.pendingCount > 0
	p.status.DiscardedCount += f.pendingCount
	f.pendingCount = 0
}

// discardExpiredFrames treats empty frames like others, or only idle relays would survive a long outage.
func (p *producer) discardExpiredFrames() {
	for {
		index := p.findSecondBufferedFrame()
		if index == len(p.frames) || time.Since(p.frames[max(index-1, 0)].openedAt) < p.options.Retention {
			return
		}
		p.discardFrameBefore(index)
	}
}

func (p *producer) sendFrames() {
	p.runLink(sender.Link{
		BeginAttempt: func() stream.Hello {
			p.runLocked(p.buffer.Rewind)
			return stream.Hello{StopTimeoutMilliseconds: p.options.StopTimeout.Milliseconds()}
		},
		WriteInput: func(ctx context.Context, connection io.Writer) {
			err := p.buffer.WriteFlushed(ctx, connection)
			p.runLocked(func() { p.status.IsDelivered = err == nil })
		},
		HandleReply: p.handleReply,
		EndAttempt:  func(cause error) { p.runLocked(func() { p.recordDisconnection(cause) }) },
	})
}

func (p *producer) handleReply(reply stream.Message) {
	switch reply := reply.(type) {
	case stream.Welcome:
		p.runLocked(func() { p.recordCounting(reply.Counting, reply.Reason) })
	case stream.Received:
		p.runLocked(func() { p.buffer.DropReceived(int64(reply)) })
	case stream.Ack:
		p.runLocked(func() { p.applyAck(reply) })
	default:
		p.reportLine(reply, p.locateLine)
	}
}

func (p *producer) applyAck(ack stream.Ack) {
	p.recordCounting(ack.Counted, ack.Reason)
	index := slices.IndexFunc(p.frames, func(f frame) bool { return f.position.Sequence == ack.Sequence && f.position.Run == ack.Run })
	if index < 0 {
		return
	}
	for _, closed := range p.frames[:index] {
		if ack.Counted {
			p.status.CountedCount += closed.pendingCount
		} else {
			p.status.UncountedCount += closed.pendingCount
		}
	}
	p.frames = p.frames[index:]
	// An uncounted frame revokes the earlier ones of its round.
	isRevoked := ack.Revoked || !ack.Counted && index > 0
	if isRevoked && p.frames[0].firstEventIndex > 0 {
		p.uncountedErr = fmt.Errorf("events were %w: %s", ErrUncounted, ack.Reason)
	}
	if p.sendErr != nil && len(p.frames) == 1 {
		p.finish(nil)
	}
}

func (p *producer) locateLine(reply stream.EventError) (Rejection, bool) {
	for _, f := range p.frames[max(p.findSecondBufferedFrame()-1, 0):] {
		if f.position.Sequence == reply.Sequence {
			return Rejection{Tick: f.position.TimeMilliseconds / 1000, EventIndex: f.firstEventIndex + reply.Line, Cause: reply.Cause}, true
		}
	}
	return Rejection{}, false
}
