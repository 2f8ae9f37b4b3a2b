package tally

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// Two nodes that propose at once preempt each other, so a shard's node has the time of a preparation and a commit before
// the next is asked too.
const (
	// shardHedgeDelay exceeds their round trips across continents.
	shardHedgeDelay = time.Second
	// shardWriteCount covers their three writes in sequence, each of which may wait for one that is running.
	shardWriteCount = 6
)

// scan is one read of every shard, which may close them. The tally's mutex guards it.
type scan struct {
	closes bool
	// prefersOwnReplica makes this node the proposer of the shards of which it is one of the first three nodes.
	// The closing then takes one round trip
	// instead of two, but the node that takes the shard's reports has to prepare again.
	prefersOwnReplica bool
	start             time.Time
	// recordCount is that of the collection at start.
	recordCount uint64
	shards      []shardQuery
	isComplete  bool
}

// shardQuery asks a shard's nodes in turn until one answers.
type shardQuery struct {
	// retries is in the order in which the shard's nodes are asked.
	retries  [network.MaxTallyNodeCount]node.Retry
	lastSent time.Time
	response *protocol.ShardResponse
	// known is what the previous scan has read, and after buildSnapshot what this one has.
	known protocol.RecordPrefix
	// responder is the slot that has given response. previousResponder, unless it is nil, is asked first.
	responder         int
	previousResponder *int
}

// snapshot is the outcome of a scan.
type snapshot struct {
	*scan
	duration time.Duration
	// inclusions and enrollments are those of a proposal, without the relays that have only enrolled.
	inclusions  []protocol.Inclusion
	enrollments []byte
	// disputed lists the included relays whose records are disputed.
	disputed []int
	// reports is the hash of the included reports' digests. It is secret.
	reports codec.Digest
	// isFinal is set if no relay can report any more, and sum is allocated if every shard is closed.
	isFinal bool
	sum     vector.Vector
	// awaitsPendingSet is set if the shards are open, and differ from the set of an earlier pending proposal.
	awaitsPendingSet bool
	// hasLostRecords is set if a shard lacks a record of the previous scan, as after the loss of two of its disks.
	hasLostRecords bool
	// shortfall says why the included set cannot be proposed.
	shortfall error
}

// stepScan sends the requests that are due, and reports whether every shard has answered.
func (t *Tally) stepScan(c *collection, s *scan, alarm *node.Alarm, timing ledger.Timing) (isAnswered bool) {
	isAnswered = true
	siblings := t.listSiblings()
	transferTime := t.findTransferTime(c, alarm.Now)
	for index := range s.shards {
		query := &s.shards[index]
		if query.response != nil {
			continue
		}
		isAnswered = false
		slots := c.round.ListShardNodes(index)
		if own := slices.Index(slots, t.env.NodeIndex); own > 0 && own < network.ReplicaCount && s.prefersOwnReplica {
			slots[0], slots[own] = slots[own], slots[0]
		} else if previous := query.previousResponder; previous != nil && len(slots) > network.ReplicaCount {
			// Each scan would otherwise wait for every hung node again.
			rank := slices.Index(slots, *previous)
			slots[0], slots[rank] = slots[rank], slots[0]
		}
		delay := t.computeHedgeDelay(query, slots, siblings)
		if delay > 0 && !alarm.PollElapsed(findLatest(query.lastSent, transferTime), delay) {
			continue
		}
		for rank, slot := range slots {
			retry := &query.retries[rank]
			if slot != t.env.NodeIndex && !findSibling(siblings, slot).IsReachable || !retry.Begin(alarm) {
				continue
			}
			request := &protocol.ShardRequest{Round: c.round.ID, Descriptor: c.round.Digest, Shard: index, Closes: s.closes, Known: query.known, Sender: t.ledger.GetRun()}
			requestNode(t, slot, request, timing.RequestTimeout, func(response *protocol.ShardResponse, err error) {
				t.mutex.Lock()
				defer t.mutex.Unlock()
				retry.End(t.env, err, timing.SyncInterval)
				if query.response == nil && !s.isComplete {
					query.response = response
					query.responder = slot
				}
			})
			// A node that has failed before does not keep the next from being asked.
			if retry.LastError == nil {
				query.lastSent = alarm.Now
				alarm.ScheduleStep(alarm.Now.Add(shardHedgeDelay))
				break
			}
		}
	}
	return isAnswered
}

// findTransferTime returns when a value of one of the registers of c, or a large message between this node and a sibling, was
// last in transfer. A further request would share the same links.
func (t *Tally) findTransferTime(c *collection, now time.Time) time.Time {
	return findEarliest(findLatest(c.getTransferTime(), t.findProgressTime(t.listSiblings(), now)), now)
}

// computeHedgeDelay returns how long after a request or a transfer no further node of slots is asked. It is 0 unless a request is
// running at a node that has not failed before. A node that fails its polls gets no time for writes.
func (t *Tally) computeHedgeDelay(query *shardQuery, slots []int, siblings []ledger.PeerStatus) (delay time.Duration) {
	for rank, slot := range slots {
		if retry := &query.retries[rank]; !retry.IsRunning() || retry.LastError != nil {
			continue
		}
		if slot == t.env.NodeIndex || findSibling(siblings, slot).IsReachable {
			return min(shardHedgeDelay+shardWriteCount*t.estimateWriteLatency(), maxTakeoverDelay)
		}
		delay = shardHedgeDelay
	}
	return delay
}

// buildSnapshot combines the responses of a complete scan, and releases them.
func (c *collection) buildSnapshot(s *scan) (*snapshot, error) {
	relayCount := len(c.roster.Relays)
	result := &snapshot{scan: s, inclusions: make([]protocol.Inclusion, relayCount)}
	records := make([]relayRecord, relayCount)
	sum := vector.New(c.round.Shape)
	finalCount, closedCount := 0, 0
	for index := range s.shards {
		query := &s.shards[index]
		response := query.response
		result.hasLostRecords = result.hasLostRecords || !query.known.IsPrefixOf(response.Records)
		query.response = nil
		query.known = protocol.NewRecordPrefix(response.Records)
		isClosed, err := readRecords(response.Records, relayCount, func(relayIndex int, record relayRecord) {
			result.inclusions[relayIndex] = record.inclusion
			records[relayIndex] = record
		})
		if len(response.Sum) > 0 {
			shardSum, shapeErr := vector.FromBytes(c.round.Shape, response.Sum)
			if err = errors.Join(err, shapeErr); err == nil {
				sum.Add(shardSum)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("shard %d of round %s: %w", index, c.round.ID, err)
		}
		if isClosed {
			closedCount++
		}
	}
	if closedCount == len(s.shards) {
		result.sum = sum
	}
	result.enrollments = make([]byte, 0, relayCount*len(codec.Digest{}))
	reports := sha256.New()
	for index, inclusion := range result.inclusions {
		if inclusion == protocol.Included {
			result.enrollments = append(result.enrollments, records[index].enrollment[:]...)
			reports.Write(records[index].vector[:])
		}
		if records[index].isDisputed {
			result.disputed = append(result.disputed, index)
		}
		if (relayRecord{inclusion: inclusion}).isFinal() {
			finalCount++
		}
	}
	result.reports = codec.Digest(reports.Sum(nil))
	result.isFinal = finalCount == relayCount || result.sum.IsAllocated()
	result.shortfall = c.round.CheckInclusions(c.roster.Roster, result.inclusions)
	return result, nil
}
