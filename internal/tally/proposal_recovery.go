package tally

import (
	"slices"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// stepProposalRecovery asks the keepers for a signed proposal once per SyncInterval while this node lacks reports or consents for its own.
func (t *Tally) stepProposalRecovery(r *round, alarm *node.Alarm, timing ledger.Timing) {
	state := &r.coordinator
	isWaiting := state.pending != nil || !state.extendedDeadline.IsZero() || state.snapshot != nil && state.snapshot.awaitsPendingSet
	if !isWaiting || state.lastRecoveryPoll.IsZero() {
		state.lastRecoveryPoll = alarm.Now
	} else if alarm.PollElapsed(state.lastRecoveryPoll, timing.AddQueueDelay(timing.SyncInterval)) {
		state.lastRecoveryPoll = alarm.Now
		t.requestLatestProposals(r.collection, timing)
	}
}

// requestLatestProposals adopts a proposal that another run has signed and that has no vote yet. Its masked sum
// has left the tally already.
func (t *Tally) requestLatestProposals(c *collection, timing ledger.Timing) {
	entry := t.ledger.Get(c.round.ID)
	if entry == nil {
		return
	}
	request := &protocol.AdvanceRequest{Inventory: entry.Inventory, Evidence: protocol.Evidence{Round: entry.ID}, NeedsLatestProposal: true}
	var keeperNodes []ledger.PeerStatus
	for _, keeper := range c.round.Network.Keepers {
		keeperNodes = append(keeperNodes, t.ledger.ListNodes(keeper.PublicKey)...)
	}
	for _, asked := range slices.DeleteFunc(keeperNodes, func(status ledger.PeerStatus) bool { return !status.IsReachable }) {
		node.Request(t.env, asked.Collector, request, timing.SyncTimeout, func(response *protocol.AdvanceResponse, err error) {
			if err != nil || response.LatestProposal == nil {
				return
			}
			if _, err := c.round.VerifyProposal(response.LatestProposal); err == nil {
				t.ledger.Propose(c.round.ID, response.LatestProposal)
				t.env.Wake()
			}
		})
	}
}
