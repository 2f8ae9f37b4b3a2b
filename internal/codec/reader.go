package codec

import "unicode/utf8"

// Reader is the inverse of the Append functions. It accepts only canonical items of the type that is asked for.
// After any other item, its results are meaningless and IsComplete is false.
type Reader struct {
	remaining string
	isInvalid bool
}

// NewReader copies data. The strings that the Reader returns share that copy.
func NewReader(data []byte) *Reader { return &Reader{remaining: string(data)} }

// IsComplete reports whether every item was valid and no byte remains.
func (r *Reader) IsComplete() bool { return !r.isInvalid && r.remaining == "" }

func (r *Reader) readRaw(byteCount uint64) (data string) {
	if byteCount > uint64(len(r.remaining)) {
		r.isInvalid = true
		return ""
	}
	data, r.remaining = r.remaining[:byteCount], r.remaining[byteCount:]
	return data
}

// readHead returns the argument of the next item, which must have majorType and be the shortest form.
func (r *Reader) readHead(majorType byte) (argument uint64) {
	initial := r.readRaw(1)
	if initial == "" || initial[0]&majorTypeMask != majorType || initial[0]&^majorTypeMask > firstSizedArgument+3 {
		r.isInvalid = true
		return 0
	}
	information := initial[0] &^ majorTypeMask
	if information < firstSizedArgument {
		return uint64(information)
	}
	size := uint64(1) << (information - firstSizedArgument)
	for _, value := range []byte(r.readRaw(size)) {
		argument = argument<<8 | uint64(value)
	}
	r.isInvalid = r.isInvalid || argument < firstSizedArgument || argument>>(size/2*8) == 0
	return argument
}

// IsAtText reports whether the next item is a text string.
func (r *Reader) IsAtText() bool {
	return r.remaining != "" && r.remaining[0]&majorTypeMask == majorText
}

// ReadUint reads an unsigned integer.
func (r *Reader) ReadUint() uint64 { return r.readHead(majorUnsigned) }

// ReadBytes reads a byte string.
func (r *Reader) ReadBytes() string { return r.readRaw(r.readHead(majorBytes)) }

// ReadText reads a text string, which must be valid UTF-8.
func (r *Reader) ReadText() string {
	text := r.readRaw(r.readHead(majorText))
	r.isInvalid = r.isInvalid || !utf8.ValidString(text)
	return text
}

// ReadArrayHead returns the number of elements that follow. It can exceed what the input holds.
func (r *Reader) ReadArrayHead() uint64 { return r.readHead(majorArray) }

// ReadMapHead returns the number of pairs that follow.
func (r *Reader) ReadMapHead() uint64 { return r.readHead(majorMap) }
