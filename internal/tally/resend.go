package tally

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/protocol"
)

// requestParts asks every node for the parts that a keeper lacks of the included enrollments. The keeper names them
// again in its next answer, so a lost request needs no retry.
func (t *Tally) requestParts(entry *ledger.Entry, keeperIndex int, missing []codec.Digest, timing ledger.Timing) {
	isMissing := make(map[codec.Digest]bool, len(missing))
	for _, digest := range missing {
		isMissing[digest] = true
	}
	request := &protocol.ResendRequest{Round: entry.ID, Descriptor: entry.Round.Digest, KeeperIndex: keeperIndex}
	enrollments := entry.Proposal.ListEnrollments()
	for relayIndex, inclusion := range entry.Proposal.Inclusions {
		if inclusion != protocol.Included {
			continue
		}
		if isMissing[enrollments[0]] {
			request.Enrollments = append(request.Enrollments, enrollments[0])
			request.RelayIndexes = append(request.RelayIndexes, relayIndex)
		}
		enrollments = enrollments[1:]
	}
	for slot := range max(len(t.listSiblings())+1, t.env.NodeIndex+1) {
		requestNode(t, slot, request, timing.SyncTimeout, func(*protocol.Confirmation, error) {})
	}
}

// resendParts queues the requested parts that this node has, unless parts for the keeper are already on their way.
// It asks the relays for the others.
func (c *collection) resendParts(request *protocol.ResendRequest) protocol.Message {
	if request.KeeperIndex < 0 || request.KeeperIndex >= len(c.queues) || len(request.Enrollments) != len(request.RelayIndexes) {
		return protocol.Refuse(protocol.Rejected, "request names keeper %d, %d enrollments and %d relays", request.KeeperIndex, len(request.Enrollments), len(request.RelayIndexes))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := &c.queues[request.KeeperIndex]
	isBusy := queue.isBusy()
	for index, relayIndex := range request.RelayIndexes {
		switch e := c.byDigest[request.Enrollments[index]]; {
		case e != nil && e.isStored && !isBusy:
			queue.waiting = append(queue.waiting, e)
		case e == nil && relayIndex >= 0 && relayIndex < len(c.relays) && !c.relays[relayIndex].isPartMissing:
			c.relays[relayIndex].isPartMissing = true
			c.newsCount.Add(1)
		}
	}
	c.env.Wake()
	return &protocol.Confirmation{Incarnation: c.incarnation}
}
