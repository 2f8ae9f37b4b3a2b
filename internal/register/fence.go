package register

import (
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Two runs in one slot could each form a majority with another peer. Every majority of the earlier run has a peer that has
// recorded the later one's join. That peer refuses the earlier run's requests, and its own make that run stop voting.

// isCurrentRun reports whether joins names this run for its slot.
func (r *Register) isCurrentRun(joins protocol.RegisterJoins) bool {
	return joins[slices.Index(r.Slots, r.env.NodeIndex)].Proposer == r.proposerID
}

// recordJoin raises the join of the slot with the given index in Slots to ballot.
func (r *Register) recordJoin(index int, ballot protocol.RegisterBallot) {
	if ballot.Compare(r.joins[index]) <= 0 {
		return
	}
	r.joins[index] = ballot
	r.changeCount++
	r.observeBallot(ballot)
	if r.isVoter && !r.isCurrentRun(r.joins) {
		r.env.Logger.Warn("another process has joined a register in this node's slot", "register", r.Name)
		r.isVoter, r.isEvicted = false, true
		r.env.Wake()
	}
}

func (r *Register) mergeJoins(joins protocol.RegisterJoins) {
	for index, ballot := range joins {
		r.recordJoin(index, ballot)
	}
}

// attachJoins returns request with the joins that this node knows now.
func (r *Register) attachJoins(request protocol.RegisterRequest) *protocol.RegisterRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request.Joins = r.joins
	return &request
}

// AnnounceJoins sends the recorded joins to the node in slot, if that stores the register. The caller does so when another run
// may have had the slot's address meanwhile. The node then learns of its eviction while both peers can help it to join.
func (r *Register) AnnounceJoins(slot int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isVoter && slices.Contains(r.Slots, slot) && !slices.Contains(r.dueAnnouncements, slot) {
		r.dueAnnouncements = append(r.dueAnnouncements, slot)
		r.env.Wake()
	}
}

// sendAnnouncements needs the mutex.
func (r *Register) sendAnnouncements(alarm *node.Alarm) {
	for ; len(r.dueAnnouncements) > 0 && r.pollPacer(alarm, 1); r.dueAnnouncements = r.dueAnnouncements[1:] {
		if endpoint, _ := r.FindNode(r.dueAnnouncements[0]); endpoint.Address != "" {
			// No replica grants the zero ballot.
			r.env.Call(endpoint, &protocol.RegisterRequest{Name: r.Name, Sender: r.Sender, Joins: r.joins}, r.timeout, func(protocol.Message, error) {})
		}
	}
}

// checkResponder fails if another run has joined in the slot of the one that has answered, and may have votes that
// the response lacks. The joins of all responses must have been merged.
func (r *Register) checkResponder(response *protocol.RegisterResponse) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if index := slices.Index(r.Slots, response.Slot); index >= 0 && r.joins[index] != (protocol.RegisterBallot{}) && r.joins[index].Proposer != response.Proposer {
		return fmt.Errorf("another process than the responder has joined in slot %d", response.Slot)
	}
	return nil
}

// hasReplacedResponder reports whether a grant is of a run whose successor may have joined without reading this node, and so
// without learning of its ballot. With three nodes a complete join reads both peers.
func (r *Register) hasReplacedResponder(responses []*protocol.RegisterResponse) bool {
	return len(r.Slots) > 3 && slices.ContainsFunc(responses, func(response *protocol.RegisterResponse) bool {
		return response != nil && r.checkResponder(response) != nil
	})
}
