package tally

import (
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// A node whose answers are lost still gets requests, and answers to its own. Only the others can tell that relays cannot
// use it. See journal/bugs/silent-nodes-exclude-relays.md.

// responsiveness is the verdict of a round's nodes on one of them.
type responsiveness struct {
	// isUnresponsive is set while a majority of the round's nodes get no answer from the node.
	isUnresponsive bool
	changedAt      time.Time
}

// updateResponsiveness covers this node too. The caller holds the tally's mutex.
func (t *Tally) updateResponsiveness(r *round, now time.Time) {
	siblings := r.progress.siblings
	statuses := t.listSiblings()
	for slot := range siblings {
		witnessCount := 0
		for witness := range siblings {
			// A node that reaches nobody has answered no poll yet, or cannot dial.
			reachableSlots := siblings[witness].reachableSlots
			if witness != slot && findSibling(statuses, witness).IsReachable && reachableSlots != 0 && reachableSlots&(1<<slot) == 0 {
				witnessCount++
			}
		}
		if isUnresponsive := witnessCount >= node.ComputeMajority(len(siblings)); isUnresponsive != siblings[slot].responsiveness.isUnresponsive {
			siblings[slot].responsiveness = responsiveness{isUnresponsive, now}
		}
	}
}
