package ledger

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Several runs can have one node_index: a replaced node that still runs or resumes, or a copy of a disk. A slot belongs to
// the run that has last answered a poll of the slot's address. See journal/tally-replication.md.

// maxClaimCount bounds the claims that a node remembers per slot.
const maxClaimCount = 8

// maxVerificationDelay is how long the request of an unknown run waits for the poll that identifies it. A node that has just
// started sends one for each register and shard, and would repeat every one after each refusal.
const maxVerificationDelay = 250 * time.Millisecond

// pendingVerification is a request that waits for that poll.
type pendingVerification struct {
	sender    protocol.NodeRun
	arrivedAt time.Time
	done      func(*protocol.Refusal)
}

// slotHolder is what a node knows of the runs in a sibling's slot.
type slotHolder struct {
	// run is that of the latest answer, or the zero value.
	run protocol.NodeRun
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
	isNew = h.run.ID != response.Run.ID
	h.run = response.Run
	h.hasRefutedOwnRun = response.IsSuperseded
	return isNew
}

// GetRun returns the sender of this node's requests to its siblings.
func (l *Ledger) GetRun() protocol.NodeRun {
	return protocol.NodeRun{Slot: l.env.NodeIndex, ID: l.runID, Secret: l.runSecret}
}

// ListRunIDs returns the ID of this run, and of the latest known run in each other of the first slotCount slots.
func (l *Ledger) ListRunIDs(slotCount int) []uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	ids := []uint64{l.runID}
	for _, p := range l.listSiblings() {
		if p.Slot < slotCount && p.holder.run.ID != 0 {
			ids = append(ids, p.holder.run.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

// VerifySibling calls done with nil if sender, a run of this collector, holds its slot. The code of a refusal is Conflict if
// another run does, and Unavailable if that is still unknown after maxVerificationDelay.
func (l *Ledger) VerifySibling(sender protocol.NodeRun, done func(*protocol.Refusal)) {
	if sender == l.GetRun() {
		done(nil)
		return
	}
	now := l.env.Now()
	l.mutex.Lock()
	refusal := l.checkSibling(sender, true)
	isPending := isUnavailable(refusal)
	if isPending {
		l.verifications = append(l.verifications, pendingVerification{sender, now, done})
	}
	l.mutex.Unlock()
	if isPending {
		l.env.Wake()
	} else {
		done(refusal)
	}
}

func isUnavailable(refusal *protocol.Refusal) bool {
	return refusal != nil && refusal.Code == protocol.Unavailable
}

// resolveVerifications ends the verifications that a poll has decided, or that have waited for maxVerificationDelay.
func (l *Ledger) resolveVerifications(alarm *node.Alarm) {
	l.verifications = slices.DeleteFunc(l.verifications, func(verification pendingVerification) bool {
		// With more than maxClaimCount senders, new claims would evict each other and poll without a pause.
		refusal := l.checkSibling(verification.sender, false)
		// The interval begins early, because a verification that arrives after alarm.Now would pass for a backward clock step.
		if isUnavailable(refusal) && !alarm.PollElapsed(verification.arrivedAt.Add(-maxVerificationDelay), 2*maxVerificationDelay) {
			return false
		}
		l.env.Go(func() { verification.done(refusal) })
		return true
	})
}

// checkSibling refuses a run that does not hold its slot. For an unknown run the code is Unavailable, and if addsClaim
// is set, the node polls the slot's address at once.
func (l *Ledger) checkSibling(sender protocol.NodeRun, addsClaim bool) *protocol.Refusal {
	if !l.arePeersCurrent {
		l.updatePeers(l.env.Now())
	}
	siblings := l.listSiblings()
	peerIndex := slices.IndexFunc(siblings, func(p *peer) bool { return p.Slot == sender.Slot })
	if peerIndex < 0 {
		return protocol.Refuse(protocol.Unavailable, "node %d knows no other node in slot %d", l.env.NodeIndex, sender.Slot)
	}
	p := siblings[peerIndex]
	holder := &p.holder
	switch index := slices.IndexFunc(holder.claims, func(c *claim) bool { return c.runID == sender.ID }); {
	case sender.ConcealSecret() == holder.run && holder.run.ID != 0:
		return nil
	case index < 0 && addsClaim:
		holder.claims = append(holder.claims[max(len(holder.claims)+1-maxClaimCount, 0):], &claim{runID: sender.ID})
		p.isSyncRequested = true
		p.sync.CancelDelay()
		l.env.Wake()
	case index >= 0 && holder.claims[index].isRefuted:
		return protocol.Refuse(protocol.Conflict, "another process answers at %s, the address of slot %d", p.Address, p.Slot)
	}
	return protocol.Refuse(protocol.Unavailable, "node %d has not reached the sender at %s yet", l.env.NodeIndex, p.Address)
}

// IsSuperseded reports whether a reachable sibling has found another run at the address of this node's slot.
func (l *Ledger) IsSuperseded() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.ContainsFunc(l.listReachableNodes(l.key), func(p *peer) bool { return p.holder.hasRefutedOwnRun })
}
