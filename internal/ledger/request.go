package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// hedgeDelay is how long a node may be unresponsive before a request also goes to the collector's next node. It exceeds an
// intercontinental round trip with a write at a majority, and is far below a poll's timeout.
const hedgeDelay = 700 * time.Millisecond

// failedRequestCost is the time by which each node's failure of one call delays the failure of another. Callers retry soon after a
// failure, so without it their rate would grow with the product of rounds, keepers and nodes.
const failedRequestCost = 10 * time.Millisecond

// hedgedCall is a request to a collector that has no outcome yet. The ledger's mutex guards it.
type hedgedCall struct {
	collector identity.PublicKey
	send      func(*peer)
	fail      func(error)
	// targets holds the nodes that have been sent the request, the latest at the uptime sentAt.
	targets []*peer
	sentAt  time.Duration
	// startedAt is the uptime of the first request, and running holds the targets that have not answered.
	startedAt time.Duration
	running   []*peer
	errs      []error
	// failed holds the targets that have failed the request and have not been sent it again, the latest at failedAt.
	failed   []*peer
	failedAt time.Time
	// isLongRunning is set if the answer can follow transfers between the collector's nodes, whose progress this node does not see.
	// The latest target then gets polls, the last of which was requested at polledAt.
	isLongRunning bool
	polledAt      time.Time
	isDone        bool
	// failsAt is the uptime at which a call that every node has failed returns its error, or 0.
	failsAt time.Duration
}

// choosePeer returns the best node of a collector that is not in targets, or nil. Nodes of this collector start at
// different slots, which spreads their requests. A node that fails its polls is only ever a first choice.
func (l *Ledger) choosePeer(key identity.PublicKey, targets []*peer) (best *peer) {
	nodes := l.peersByCollector[key]
	uptime := l.env.GetUptime()
	const failingRank = 4
	bestRank := 2 * failingRank
	if len(targets) > 0 {
		bestRank = failingRank
	}
	for offset := range nodes {
		p := nodes[(l.env.NodeIndex+offset)%len(nodes)]
		rank := 0
		if p.sync.LastError != nil {
			rank += failingRank
		}
		if p.LastContact.IsZero() {
			rank += 2
		}
		if uptime < p.avoidedUntil || p.ReachesNoSibling {
			rank++
		}
		if rank < bestRank && !slices.Contains(targets, p) {
			best = p
			bestRank = rank
		}
	}
	return best
}

// Request is node.Request for the other collector with the given key. It asks one of its nodes, and also the next one
// after an error, a refusal or hedgeDelay. The request must therefore be idempotent.
func Request[Response any](l *Ledger, key identity.PublicKey, request protocol.Message, timeout time.Duration, done func(*Response, error)) {
	call := &hedgedCall{collector: key, startedAt: l.env.GetUptime()}
	_, call.isLongRunning = request.(*protocol.AdvanceRequest)
	call.fail = func(err error) {
		l.env.Go(func() {
			done(nil, err)
			l.env.Wake()
		})
	}
	call.send = func(p *peer) {
		node.Request(l.env, p.Collector, request, timeout, func(response *Response, err error) {
			if isOutcome, err := l.recordAnswer(call, p, err); isOutcome {
				done(response, err)
			}
		})
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.updatePeers(l.env.Now())
	if !l.wasCollector(key) {
		// The caller has taken key from a generation that was dropped since.
		call.fail(fmt.Errorf("the network file no longer lists the key %s", key))
	} else if !l.sendToNextNode(call) {
		// The collector belongs only to generations whose rounds have all expired.
		call.send(&peer{PeerStatus: PeerStatus{Collector: l.resolveCollector(key).ListEndpoints()[0]}})
	} else if len(l.peersByCollector[key]) > 1 {
		l.hedgedCalls = append(l.hedgedCalls, call)
		if len(l.hedgedCalls) == 1 {
			l.env.Wake()
		}
	}
}

func (l *Ledger) sendToNextNode(call *hedgedCall) bool {
	p := l.choosePeer(call.collector, call.targets)
	if p == nil {
		return false
	}
	l.sendToNode(call, p)
	return true
}

// resendToRecoveredNode repeats the request at a node that has failed it and has since answered a poll.
func (l *Ledger) resendToRecoveredNode(call *hedgedCall) {
	if index := slices.IndexFunc(call.failed, func(p *peer) bool { return p.LastContact.After(call.failedAt) }); index >= 0 {
		l.sendToNode(call, call.failed[index])
		call.failed = slices.Delete(call.failed, index, index+1)
	}
}

func (l *Ledger) sendToNode(call *hedgedCall, p *peer) {
	call.targets = append(call.targets, p)
	call.running = append(call.running, p)
	call.sentAt = l.env.GetUptime()
	call.send(p)
	if call.isLongRunning && len(l.peersByCollector[call.collector]) > 1 {
		l.pollTarget(call, p)
	}
}

func (l *Ledger) pollTarget(call *hedgedCall, p *peer) {
	call.polledAt = l.env.Now()
	p.isSyncRequested = true
	l.env.Wake()
}

// awaitWorkingNode reports whether a long-running call stays with its latest node, which it does while that answers a poll per
// hedgeDelay, for up to half a SyncTimeout without a transfer. Each further node would send its own ballot to both siblings.
func (l *Ledger) awaitWorkingNode(call *hedgedCall, alarm *node.Alarm) bool {
	p := call.targets[len(call.targets)-1]
	if !call.isLongRunning || !slices.Contains(call.running, p) || l.measureIdleTime(call) >= l.computeTiming().SyncTimeout/2 {
		return false
	}
	if alarm.PollElapsed(call.polledAt, hedgeDelay) {
		if p.LastContact.Before(call.polledAt) || p.ReachesNoSibling {
			return false
		}
		l.pollTarget(call, p)
		alarm.ScheduleStep(alarm.Now.Add(hedgeDelay))
	}
	return true
}

// recordAnswer reports whether the answer of p, whose error is err, ends the call, and returns the call's error.
func (l *Ledger) recordAnswer(call *hedgedCall, p *peer, err error) (isOutcome bool, _ error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if call.isDone {
		return false, nil
	}
	call.running = slices.DeleteFunc(call.running, func(other *peer) bool { return other == p })
	if err == nil {
		// The nodes that were asked earlier have failed or were slower.
		for _, other := range call.targets[:max(slices.Index(call.targets, p), 0)] {
			other.avoidedUntil = l.env.GetUptime() + l.computeTiming().SyncTimeout
		}
		call.isDone = true
		p.avoidedUntil = 0
		return true, nil
	}
	call.errs = append(call.errs, err)
	call.failed = append(call.failed, p)
	call.failedAt = l.env.Now()
	call.isDone = !l.sendToNextNode(call) && len(call.errs) >= len(call.targets)
	return call.isDone && !l.delayFailure(call), call.selectError()
}

// delayFailure reports whether hedgeCalls returns the error of call, because other calls are failing too.
func (l *Ledger) delayFailure(call *hedgedCall) bool {
	var delay time.Duration
	for _, other := range l.hedgedCalls {
		if other != call && (!other.isDone || other.failsAt > 0) {
			delay += time.Duration(len(other.errs)) * failedRequestCost
		}
	}
	if delay == 0 || !slices.Contains(l.hedgedCalls, call) {
		return false
	}
	call.failsAt = l.env.GetUptime() + min(delay, hedgeDelay)
	l.env.Wake()
	return true
}

func isRefusal(err error) bool { return errors.As(err, new(*protocol.Refusal)) }

// selectError prefers a refusal, which says more than a lost connection, and among refusals one that may be retried.
func (c *hedgedCall) selectError() error {
	rank := func(err error) int {
		if protocol.HasRefusalCode(err, protocol.Unavailable) {
			return 2
		} else if isRefusal(err) {
			return 1
		}
		return 0
	}
	return slices.MaxFunc(c.errs, func(a, b error) int { return rank(a) - rank(b) })
}

// mayEndWithRefusal reports whether a call that has no node left may end with a refusal, although other nodes have not
// answered. It may once per node: that node may be slow rather than dead, and every retry would then discard its
// answer too. Later calls wait for it until one of its polls fails, or would have timed out.
func (l *Ledger) mayEndWithRefusal(call *hedgedCall) bool {
	uptime := l.env.GetUptime()
	timing := l.computeTiming()
	isAwaited := func(p *peer) bool { return uptime < p.awaitedUntil && p.sync.LastError == nil }
	if !slices.ContainsFunc(call.errs, isRefusal) || uptime-call.startedAt < timing.SyncTimeout && slices.ContainsFunc(call.running, isAwaited) {
		return false
	}
	for _, p := range call.running {
		p.awaitedUntil = uptime + timing.RequestTimeout
	}
	return true
}

// measureIdleTime returns the time since call was last sent, or since a transfer with one of its running nodes last advanced.
// A further copy would share this node's link with that transfer, and delay both.
func (l *Ledger) measureIdleTime(call *hedgedCall) time.Duration {
	idleTime := l.env.GetUptime() - call.sentAt
	for _, p := range call.running {
		if l.env.GetProgressAge == nil {
			break
		}
		if age, isKnown := l.env.GetProgressAge(p.Collector); isKnown {
			idleTime = min(idleTime, age)
		}
	}
	return idleTime
}

// computeHedgeDelay returns hedgeDelay, and more while the latest node answers its polls late.
func (l *Ledger) computeHedgeDelay(call *hedgedCall) time.Duration {
	if p := call.targets[len(call.targets)-1]; p.sync.LastError == nil {
		return hedgeDelay + queueDelayFactor*l.limitByExpiries(p.QueueDelay)
	}
	return hedgeDelay
}

// hedgeCalls asks the next node for each call whose latest node is unresponsive. A call that has no node left ends if
// mayEndWithRefusal holds, and otherwise returns to those that have failed. So an unresponsive node cannot keep the others from being asked again.
func (l *Ledger) hedgeCalls(alarm *node.Alarm) {
	uptime := l.env.GetUptime()
	l.hedgedCalls = slices.DeleteFunc(l.hedgedCalls, func(call *hedgedCall) bool {
		if call.failsAt > 0 {
			isDue := alarm.PollDeadline(alarm.Now.Add(call.failsAt - uptime))
			if isDue {
				call.fail(call.selectError())
			}
			return isDue
		}
		if call.isDone || !alarm.PollDeadline(alarm.Now.Add(l.computeHedgeDelay(call)-l.measureIdleTime(call))) || l.awaitWorkingNode(call, alarm) {
			return call.isDone
		}
		if !l.sendToNextNode(call) {
			call.sentAt = uptime
			call.isDone = l.mayEndWithRefusal(call)
			if !call.isDone {
				l.resendToRecoveredNode(call)
			}
		}
		if call.isDone {
			call.fail(fmt.Errorf("%w; %d other nodes are silent", call.selectError(), len(call.targets)-len(call.errs)))
		}
		alarm.ScheduleStep(alarm.Now.Add(hedgeDelay))
		return call.isDone
	})
}
