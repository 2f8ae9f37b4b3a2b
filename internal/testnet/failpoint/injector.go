// Package failpoint injects faults into the nodes of one process by wrapping their clock, connections, storage and
// requests. Only the test network links it.
package failpoint

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet/control"
)

// Injector applies one set of conditions to all nodes of a process.
type Injector struct {
	// Inbound carries the connections that the nodes accept, and Outbound those that they open.
	Inbound, Outbound Link

	spec        *control.NodeSpec
	settings    *node.Settings
	holders     holderSets
	events      *control.Writer
	conditions  atomic.Pointer[control.Conditions]
	workerSlots chan struct{}
	// connectedCount is the number of relays that have had an answer from the tally.
	connectedCount atomic.Int64

	mutex sync.Mutex
	nodes []*Node
	holds map[control.Hold]*holdState
}

type holdState struct {
	requestCount int
	nodes        map[*Node]bool
	delayed      []func()
}

// NewInjector returns an injector without faults for the nodes of spec. It writes observations to events.
func NewInjector(spec *control.NodeSpec, settings *node.Settings, events *control.Writer) *Injector {
	i := &Injector{spec: spec, settings: settings, events: events, holds: map[control.Hold]*holdState{}}
	i.holders.byRound = map[protocol.RoundID][]holderSet{}
	i.workerSlots = make(chan struct{}, spec.WorkerCount)
	i.conditions.Store(new(control.Conditions))
	return i
}

// SetConditions replaces the conditions, and resumes the requests of each hold that they no longer list.
func (i *Injector) SetConditions(conditions *control.Conditions) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	previous := i.conditions.Swap(conditions)
	i.Inbound.SetPartitioned(conditions.BlocksInbound)
	i.Outbound.SetPartitioned(conditions.BlocksOutbound)
	i.Inbound.IsCorrupting.Store(conditions.CorruptsMessages)
	i.Outbound.IsCorrupting.Store(conditions.CorruptsMessages)
	maps.DeleteFunc(i.holds, func(hold control.Hold, state *holdState) bool {
		if slices.Contains(conditions.Holds, hold) {
			return false
		}
		for _, proceed := range state.delayed {
			go proceed()
		}
		return true
	})
	if previous.ClockOffset != conditions.ClockOffset {
		for _, n := range i.nodes {
			n.Wake()
		}
	}
}

// runAfterHolds calls proceed now, or once the hold that matches request is removed.
func (i *Injector) runAfterHolds(n *Node, request protocol.Message, proceed func()) {
	if len(i.conditions.Load().Holds) == 0 || !i.delayRequest(n, request, proceed) {
		proceed()
	}
}

func (i *Injector) delayRequest(n *Node, request protocol.Message, proceed func()) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	round, step := i.classifyRequest(request)
	for _, hold := range i.conditions.Load().Holds {
		// The hold before the first vote also takes later requests, in case the tally learned of a vote elsewhere.
		if hold.Round != round || hold.Step != step && (hold.Step != control.StepProposed || step != control.StepFirstVote) {
			continue
		}
		if i.holds[hold] == nil {
			i.holds[hold] = &holdState{nodes: map[*Node]bool{}}
		}
		state := i.holds[hold]
		state.requestCount++
		if state.requestCount <= hold.PassCount {
			return false
		}
		state.delayed = append(state.delayed, proceed)
		if !state.nodes[n] && len(state.nodes)+1 == len(i.spec.ConfigPaths) {
			i.events.Send(control.Event{Reached: &hold})
		}
		state.nodes[n] = true
		return true
	}
	return false
}

func (i *Injector) classifyRequest(request protocol.Message) (protocol.RoundID, control.Step) {
	switch request := request.(type) {
	case *protocol.EnrollRequest:
		return request.Round, control.StepEnroll
	case *protocol.PartsRequest:
		return request.Round, control.StepEnroll
	case *protocol.ReplicaRequest:
		if request.Parts != nil {
			return request.Parts.Round, control.StepEnroll
		}
	case *protocol.Report:
		return request.Round, control.StepReport
	case *protocol.AdvanceRequest:
		switch inventory := request.Inventory; {
		case !inventory.HasProposal() || inventory.HasResult():
		case inventory.Votes == 0:
			return inventory.Times.ID, control.StepProposed
		case i.hasAllKeepers(inventory.Votes):
			return inventory.Times.ID, control.StepCertified
		default:
			return inventory.Times.ID, control.StepFirstVote
		}
	}
	return 0, ""
}
