// Package sender is the sending side of the relay's event socket, for the Go client and the log follower.
package sender

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

const (
	// The buffer for replies grows only for a long line, because a process can have thousands of links.
	minReplyBytes, maxReplyBytes = 4 << 10, 64 << 10
	reconnectInterval            = 250 * time.Millisecond
	// answerTimeout is the time after which a relay that has not answered a hello is reported. The attempt goes on.
	answerTimeout = 2 * time.Second
)

// ErrRefused reports a refusal that a later connection would get too.
var ErrRefused = errors.New("the relay refused the source")

// DialFunc connects to the relay that listens on socketPath.
type DialFunc = func(ctx context.Context, socketPath string) (net.Conn, error)

// Link keeps a connection to the relay. Only WriteInput is called concurrently with the other functions.
type Link struct {
	SocketPath string
	Dial       DialFunc
	// BeginAttempt rewinds the input before each connection attempt, and returns its hello.
	BeginAttempt func() stream.Hello
	// WriteInput writes to the connection until ctx or the input ends, or a write fails.
	WriteInput func(ctx context.Context, connection io.Writer)
	// HandleReply gets each of the relay's lines other than a refusal, as a stream.ReplyParser returns it. It gets a
	// stream.Received within confine.Run.
	HandleReply func(reply stream.Message, numbers stream.ReplyNumbers)
	// EndAttempt gets the cause of an attempt's end.
	EndAttempt func(cause error)
	// ReportOutage gets the cause of the first attempt without an answer, and "" at the next answer.
	ReportOutage func(reason string)
	// ReportUncounted gets each new reason why frames do not count, and "" once they count again.
	ReportUncounted func(reason string)

	isAnswered, isInOutage bool
	latestAck              stream.Ack
	parser                 stream.ReplyParser
}

// Run connects again and again. It returns the cause of ctx, or an error that wraps ErrRefused.
func (l *Link) Run(ctx context.Context) error {
	for ctx.Err() == nil {
		err := l.runAttempt(ctx)
		if ctx.Err() != nil {
			break
		}
		l.EndAttempt(err)
		if errors.Is(err, ErrRefused) {
			return err
		}
		if !l.isAnswered {
			l.beginOutage(err.Error())
		}
		select {
		case <-ctx.Done():
		case <-time.After(reconnectInterval):
		}
	}
	return context.Cause(ctx)
}

func (l *Link) beginOutage(reason string) {
	if !l.isInOutage {
		l.isInOutage = true
		l.ReportOutage(reason)
	}
}

func (l *Link) runAttempt(ctx context.Context) error {
	l.isAnswered = false
	hello := l.BeginAttempt()
	hello.Version = stream.Version
	hello.Warnings = true
	connection, err := l.Dial(ctx, l.SocketPath)
	if err != nil {
		return err
	}
	if socket, isSocket := connection.(*net.UnixConn); isSocket {
		// A write that fits needs no wake-up for each part that the relay reads.
		_ = socket.SetWriteBuffer(2 * WriteBytes) // Any size works.
		connection = unixsocket.EventConnection{UnixConn: socket}
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	defer connection.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { connection.Close() })

	writer.Go(func() {
		// After a failed write, the reader still gets the relay's refusal.
		if _, err := connection.Write(stream.Append(nil, hello)); err == nil {
			l.WriteInput(ctx, connection)
		}
		if socket, canShutDown := connection.(interface{ CloseWrite() error }); canShutDown {
			_ = socket.CloseWrite() // The reader notices a broken connection.
		}
	})
	return l.readReplies(connection)
}

// readReplies returns the cause of the connection's end.
func (l *Link) readReplies(connection net.Conn) error {
	// Unlike a bufio.Scanner's, this buffer keeps no copy of a line that it has moved or parsed.
	buffer := make([]byte, minReplyBytes)
	defer func() { clear(buffer) }()
	_ = connection.SetReadDeadline(time.Now().Add(answerTimeout)) // The read notices a broken connection.
	for size := 0; size < len(buffer); {
		// The stack keeps the indexes of rejected lines, whose callbacks must not run within confine.Run.
		confine.Run(func() {})
		readSize, err := connection.Read(buffer[size:])
		if errors.Is(err, os.ErrDeadlineExceeded) {
			l.beginOutage("the relay has not answered")
		} else if err != nil {
			return fmt.Errorf("the connection to the relay ended: %w", err)
		}
		if !l.isAnswered {
			_ = connection.SetReadDeadline(time.Time{})
		}
		size += readSize
		lines := buffer[:bytes.LastIndexByte(buffer[:size], '\n')+1]
		for line := range bytes.Lines(lines) {
			if err := l.handleLine(line); err != nil {
				return err
			}
		}
		restSize := copy(buffer, buffer[len(lines):size])
		clear(buffer[restSize:size])
		if size = restSize; size == minReplyBytes && len(buffer) == size {
			full := buffer
			buffer = make([]byte, maxReplyBytes)
			confine.Run(func() { copy(buffer, full) })
			clear(full)
		}
	}
	return fmt.Errorf("a reply of the relay has over %d bytes", maxReplyBytes)
}

// handleLine returns an error if the connection must end.
func (l *Link) handleLine(line []byte) (err error) {
	var reply stream.Message
	var numbers stream.ReplyNumbers
	var isReceipt bool
	confine.Run(func() {
		reply, numbers, err = l.parser.ParseReply(line)
		if _, isReceipt = reply.(stream.Received); isReceipt {
			l.HandleReply(reply, numbers)
			numbers.Value = 0
		}
	})
	if err != nil {
		return fmt.Errorf("invalid reply from the relay: %w", err)
	}
	if refusal, isRefused := reply.(stream.Refused); isRefused && refusal.Retry {
		return fmt.Errorf("the relay refused the connection: %s", refusal.Cause)
	} else if isRefused {
		return fmt.Errorf("%w: %s", ErrRefused, refusal.Cause)
	}
	l.isAnswered = true
	if l.isInOutage {
		l.isInOutage = false
		l.ReportOutage("")
	}
	if !isReceipt {
		l.HandleReply(reply, numbers)
	}
	if ack, isAck := reply.(stream.Ack); isAck {
		l.reportAck(ack)
	}
	return nil
}

// reportAck reports a change from the previous acknowledgment. Empty frames have reasons too, so no report shows an event.
func (l *Link) reportAck(ack stream.Ack) {
	previous := l.latestAck
	l.latestAck = ack
	switch {
	case ack.GetUncountedReason() != previous.GetUncountedReason():
		l.ReportUncounted(ack.GetUncountedReason())
	case ack.Counted && ack.Revoked && !previous.Revoked:
		l.ReportUncounted(ack.Reason)
		l.ReportUncounted("")
	}
}
