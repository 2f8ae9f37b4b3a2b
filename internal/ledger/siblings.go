package ledger

import (
	"slices"

	"github.com/kalvane/kalcount/internal/protocol"
)

// Several runs can have one node_index: a replaced node that still runs or resumes, or a copy of a disk. A slot belongs to
// the run that has last answered a poll of the slot's address. See journal/tally-replication.md.

// maxClaimCount bounds the claims that a node remembers per slot.
const maxClaimCount = 8

// slotHolder is what a node knows of the runs in a sibling's slot.
type slotHolder struct {
	// runID is that of the latest answer, or 0.
	runID uint64
	// claims lists the other runs that have sent a request, oldest first.
	claims []*claim
	// hasRefutedOwnRun is the IsSuperseded of the latest answer.
	hasRefutedOwnRun bool
}

type claim struct {
	runID uint64
	// isRefuted is set once another run has answered a poll that was sent after the claim.
	isRefuted bool
}

// recordAnswer takes the answer to a poll that was sent after claims, and reports whether the slot has a new holder.
func (h *slotHolder) recordAnswer(claims []*claim, response *protocol.SyncResponse) (isNew bool) {
	for _, earlier := range claims {
		earlier.isRefuted = true
	}
	h.claims = slices.DeleteFunc(h.claims, func(c *claim) bool { return c.runID == response.Run.ID })
	isNew, h.runID, h.hasRefutedOwnRun = h.runID != response.Run.ID, response.Run.ID, response.IsSuperseded
	return isNew
}

// GetRun returns the sender of this node's requests to its siblings.
func (l *Ledger) GetRun() protocol.NodeRun {
	return protocol.NodeRun{Slot: l.env.NodeIndex, ID: l.runID}
}

// CheckSibling refuses a run of this collector that does not hold its slot. The code is Conflict if another run does. For
// an unknown run it is Unavailable, and the node polls the slot's address at once.
func (l *Ledger) CheckSibling(sender protocol.NodeRun) *protocol.Refusal {
	if sender == l.GetRun() {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.checkSibling(sender)
}

func (l *Ledger) checkSibling(sender protocol.NodeRun) *protocol.Refusal {
	if !l.arePeersCurrent {
		l.updatePeers(l.env.Now())
	}
	siblings := l.peersByCollector[l.env.Key.Public()]
	peerIndex := slices.IndexFunc(siblings, func(p *peer) bool { return p.Slot == sender.Slot })
	if peerIndex < 0 {
		return protocol.Refuse(protocol.Unavailable, "node %d knows no other node in slot %d", l.env.NodeIndex, sender.Slot)
	}
	p := siblings[peerIndex]
	holder := &p.holder
	switch index := slices.IndexFunc(holder.claims, func(c *claim) bool { return c.runID == sender.ID }); {
	case sender.ID == holder.runID:
		return nil
	case index < 0:
		holder.claims = append(holder.claims[max(len(holder.claims)+1-maxClaimCount, 0):], &claim{runID: sender.ID})
		p.isSyncRequested = true
		p.sync.CancelDelay()
		l.env.Wake()
	case holder.claims[index].isRefuted:
		return protocol.Refuse(protocol.Conflict, "another process answers at %s, the address of slot %d", p.Address, p.Slot)
	}
	return protocol.Refuse(protocol.Unavailable, "node %d has not reached the sender at %s yet", l.env.NodeIndex, p.Address)
}

// IsSuperseded reports whether a reachable sibling has found another run at the address of this node's slot.
func (l *Ledger) IsSuperseded() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, timing := l.env.Now(), l.computeTiming()
	return slices.ContainsFunc(l.peersByCollector[l.env.Key.Public()], func(p *peer) bool { return p.holder.hasRefutedOwnRun && p.isReachable(now, timing) })
}
