package protocol

import (
	"bytes"

	"github.com/kalvane/kalcount/internal/codec"
)

// encodeAroundRoster returns the parts of the canonical encoding of r before and after the roster, which is most of
// it and has a faster encoder of its own. Keys are in canonical order: by length, then bytewise.
func (r *Result) encodeAroundRoster() (before, after []byte) {
	const fieldCount, smallPartsSize = 7, 64 << 10
	size := smallPartsSize + len(r.Descriptor.Body) + len(r.Proposal.Inclusions) + len(r.Proposal.Enrollments) + (len(r.Releases)+1)*len(r.Proposal.MaskedSum)
	buffer := bytes.NewBuffer(codec.AppendMapHead(make([]byte, 0, size), fieldCount))
	encodeItems := func(items ...any) {
		for _, item := range items {
			codec.EncodeTo(buffer, item)
		}
	}
	encodeItems("votes", r.Votes, "roster")
	rosterOffset := buffer.Len()
	encodeItems("totals", &r.Totals, "version", r.Version, "proposal", r.Proposal, "releases", r.Releases, "descriptor", &r.Descriptor)
	return buffer.Bytes()[:rosterOffset], buffer.Bytes()[rosterOffset:]
}

// Encode is codec.Encode for a result with all its parts. It does not copy the roster through growing buffers.
func (r *Result) Encode() []byte {
	before, after := r.encodeAroundRoster()
	size := len(before) + len(after)
	for chunk := range r.Roster.EncodeChunks {
		size += len(chunk)
	}
	data := append(make([]byte, 0, size), before...)
	for chunk := range r.Roster.EncodeChunks {
		data = append(data, chunk...)
	}
	return append(data, after...)
}

// hasEncoding reports whether data equals r.Encode().
func (r *Result) hasEncoding(data []byte) bool {
	before, after := r.encodeAroundRoster()
	data, isEqual := bytes.CutPrefix(data, before)
	for chunk := range r.Roster.EncodeChunks {
		if !isEqual {
			break
		}
		data, isEqual = bytes.CutPrefix(data, chunk)
	}
	return isEqual && bytes.Equal(data, after)
}
