package protocol

import (
	"sync"

	"github.com/kalvane/kalcount/internal/codec"
)

// ProposalCache holds the forecast and the proposal that the tally has last sent a keeper in a round, so that its later requests
// need not repeat them. Neither is verified, stored, or shown to anyone but the tally. See journal/finalize.md.
type ProposalCache struct {
	mutex    sync.Mutex
	forecast []byte
	proposal *Proposal
	digest   codec.Digest
}

// CompleteRequest returns a copy of request with the proposal that it refers to, if the cache has what that takes.
// Otherwise the keeper answers without a step, and the tally sends the whole proposal.
func (c *ProposalCache) CompleteRequest(request AdvanceRequest) *AdvanceRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(request.Forecast) > 0 {
		c.forecast = request.Forecast
	}
	if request.ProposalDelta != nil {
		request.Evidence.Proposal = request.ProposalDelta.Apply(c.forecast)
	}
	if request.Evidence.Proposal != nil {
		c.proposal = request.Evidence.Proposal
		c.digest = request.Inventory.Proposal
	} else if request.Inventory.Proposal == c.digest {
		request.Evidence.Proposal = c.proposal
	}
	return &request
}

// GetProposal returns the latest proposal, which is not verified, or nil.
func (c *ProposalCache) GetProposal() *Proposal {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.proposal
}
