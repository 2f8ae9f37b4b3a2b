package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/stream"
	"github.com/kalvane/kalcount/internal/stream/sender"
)

// Send records one event, a JSON object, and returns its tick: the Unix second that decides its round, or 0 in a batch.
// It copies line. It waits only if the buffer is full: in a batch, with Options.BlockTimeout, or while the relay is reading.
//
// The relay validates the line; see Options.OnRejected. Whatever line holds, it is exactly one event line on the socket.
// The error wraps ErrClosed, ErrBlockTimeout or ErrRefused, or ErrDiscarded if the open frame alone has outgrown
// Options.BufferBytes while the relay is not reading.
func (c *Client) Send(line []byte) (int64, error) {
	byteCount := min(len(line)+2, stream.MaxEventBytes)
	c.buffer.Lock()
	defer c.buffer.Unlock()
	tick, err := c.reserveEvents(byteCount)
	if err == nil {
		c.line = stream.AppendEventLine(slices.Grow(c.line[:0], byteCount), line)
		c.appendLines(c.line)
		clear(c.line)
	}
	return tick, err
}

// SendLines is like Send for each line of text, and several times faster. It goes on after a line that is lost, and
// returns the first error.
func (c *Client) SendLines(text []byte) (firstErr error) {
	for len(text) > 0 {
		var err error
		if size := measureBlock(text); size > 0 {
			err = c.sendBlock(text[:size])
			text = text[size:]
		} else {
			var line []byte
			line, text, _ = bytes.Cut(text, []byte("\n"))
			_, err = c.Send(line)
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return firstErr
}

// measureBlock finds the first lines of text that need no encoding, up to the size of the largest line.
func measureBlock(text []byte) (size int) {
	text = text[:min(len(text), stream.MaxLineBytes)]
	// Most events have no array, and a search of the whole block is faster than one of each line.
	if bytes.IndexByte(text, '[') < 0 {
		return bytes.LastIndexByte(text, '\n') + 1
	}
	for !stream.IsControl(text[size:]) {
		length := bytes.IndexByte(text[size:], '\n')
		if length < 0 {
			break
		}
		size += length + 1
	}
	return size
}

func (c *Client) sendBlock(lines []byte) error {
	c.buffer.Lock()
	defer c.buffer.Unlock()
	_, err := c.reserveEvents(len(lines))
	if err == nil {
		c.appendLines(lines)
	}
	return err
}

func (c *Client) reserveEvents(byteCount int) (tick int64, err error) {
	if c.sendErr != nil {
		return 0, c.sendErr
	}
	return c.delivery.reserveSpace(byteCount)
}

func (c *Client) appendLines(lines []byte) {
	c.buffer.Append(lines)
	c.flushIfDue()
}

func (c *Client) flushIfDue() {
	// Below this size the client writes once a second, like an idle one, because each write affects the relay's timing.
	// See journal/load-side-channels.md.
	if c.buffer.CountUnflushedBytes() >= int64(min(sender.WriteBytes, c.options.BufferBytes/2)) {
		c.delivery.flushEvents()
	}
}

func (c *Client) hasSpace(byteCount int) bool {
	return int(c.buffer.GetSize())+byteCount <= c.options.BufferBytes
}

// waitForSpace returns ErrBlockTimeout if timeout passes without space or a rejection. A relay that answers each line of
// a large frame needs long for it.
func (c *Client) waitForSpace(byteCount int, timeout time.Duration) error {
	for {
		rejectionToken := c.rejectionToken
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		isDone := c.buffer.WaitUntil(ctx, func() bool { return c.hasSpace(byteCount) || c.sendErr != nil })
		cancel()
		if isDone {
			return c.sendErr
		} else if rejectionToken == c.rejectionToken {
			return ErrBlockTimeout
		}
	}
}

// SendExitStream sends the exit_stream event of a stream that has ended. It returns as Send does.
func (c *Client) SendExitStream(port uint16, bytesRead, bytesWritten uint64) (int64, error) {
	var buffer [128]byte
	defer clear(buffer[:])
	line := strconv.AppendUint(append(buffer[:0], `{"type":"exit_stream","port":`...), uint64(port), 10)
	line = strconv.AppendUint(append(line, `,"bytes_read":`...), bytesRead, 10)
	line = strconv.AppendUint(append(line, `,"bytes_written":`...), bytesWritten, 10)
	return c.Send(append(line, '}'))
}

// SendExitCircuit sends an exit_circuit event. It returns as Send does.
func (c *Client) SendExitCircuit() (int64, error) {
	return c.Send([]byte(`{"type":"exit_circuit"}`))
}

// SendGuardCircuit sends a guard_circuit event. It returns as Send does.
func (c *Client) SendGuardCircuit() (int64, error) {
	return c.Send([]byte(`{"type":"guard_circuit"}`))
}

// SendGuardConnection sends a guard_connection event for the client at address, without its IPv6
// zone. It returns as Send does, or an error for the zero address.
func (c *Client) SendGuardConnection(address netip.Addr) (int64, error) {
	if !address.IsValid() {
		return 0, errors.New("address is the zero netip.Addr")
	}
	c.buffer.Lock()
	defer c.buffer.Unlock()
	tick, err := c.reserveEvents(maxGuardLineBytes)
	if err != nil {
		return tick, err
	}
	// A captured argument would be copied to the heap, and not erased.
	c.address = address.WithZone("")
	c.runConfined((*Client).appendGuardConnection)
	c.flushIfDue()
	return tick, nil
}

const maxGuardLineBytes = 128

func (c *Client) appendGuardConnection() {
	c.line = append(slices.Grow(c.line[:0], maxGuardLineBytes), `{"type":"guard_connection","client":"`...)
	c.line = append(c.address.AppendTo(c.line), "\"}\n"...)
	c.buffer.Append(c.line)
	clear(c.line)
	c.address = netip.Addr{}
}

// runConfined is confine.Run on the goroutine of serveConfinedTasks, because that would grow the stack of each of a daemon's callers to
// 64 KiB. The caller holds the buffer's mutex, and task must not call runConfined.
func (c *Client) runConfined(task func(*Client)) {
	select {
	case c.confinedTasks <- task:
		<-c.confinedResults
	case <-c.background.Done():
		confine.Run(func() { task(c) })
	}
}

// serveConfinedTasks lasts as long as the client, because the runtime counts the goroutines that a process has started.
func (c *Client) serveConfinedTasks() {
	for {
		select {
		case task := <-c.confinedTasks:
			confine.Run(func() { task(c) })
			c.confinedResults <- struct{}{}
		case <-c.background.Done():
			return
		}
	}
}
