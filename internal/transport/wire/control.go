package wire

import (
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
)

// A server with more relays than it can hold sockets for suspends their connections: both sides close the socket and
// keep their TLS state, and the client later continues the same TLS connection on a new socket. That needs no
// public-key operation, and TLS still authenticates every byte. See journal/suspended-connections.md.
//
// The server offers a suspension in a control frame and then writes nothing. The client accepts by closing the
// socket, but only if the server had read all of its requests; otherwise its next request voids the offer. A resuming
// client sends a preface and writes nothing more until the next control frame.

// ControlRequestID marks a frame that holds a ControlMessage. Requests are numbered from 1.
const ControlRequestID = 0

// A preface has the form of a TLS record whose body is the token: the type PrefaceRecordType, which TLS does not use,
// a byte that is 1 if the client has requests to send, a zero byte, and the length.
const (
	PrefaceRecordType = 0x80
	TokenSize         = 16
)

// ResumptionToken is random and names a suspended connection. It is secret until its only use.
type ResumptionToken [TokenSize]byte

// ControlMessage offers a suspension, reports progress or, if it is empty, lets a resuming client send.
type ControlMessage struct {
	Offer    *SuspensionOffer `cbor:"offer,omitempty"`
	Progress *Progress        `cbor:"progress,omitempty"`
}

// Progress says that about ReceivedSize bytes of an incomplete request have arrived.
type Progress struct {
	RequestID    uint64 `cbor:"request_id"`
	ReceivedSize int    `cbor:"received_size"`
}

// CreateProgressFrame returns the frame of a ControlMessage with progress.
func CreateProgressFrame(progress Progress) OutgoingFrame {
	return OutgoingFrame{RequestID: ControlRequestID, Payload: codec.Encode(ControlMessage{Progress: &progress})}
}

// SuspensionOffer asks the client to close its socket and to resume later.
type SuspensionOffer struct {
	Token ResumptionToken `cbor:"token"`
	// RequestCount is the number of requests that the server has read.
	RequestCount uint64 `cbor:"request_count"`
	// The client resumes after MaxDelay to collect responses, or after MinDelay if it has a request to send.
	MinDelay time.Duration `cbor:"min_delay"`
	MaxDelay time.Duration `cbor:"max_delay"`
}

// CreateControlFrame returns the frame of a ControlMessage.
func CreateControlFrame(offer *SuspensionOffer) OutgoingFrame {
	return OutgoingFrame{RequestID: ControlRequestID, Payload: codec.Encode(ControlMessage{Offer: offer})}
}

// ReadControl reads the payload of a control frame.
func (s *Stream) ReadControl(header FrameHeader) (message ControlMessage, err error) {
	err = s.ReadPayload(header, func(payload []byte) error { return codec.Decode(payload, &message) })
	return message, err
}

// Resumption is a new socket with the content of its preface.
type Resumption struct {
	Socket      net.Conn
	Token       ResumptionToken
	HasRequests bool
}

// WritePreface writes the first bytes of the socket.
func (r *Resumption) WritePreface() error {
	header := []byte{PrefaceRecordType, 0, 0, 0, TokenSize}
	if r.HasRequests {
		header[1] = 1
	}
	_, err := r.Socket.Write(append(header, r.Token[:]...))
	return err
}

// ReadPreface returns nil if the new connection begins with a TLS record instead.
func ReadPreface(records *RecordConn, timeout time.Duration) (*Resumption, error) {
	err := errors.Join(records.SetReadDeadline(time.Now().Add(timeout)), records.WaitForRecord())
	if err != nil || records.header[0] != PrefaceRecordType {
		return nil, err
	}
	resumed := &Resumption{Socket: records.Conn, HasRequests: records.header[1] != 0}
	if _, err := io.ReadFull(records.Conn, resumed.Token[:]); err != nil {
		return nil, fmt.Errorf("read resumption token: %w", err)
	}
	return resumed, nil
}
