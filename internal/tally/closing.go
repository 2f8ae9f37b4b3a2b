package tally

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

var errNoProgress = errors.New("keeper answered without taking its next step")

// closing holds the state of the AdvanceRequests of one round. It is volatile: keepers repeat their releases.
type closing struct {
	// retries and releases are indexed by keeper. The releases are for proposal.
	retries  []node.Retry
	releases []*protocol.Release
	proposal codec.Digest
	// assemblers holds the keepers that get the releases instead of the result. Each gets them once.
	assemblers protocol.KeeperSet
	// isAssembled is set once the result has been attempted, and failure holds why there is none.
	isAssembled bool
	failure     error
	standby     standby
	// isActive is set once this node has signed the proposal or taken over the votes. It then waits for no other node.
	isActive bool
}

// advanceKeepers sends an AdvanceRequest to each keeper that has a step to take.
func (t *Tally) advanceKeepers(r *round, entry *ledger.Entry, alarm *node.Alarm, timing ledger.Timing) {
	state := &r.closing
	if state.retries == nil {
		state.retries = make([]node.Retry, len(entry.Network.Keepers))
	}
	if state.releases == nil || (entry.NeedsMasks() && state.proposal != entry.Outline.Proposal) {
		state.releases, state.proposal, state.isAssembled = make([]*protocol.Release, len(state.retries)), entry.Outline.Proposal, false
	}
	var due []func()
	for keeperIndex, keeper := range entry.Network.Keepers {
		remote := t.ledger.GetPeerOutline(keeper.PublicKey, r.id)
		needsRelease := entry.NeedsMasks() && state.releases[keeperIndex] == nil
		if !t.hasStepToTake(entry, keeperIndex, remote, needsRelease, alarm) {
			continue
		}
		due = append(due, func() {
			if !state.retries[keeperIndex].Begin(alarm) {
				return
			}
			request := &protocol.AdvanceRequest{Outline: entry.Outline, NeedsRelease: needsRelease}
			if entry.Outline.HasResult() && !remote.HasResult() {
				request.Releases = state.takeReleases(keeperIndex)
			}
			t.env.Go(func() { t.requestAdvance(r, entry, keeperIndex, remote, request, timing) })
		})
	}
	if state.isActive || state.standby.mayAct(t, len(due) > 0, alarm, timing) {
		state.isActive = state.isActive || len(due) > 0 && entry.Outline.Votes != 0
		for _, sendRequest := range due {
			sendRequest()
		}
	}
	if entry.IsAssemblable() && !slices.Contains(state.releases, nil) && !state.isAssembled {
		state.isAssembled = true
		releases := state.releases
		t.env.Go(func() { t.assembleResult(r, entry, releases) })
	}
}

// takeReleases returns the releases if the keeper can assemble the result from them, and otherwise nil.
func (c *closing) takeReleases(keeperIndex int) []*protocol.Release {
	if !c.isAssembled || !c.assemblers.Has(keeperIndex) {
		return nil
	}
	c.assemblers.Remove(keeperIndex)
	return c.releases
}

// hasStepToTake reports whether an AdvanceRequest would change the state of the keeper whose outline is remote.
func (t *Tally) hasStepToTake(entry *ledger.Entry, keeperIndex int, remote protocol.Outline, needsRelease bool, alarm *node.Alarm) bool {
	local := entry.Outline
	switch {
	case entry.IsPublished():
		return !entry.IsMajority(remote.Receipts)
	case local.HasResult():
		return !local.Receipts.Has(keeperIndex)
	case entry.IsAborted():
		return !entry.IsMajority(remote.Aborts)
	case local.Aborts.Has(keeperIndex):
		return false
	case entry.IsCertified():
		return needsRelease
	case local.Aborts != 0:
		return true
	case local.Votes.Has(keeperIndex):
		return false
	case local.Votes != 0 || (local.HasProposal() && keeperIndex == 0):
		return true
	case !remote.HasResult() && (remote.LacksDescriptor(local) || remote.LacksRoster(local)):
		return true
	}
	return !entry.Round.IsCurrentVersion() || alarm.IsDue(entry.ID.Time()) && t.hasLostKey(entry, keeperIndex)
}

// hasLostKey reports whether a keeper's status, requested after the descriptor was signed, lacks its round key.
func (t *Tally) hasLostKey(entry *ledger.Entry, keeperIndex int) bool {
	status := t.ledger.GetPeerStatus(entry.Network.Keepers[keeperIndex].PublicKey)
	return status.IsReachable && status.Keeper.IsSettled && status.RequestSequence >= entry.DescribedSequence && !slices.Contains(status.Keeper.RoundKeys, entry.Round.RoundKeyDigests[keeperIndex])
}

// requestAdvance adds the evidence that the keeper lacks to request, and sends it.
func (t *Tally) requestAdvance(r *round, entry *ledger.Entry, keeperIndex int, remote protocol.Outline, request *protocol.AdvanceRequest, timing ledger.Timing) {
	assumed := remote
	if request.Releases != nil {
		assumed.Summary = entry.Outline.Summary
	}
	request.Evidence = t.ledger.SelectEvidence(entry, assumed)
	if keeperIndex == 0 && entry.Outline.Votes == 0 {
		request.Evidence.Proposal = entry.Proposal
	}
	keeper := entry.Network.Keepers[keeperIndex]
	ledger.Request(t.ledger, keeper.PublicKey, request, timing.RequestTimeout, func(response *protocol.AdvanceResponse, err error) {
		var release *protocol.Release
		if err == nil {
			release, err = t.mergeAdvance(entry, keeperIndex, remote, response)
		}
		if response != nil && len(response.Missing) > 0 && entry.Proposal != nil {
			t.requestParts(entry, keeperIndex, response.Missing, timing)
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if release != nil && r.closing.proposal == entry.Outline.Proposal && r.closing.releases[keeperIndex] == nil {
			r.closing.releases[keeperIndex] = release
			if response.AcceptsReleases {
				r.closing.assemblers.Add(keeperIndex)
			}
		}
		retry := &r.closing.retries[keeperIndex]
		if protocol.HasRefusalCode(err, protocol.Rejected) && !protocol.HasRefusalCode(retry.LastError, protocol.Rejected) {
			t.env.Logger.Error("keeper rejects the round's next step", "round", r.id, "keeper", keeper.Name, "error", err)
		}
		retry.End(t.env, err, timing.SyncInterval)
	})
}

// mergeAdvance adopts a keeper's answer to a request that was built from entry and remote.
func (t *Tally) mergeAdvance(entry *ledger.Entry, keeperIndex int, remote protocol.Outline, response *protocol.AdvanceResponse) (*protocol.Release, error) {
	if response.Outline.Times.ID != entry.ID || response.Evidence.Round != entry.ID {
		return nil, fmt.Errorf("keeper answered for round %s, expected %s", response.Evidence.Round, entry.ID)
	}
	t.ledger.SetPeerOutline(entry.Network.Keepers[keeperIndex].PublicKey, response.Outline)
	if err := t.ledger.Merge(&response.Evidence); err != nil {
		return nil, err
	}
	if response.Release != nil && response.Outline.Proposal == entry.Outline.Proposal {
		if err := entry.VerifyRelease(keeperIndex, entry.Outline.Proposal, response.Release); err != nil {
			return nil, err
		}
		return response.Release, nil
	}
	if merged := t.ledger.Get(entry.ID); response.Outline == remote && merged != nil && merged.Outline == entry.Outline {
		return nil, errNoProgress
	}
	return nil, nil
}

func (t *Tally) assembleResult(r *round, entry *ledger.Entry, releases []*protocol.Release) {
	if err := t.ledger.AddResult(entry, releases); err != nil {
		t.env.Logger.Error("the round has no valid result", "round", r.id, "error", err)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		r.closing.failure = err
	}
}
