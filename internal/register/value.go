package register

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/protocol"
)

// pageSize bounds the bytes of a value's log that every commit sends and writes again.
const pageSize = 8 << 10

// Value is the immutable content of a register: a head that each change may replace, and a log of bytes that it may
// extend. Full pages of the log are sent and stored once, so the cost of a commit does not grow with the log.
// The zero value is that of a new register.
type Value struct {
	// Head is never written to an append-only file, so a disk holds only its latest version.
	Head []byte

	pages []page
	tail  []byte
}

// page is pageSize bytes of a log. digest covers them and all preceding pages.
type page struct {
	data   []byte
	digest codec.Digest
}

func newPage(previous codec.Digest, data []byte) page {
	hash := sha256.New()
	hash.Write(previous[:])
	hash.Write(data)
	return page{data, codec.Digest(hash.Sum(nil))}
}

// Append returns v with data at the end of its log.
func (v Value) Append(data []byte) Value {
	v.pages = slices.Clip(v.pages)
	v.tail = slices.Concat(v.tail, data)
	for len(v.tail) >= pageSize {
		v.pages = append(v.pages, newPage(v.getEnd().Digest, bytes.Clone(v.tail[:pageSize])))
		v.tail = v.tail[pageSize:]
	}
	return v
}

// IsEmpty reports whether v is the value of a new register.
func (v Value) IsEmpty() bool { return len(v.Head)+len(v.pages)+len(v.tail) == 0 }

// ReadLog returns a copy of the log of v.
func (v Value) ReadLog() []byte {
	data, _ := v.ReadLogAfter(Value{})
	return data
}

// ReadLogAfter returns a copy of what the log of v adds to that of older, and whether it extends that log at all.
func (v Value) ReadLogAfter(older Value) (_ []byte, isExtension bool) {
	if !v.hasPages(older.getEnd()) {
		return nil, false
	}
	var parts [][]byte
	for _, added := range v.pages[len(older.pages):] {
		parts = append(parts, added.data)
	}
	parts = append(parts, v.tail)
	parts[0], isExtension = bytes.CutPrefix(parts[0], older.tail)
	if !isExtension {
		return nil, false
	}
	return slices.Concat(parts...), true
}

func (v Value) getPosition(pageCount int) protocol.PagePosition {
	if pageCount == 0 {
		return protocol.PagePosition{}
	}
	return protocol.PagePosition{Count: pageCount, Digest: v.pages[pageCount-1].digest}
}

func (v Value) getEnd() protocol.PagePosition { return v.getPosition(len(v.pages)) }

func (v Value) hasPages(position protocol.PagePosition) bool {
	return position.Count >= 0 && position.Count <= len(v.pages) && v.getPosition(position.Count) == position
}

// encodeDelta returns v for a receiver that holds the pages up to base. If v does not begin with those, it has all pages.
func (v Value) encodeDelta(base protocol.PagePosition) *protocol.RegisterDelta {
	delta := &protocol.RegisterDelta{Head: v.Head, Tail: v.tail}
	if v.hasPages(base) {
		delta.Base = base
	}
	for _, added := range v.pages[delta.Base.Count:] {
		delta.Pages = append(delta.Pages, added.data)
	}
	return delta
}

// encodeChange returns v for a receiver that holds base.
func (v Value) encodeChange(base Value) *protocol.RegisterDelta {
	delta := v.encodeDelta(base.getEnd())
	if bytes.Equal(v.Head, base.Head) {
		v.omitHead(delta)
	}
	return delta
}

// getHeadDigest returns the zero value for an empty head.
func (v Value) getHeadDigest() (digest codec.Digest) {
	if len(v.Head) > 0 {
		// The hash copies the last block to the stack, and a shard's head is a partial sum of reports.
		confine.Run(func() { digest = codec.HashBytes(v.Head) })
	}
	return digest
}

// omitHead removes the head of v from delta, its encoding. Otherwise every read would send it to every replica.
func (v Value) omitHead(delta *protocol.RegisterDelta) {
	delta.Head = nil
	delta.HeadDigest = v.getHeadDigest()
}

// applyDelta returns the value that delta encodes, unless v lacks its base.
func (v Value) applyDelta(delta *protocol.RegisterDelta) (_ Value, hasBase bool) {
	isHeadOmitted := delta.HeadDigest != codec.Digest{}
	if !v.hasPages(delta.Base) || isHeadOmitted && delta.HeadDigest != v.getHeadDigest() {
		return Value{}, false
	}
	next := Value{Head: delta.Head, pages: slices.Clip(v.pages[:delta.Base.Count]), tail: delta.Tail}
	if isHeadOmitted {
		next.Head = v.Head
	}
	for _, data := range delta.Pages {
		next.pages = append(next.pages, newPage(next.getEnd().Digest, data))
	}
	return next, true
}
