package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/kalvane/kalcount/internal/transport/wire"
)

// minResumeDelay keeps a faulty server from making the client resume in a loop.
const minResumeDelay = 20 * time.Millisecond

// handleControl acts on a control frame. If it accepts a suspension, it returns once the connection has a new socket.
func (c *clientConnection) handleControl(header wire.FrameHeader) error {
	message, err := c.stream.ReadControl(header)
	if err != nil {
		return fmt.Errorf("read control frame: %w", err)
	}
	if message.Progress != nil {
		c.recordUploadProgress(*message.Progress)
		return nil
	}
	c.client.mutex.Lock()
	c.receivedAt = time.Now()
	if message.Offer == nil {
		c.sender.Send(c.deferred...)
		c.deferred = nil
		c.isSuspended = false
	}
	isAccepted := message.Offer != nil && message.Offer.RequestCount == c.requestCount-uint64(len(c.deferred))
	if isAccepted {
		c.isSuspended = true
		c.keepalivePeriod = 0
		wire.CloseWithReset(c.socket)
		c.socket = nil
	}
	c.client.mutex.Unlock()
	if !isAccepted {
		return nil
	}
	if err := c.resume(message.Offer); err != nil {
		return fmt.Errorf("resume the connection: %w", err)
	}
	return nil
}

func (c *clientConnection) resume(offer *wire.SuspensionOffer) error {
	deadline := time.After(offer.MaxDelay)
	select {
	case <-time.After(max(offer.MinDelay, minResumeDelay)):
	case <-c.ctx.Done():
	}
	for isDue := false; !isDue && !c.hasDeferredRequests(); {
		select {
		case <-c.requestDeferred:
		case <-deadline:
			isDue = true
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
	}
	if c.closeIfUnused() {
		return net.ErrClosed
	}
	socket, err := c.redial()
	if err != nil {
		return err
	}
	c.attachSocket(socket)
	return (&wire.Resumption{Socket: socket, Token: offer.Token, HasRequests: c.hasDeferredRequests()}).WritePreface()
}

// closeIfUnused ends a connection without a pending call, which would otherwise poll a node that the relay has left.
func (c *clientConnection) closeIfUnused() (isClosed bool) {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	if len(c.calls) == 0 {
		c.failLocked(net.ErrClosed)
	}
	return c.calls == nil
}

func (c *clientConnection) hasDeferredRequests() bool {
	c.client.mutex.Lock()
	defer c.client.mutex.Unlock()
	return len(c.deferred) > 0
}

// redial repeats a dial that times out. Giving up would add a handshake to the load of a server that drops SYN segments.
func (c *clientConnection) redial() (net.Conn, error) {
	deadline := time.Now().Add(clientHandshakeTimeout)
	ctx, cancel := context.WithDeadline(c.ctx, deadline)
	defer cancel()
	for {
		socket, err := c.dial(ctx, dialPeriodCount*minKeepalivePeriod)
		// After the deadline, dials time out at once, also before the timer of ctx has fired.
		if dialErr, isNetError := errors.AsType[net.Error](err); !isNetError || !dialErr.Timeout() || ctx.Err() != nil || !time.Now().Before(deadline) {
			return socket, err
		}
	}
}
