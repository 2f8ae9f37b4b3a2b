package keeper

import (
	"bytes"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// sibling is what polls have told a replica of another node.
type sibling struct {
	poll node.Retry
	// nextPoll is an uptime.
	nextPoll time.Duration
	// state is the latest answer since the descriptor changed, or nil. ballot and share are set once they were needed.
	state  *protocol.ReplicaState
	ballot *protocol.Ballot
	share  *protocol.SealedShare
	parts  partSync
	offer  expectedKeyOffer
	// address is the one that has answered with state.
	address string
	// polledRunID is ledger.PeerStatus.RunID as of the latest poll, and runID as of the latest that has had an answer.
	polledRunID, runID uint64
	// hasMissedDraft is set if the latest answer, requested after the draft deadline, shows no draft.
	hasMissedDraft bool
}

// isAnswering reports whether the latest poll of s has given a current state.
func (r *replica) isAnswering(s *sibling) bool {
	return s.poll.LastError == nil && r.isCurrent(s.state)
}

// lacksBallot reports whether s has a ballot that this node has neither stored nor fetched.
func (r *replica) lacksBallot(s *sibling) bool {
	if !r.isCurrent(s.state) || s.state.Ballot == (codec.Digest{}) || s.state.IsSingle {
		return false
	}
	// An own ballot of a later epoch cannot be completed, and is replaced by that of s.
	isStored := r.hasBallot() && r.record.Proposal == s.state.Ballot && (r.record.IsChosen() || r.record.Epoch == s.state.BallotEpoch)
	return !isStored && !s.hasFetchedBallot()
}

// hasFetchedBallot reports whether s.ballot is the one that s.state, which may be nil, shows.
func (s *sibling) hasFetchedBallot() bool {
	return s.state != nil && s.ballot != nil && s.ballot.Proposal == s.state.Ballot && s.ballot.Epoch == s.state.BallotEpoch
}

// pollSiblings keeps one poll per sibling going. Polls are how a node joins, rebuilds its key, and obtains the parts
// and the ballot that it has missed. entry is nil until the round is described.
func (k *Keeper) pollSiblings(r *replica, entry *ledger.Entry, alarm *node.Alarm) {
	if r.isSuperseded || r.isUnused || !r.isMember && !k.mayJoin(r) {
		return
	}
	for _, status := range k.listSiblings() {
		s := &r.siblings[status.Slot]
		if s.polledRunID != status.RunID {
			s.polledRunID, s.nextPoll = status.RunID, 0
		}
		if k.pollUptimeDeadline(alarm, s.nextPoll) && s.poll.Begin(alarm) {
			k.sendPoll(r, entry, status)
		}
	}
}

func (k *Keeper) sendPoll(r *replica, entry *ledger.Entry, status ledger.PeerStatus) {
	s := &r.siblings[status.Slot]
	timing := k.ledger.GetTiming()
	descriptor := r.descriptor
	poll := &protocol.ReplicaPoll{NeedsBallot: r.lacksBallot(s), NeedsEscrows: r.record == nil, Cursor: s.parts.cursor}
	if !r.isMember && entry != nil {
		poll.Inventory = &entry.Inventory
	}
	poll.Key = k.selectNeededKey(r, entry)
	if poll.Key != (codec.Digest{}) {
		if recipient := k.getRecipient(r.times, poll.Key); !bytes.Equal(recipient, r.recipient) {
			r.dropSealedShares()
			r.recipient = recipient
		}
		poll.Recipient, poll.Epoch = r.recipient, k.chooseEpoch(r, poll.Key)
	}
	var log *partLog
	if r.record == nil {
		log = k.openPartLog(r.times.ID)
		poll.MissingParts = log.selectMissing(s.parts.missing)
	}
	timeout := timing.SyncTimeout
	if poll.NeedsBallot || len(poll.MissingParts) > 0 {
		timeout = timing.RequestTimeout
	}
	request := &protocol.ReplicaRequest{Times: r.times, Poll: poll}
	k.setSender(r, request)
	if r.record == nil && !k.holdsKey(r.times.ID, heldKey.isShare) {
		request.EscrowKeys = k.escrow.ownKeys.Load().SelectForRound(r.times.ID)
	}
	s.nextPoll = k.env.GetUptime() + k.limitLease(r.times, timing.SyncInterval, closingLeaseDuration/6)
	isAfterDraftDeadline := k.hasPassed(k.getDraftDeadline(r.times.ID))
	offer := s.offer
	earlierKeys := k.listStoredKeys(r.times)
	node.Request(k.env, status.Collector, request, timeout, func(response *protocol.ReplicaResponse, err error) {
		if err == nil {
			k.mergeEvidence(response.Evidence)
			log.storeCopies(response.Parts)
		}
		k.decisionMutex.Lock()
		defer k.decisionMutex.Unlock()
		if err == nil {
			err = k.acceptResponse(r, status.Slot, &response.State)
		}
		if err == nil {
			k.renewIsolationDeadline(r)
			k.resolveFailedKeyOffers(r, earlierKeys, &response.State)
		}
		s.poll.End(k.env, err, timing.SyncInterval)
		if err == nil && !response.IsCreatingKey && s.offer == offer {
			s.offer = expectedKeyOffer{}
		}
		// A refresh would need both siblings, and would void the share in escrow.
		if err == nil && k.openEscrows(response.Escrows, request.EscrowKeys) {
			s.nextPoll = 0
			return
		}
		// An answer about an earlier descriptor may precede the present key.
		if entry := k.refreshReplica(r); err == nil && r.descriptor == descriptor && (entry == nil || k.isUndecided(entry)) {
			k.recordPollResponse(r, entry, s, poll, response)
			s.address, s.runID = status.Address, status.RunID
			s.hasMissedDraft = isAfterDraftDeadline && response.DraftEnd == 0
			if entry == nil {
				// The node's predecessor may have accepted that draft.
				log.recordDraft(response.DraftEnd)
			}
			s.parts.recordResponse(log, response)
			if s.parts.isBehind() {
				s.nextPoll = 0
			}
		}
	})
}

func (k *Keeper) recordPollResponse(r *replica, entry *ledger.Entry, s *sibling, poll *protocol.ReplicaPoll, response *protocol.ReplicaResponse) {
	previousKey := k.selectNeededKey(r, entry)
	s.state = &response.State
	s.share = nil
	if response.Ballot != nil {
		s.ballot = response.Ballot
	} else if s.hasFetchedBallot() && s.state.SumKey.IsComplete() {
		s.ballot.SumKey = s.state.SumKey
	}
	if bytes.Equal(poll.Recipient, r.recipient) {
		s.share = response.Share
	}
	if r.lacksBallot(s) && !poll.NeedsBallot {
		s.nextPoll = 0
	}
	if needed := k.selectNeededKey(r, entry); needed != previousKey && needed != (codec.Digest{}) {
		r.pollNow()
	}
}

// forgetAnswers discards what the siblings have answered, which may precede the key of a new descriptor.
func (r *replica) forgetAnswers() {
	for slot := range r.siblings {
		r.siblings[slot].state, r.siblings[slot].nextPoll = nil, 0
	}
}

// pollNow makes the next Step poll both siblings.
func (r *replica) pollNow() {
	for slot := range r.siblings {
		r.siblings[slot].nextPoll = 0
	}
}

func (k *Keeper) answerPoll(r *replica, request *protocol.ReplicaRequest, response *protocol.ReplicaResponse) {
	poll := request.Poll
	response.DraftEnd = k.getDraftEnd(r.times.ID)
	response.IsCreatingKey = r.probe != nil || len(r.offeredKeys) > 0
	if poll.Inventory != nil {
		_, evidence := k.ledger.Answer(*poll.Inventory)
		response.Evidence = &evidence
	}
	if poll.NeedsEscrows {
		response.Escrows = k.listEscrows(request)
	}
	if poll.NeedsBallot && r.hasBallot() && !k.isSingle(r) && !k.isSendingBallot(r, request.Sender.Placement.Slot) {
		response.Ballot = &r.record.Ballot
	}
	key := k.findKey(request.Times, poll.Key)
	if key.isShare() && key.Epoch.CanAdvanceTo(poll.Epoch, k.env.NodeIndex) {
		key = k.followEpoch(r, key, poll.Epoch)
	}
	if key.isShare() {
		if sealed, err := k.keys.SealShare(key.KeyID, poll.Recipient); err != nil {
			k.recordKeyError(key.KeyID, err)
		} else {
			response.Share = &protocol.SealedShare{PublicKey: key.PublicKey, Sealed: sealed, Epoch: key.Epoch}
		}
	}
}
