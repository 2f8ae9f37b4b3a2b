package audit

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

const (
	// maxAttemptDelay separates two attempts, unless the ledger polls more often.
	maxAttemptDelay = time.Second
	// maxResponseWordCount limits the shares in a response to about 512 KB.
	maxResponseWordCount = 1 << 16
)

// runAttempt takes every step towards the record that is possible now. Each of its paths ends in endAttempt.
func (r *Recorder) runAttempt(state *recording, entry *ledger.Entry) {
	if !entry.IsPublished() || state.nonces != nil {
		r.storeOrPollSibling(state, nil)
		return
	}
	if state.published == nil {
		var err error
		if state.published, err = r.loadRound(entry.ID); err != nil {
			r.endAttempt(state, false, err)
			return
		}
	}
	collectors := entry.Network.ListCollectors()
	collect := node.CollectOutcomes(len(collectors), func(responses []*protocol.AuditResponse, errs []error) {
		var nonces []codec.Digest
		for index, err := range errs {
			if err != nil {
				r.storeOrPollSibling(state, fmt.Errorf("nonce of %s: %w", collectors[index].Name, err))
				return
			}
			nonces = append(nonces, responses[index].Nonce)
		}
		state.nonces = nonces
		r.env.Go(func() { r.storeOrPollSibling(state, nil) })
	})
	for index, collector := range collectors {
		if collector.PublicKey == r.env.Key.Public() {
			collect(index)(&protocol.AuditResponse{Nonce: entry.DeriveAuditNonce(r.env.Key)}, nil)
		} else {
			ledger.Request(r.ledger, collector.PublicKey, &protocol.AuditRequest{Round: entry.ID}, r.ledger.GetTiming().SyncTimeout, collect(index))
		}
	}
}

func (r *Recorder) loadRound(id protocol.RoundID) (*Round, error) {
	var result protocol.Result
	data, err := r.ledger.ReadResult(id)
	if err == nil {
		err = codec.Decode(data, &result)
	}
	if err != nil {
		return nil, err
	}
	round, err := protocol.ParseDescriptor(r.ledger.GetGenerations(), result.Descriptor)
	if err != nil {
		return nil, err
	}
	return &Round{round, result.Roster, result.Proposal}, nil
}

// storeOrPollSibling takes the error of the attempt so far.
func (r *Recorder) storeOrPollSibling(state *recording, err error) {
	siblings := r.ledger.ListNodes(r.env.Key.Public())
	nodeCount := len(siblings) + 1
	siblings = slices.DeleteFunc(siblings, func(sibling ledger.PeerStatus) bool { return !sibling.IsReachable })
	state.wasCutOff = state.wasCutOff || state.published != nil && len(siblings)+1 < node.ComputeMajority(nodeCount)
	if shares := r.takeShares(state, nodeCount > 1); shares != nil {
		var record *Record
		confine.Run(func() { record = state.published.BuildRecord(state.nonces, shares) })
		for _, share := range shares {
			confine.Erase(share)
		}
		r.endAttempt(state, false, r.storeRecord(state.published.Times, codec.Encode(record)))
		return
	}
	if len(siblings) == 0 {
		r.endAttempt(state, false, err)
		return
	}
	// Every second request goes to the next slot, so that each node's shares have a copy soon. The others take turns.
	index := max(slices.IndexFunc(siblings, func(sibling ledger.PeerStatus) bool { return sibling.Slot > r.env.NodeIndex }), 0)
	isNextSlot := state.pollCount%2 == 0
	if !isNextSlot {
		index += 1 + state.pollCount/2%max(len(siblings)-1, 1)
	}
	state.pollCount++
	sibling := siblings[index%len(siblings)].Collector
	node.Request(r.env, sibling, r.buildSiblingRequest(state), r.ledger.GetTiming().SyncTimeout, func(response *protocol.AuditResponse, siblingErr error) {
		isFull := siblingErr == nil && r.mergeResponse(state, response)
		r.endAttempt(state, isFull || isNextSlot && len(siblings) > 2, errors.Join(err, siblingErr))
	})
}

func (r *Recorder) endAttempt(state *recording, repeatsAtOnce bool, err error) {
	timing := r.ledger.GetTiming()
	delay := timing.AddQueueDelay(min(maxAttemptDelay, timing.SyncInterval))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state.isAttempting = false
	state.lastError = err
	if !repeatsAtOnce {
		state.nextAttempt = r.env.GetUptime() + delay
	}
	r.env.Wake()
}

// takeShares closes the recording and returns the argument of BuildRecord, or returns nil if it is too early. A node that
// lacks a share waits for its siblings until half a grace period before the deadline. One that has lacked their majority
// meanwhile stores no partial record, which it would never replace by theirs.
func (r *Recorder) takeShares(state *recording, hasSiblings bool) [][]uint64 {
	if state.nonces == nil {
		return nil
	}
	round := state.published
	proposal := round.Proposal.ComputeDigest()
	enrollments := round.Proposal.ListEnrollments()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(state.shares) == 0 || !r.isTally(round.Round) && state.padProposal != proposal {
		return nil
	}
	canWait := state.wasCutOff || hasSiblings && r.env.GetUptime() < state.deadline-round.Measurement.Schedule.ReportGrace/2
	taken := map[int]*protocol.AuditShare{}
	for relayIndex, inclusion := range round.Proposal.Inclusions {
		if inclusion != protocol.Included {
			continue
		}
		hasRole := func(target projection.Target) bool { return round.Relays.Relays[relayIndex].Roles.Has(target.Role) }
		if index, isKnown := state.indexes[enrollments[0]]; isKnown {
			taken[relayIndex] = &state.shares[index]
		} else if canWait && slices.ContainsFunc(round.AuditTargets, hasRole) {
			return nil
		}
		enrollments = enrollments[1:]
	}
	shares := make([][]uint64, len(round.Relays.Relays))
	confine.Run(func() {
		for relayIndex, share := range taken {
			if state.padKey != nil {
				projection.ApplyPad(state.padKey, share.Enrollment, share.Words)
			}
			shares[relayIndex] = share.Words
			share.Words = nil
		}
	})
	state.eraseShares()
	return shares
}

func (r *Recorder) buildSiblingRequest(state *recording) *protocol.AuditRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	request := &protocol.AuditRequest{Round: state.round.ID, Sender: r.ledger.GetRun()}
	for _, share := range state.shares {
		for len(request.KnownRelays) <= share.RelayIndex/8 {
			request.KnownRelays = append(request.KnownRelays, 0)
		}
		request.KnownRelays[share.RelayIndex/8] |= 1 << (share.RelayIndex % 8)
	}
	return request
}

// mergeResponse reports whether the sibling may have further shares.
func (r *Recorder) mergeResponse(state *recording, response *protocol.AuditResponse) (isFull bool) {
	hasRecord := state.published != nil && r.storeCopy(state.published, response.Record) == nil
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hasRecord {
		state.eraseShares()
	}
	wordCount := 0
	for _, share := range response.Shares {
		if share.RelayIndex >= 0 && share.RelayIndex < roster.MaxRelayCount {
			state.addShare(share)
			wordCount += len(share.Words)
		}
	}
	return wordCount >= maxResponseWordCount
}

// Handle answers the request of a collector. Only the process at a sibling's address gets a sum or a share, so the identity
// key of a backup obtains none. No collector gets the nonce before this node has the result, whose included set is final.
func (r *Recorder) Handle(peer identity.PublicKey, request *protocol.AuditRequest, respond func(protocol.Message)) {
	entry := r.ledger.Get(request.Round)
	switch {
	case r.env.AuditRetainedRounds == 0:
		respond(protocol.Refuse(protocol.Rejected, "audit_retained_rounds is 0"))
	case peer == r.env.Key.Public():
		r.ledger.VerifySibling(request.Sender, func(refusal *protocol.Refusal) {
			if refusal != nil {
				respond(refusal)
			} else {
				respond(r.answerSibling(request))
			}
		})
	case entry == nil || !entry.Inventory.HasResult():
		respond(protocol.Refuse(protocol.Unavailable, "this node lacks the result of round %s", request.Round))
	default:
		respond(&protocol.AuditResponse{Nonce: entry.DeriveAuditNonce(r.env.Key)})
	}
}

func (r *Recorder) answerSibling(request *protocol.AuditRequest) *protocol.AuditResponse {
	if record, err := r.env.Store.Read(FormatRecordName(request.Round)); err == nil {
		return &protocol.AuditResponse{Record: record}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	response := new(protocol.AuditResponse)
	state := r.findRecording(request.Round)
	wordCount := 0
	if state == nil || !r.isTally(state.round) {
		return response
	}
	for _, share := range state.shares {
		isKnown := share.RelayIndex/8 < len(request.KnownRelays) && request.KnownRelays[share.RelayIndex/8]>>(share.RelayIndex%8)&1 == 1
		if !isKnown && wordCount < maxResponseWordCount {
			// The original may be erased before the response is sent.
			share.Words = slices.Clone(share.Words)
			response.Shares = append(response.Shares, share)
			wordCount += len(share.Words)
		}
	}
	return response
}
