package tally

import (
	"errors"
	"fmt"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
)

var errNoProgress = errors.New("keeper answered without taking its next step")

// advanceCall is one AdvanceRequest to one keeper, whose inventory is remote.
type advanceCall struct {
	entry       *ledger.Entry
	keeperIndex int
	remote      protocol.Inventory
	// isOffer is set if the request only delivers the proposal, and asks for no step.
	isOffer, needsRelease bool
	// releases replaces the result, and forecast most of the proposal, unless they are nil.
	releases      []*protocol.Release
	forecast      []byte
	holdsProposal bool
}

// omitCachedEvidence lets call omit what its keeper holds in memory. A repeated request omits nothing.
func (c *closing) omitCachedEvidence(call *advanceCall) {
	take := func(holders *protocol.KeeperSet) bool {
		defer holders.Remove(call.keeperIndex)
		return holders.Has(call.keeperIndex)
	}
	if call.entry.Inventory.HasResult() && !call.remote.HasResult() && c.isAssembled && take(&c.assemblers) {
		call.releases = c.releases
	}
	if call.entry.Proposal != nil && take(&c.forecastHolders) {
		call.forecast = c.forecast
	}
	call.holdsProposal = take(&c.proposalHolders)
	if call.isOffer {
		c.earlyRecipients.Add(call.keeperIndex)
	}
}

// buildAdvanceRequest returns the request with the evidence that the keeper lacks.
func (t *Tally) buildAdvanceRequest(call *advanceCall) *protocol.AdvanceRequest {
	entry := call.entry
	assumed := call.remote
	if call.releases != nil {
		assumed.Summary = entry.Inventory.Summary
	}
	request := &protocol.AdvanceRequest{Inventory: entry.Inventory, Evidence: t.ledger.SelectEvidence(entry, assumed), NeedsRelease: call.needsRelease, Releases: call.releases}
	if call.isOffer || call.keeperIndex == 0 && entry.Inventory.Votes == 0 {
		request.Evidence.Proposal = entry.Proposal
	}
	if request.Evidence.Proposal != nil && call.forecast != nil {
		request.ProposalDelta = protocol.NewProposalDelta(request.Evidence.Proposal, call.forecast)
	}
	if call.holdsProposal || request.ProposalDelta != nil {
		request.Evidence.Proposal = nil
	}
	return request
}

func (t *Tally) requestAdvance(r *round, call *advanceCall, timing ledger.Timing) {
	entry := call.entry
	keeperIndex := call.keeperIndex
	keeper := entry.Network.Keepers[keeperIndex]
	ledger.Request(t.ledger, keeper.PublicKey, t.buildAdvanceRequest(call), timing.RequestTimeout, func(response *protocol.AdvanceResponse, err error) {
		var release *protocol.Release
		if err == nil {
			release, err = t.mergeAdvance(call, response)
		}
		if response != nil && len(response.Missing) > 0 && entry.Proposal != nil {
			t.requestParts(entry, keeperIndex, response.Missing, timing)
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if release != nil && r.closing.proposal == entry.Inventory.Proposal && r.closing.releases[keeperIndex] == nil {
			r.closing.releases[keeperIndex] = release
			if response.AcceptsReleases {
				r.closing.assemblers.Add(keeperIndex)
			}
		}
		if call.isOffer && err == nil && r.closing.proposal == entry.Inventory.Proposal {
			r.closing.proposalHolders.Add(keeperIndex)
		}
		retry := &r.closing.retries[keeperIndex]
		if protocol.HasRefusalCode(err, protocol.Rejected) && !protocol.HasRefusalCode(retry.LastError, protocol.Rejected) {
			t.env.Logger.Error("keeper rejects the round's next step", "round", r.id, "keeper", keeper.Name, "error", err)
		}
		retry.End(t.env, err, timing.SyncInterval)
	})
}

// mergeAdvance adopts a keeper's answer.
func (t *Tally) mergeAdvance(call *advanceCall, response *protocol.AdvanceResponse) (*protocol.Release, error) {
	entry := call.entry
	keeperIndex := call.keeperIndex
	if response.Inventory.Times.ID != entry.ID || response.Evidence.Round != entry.ID {
		return nil, fmt.Errorf("keeper answered for round %s, expected %s", response.Evidence.Round, entry.ID)
	}
	t.ledger.SetPeerInventory(entry.Network.Keepers[keeperIndex].PublicKey, response.Inventory)
	if err := t.ledger.Merge(&response.Evidence); err != nil {
		return nil, err
	}
	if response.Release != nil && response.Inventory.Proposal == entry.Inventory.Proposal {
		if err := entry.VerifyRelease(keeperIndex, entry.Inventory.Proposal, response.Release); err != nil {
			return nil, err
		}
		return response.Release, nil
	}
	if merged := t.ledger.Get(entry.ID); !call.isOffer && response.Inventory == call.remote && merged != nil && merged.Inventory == entry.Inventory {
		return nil, errNoProgress
	}
	return nil, nil
}
