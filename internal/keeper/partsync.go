package keeper

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keyshare"
	"github.com/kalvane/kalcount/internal/protocol"
)

// syncBatchLength bounds the digests, and so the parts, in the answer to one poll.
const syncBatchLength = 256

// partSync is the progress of copying the log of one sibling. The methods of partLog in this file accept nil, the log
// of a round that needs none.
type partSync struct {
	cursor protocol.SyncCursor
	// missing lists the parts up to cursor that the next poll asks for.
	missing []codec.Digest
	hasMore bool
	// wasListed is set once a listing has reached the end of the log, and isMerged once its parts are stored.
	wasListed, isMerged bool
	// isMergedIntact is set once the node has had every part of the log at a time when that was not corrupt.
	isMergedIntact bool
}

func (s *partSync) isBehind() bool { return s.hasMore || len(s.missing) > 0 }

// recordResponse follows the storing of the parts in response.
func (s *partSync) recordResponse(log *partLog, response *protocol.ReplicaResponse) {
	if log == nil {
		s.missing = nil
		s.hasMore = false
		return
	}
	s.isMerged = s.isMerged || s.wasListed && s.cursor.Incarnation == response.Cursor.Incarnation
	s.cursor = response.Cursor
	s.missing = log.selectMissing(response.StoredParts)
	s.hasMore = response.HasMore
	s.wasListed = !s.hasMore
	s.isMerged = s.isMerged || !s.isBehind()
	s.isMergedIntact = s.isMergedIntact || !s.isBehind() && response.Cursor.Incarnation != 0 && !response.IsLogCorrupt
}

// updateMergedChains decides when a run may answer that it holds an enrollment. Its log may be old, so it first merges
// the logs of both siblings. One suffices if the other is down and the node's own log is not new.
func (k *Keeper) updateMergedChains(r *replica) {
	if r.hasMergedChains || r.record != nil {
		return
	}
	mergedCount, failingCount := 0, 0
	for _, status := range k.listSiblings() {
		if s := &r.siblings[status.Slot]; s.parts.isMerged {
			mergedCount++
		} else if s.poll.LastError != nil || status.LastError != nil {
			failingCount++
		}
	}
	log := k.findPartLog(r.times.ID)
	if mergedCount == keyshare.NodeCount-1 {
		log.markComplete()
	}
	r.hasMergedChains = mergedCount > 0 && mergedCount+failingCount == keyshare.NodeCount-1 && log.hasCompleteMarker()
	if r.hasMergedChains {
		// The polls show the siblings that this node has joined.
		r.pollNow()
	}
}

// checkMergedChains refuses until updateMergedChains allows an answer.
func (k *Keeper) checkMergedChains(id protocol.RoundID) *protocol.Refusal {
	k.decisionMutex.Lock()
	defer k.decisionMutex.Unlock()
	if r := k.findReplica(id); r == nil || !r.hasMergedChains || r.record != nil {
		return protocol.Refuse(protocol.Unavailable, "node %d has not merged the chains of round %s, or takes no more parts", k.env.NodeIndex, id)
	}
	return nil
}

// checkSiblingsLackParts refuses to report parts as missing while another node may have them: their relays may be gone.
func (k *Keeper) checkSiblingsLackParts(r *replica) *protocol.Refusal {
	if k.isSingle(r) {
		return nil
	}
	r.pollNow()
	k.env.Wake()
	answering := slices.DeleteFunc(r.listCurrentSiblings(), func(s *sibling) bool { return !r.isAnswering(s) })
	if len(answering) == 0 || slices.ContainsFunc(answering, func(s *sibling) bool { return s.parts.isBehind() }) {
		return protocol.Refuse(protocol.Unavailable, "node %d is fetching parts of round %s", k.env.NodeIndex, r.times.ID)
	}
	return nil
}

// storeSiblingParts stores parts that a sibling has verified, and answers for each whether this node holds it.
func (k *Keeper) storeSiblingParts(request *protocol.ReplicaRequest, response *protocol.ReplicaResponse) *protocol.Refusal {
	if refusal := k.checkMergedChains(request.Times.ID); refusal != nil {
		return refusal
	}
	parts := digestParts(request.Parts.Parts)
	if log := k.openPartLog(request.Times.ID); log == nil || !log.store(parts, fromSibling) {
		return protocol.Refuse(protocol.Unavailable, "node %d has stopped taking parts for round %s", k.env.NodeIndex, request.Times.ID)
	}
	for _, part := range parts {
		response.AreHeld = append(response.AreHeld, part.err == nil)
		response.MayConflict = append(response.MayConflict, part.mayConflict)
	}
	return nil
}

func digestParts(enrollments []protocol.Enrollment) []checkedPart {
	parts := make([]checkedPart, len(enrollments))
	for index := range parts {
		parts[index] = checkedPart{Enrollment: &enrollments[index], digest: enrollments[index].Header.ComputeDigest()}
	}
	return parts
}

func (k *Keeper) listPartsForPoll(request *protocol.ReplicaRequest, response *protocol.ReplicaResponse) {
	log := k.openPartLog(request.Times.ID)
	if log == nil {
		return
	}
	for _, part := range log.load(request.Poll.MissingParts) {
		response.Parts = append(response.Parts, *part.Enrollment)
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	start := 0
	if cursor := request.Poll.Cursor; cursor.Incarnation == log.incarnation {
		start = int(min(cursor.Sequence, uint64(len(log.order))))
	}
	end := min(start+syncBatchLength, len(log.order))
	response.StoredParts = log.order[start:end:end]
	response.HasMore = end < len(log.order)
	response.Cursor = protocol.SyncCursor{Incarnation: log.incarnation, Sequence: uint64(end)}
	response.IsLogCorrupt = log.isCorrupt.Load()
}

func (p *partLog) storeCopies(enrollments []protocol.Enrollment) {
	if p != nil && len(enrollments) > 0 {
		p.store(digestParts(enrollments), fromSiblingLog)
	}
}

func (p *partLog) selectMissing(digests []codec.Digest) []codec.Digest {
	if p == nil || len(digests) == 0 {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(digests), func(digest codec.Digest) bool {
		_, isStored := p.parts[digest]
		return isStored
	})
}

// markComplete durably records that the log lacks nothing that its slot has held: the node has merged the logs of both
// siblings, or has helped to create the key.
func (p *partLog) markComplete() {
	if p != nil && !p.hasCompleteMarker() {
		p.appendMarker(completeMarker)
	}
}

func (p *partLog) hasCompleteMarker() bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.isComplete
}
