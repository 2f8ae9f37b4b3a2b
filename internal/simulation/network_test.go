package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// keepaliveLimit is the number of keepalive periods after which the transport gives up a silent connection.
const keepaliveLimit = 8

var (
	errConnectionLost = errors.New("connection is lost")
	errTimeout        = errors.New("call has timed out")
)

// networkConditions holds the faults of the network.
type networkConditions struct {
	partitions []partition
	// The probabilities apply to each message before degradedUntil.
	degradedUntil                                           time.Duration
	lossProbability, delayProbability, duplicateProbability float64
}

// partition blocks the messages between the isolated hosts and the others.
type partition struct {
	isolated []*host
	until    time.Duration
}

// call is a request that has not completed yet.
type call struct {
	caller     *process
	request    protocol.Message
	done       func(protocol.Message, error)
	isComplete bool
}

// getKeepalivePeriod has the ratio to the grace period that the transport has under the default schedule.
func (w *world) getKeepalivePeriod() time.Duration { return w.schedule.ReportGrace / 10 }

func (w *world) drawCondition(probability float64, name string) bool {
	if w.conditions.degradedUntil == 0 || w.now >= w.conditions.degradedUntil || !w.drawChance(probability) {
		return false
	}
	w.statistics["message: "+name]++
	return true
}

func (w *world) drawLatency() time.Duration {
	if w.drawCondition(w.conditions.delayProbability, "delayed") {
		return w.drawDuration(0, w.conditions.degradedUntil-w.now)
	}
	return w.drawDuration(200*time.Microsecond, 15*time.Millisecond)
}

func (w *world) isBlocked(from, to *host) bool {
	return slices.ContainsFunc(w.conditions.partitions, func(p partition) bool {
		return w.now < p.until && slices.Contains(p.isolated, from) != slices.Contains(p.isolated, to)
	})
}

// transmit calls deliver after the latency. During a partition it retransmits, as TCP does, until the keepalive limit.
func (c *call) transmit(from, to *host, deliver func()) {
	w := from.world
	if w.drawCondition(w.conditions.lossProbability, "lost") {
		c.failLater()
		return
	}
	deadline := w.now + keepaliveLimit*w.getKeepalivePeriod()
	var attempt func()
	attempt = func() {
		switch {
		case !w.isBlocked(from, to):
			deliver()
		case w.now >= deadline:
			c.complete(0, nil, errConnectionLost)
		default:
			w.runAfter(w.drawDuration(0, w.getKeepalivePeriod()), attempt)
		}
	}
	w.runAfter(w.drawLatency(), attempt)
}

func (c *call) complete(delay time.Duration, encoded []byte, err error) {
	c.caller.runAfter(delay, func() {
		if c.isComplete {
			return
		}
		c.isComplete = true
		var response protocol.Message
		if err == nil {
			response = c.caller.decodeMessage(encoded)
			c.caller.observeResponse(response)
		}
		if c.caller.world.isLogged {
			c.caller.logExchange(c.request, response, err)
		}
		c.done(response, err)
	})
}

// failLater models a connection that is reset at once, or whose loss the next keepalive probe shows.
func (c *call) failLater() {
	w := c.caller.world
	c.complete(drawElement(w, []time.Duration{w.drawLatency(), w.drawDuration(0, w.getKeepalivePeriod())}), nil, errConnectionLost)
}

func (p *process) decodeMessage(encoded []byte) protocol.Message {
	message, err := protocol.DecodeMessage(encoded)
	if err != nil {
		p.Fail(err)
	}
	return message
}

// findServer returns the host that answers for key at the caller's end.
func (p *process) findServer(key identity.PublicKey) (found *host) {
	for _, h := range p.world.collectors {
		if h.key.Public() == key && !h.isRetired && (found == nil || p.preferredTally > 0) {
			found = h
		}
	}
	return found
}

func (p *process) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	p.countActivity(&p.callCount, maxCallRate, "calls")
	c := &call{caller: p, request: request, done: done}
	encoded := protocol.EncodeMessage(request)
	p.observeRequest(request, encoded)
	c.complete(timeout, nil, errTimeout)
	target := p.findServer(peer.PublicKey)
	c.transmit(p.host, target, func() { c.serve(target, encoded) })
	if w := p.world; w.drawCondition(w.conditions.duplicateProbability, "duplicated") {
		// Nobody waits for the answer to the duplicate, which arrives late.
		duplicate := &call{caller: p, isComplete: true}
		w.runAfter(w.drawDuration(0, w.conditions.degradedUntil-w.now), func() { duplicate.serve(target, encoded) })
	}
}

func (c *call) serve(target *host, encoded []byte) {
	server := target.process
	if server == nil {
		c.failLater()
		return
	}
	server.served = append(server.served, c)
	isAnswered := false
	respond := func(response protocol.Message) {
		if isAnswered {
			server.world.reportViolation("contract", "%s answers a request twice", server.name)
		}
		isAnswered = true
		server.served = slices.DeleteFunc(server.served, func(other *call) bool { return other == c })
		server.observeAnswer(response)
		if status, isStatus := response.(*protocol.Status); isStatus {
			server.world.observeStatusTime(c.caller.host, status)
		}
		encodedResponse := protocol.EncodeMessage(response)
		c.transmit(target, c.caller.host, func() { c.complete(0, encodedResponse, nil) })
	}
	server.runAfter(0, func() {
		if peer := c.caller.key.Public(); len(encoded) > server.server.GetRequestLimit(peer) {
			c.failLater()
		} else {
			server.server.Handle(peer, server.decodeMessage(encoded), respond)
		}
	})
}

// logExchange logs every completed call but the periodic ones.
func (p *process) logExchange(request, response protocol.Message, err error) {
	detail := any(err)
	switch response := response.(type) {
	case *protocol.SyncResponse:
		return
	case *protocol.Refusal:
		detail = response
	case *protocol.Status:
		detail = []any{"descriptors", len(response.Descriptors), "rounds", len(response.Rounds)}
	case *protocol.AdvanceResponse:
		detail = []any{convertTick(response.Evidence.Round), "votes", response.Outline.Votes, "missing", len(response.Missing), "release", response.Release != nil}
	}
	p.world.writeLog(p.name, "call %T -> %T %v", request, response, detail)
}
