package transport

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

// controlRequestID marks a frame that holds a controlMessage. Requests are numbered from 1.
const controlRequestID = 0

// A preface has the form of a TLS record whose body is the token: the type prefaceRecordType, which TLS does not use,
// a byte that is 1 if the client has requests to send, a zero byte, and the length.
const (
	prefaceRecordType = 0x80
	tokenSize         = 16
)

// resumptionToken is random and names a suspended connection. It is secret until its only use.
type resumptionToken [tokenSize]byte

// controlMessage either offers a suspension or, without an offer, lets a resuming client send.
type controlMessage struct {
	Offer *suspensionOffer `cbor:"offer,omitempty"`
}

type suspensionOffer struct {
	Token resumptionToken `cbor:"token"`
	// RequestCount is the number of requests that the server has read.
	RequestCount uint64 `cbor:"request_count"`
	// The client resumes after MaxDelay to collect responses, or after MinDelay if it has a request to send.
	MinDelay time.Duration `cbor:"min_delay"`
	MaxDelay time.Duration `cbor:"max_delay"`
}

func createControlFrame(offer *suspensionOffer) outgoingFrame {
	return outgoingFrame{requestID: controlRequestID, payload: codec.Encode(controlMessage{offer})}
}

func (s *stream) readControl(header frameHeader) (message controlMessage, err error) {
	err = s.readPayload(header, func(payload []byte) error { return codec.Decode(payload, &message) })
	return message, err
}

// resumption is a new socket with the content of its preface.
type resumption struct {
	socket      net.Conn
	token       resumptionToken
	hasRequests bool
}

func (r *resumption) writePreface() error {
	header := []byte{prefaceRecordType, 0, 0, 0, tokenSize}
	if r.hasRequests {
		header[1] = 1
	}
	_, err := r.socket.Write(append(header, r.token[:]...))
	return err
}

// readPreface returns nil if the new connection begins with a TLS record instead.
func readPreface(records *recordConn) (*resumption, error) {
	err := errors.Join(records.SetReadDeadline(time.Now().Add(serverHandshakeTimeout)), records.waitForRecord())
	if err != nil || records.header[0] != prefaceRecordType {
		return nil, err
	}
	resumed := &resumption{socket: records.Conn, hasRequests: records.header[1] != 0}
	if _, err := io.ReadFull(records.Conn, resumed.token[:]); err != nil {
		return nil, fmt.Errorf("read resumption token: %w", err)
	}
	return resumed, nil
}
