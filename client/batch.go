package client

import (
	"bytes"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/tick"
)

// chunkBytes is small because every tick with an event holds at least one chunk.
const chunkBytes = 4 << 10

type chunk [chunkBytes]byte

// chunkPool holds zeroed chunks. Fixed chunks, unlike a growing slice, leave no stale copy of an
// event in freed memory.
var chunkPool = sync.Pool{New: func() any { return new(chunk) }}

// batch holds the event lines of one tick.
type batch struct {
	tick            int64
	created         time.Duration // uptime at the start of the tick; the time of the first event must not affect the expiry
	firstEventIndex int64
	eventCount      int64
	chunks          []*chunk
	length          int // bytes used in chunks
}

// appendEvent appends line as exactly one event line and returns the bytes newly allocated.
func (b *batch) appendEvent(line []byte) int {
	chunkCount := len(b.chunks)
	if len(line) == 0 || tick.IsControl(line) {
		b.appendBytes([]byte(" "))
	}
	for {
		part, rest, hasNewline := bytes.Cut(line, []byte("\n"))
		b.appendBytes(part)
		if !hasNewline {
			break
		}
		// Like a newline, a tab is whitespace between JSON tokens and invalid inside a string.
		b.appendBytes([]byte("\t"))
		line = rest
	}
	b.appendBytes([]byte("\n"))
	b.eventCount++
	return (len(b.chunks) - chunkCount) * chunkBytes
}

func (b *batch) appendBytes(data []byte) {
	for len(data) > 0 {
		offset := b.length % chunkBytes
		if offset == 0 {
			b.chunks = append(b.chunks, chunkPool.Get().(*chunk))
		}
		count := copy(b.chunks[len(b.chunks)-1][offset:], data)
		b.length += count
		data = data[count:]
	}
}

// getBytes returns the contiguous bytes that start at offset, which is less than b.length.
func (b *batch) getBytes(offset int) []byte {
	data := b.chunks[offset/chunkBytes][offset%chunkBytes:]
	return data[:min(len(data), b.length-offset)]
}

// release zeroes and frees the chunks and returns their size in bytes.
func (b *batch) release() int {
	for _, used := range b.chunks {
		clear(used[:])
		chunkPool.Put(used)
	}
	size := len(b.chunks) * chunkBytes
	b.chunks = nil
	return size
}
