package peerserver

import (
	"crypto/rand"
	"errors"
	"os"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/transport/wire"
)

// suspension is the server's state for suspending one connection. The connection's mutex guards it.
type suspension struct {
	requestCount uint64
	// heldCount is the number of unanswered status requests, which wait for hours. promptCount is that of the other
	// unanswered requests, and has been positive since promptSince.
	heldCount, promptCount int
	promptSince            time.Time
	// grantCount is the number of unanswered requests for a grant. They keep the socket, on which the grant must arrive at once.
	grantCount int
	// isServing is set from the arrival of a request until its handler has returned.
	isServing bool
	// expectsRequest is set from a request for the time, or from a grant or a position in its queue, until the next request
	// or offer. The socket is kept meanwhile.
	expectsRequest bool
	// offeredAt is zero unless an offer is open. Responses then wait in deferred.
	offeredAt time.Time
	token     wire.ResumptionToken
	deferred  []wire.OutgoingFrame
}

// exceedsHeldLimit reports whether relays' connections are to be suspended. It counts the suspended ones too, so that in a
// large network all of them are.
func (s *Server) exceedsHeldLimit() bool {
	return int(s.relayCount.Load()) > s.limits.maxHeldConnections
}

// canOfferSuspension needs the connection's mutex, as does every method here that does not take it.
func (c *serverConnection) canOfferSuspension() bool {
	return c.suspension.offeredAt.IsZero() && c.suspension.grantCount == 0 && c.group == &c.server.relays && c.server.exceedsHeldLimit()
}

// requestKind says how a request that has no answer yet bears on a suspension.
type requestKind uint8

const (
	promptRequest requestKind = iota
	heldRequest
	grantRequest
)

func classifyRequest(request protocol.Message) requestKind {
	switch request.(type) {
	case *protocol.StatusRequest:
		return heldRequest
	case *protocol.UploadRequest:
		return grantRequest
	}
	return promptRequest
}

func (state *suspension) countUnanswered(kind requestKind, change int) {
	switch kind {
	case heldRequest:
		state.heldCount += change
	case grantRequest:
		state.grantCount += change
	case promptRequest:
		if state.promptCount == 0 {
			state.promptSince = time.Now()
		}
		state.promptCount += change
	}
}

// isIdle reports whether the relay is only waiting for a status. A relay without a status request is about to send one.
func (state *suspension) isIdle() bool {
	return !state.isServing && state.heldCount > 0 && state.promptCount == 0
}

// sendFrames sends frames, and an offer if they leave the connection idle or the last sockets are being taken.
func (c *serverConnection) sendFrames(frames ...wire.OutgoingFrame) {
	state := &c.suspension
	if !state.offeredAt.IsZero() {
		state.deferred = append(state.deferred, frames...)
		return
	}
	isSocketNeeded := !state.isServing && state.requestCount > 0 && int(c.server.socketCount.Load()) > c.server.limits.maxWaitingConnections
	if (state.isIdle() || isSocketNeeded) && !state.expectsRequest && c.canOfferSuspension() {
		frames = append(frames, c.createSuspensionOffer(0))
	}
	if count, size := c.sender.Send(frames...); count > maxQueuedResponseCount || size > maxQueuedResponseSize {
		c.sender.Abort()
	}
}

// createSuspensionOffer opens an offer. A relay that awaits an answer polls at doubling intervals.
func (c *serverConnection) createSuspensionOffer(minDelay time.Duration) wire.OutgoingFrame {
	server, state := c.server, &c.suspension
	state.offeredAt, state.expectsRequest = time.Now(), false
	_, _ = rand.Read(state.token[:])
	server.offers.Store(state.token, c)
	maxDelay := server.drawPollDelay()
	if state.promptCount > 0 {
		maxDelay = min(maxDelay, addJitter(max(time.Since(state.promptSince), server.limits.stallInterval)))
	}
	return wire.CreateControlFrame(&wire.SuspensionOffer{Token: state.token, RequestCount: state.requestCount, MinDelay: min(minDelay, maxDelay), MaxDelay: maxDelay})
}

// closeSuspensionOffer returns the responses that the offer has deferred.
func (c *serverConnection) closeSuspensionOffer() (deferred []wire.OutgoingFrame) {
	state := &c.suspension
	c.server.offers.Delete(state.token)
	deferred, state.deferred, state.offeredAt = state.deferred, nil, time.Time{}
	return deferred
}

// beginServing voids an offer that has crossed the request.
func (c *serverConnection) beginServing() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.suspension.isServing = true
	c.suspension.requestCount++
	if !c.suspension.offeredAt.IsZero() {
		c.sendFrames(c.closeSuspensionOffer()...)
	}
}

// beginWaiting ends the current request, if any, and returns the deadline for the next one. It is zero unless the
// socket may be needed for another relay.
func (c *serverConnection) beginWaiting() time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &c.suspension
	state.isServing = false
	c.sendFrames()
	if state.offeredAt.IsZero() && (!c.isRelay || !c.server.exceedsHeldLimit()) {
		return time.Time{}
	}
	return time.Now().Add(c.server.limits.stallInterval)
}

// handleIdleError handles the error of waiting for a request. After a timeout it takes the next step towards a
// suspension, and after the client has accepted an offer it releases the goroutine and the socket.
func (c *serverConnection) handleIdleError(err error) {
	mayWait, isOffered := c.advanceSuspension(errors.Is(err, os.ErrDeadlineExceeded))
	if mayWait {
		go c.waitForRequest()
		return
	}
	// The system call must not run under the server's mutex.
	c.stream.Records.Close()
	server := c.server
	server.mutex.Lock()
	defer server.mutex.Unlock()
	switch {
	case !isOffered || c.group == nil || !c.stream.Records.IsBetweenRecords():
		go c.close()
	case c.nextSocket != nil:
		go c.resume(c.nextSocket)
		c.nextSocket = nil
	default:
		server.moveToGroup(c, &server.suspended)
		server.running.Done()
	}
}

// advanceSuspension reports whether the connection keeps its socket after a failed wait, and whether an offer was open.
func (c *serverConnection) advanceSuspension(isTimeout bool) (mayWait, isOffered bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state := &c.suspension
	isOffered = !state.offeredAt.IsZero()
	if isOffered && c.sender.HasUnwrittenFrames() {
		// The client cannot accept before the responses that precede the offer are written. writeTimeout bounds that.
		state.offeredAt = time.Now()
	}
	mayWait = isTimeout && (!isOffered || time.Since(state.offeredAt) < c.server.limits.stallInterval)
	if mayWait && c.canOfferSuspension() {
		c.sender.Send(c.createSuspensionOffer(0))
	}
	return mayWait, isOffered
}
