package wire

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

// A frame is the payload size (4 bytes), the request ID (8 bytes), both big-endian, and the payload, which is the
// output of protocol.EncodeMessage. A response repeats the ID of its request. A frame starts a new TLS record.
const (
	FrameHeaderSize = 12
	// RecordPayloadSize is the most plaintext that a sender puts in one TLS record. Such a record fits in the
	// 2 KiB input buffer that the receiver's tls.Conn has from the handshake, so that buffer never grows.
	RecordPayloadSize = 1500
	// FirstRecordPayloadSize lets the first record of a frame fit in one packet, so that no loss starts its stall timeout.
	FirstRecordPayloadSize = 1200
)

// ErrUndecodable marks a frame that arrived whole but holds no valid message. The next frame can still be read.
var ErrUndecodable = errors.New("frame holds no valid message")

// FrameHeader is the decoded header of a frame.
type FrameHeader struct {
	PayloadSize int64
	RequestID   uint64
}

// Stream is a TLS connection that carries frames. It allows one reader and one writer at a time.
// Closing Records closes it: frames are delimited, so a TLS close alert, which could block, would add nothing.
type Stream struct {
	Records RecordConn
	TLS     *tls.Conn
	// OnPayload, if set, gets the size of each part of a payload that leaves the payload incomplete.
	OnPayload func(size int)
	header    [FrameHeaderSize]byte
}

// computeWireSize returns the size of the records in which WriteFrame sends plaintextSize bytes.
func computeWireSize(plaintextSize int) int {
	recordCount := (plaintextSize + RecordPayloadSize - 1) / RecordPayloadSize
	return plaintextSize + recordCount*(recordHeaderSize+recordOverhead)
}

// ReadHeader reads the header of the next frame.
func (s *Stream) ReadHeader() (FrameHeader, error) {
	_, err := io.ReadFull(s.TLS, s.header[:])
	return FrameHeader{int64(binary.BigEndian.Uint32(s.header[:])), binary.BigEndian.Uint64(s.header[4:])}, err
}

// ReadPayload passes the payload that follows header to decode, which must not retain it. The caller has checked
// header.PayloadSize.
func (s *Stream) ReadPayload(header FrameHeader, decode func(payload []byte) error) error {
	buffer := AcquireBuffer(int(header.PayloadSize))
	defer ReleaseBuffer(buffer)
	s.Records.readAhead = computeWireSize(max(FrameHeaderSize+len(*buffer)-FirstRecordPayloadSize, 0)) - s.Records.CountBufferedBytes()
	_, err := io.ReadFull(payloadReader{s}, *buffer)
	s.Records.readAhead = 0
	if err != nil {
		return err
	}
	if err := decode(*buffer); err != nil {
		return fmt.Errorf("%w: %w", ErrUndecodable, err)
	}
	return nil
}

// ReadResponse reads and decodes the payload that follows header.
func (s *Stream) ReadResponse(header FrameHeader, decode func(payload []byte) (protocol.Message, error)) (response protocol.Message, err error) {
	err = s.ReadPayload(header, func(payload []byte) (err error) {
		response, err = decode(payload)
		return err
	})
	return response, err
}

// WriteFrame writes a frame, with one system call per record unless a Sender has opened a batch.
func (s *Stream) WriteFrame(requestID uint64, payload []byte) error {
	if len(payload) >= minBulkFrameSize {
		s.Records.prepareBulkWrite(len(payload))
	}
	firstSize := min(len(payload), FirstRecordPayloadSize-FrameHeaderSize)
	pooled := AcquireBuffer(RecordPayloadSize)
	defer ReleaseBuffer(pooled)
	first := binary.BigEndian.AppendUint32((*pooled)[:0], uint32(len(payload)))
	first = append(binary.BigEndian.AppendUint64(first, requestID), payload[:firstSize]...)
	_, err := s.TLS.Write(first)
	for start := firstSize; start < len(payload) && err == nil; start += RecordPayloadSize {
		_, err = s.TLS.Write(payload[start:min(start+RecordPayloadSize, len(payload))])
	}
	return err
}

// Handshake runs the TLS handshake within timeout.
func (s *Stream) Handshake(timeout time.Duration) error {
	err := s.Records.SetDeadline(time.Now().Add(timeout))
	if err == nil {
		err = s.TLS.Handshake()
	}
	if err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	return s.Records.SetDeadline(time.Time{})
}
