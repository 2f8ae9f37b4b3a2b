package sender

import (
	"context"
	"errors"
	"io"
	"iter"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/confine"
)

const (
	// chunkBytes is small because even an idle sender holds a chunk.
	chunkBytes = 4 << 10
	// WriteBytes is the size of one write to the relay.
	WriteBytes = 256 << 10
)

// The pools hold zeroed memory. Fixed chunks, unlike a growing slice, leave no stale copy of an event in freed memory.
var (
	chunkPool = sync.Pool{New: func() any {
		chunk := new([chunkBytes]byte)
		// If a nil check read a new page first, the kernel would map its zero page, and fault again at the first write.
		clear(chunk[:])
		return chunk
	}}
	writePool = sync.Pool{New: func() any { return new([WriteBytes]byte) }}
)

// Buffer holds the bytes that the relay has not received, and zeroes them afterwards. An offset counts from the first
// buffered byte, so that none shows the size of earlier frames. Every method but WriteFlushed needs the mutex, which may
// guard its owner's state too.
type Buffer struct {
	sync.Mutex
	chunks []*[chunkBytes]byte
	// startIndex is the index in chunks[0] of the first buffered byte. It begins at a random value, or it would show the
	// total size modulo chunkBytes.
	startIndex int64
	// 0 <= written <= flushed <= end. The current connection has got the bytes before written, and may get those before flushed.
	written, flushed, end int64
	// discardedBytes were written to the current connection and then discarded. The next receipts cover those first.
	discardedBytes int64
	// The bytes before releasedEnd are discarded as soon as they are written.
	releasedEnd int64
	// marks are those that have not been dropped, in the order of their offsets.
	marks               []*Mark
	isEnded, hasDropped bool
	// progressAt is the latest time at which a write began, or a flush found every earlier one written.
	progressAt time.Time
	// DropsWrittenBytes is for an output without receipts. Those bytes cannot be sent again.
	DropsWrittenBytes bool
	// blockedOutput is the connection of the write in progress, or nil. isInterrupted is set once InterruptWrite has ended that.
	blockedOutput net.Conn
	isInterrupted bool
	// changed is closed by NotifyWaiters. It is nil without a waiter.
	changed chan struct{}
}

// Mark follows one byte of a Buffer, whose mutex guards it.
type Mark struct{ offset int64 }

// GetOffset returns the byte's current offset, or -1 once the buffer has dropped it.
func (m *Mark) GetOffset() int64 { return m.offset }

// MarkEnd returns a Mark of the next byte that will be appended.
func (b *Buffer) MarkEnd() *Mark {
	mark := &Mark{offset: b.end}
	b.marks = append(b.marks, mark)
	return mark
}

// HasDroppedBytes reports whether any appended byte has left the buffer.
func (b *Buffer) HasDroppedBytes() bool { return b.hasDropped }

// GetSize returns the number of buffered bytes.
func (b *Buffer) GetSize() int64 { return b.end }

// CountUnflushedBytes returns the number of bytes since the last Flush.
func (b *Buffer) CountUnflushedBytes() int64 { return b.end - b.flushed }

// IsWritten reports whether the input has ended, and the current connection has taken all of it.
func (b *Buffer) IsWritten() bool { return b.isEnded && b.written == b.end }

// Append copies data to the end of the buffer.
func (b *Buffer) Append(data []byte) {
	if len(b.chunks) == 0 {
		b.startIndex = rand.Int64N(chunkBytes)
	}
	for len(data) > 0 {
		index := b.startIndex + b.end
		if index/chunkBytes == int64(len(b.chunks)) {
			b.chunks = append(b.chunks, chunkPool.Get().(*[chunkBytes]byte))
		}
		size := copy(b.chunks[len(b.chunks)-1][index%chunkBytes:], data)
		data = data[size:]
		b.end += int64(size)
	}
}

// VisitUnflushedBytes passes the bytes since the last Flush to visit, in segments. An iterator could leave their size in the heap.
func (b *Buffer) VisitUnflushedBytes(visit func(segment []byte)) {
	for segment := range b.listSegments(b.flushed, b.end) {
		visit(segment)
	}
}

func (b *Buffer) listSegments(from, until int64) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for offset := from; offset < until; {
			index := b.startIndex + offset
			segment := b.chunks[index/chunkBytes][index%chunkBytes:]
			segment = segment[:min(int64(len(segment)), until-offset)]
			if !yield(segment) {
				return
			}
			offset += int64(len(segment))
		}
	}
}

// Flush lets WriteFlushed write all buffered bytes.
func (b *Buffer) Flush() {
	if b.written == b.flushed {
		b.progressAt = time.Now()
	}
	b.flushed = b.end
	b.NotifyWaiters()
}

// ComputeStallDuration returns the time since the output has last made progress.
func (b *Buffer) ComputeStallDuration() time.Duration { return time.Since(b.progressAt) }

// EndInput flushes the buffer for the last time.
func (b *Buffer) EndInput() {
	b.isEnded = true
	b.Flush()
}

// Rewind starts a new connection at the first buffered byte.
func (b *Buffer) Rewind() {
	b.written = 0
	b.discardedBytes = 0
}

// DropReceived applies a stream.Received of the current connection.
func (b *Buffer) DropReceived(byteCount int64) {
	discardedBytes := min(byteCount, b.discardedBytes)
	b.discardedBytes -= discardedBytes
	b.eraseUntil(min(byteCount-discardedBytes, b.written))
}

// DiscardUntil drops the bytes before offset, whether or not the relay has them.
func (b *Buffer) DiscardUntil(offset int64) {
	offset = max(offset, 0)
	b.discardedBytes += min(b.written, offset)
	b.eraseUntil(offset)
}

// ReleaseFlushed frees the flushed bytes once they are written, without a receipt. They cannot be sent again.
func (b *Buffer) ReleaseFlushed() {
	b.releasedEnd = b.flushed
	b.DiscardUntil(b.written)
}

// eraseUntil drops the bytes before offset, and subtracts it from every other offset.
func (b *Buffer) eraseUntil(offset int64) {
	for segment := range b.listSegments(0, offset) {
		clear(segment)
	}
	freed := b.chunks[:(b.startIndex+offset)/chunkBytes]
	for _, chunk := range freed {
		chunkPool.Put(chunk)
	}
	clear(freed)
	b.chunks = b.chunks[len(freed):]
	b.startIndex = (b.startIndex + offset) % chunkBytes
	for _, other := range [...]*int64{&b.written, &b.flushed, &b.end, &b.releasedEnd} {
		*other = max(*other-offset, 0)
	}
	b.marks = slices.DeleteFunc(b.marks, func(mark *Mark) bool {
		mark.offset = max(mark.offset-offset, -1)
		return mark.offset < 0
	})
	b.hasDropped = b.hasDropped || offset > 0
	b.NotifyWaiters()
}

// WriteFlushed writes the bytes to output as they are flushed. It returns nil once it has written all after EndInput.
func (b *Buffer) WriteFlushed(ctx context.Context, output io.Writer) error {
	b.Lock()
	defer b.Unlock()
	for b.WaitUntil(ctx, func() bool { return b.written < b.flushed || b.isEnded }) {
		if b.IsWritten() {
			return nil
		}
		err := b.writeBlock(output)
		// The stack keeps the block's size, and the garbage collector may move it without erasing it.
		if confine.Run(func() {}); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

// writeBlock writes a copy of the next bytes, and releases the mutex meanwhile.
func (b *Buffer) writeBlock(output io.Writer) error {
	memory := writePool.Get().(*[WriteBytes]byte)
	defer writePool.Put(memory)
	block := memory[:0]
	confine.Run(func() {
		for segment := range b.listSegments(b.written, min(b.flushed, b.written+WriteBytes)) {
			block = append(block, segment...)
		}
		b.written += int64(len(block))
		if b.DropsWrittenBytes {
			b.eraseUntil(b.written)
		} else if b.releasedEnd > 0 {
			b.DiscardUntil(min(b.written, b.releasedEnd))
		}
	})
	defer clear(block)
	b.progressAt = time.Now()
	b.blockedOutput, _ = output.(net.Conn)
	b.Unlock()
	size, err := output.Write(block)
	b.Lock()
	connection := b.blockedOutput
	if b.blockedOutput = nil; !b.isInterrupted {
		return err
	}
	b.isInterrupted = false
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	// The connection has not got the block's rest. Its end is still buffered, and its start has been discarded.
	unwritten := int64(len(block) - size)
	b.discardedBytes -= max(unwritten-b.written, 0)
	b.written = max(b.written-unwritten, 0)
	return connection.SetWriteDeadline(time.Time{})
}

// InterruptWrite follows the discarding of expired bytes. A write to a paused relay would keep its copy of them for any time.
func (b *Buffer) InterruptWrite() {
	if b.blockedOutput != nil {
		b.isInterrupted = true
		_ = b.blockedOutput.SetWriteDeadline(time.Now()) // It fails only on a closed connection, whose write ends too.
	}
}

// WaitUntil reports whether condition became true before ctx ended. It releases the mutex while it waits.
func (b *Buffer) WaitUntil(ctx context.Context, condition func() bool) bool {
	for !condition() {
		if ctx.Err() != nil {
			return false
		}
		if b.changed == nil {
			b.changed = make(chan struct{})
		}
		changed := b.changed
		b.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		b.Lock()
	}
	return true
}

// NotifyWaiters makes every WaitUntil evaluate its condition.
func (b *Buffer) NotifyWaiters() {
	if b.changed != nil {
		close(b.changed)
		b.changed = nil
	}
}
