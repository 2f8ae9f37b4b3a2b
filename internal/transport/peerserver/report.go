package peerserver

import (
	"fmt"
	"sync"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

var getReportKind = sync.OnceValue(func() byte { return protocol.EncodeMessage(&protocol.Report{})[0] })

// pooledBytes is a byte string that is decoded into a pooled, word-aligned buffer.
type pooledBytes struct{ buffer *[]byte }

// UnmarshalBinary implements encoding.BinaryUnmarshaler, which the CBOR decoder calls for a byte string.
func (p *pooledBytes) UnmarshalBinary(data []byte) error {
	p.buffer = wire.AcquireBuffer(len(data))
	copy(*p.buffer, data)
	return nil
}

// decodeRequest is protocol.DecodeMessage, except that the vector of a report is valid only until release is called.
func decodeRequest(payload []byte) (request protocol.Message, release func(), err error) {
	if len(payload) == 0 || payload[0] != getReportKind() {
		request, err = protocol.DecodeMessage(payload)
		return request, func() {}, err
	}
	// The outer field takes precedence over the field of the report with the same key.
	var decoded struct {
		protocol.Report
		PooledVector pooledBytes `cbor:"vector"`
	}
	if err := codec.Decode(payload[1:], &decoded); err != nil {
		return nil, nil, fmt.Errorf("decode report: %w", err)
	}
	buffer := decoded.PooledVector.buffer
	if buffer == nil {
		return &decoded.Report, func() {}, nil
	}
	decoded.Vector = *buffer
	return &decoded.Report, func() {
		decoded.Vector = nil
		wire.ReleaseBuffer(buffer)
	}, nil
}
