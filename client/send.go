package client

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"strconv"

	"github.com/kalvane/kalcount/internal/tick"
)

const (
	// flushBytes is the amount of event data that is written before its tick is closed. Below it the client writes once
	// a second, like an idle one, because each write affects the relay's timing. See journal/load-side-channels.md.
	flushBytes = 64 << 10
	// truncatedLineBytes is over the relay's limit even if its last byte is a carriage return.
	truncatedLineBytes = tick.MaxLineBytes + 2
)

// Send records one event, a JSON object, and returns the tick that it is filed under: the Unix
// second that decides its round. It copies line, does no I/O and, unless Options.BlockTimeout is
// set, does not wait.
//
// The relay validates the line; see Options.OnRejected. Whatever line holds, it is exactly one
// event line on the socket. The error is ErrClosed, ErrBlockTimeout, one that wraps ErrRefused,
// or ErrDiscarded if the current tick alone has outgrown Options.BufferBytes or is lost.
func (c *Client) Send(line []byte) (int64, error) {
	line = bytes.TrimSuffix(line, []byte("\n"))
	line = line[:min(len(line), truncatedLineBytes)]
	// The line, a possible leading space and the newline may also begin a new chunk.
	requiredBytes := len(line) + 2 + chunkBytes

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.options.BlockTimeout > 0 && !c.hasSpace(requiredBytes) && !c.waitForSpace(requiredBytes) {
		c.status.SentCount++
		c.status.DiscardedCount++
		c.loseCurrentTick()
		return 0, ErrBlockTimeout
	}
	if c.stopCause != nil {
		return 0, c.stopCause
	}
	c.endWaiting()
	if c.isForwarder() {
		c.openTick(c.clock.tick)
	} else if toTick(c.options.Now()) != c.clock.tick {
		c.advanceClock()
	}
	for !c.hasSpace(requiredBytes) {
		c.discardOldestBatch()
	}

	s := c.getRecordingStream()
	eventIndex := c.status.SentCount
	c.status.SentCount++
	c.firstEventTick = min(c.firstEventTick, s.open)
	if s.open <= s.released {
		c.status.DiscardedCount++
		return s.open, ErrDiscarded
	}
	c.bufferedBytes += s.getOpenBatch(c.clock.tickUptime, eventIndex).appendEvent(line)

	if c.unflushedBytes < flushBytes {
		c.unflushedBytes += len(line) + 1
		if c.unflushedBytes >= flushBytes {
			s.wakeWriter()
		}
	}
	return s.open, nil
}

func (c *Client) hasSpace(requiredBytes int) bool {
	return c.bufferedBytes+requiredBytes <= c.options.BufferBytes
}

// waitForSpace reports whether there is space, or the client has stopped, before a BlockTimeout passes without a rejection. A relay
// that answers each line of a large tick needs long for it.
func (c *Client) waitForSpace(requiredBytes int) (isDone bool) {
	for rejectedCount := int64(-1); !isDone && rejectedCount != c.status.RejectedCount; {
		rejectedCount = c.status.RejectedCount
		ctx, cancel := context.WithTimeout(context.Background(), c.options.BlockTimeout)
		isDone = c.waitUntil(ctx, func() bool { return c.hasSpace(requiredBytes) || c.stopCause != nil })
		cancel()
	}
	return isDone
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
	var buffer [128]byte
	defer clear(buffer[:])
	line := address.WithZone("").AppendTo(append(buffer[:0], `{"type":"guard_connection","client":"`...))
	return c.Send(append(line, `"}`...))
}
