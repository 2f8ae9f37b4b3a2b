package logfile

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/stream/sender"
)

// Pipe follows a stream that cannot be read again, and so keeps it in memory until the relay has received it. It never
// blocks the stream's writer.
type Pipe struct {
	// MaxBytes and Retention are the size and the age beyond which the oldest bytes are discarded.
	MaxBytes  int64
	Retention time.Duration

	buffer           sender.Buffer
	isFlushScheduled bool
}

// ReadInput buffers input until its end.
func (p *Pipe) ReadInput(input io.Reader) error {
	defer p.runLocked(p.buffer.EndInput)
	for block := make([]byte, readBytes); ; {
		size, err := input.Read(block)
		p.runLocked(func() { confine.Run(func() { p.appendBlock(block[:size]) }) })
		clear(block[:size])
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (p *Pipe) appendBlock(block []byte) {
	p.buffer.Append(block)
	if excess := p.buffer.GetSize() - p.MaxBytes; excess > 0 {
		p.buffer.DiscardUntil(excess)
	}
	// A small frame is written once a second, because each write affects the relay's timing.
	if p.buffer.CountUnflushedBytes() >= sender.WriteBytes {
		p.buffer.Flush()
	}
	if !p.isFlushScheduled {
		p.isFlushScheduled = true
		time.AfterFunc(computePollDelay(), func() { p.runLocked(p.flushSecond) })
	}
}

// flushSecond flushes the bytes of the past second, and schedules their expiry.
func (p *Pipe) flushSecond() {
	p.isFlushScheduled = false
	p.buffer.Flush()
	end := p.buffer.MarkEnd()
	time.AfterFunc(p.Retention, func() { p.runLocked(func() { p.expireUntil(end.GetOffset()) }) })
}

func (p *Pipe) expireUntil(offset int64) {
	if offset > 0 {
		p.buffer.DiscardUntil(offset)
		p.buffer.InterruptWrite()
	}
}

// Rewind starts a new connection at the first byte that the relay has not received.
func (p *Pipe) Rewind() { p.runLocked(p.buffer.Rewind) }

// DropReceived applies a stream.Received of the current connection.
func (p *Pipe) DropReceived(byteCount int64) {
	p.runLocked(func() { p.buffer.DropReceived(byteCount) })
}

// CopyTo writes the stream to connection. It returns nil at the end of the input.
func (p *Pipe) CopyTo(ctx context.Context, connection io.Writer) error {
	return p.buffer.WriteFlushed(ctx, connection)
}

func (p *Pipe) runLocked(update func()) {
	p.buffer.Lock()
	defer p.buffer.Unlock()
	update()
}
