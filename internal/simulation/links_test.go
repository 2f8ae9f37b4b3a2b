package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
)

const (
	// A message of at most packetSize bytes passes the transfers on its links, and shows no progress.
	packetSize = 1400
	// linkInterval is the time after which the transfers get their next shares.
	linkInterval = 20 * time.Millisecond
)

// links holds the transfers between hosts of which at least one has a finite rate. Each direction of a link is shared evenly,
// as by TCP without losses.
type links struct {
	// rates has the bytes per second of the hosts with a limit.
	rates     map[*host]float64
	transfers []*transfer
	// receivedSizes counts the bytes of transfers by receiver.
	receivedSizes map[*host]float64
	// chargesSmallMessages has those of one packet take the time of their receiver's link, and wait in the queues.
	// owedSizes holds their bytes until they have.
	chargesSmallMessages bool
	owedSizes            map[*host]float64
	// onAdvance, unless nil, gets the bytes by which a transfer has advanced.
	onAdvance func(t *transfer, size float64)
	// progressTimes holds when a caller last saw a transfer to or from a callee advance.
	progressTimes map[connectionKey]time.Duration
}

type connectionKey struct {
	caller *process
	callee *host
}

// transfer is a request or a response on its way through the links of its sender and its receiver.
type transfer struct {
	*call
	isRequest        bool
	sender, receiver *host
	size, sentSize   float64
	// server is the callee's process at the start.
	server *process
	// onEnd passes the message on to the network, which also applies the faults that have ended the transfer.
	onEnd func()
}

func (s *simulator) limitRate(h *host, rate float64) {
	if s.links.rates == nil {
		s.links = links{rates: map[*host]float64{}, receivedSizes: map[*host]float64{}, progressTimes: map[connectionKey]time.Duration{}}
		s.links.owedSizes = map[*host]float64{}
	}
	s.writeLog(h.name, "has a link of %.0f bytes per second", rate)
	s.links.rates[h] = rate
}

// send is transmit for a message of size bytes.
func (c *call) send(isRequest bool, size int, deliver func()) {
	s := c.caller.simulator
	t := &transfer{call: c, isRequest: isRequest, sender: c.callee, receiver: c.caller.host, size: float64(size), server: c.callee.process}
	if isRequest {
		t.sender = c.caller.host
		t.receiver = c.callee
	}
	t.onEnd = func() { c.transmit(isRequest, deliver) }
	if size <= packetSize || s.links.rates[t.sender]+s.links.rates[t.receiver] == 0 {
		if delay := s.links.chargeSmallMessage(t); delay > 0 {
			s.runAfter(delay, t.onEnd)
		} else {
			t.onEnd()
		}
		return
	}
	s.links.transfers = append(s.links.transfers, t)
	if len(s.links.transfers) == 1 {
		s.runAfter(linkInterval, s.advanceTransfers)
	}
}

// chargeSmallMessage returns the time for which t waits: that of one packet on each of its two links that has a transfer.
func (l *links) chargeSmallMessage(t *transfer) (delay time.Duration) {
	if !l.chargesSmallMessages {
		return 0
	}
	addPacketTime := func(h *host) {
		if rate := l.rates[h]; rate > 0 {
			delay += time.Duration(packetSize / rate * float64(time.Second))
		}
	}
	if slices.ContainsFunc(l.transfers, func(other *transfer) bool { return other.receiver == t.receiver }) {
		l.owedSizes[t.receiver] += t.size
		addPacketTime(t.receiver)
	}
	if slices.ContainsFunc(l.transfers, func(other *transfer) bool { return other.sender == t.sender }) {
		addPacketTime(t.sender)
	}
	return delay
}

func (s *simulator) advanceTransfers() {
	outboundCounts, inboundCounts := map[*host]float64{}, map[*host]float64{}
	for _, t := range s.links.transfers {
		outboundCounts[t.sender]++
		inboundCounts[t.receiver]++
	}
	computeShare := func(h *host, counts map[*host]float64) float64 {
		if rate := s.links.rates[h]; rate > 0 {
			return rate * linkInterval.Seconds() / counts[h]
		}
		return math.Inf(1)
	}
	s.links.transfers = slices.DeleteFunc(s.links.transfers, func(t *transfer) bool {
		share := min(computeShare(t.sender, outboundCounts), computeShare(t.receiver, inboundCounts))
		chargedSize := min(s.links.owedSizes[t.receiver], share)
		s.links.owedSizes[t.receiver] -= chargedSize
		return t.advance(share - chargedSize)
	})
	if len(s.links.transfers) > 0 {
		s.runAfter(linkInterval, s.advanceTransfers)
	}
}

// advance sends up to share bytes, which restarts the call's timeout as in the transport.
func (t *transfer) advance(share float64) (hasEnded bool) {
	s := t.caller.simulator
	switch {
	case t.isComplete || t.caller.process != t.caller:
		return true
	case t.server != t.callee.process:
		t.fail(t.callee)
		return true
	case t.server == nil || t.isBlocked(t.isRequest):
		t.onEnd()
		return true
	case s.now < max(t.sender.pausedUntil, t.receiver.pausedUntil):
		return false
	}
	s.links.receivedSizes[t.receiver] += min(share, t.size-t.sentSize)
	if s.links.onAdvance != nil {
		s.links.onAdvance(t, min(share, t.size-t.sentSize))
	}
	s.links.progressTimes[connectionKey{t.caller, t.callee}] = s.now
	t.progressAt = s.now
	t.sentSize += share
	if t.sentSize >= t.size {
		t.onEnd()
	}
	return t.sentSize >= t.size
}

// expireAfter fails the call once it has made no progress for timeout.
func (c *call) expireAfter(timeout time.Duration) {
	s := c.caller.simulator
	if s.links.rates == nil {
		c.complete(timeout, nil, errTimeout)
	} else if remaining := c.progressAt + timeout - s.now; remaining > 0 {
		s.runAfter(remaining, func() { c.expireAfter(timeout) })
	} else {
		c.complete(0, nil, errTimeout)
	}
}

// getProgressAge is node.Environment.GetProgressAge.
func (p *process) getProgressAge(peer network.Collector) (age time.Duration, isKnown bool) {
	s := p.simulator
	if s.links.rates == nil || peer.Address == "" {
		return 0, false
	}
	progressAt, isKnown := s.links.progressTimes[connectionKey{p, p.findCallee(peer)}]
	return s.now - progressAt, isKnown
}

// countReceivedBytes is node.Environment.CountReceivedBytes.
func (p *process) countReceivedBytes(peer identity.PublicKey) (byteCount int) {
	for _, t := range p.simulator.links.transfers {
		if t.isRequest && t.server == p && t.caller.key.Public() == peer {
			byteCount = max(byteCount, int(t.sentSize))
		}
	}
	return byteCount
}
