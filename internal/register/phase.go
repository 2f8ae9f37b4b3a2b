package register

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// nodeList holds the recipients of a phase. This node has the zero endpoint.
type nodeList struct {
	slots     []int
	endpoints []network.Collector
	// reachableCount includes this node, if it is listed.
	reachableCount int
}

// selectNodes omits the peers that have no address.
func (r *Register) selectNodes(includesSelf, includesPeers bool) (nodes nodeList) {
	if includesSelf {
		nodes = nodeList{[]int{r.env.NodeIndex}, make([]network.Collector, 1), 1}
	}
	for _, slot := range r.Slots {
		if !includesPeers || slot == r.env.NodeIndex {
			continue
		}
		if endpoint, isReachable := r.FindNode(slot); endpoint.Address != "" {
			nodes.slots = append(nodes.slots, slot)
			nodes.endpoints = append(nodes.endpoints, endpoint)
			if isReachable {
				nodes.reachableCount++
			}
		}
	}
	return nodes
}

// omitUnreachablePeers takes a list without this node.
func (r *Register) omitUnreachablePeers(nodes *nodeList) {
	for index := len(nodes.slots) - 1; index >= 0; index-- {
		if _, isReachable := r.FindNode(nodes.slots[index]); !isReachable {
			nodes.slots = slices.Delete(nodes.slots, index, index+1)
			nodes.endpoints = slices.Delete(nodes.endpoints, index, index+1)
		}
	}
}

// checkResponse keeps a node that two addresses lead to from counting twice.
func (n nodeList) checkResponse(index int, response *protocol.RegisterResponse) error {
	if response.Slot != n.slots[index] {
		return fmt.Errorf("the node at %s has node_index %d, expected %d", n.endpoints[index].Address, response.Slot, n.slots[index])
	}
	if response.LacksPages {
		return fmt.Errorf("node %d lacks pages of the value", response.Slot)
	}
	return nil
}

// runPhase calls succeed once neededCount of nodes have granted request, whose Value, if any, encodes value. Otherwise it
// fails the attempt. A higher promise counts as a response, so that a preempted proposer does not wait for an unresponsive node.
func (r *Register) runPhase(nodes nodeList, request *protocol.RegisterRequest, value Value, neededCount int, succeed func([]*protocol.RegisterResponse)) {
	start, timeout := r.env.GetUptime(), r.getTimeout()
	refusalCount := new(atomic.Int64)
	node.RequestQuorum(phaseRuntime{r.env, r, value, refusalCount}, nodes.endpoints, r.attachJoins(*request), timeout, neededCount, nodes.checkResponse, func(responses []*protocol.RegisterResponse, err error) {
		if r.recordPromises(request, responses) || r.hasReplacedResponder(responses) {
			err = errPreempted
		}
		if neededCount > 0 {
			// After a refusal the phase may have waited for an unreachable node alone, which no longer timeout would help.
			r.recordDuration(r.env.GetUptime()-start, err == nil, nodes.reachableCount-int(refusalCount.Load()) >= neededCount)
		}
		if err != nil {
			r.failAttempt(err)
		} else {
			succeed(responses)
		}
	})
}

// getTimeout allows for a peer's running write and the one that stores its grant, even before any phase has ended.
func (r *Register) getTimeout() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return min(max(r.timeout, minTimeout+2*r.GetWriteLatency()), maxTimeout)
}

// recordDuration adapts the timeout to the disks and links. It does not grow while the nodes are unreachable, because
// it would then delay the recovery.
func (r *Register) recordDuration(duration time.Duration, hasSucceeded, areNodesReachable bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case hasSucceeded && r.outgoing != protocol.RegisterVersion{}:
		// The time of a transfer is no latency, and must not lengthen the backoffs. Its gaps grow with it, though.
		r.timeout = min(max(minTimeout, duration, r.timeout*7/8), maxTimeout)
	case hasSucceeded:
		// One long phase may have been a pause of this node.
		r.latency = min(duration, 2*r.latency+maxBackoff/backoffPhaseCount)
		r.timeout = min(max(minTimeout, backoffPhaseCount*r.latency, r.timeout*7/8), maxTimeout)
	case !areNodesReachable:
		r.timeout = minTimeout
	case duration >= r.timeout:
		r.timeout = min(2*r.timeout, maxTimeout)
	}
}

// recordPromises remembers the ballots and joins in responses, and reports whether one of them has passed request.
func (r *Register) recordPromises(request *protocol.RegisterRequest, responses []*protocol.RegisterResponse) (isPreempted bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, response := range responses {
		if response != nil {
			r.observeBallot(response.Promise)
			r.mergeJoins(response.Joins)
		}
	}
	return slices.ContainsFunc(responses, func(response *protocol.RegisterResponse) bool {
		return response != nil && (response.Promise != request.Version.Ballot || !r.isCurrentRun(response.Joins))
	})
}

// phaseRuntime delivers a request to this node without the network, and values through sendValue.
// Its caller holds no lock, so it may run a callback before it returns.
type phaseRuntime struct {
	node.Runtime
	register     *Register
	value        Value
	refusalCount *atomic.Int64
}

// Call implements node.Runtime for a *protocol.RegisterRequest.
func (p phaseRuntime) Call(peer network.Collector, message protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	finish := func(answer protocol.Message, err error) {
		if _, isRefusal := answer.(*protocol.Refusal); isRefusal {
			p.refusalCount.Add(1)
		}
		done(answer, err)
	}
	switch request := message.(*protocol.RegisterRequest); {
	case peer.Address == "":
		p.register.Handle(request, func(response protocol.Message) { finish(response, nil) })
	case request.Value != nil:
		p.register.sendValue(peer, &valueRequest{*request, p.value, timeout, finish})
	default:
		p.Runtime.Call(peer, request, timeout, finish)
	}
}
