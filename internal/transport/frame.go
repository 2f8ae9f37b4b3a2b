package transport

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
	frameHeaderSize = 12
	// recordPayloadSize is the most plaintext that a sender puts in one TLS record. Such a record fits in the
	// 2 KiB input buffer that the receiver's tls.Conn has from the handshake, so that buffer never grows.
	recordPayloadSize = 1500
)

// errUndecodable marks a frame that arrived whole but holds no valid message. The next frame can still be read.
var errUndecodable = errors.New("frame holds no valid message")

type frameHeader struct {
	payloadSize int64
	requestID   uint64
}

// stream is a TLS connection that carries frames. It allows one reader and one writer at a time.
// Closing records closes it: frames are delimited, so a TLS close alert, which could block, would add nothing.
type stream struct {
	records recordConn
	tls     *tls.Conn
	header  [frameHeaderSize]byte
}

func (s *stream) readHeader() (frameHeader, error) {
	_, err := io.ReadFull(s.tls, s.header[:])
	return frameHeader{int64(binary.BigEndian.Uint32(s.header[:])), binary.BigEndian.Uint64(s.header[4:])}, err
}

// readPayload passes the payload that follows header to decode, which must not retain it. The caller has checked
// header.payloadSize.
func (s *stream) readPayload(header frameHeader, decode func(payload []byte) error) error {
	buffer := acquireBuffer(int(header.payloadSize))
	defer releaseBuffer(buffer)
	// Ciphertext is longer than plaintext, so this many bytes of the same frame are still to come.
	s.records.readAhead = len(*buffer) - recordPayloadSize
	_, err := io.ReadFull(s.tls, *buffer)
	s.records.readAhead = 0
	if err != nil {
		return err
	}
	if err := decode(*buffer); err != nil {
		return fmt.Errorf("%w: %w", errUndecodable, err)
	}
	return nil
}

func (s *stream) readResponse(header frameHeader) (response protocol.Message, err error) {
	err = s.readPayload(header, func(payload []byte) (err error) {
		response, err = protocol.DecodeMessage(payload)
		return err
	})
	return response, err
}

// writeFrame is called between beginBatch and endBatch of records.
func (s *stream) writeFrame(requestID uint64, payload []byte) error {
	firstSize := min(len(payload), recordPayloadSize-frameHeaderSize)
	pooled := acquireBuffer(recordPayloadSize)
	defer releaseBuffer(pooled)
	first := binary.BigEndian.AppendUint32((*pooled)[:0], uint32(len(payload)))
	first = append(binary.BigEndian.AppendUint64(first, requestID), payload[:firstSize]...)
	_, err := s.tls.Write(first)
	for start := firstSize; start < len(payload) && err == nil; start += recordPayloadSize {
		_, err = s.tls.Write(payload[start:min(start+recordPayloadSize, len(payload))])
	}
	return err
}

func (s *stream) handshake(timeout time.Duration) error {
	err := s.records.SetDeadline(time.Now().Add(timeout))
	if err == nil {
		err = s.tls.Handshake()
	}
	if err != nil {
		return fmt.Errorf("TLS handshake: %w", err)
	}
	return s.records.SetDeadline(time.Time{})
}
