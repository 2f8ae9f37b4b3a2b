package tally

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A node yields for yieldFactor times its longest request, and for at most 1 / yieldExpiryDivisor of the time until the expiry.
const yieldFactor, yieldExpiryDivisor = 2, 4

// closing holds the state of the AdvanceRequests of one round. It is volatile: keepers repeat their releases.
type closing struct {
	// retries and releases are indexed by keeper. The releases are for proposal.
	retries  []node.Retry
	releases []*protocol.Release
	proposal codec.Digest
	// forecast is what this node has sent the keepers, and forecastHolders those that have answered it.
	forecast        []byte
	forecastHolders protocol.KeeperSet
	// earlyRecipients holds the keepers that have been sent proposal ahead of the first vote, and proposalHolders those that have
	// answered. A keeper may have restarted since, so only one request relies on its membership of a set of holders.
	earlyRecipients, proposalHolders protocol.KeeperSet
	// assemblers holds the keepers that get the releases instead of the result. Each gets them once.
	assemblers protocol.KeeperSet
	// isAssembled is set once the result has been attempted, and failure holds why there is none for good.
	isAssembled bool
	assembly    node.Retry
	failure     error
	standby     standby
	// isActive is set once this node has signed the proposal or taken over the votes. It then waits for no earlier slot.
	isActive bool
	// startedAt is when this node sent its first request with a proposal or a result, and transferTime when a request was last in transfer.
	startedAt, transferTime time.Time
	// sentAt has the time of the latest request, by keeper.
	sentAt []time.Time
	// longestRequest is the longest time for which a request has been seen running since startedAt.
	longestRequest time.Duration
}

// advanceKeepers sends an AdvanceRequest to each keeper whose state it would change.
func (t *Tally) advanceKeepers(r *round, entry *ledger.Entry, alarm *node.Alarm, timing ledger.Timing) {
	state := &r.closing
	if state.retries == nil {
		state.retries = make([]node.Retry, len(entry.Network.Keepers))
		state.sentAt = make([]time.Time, len(entry.Network.Keepers))
	}
	if state.releases == nil || (entry.NeedsMasks() && state.proposal != entry.Inventory.Proposal) {
		state.releases = make([]*protocol.Release, len(state.retries))
		state.proposal = entry.Inventory.Proposal
		state.isAssembled, state.failure = false, nil
		state.earlyRecipients, state.proposalHolders = 0, 0
	}
	if entry.IsAssemblable() && slices.Contains(state.releases, nil) {
		if releases := t.ledger.FindReleases(entry); releases != nil {
			state.releases = releases
		}
	}
	var due []func()
	isClosing := entry.Inventory.HasProposal() || entry.Inventory.HasResult()
	hasStarted := alarm.PollDeadline(entry.ID.Time())
	for keeperIndex, keeper := range entry.Network.Keepers {
		remote := t.ledger.GetPeerInventory(keeper.PublicKey, r.id)
		needsRelease := entry.NeedsMasks() && state.releases[keeperIndex] == nil
		canAdvance := t.canAdvance(entry, keeperIndex, remote, needsRelease, hasStarted)
		// While keeper 0 votes, the proposal already travels to the others. They take no step without that vote.
		isOffer := !canAdvance && entry.NeedsMasks() && entry.Proposal != nil && entry.Inventory.Votes|entry.Inventory.Aborts == 0 && !state.earlyRecipients.Has(keeperIndex)
		if !canAdvance && !isOffer {
			continue
		}
		due = append(due, func() {
			if isClosing && t.priority.isKeeperBusy(keeper.PublicKey) || !state.retries[keeperIndex].Begin(alarm) {
				return
			}
			state.sentAt[keeperIndex] = alarm.Now
			call := &advanceCall{entry: entry, keeperIndex: keeperIndex, remote: remote, isOffer: isOffer, needsRelease: needsRelease && !isOffer}
			state.omitCachedEvidence(call)
			if state.startedAt.IsZero() && isClosing {
				state.startedAt = alarm.Now
			}
			t.env.Go(func() { t.requestAdvance(r, call, timing) })
		})
	}
	state.standby.recordProgress(countClosingSteps(entry.Inventory), alarm.Now)
	precedes := func(slot int) bool {
		if t.isEarlierSlot(slot) {
			return !state.isActive
		}
		// A node that returns would repeat every transfer of the one that has taken over.
		return state.startedAt.IsZero() && slot < len(r.progress.siblings) && r.progress.siblings[slot].isClosing
	}
	stepTimes := t.estimateStepTimes(r, entry, alarm.Now, timing)
	state.updateLongestRequest(alarm.Now)
	if state.standby.pollTakeover(t, len(due) > 0, precedes, stepTimes, alarm, timing) && !t.pollYield(r, entry, stepTimes, alarm) {
		state.isActive = state.isActive || len(due) > 0 && entry.Inventory.Votes != 0
		for _, sendRequest := range due {
			sendRequest()
		}
	}
	t.addPriority(state, entry, alarm)
	if entry.IsAssemblable() && !slices.Contains(state.releases, nil) && state.failure == nil && state.assembly.Begin(alarm) {
		state.isAssembled = true
		releases := state.releases
		t.env.Go(func() { t.assembleResult(r, entry, releases) })
	}
}

func (c *closing) updateLongestRequest(now time.Time) {
	for keeperIndex, sentAt := range c.sentAt {
		if c.retries[keeperIndex].IsRunning() && !c.startedAt.IsZero() && !sentAt.Before(c.startedAt) {
			c.longestRequest = max(c.longestRequest, now.Sub(sentAt))
		}
	}
}

// pollYield reports whether a node that has taken over leaves the next step to an earlier one that is closing the round too. If its own
// requests are slow, the slow link is not that of the earlier node, and both would share it. Fast requests cause no wait.
func (t *Tally) pollYield(r *round, entry *ledger.Entry, stepTimes map[int]time.Duration, alarm *node.Alarm) bool {
	state := &r.closing
	return state.longestRequest >= progressDelay && slices.ContainsFunc(t.listSiblings(), func(sibling ledger.PeerStatus) bool {
		slot := sibling.Slot
		if !t.isEarlierSlot(slot) || stepTimes[slot] == 0 || slot >= len(r.progress.siblings) || !r.progress.siblings[slot].isClosing {
			return false
		}
		idleSince := findLatest(findLatest(state.standby.dueSince, state.standby.lastProgress), sibling.LinkBusyAt)
		return !alarm.PollElapsed(idleSince, min(yieldFactor*state.longestRequest, entry.Times.GetExpiryTime().Sub(idleSince)/yieldExpiryDivisor))
	})
}

func countClosingSteps(inventory protocol.Inventory) int {
	stepCount := bits.OnesCount32(uint32(inventory.Votes)) + bits.OnesCount32(uint32(inventory.Receipts))
	if inventory.HasResult() {
		stepCount++
	}
	return stepCount
}

// estimateStepTimes returns by slot how long a step after the proposal may take, since each transfers vectors. It has only the nodes that
// have answered their latest polls and reach every keeper.
func (t *Tally) estimateStepTimes(r *round, entry *ledger.Entry, now time.Time, timing ledger.Timing) map[int]time.Duration {
	if !entry.Inventory.HasProposal() && !entry.Inventory.HasResult() {
		return nil
	}
	stepTimes := map[int]time.Duration{}
	for _, sibling := range t.listSiblings() {
		lacksKeeper := false
		if sibling.Slot < len(r.progress.siblings) {
			// A node refuses the polls of a round's progress once it has the result.
			known := &r.progress.siblings[sibling.Slot]
			lacksKeeper = known.reachedKeepersAt.IsZero() && !protocol.HasRefusalCode(known.poll.LastError, protocol.Unavailable)
		}
		if !lacksKeeper && now.Sub(sibling.LastContact) < 2*timing.SyncInterval {
			stepTimes[sibling.Slot] = timing.SyncTimeout
		}
	}
	return stepTimes
}

// canAdvance reports whether an AdvanceRequest would change the state of the keeper whose inventory is remote.
func (t *Tally) canAdvance(entry *ledger.Entry, keeperIndex int, remote protocol.Inventory, needsRelease, hasStarted bool) bool {
	local := entry.Inventory
	switch {
	case entry.IsPublished():
		return !entry.IsMajority(remote.Receipts)
	case local.HasResult():
		return !local.Receipts.Has(keeperIndex)
	case entry.IsAborted():
		return !entry.IsMajority(remote.Aborts)
	// Every keeper's answer would have the result, of which a fetch gets one copy.
	case local.Aborts.Has(keeperIndex), remote.HasResult():
		return false
	case entry.IsCertified():
		return needsRelease
	case local.Aborts != 0:
		return true
	case local.Votes.Has(keeperIndex):
		return false
	case local.Votes != 0 || (local.HasProposal() && keeperIndex == 0):
		return true
	case remote.LacksDescriptor(local) || remote.LacksRoster(local):
		return !t.awaitsFirstPoll(entry.Network.Keepers[keeperIndex].PublicKey)
	}
	return !entry.Round.IsCurrentVersion() || hasStarted && t.hasLostKey(entry, keeperIndex)
}

// awaitsFirstPoll reports whether a keeper is polled and has not answered since the start, so that its inventories are unknown.
func (t *Tally) awaitsFirstPoll(key identity.PublicKey) bool {
	nodes := t.ledger.ListNodes(key)
	return len(nodes) > 0 && !slices.ContainsFunc(nodes, func(status ledger.PeerStatus) bool { return !status.LastContact.IsZero() })
}

// hasLostKey reports whether a keeper's status, requested after the descriptor was signed, lacks its round key.
func (t *Tally) hasLostKey(entry *ledger.Entry, keeperIndex int) bool {
	status := t.ledger.GetPeerStatus(entry.Network.Keepers[keeperIndex].PublicKey)
	return status.IsReachable && status.IsKeyListComplete && status.RequestSequence >= entry.DescribedSequence && !slices.Contains(status.RoundKeys, entry.Round.RoundKeyDigests[keeperIndex])
}

func (t *Tally) assembleResult(r *round, entry *ledger.Entry, releases []*protocol.Release) {
	t.ledger.AddResult(entry, releases, func(err error) {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		r.closing.assembly.End(t.env, err, t.ledger.GetTiming().SyncInterval)
		if err != nil && !errors.Is(err, ledger.ErrNotReserved) {
			t.env.Logger.Error("the round has no valid result", "round", r.id, "error", err)
			r.closing.failure = err
		}
		t.env.Wake()
	})
}
