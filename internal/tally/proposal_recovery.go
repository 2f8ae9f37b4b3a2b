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
		t.requestLatestProposals(r, timing)
	}
}

// requestLatestProposals adopts a proposal that another run has signed and that has no vote yet. Its masked sum
// has left the tally already. The ledger fetches one that has a vote, of which each answer would carry up to two further copies.
func (t *Tally) requestLatestProposals(r *round, timing ledger.Timing) {
	c := r.collection
	state := &r.coordinator
	entry := t.ledger.Get(c.round.ID)
	if entry == nil || t.ledger.GetPeerInventory(c.round.Network.Keepers[0].PublicKey, c.round.ID).Votes != 0 {
		return
	}
	request := &protocol.AdvanceRequest{Inventory: entry.Inventory, Evidence: protocol.Evidence{Round: entry.ID}, NeedsLatestProposal: true}
	var keeperNodes []ledger.PeerStatus
	for _, keeper := range c.round.Network.Keepers {
		keeperNodes = append(keeperNodes, t.ledger.ListNodes(keeper.PublicKey)...)
	}
	for _, asked := range keeperNodes {
		if !asked.IsReachable || slices.Contains(state.recoveryAddresses, asked.Address) {
			continue
		}
		state.recoveryAddresses = append(state.recoveryAddresses, asked.Address)
		node.Request(t.env, asked.Collector, request, timing.SyncTimeout, func(response *protocol.AdvanceResponse, err error) {
			t.mutex.Lock()
			state.recoveryAddresses = slices.DeleteFunc(state.recoveryAddresses, func(address string) bool { return address == asked.Address })
			t.mutex.Unlock()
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
