package simulation

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	minLatency, maxLatency = 200 * time.Microsecond, 15 * time.Millisecond
	// keepaliveLimit is the number of keepalive periods after which the transport gives up a silent connection.
	keepaliveLimit = 8
)

var (
	errConnectionLost = errors.New("connection is lost")
	errTimeout        = os.ErrDeadlineExceeded
)

// networkConditions holds the faults of the network.
type networkConditions struct {
	partitions []partition
	// slowFetches delays a host's fetches of results, and none of its other requests, until the given time.
	slowFetches map[*host]time.Duration
	// suspendsConnections makes relays collect their statuses by the poll schedule of their node.
	suspendsConnections bool
	// pathDelay is added to the latency of each message.
	pathDelay time.Duration
	// The probabilities apply to each message before degradedUntil.
	degradedUntil                                           time.Duration
	lossProbability, delayProbability, duplicateProbability float64
}

// partition delays the requests and responses that blocks selects.
type partition struct {
	blocks func(caller, callee *host, isRequest bool) bool
	until  time.Duration
}

// call is a request that has not completed yet.
type call struct {
	caller *process
	// callee is nil if no host has the address.
	callee  *host
	request protocol.Message
	// encoded is nil for a poll that is passed as a value.
	encoded []byte
	sentAt  time.Duration
	// progressAt is sentAt, or when a transfer of the call last advanced.
	progressAt time.Duration
	done       func(protocol.Message, error)
	isComplete bool
}

// isPoll reports whether request is one that collectors' nodes repeat all the time, and that asks for no secret or part.
func isPoll(request protocol.Message) bool {
	switch request := request.(type) {
	case *protocol.SyncRequest, *protocol.ProgressRequest:
		return true
	case *protocol.ReplicaRequest:
		poll := request.Poll
		return poll != nil && poll.Inventory == nil && !poll.NeedsBallot && poll.Recipient == nil && len(poll.MissingParts) == 0
	}
	return false
}

// getKeepalivePeriod has the ratio to the grace period that the transport has under the default schedule.
func (s *simulator) getKeepalivePeriod() time.Duration { return s.schedule.ReportGrace / 10 }

func (s *simulator) drawCondition(probability float64, name string) bool {
	if probability == 0 || s.now >= s.conditions.degradedUntil || !s.drawChance(probability) {
		return false
	}
	s.statistics["message: "+name]++
	return true
}

func (s *simulator) drawLatency() time.Duration {
	if s.drawCondition(s.conditions.delayProbability, "delayed") {
		return s.drawDuration(0, s.conditions.degradedUntil-s.now)
	}
	return s.drawDuration(minLatency, maxLatency)
}

func (s *simulator) addPartition(duration time.Duration, blocks func(caller, callee *host, isRequest bool) bool) {
	s.conditions.partitions = append(s.conditions.partitions, partition{blocks, s.now + duration})
}

func (c *call) isBlocked(isRequest bool) bool {
	s := c.caller.simulator
	if until, isSlow := s.conditions.slowFetches[c.caller.host]; isSlow && s.now < until && c.isResultFetch() {
		return true
	}
	return isRequest && s.now < c.callee.unresponsiveUntil || slices.ContainsFunc(s.conditions.partitions, func(p partition) bool {
		return s.now < p.until && p.blocks(c.caller.host, c.callee, isRequest)
	})
}

func (c *call) isResultFetch() bool {
	fetch, isFetch := c.request.(*protocol.FetchRequest)
	if !isFetch {
		return false
	}
	round := c.caller.simulator.observations.findRound(fetch.Inventory.Times.ID)
	return round != nil && round.result != nil
}

// transmit calls deliver after the latency. During a partition it retransmits, as TCP does, until the keepalive limit.
func (c *call) transmit(isRequest bool, deliver func()) {
	s := c.caller.simulator
	if s.drawCondition(s.conditions.lossProbability, "lost") {
		c.fail(nil)
		return
	}
	deadline := s.now + keepaliveLimit*s.getKeepalivePeriod()
	var attempt func()
	attempt = func() {
		switch {
		case !c.isBlocked(isRequest):
			deliver()
		case s.now >= deadline:
			c.complete(0, nil, errConnectionLost)
		default:
			s.runAfter(s.drawDuration(0, s.getKeepalivePeriod()), attempt)
		}
	}
	latency := s.drawLatency()
	if c.encoded == nil && latency <= maxLatency {
		latency = minLatency
	}
	s.runAfter(latency+s.conditions.pathDelay, attempt)
}

func (c *call) complete(delay time.Duration, response protocol.Message, err error) {
	p := c.caller
	p.runAfter(delay, func() {
		if c.isComplete {
			return
		}
		c.isComplete = true
		// No connection survives a revert to a memory snapshot.
		if c.sentAt < p.revertedUntil {
			response = nil
			err = errConnectionLost
		}
		c.observeOutcome(response, err)
		if p.simulator.isLogged {
			c.logExchange(response, err)
		}
		c.done(response, err)
	})
}

// fail ends a call whose connection is reset, or whose loss a keepalive probe shows. failed is the host that is the cause, or nil.
func (c *call) fail(failed *host) {
	s := c.caller.simulator
	delay := drawElement(s, []time.Duration{s.drawLatency(), s.drawDuration(0, s.getKeepalivePeriod())})
	if failed != nil {
		delay = max(delay, min(failed.unresponsiveUntil-s.now, keepaliveLimit*s.getKeepalivePeriod()))
	}
	c.complete(delay, nil, errConnectionLost)
}

func (p *process) decodeMessage(encoded []byte) protocol.Message {
	message, err := protocol.DecodeMessage(encoded)
	if err != nil {
		p.Exit(err)
	}
	return message
}

// findCallee returns the host that answers at the address of peer, or nil.
func (p *process) findCallee(peer network.Collector) (found *host) {
	if operators := p.simulator.operators; operators != nil {
		if moved := operators.resolveMovedAddress(peer.Address); moved != nil {
			return moved
		}
	}
	for _, h := range p.simulator.findCollector(peer.PublicKey).hosts {
		if h.address == peer.Address && (!h.isDuplicate || p.prefersDuplicate && h.downUntil < never) {
			found = h
		}
	}
	return found
}

func (p *process) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	p.countActivity(&p.callCount, p.getCallRateLimit(), "calls")
	p.callHost(p.findCallee(peer), request, timeout, done)
}

func (p *process) callHost(callee *host, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	s := p.simulator
	if callee == nil {
		s.reportViolation("contract", "%s sends %T to an address that its collector has never had", p.name, request)
		return
	}
	c := &call{caller: p, callee: callee, request: request, sentAt: s.now, progressAt: s.now, done: done}
	if s.encodesPolls || !isPoll(request) {
		c.encoded = protocol.EncodeMessage(request)
		c.observeRequest()
	}
	if c.isNeedlessReport() {
		c.fail(nil)
		return
	}
	c.expireAfter(timeout)
	c.send(true, len(c.encoded), c.serve)
	if s.drawCondition(s.conditions.duplicateProbability, "duplicated") {
		// Nobody waits for the answer to the duplicate, which arrives late.
		duplicate := &call{caller: p, callee: callee, request: request, encoded: c.encoded, isComplete: true}
		s.runAfter(s.drawDuration(0, s.conditions.degradedUntil-s.now), duplicate.serve)
	}
}

func (c *call) serve() {
	server := c.callee.process
	if server == nil {
		c.fail(nil)
		return
	}
	server.served = append(server.served, c)
	isAnswered := false
	respond := func(response protocol.Message) {
		if isAnswered {
			server.simulator.reportViolation("contract", "%s answers %T twice", server.name, c.request)
		}
		isAnswered = true
		server.served = slices.DeleteFunc(server.served, func(other *call) bool { return other == c })
		c.observeResponse(response)
		var encoded []byte
		if c.encoded != nil {
			encoded = protocol.EncodeMessage(response)
			response = server.decodeMessage(encoded)
		}
		c.send(false, len(encoded), func() { c.complete(0, response, nil) })
	}
	server.runAfter(0, func() {
		switch peer := c.caller.key.Public(); {
		case max(len(c.encoded), 1) > server.server.GetRequestLimit(peer):
			c.fail(nil)
		case c.encoded == nil:
			server.server.Handle(peer, c.request, respond)
		default:
			c.fireTriggers()
			server.server.Handle(peer, server.decodeMessage(c.encoded), c.withholdUntilPoll(server, respond))
		}
	})
}

// getCallRateLimit scales maxCallRate, which holds for up to 5 nodes, as register.Pacer does its rate.
func (p *process) getCallRateLimit() int {
	peerCount := max(len(p.simulator.collectors[0].nodes)-1, 4)
	return maxCallRate * peerCount * peerCount / 16
}
