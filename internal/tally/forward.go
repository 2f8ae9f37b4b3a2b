package tally

import (
	"fmt"
	"slices"
	"strings"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// maxBatchLayerCount keeps a PartsRequest below about 400 KB.
	maxBatchLayerCount = 256
	// batchesInFlight lets a keeper compute while other batches are being read, sent, verified and written.
	batchesInFlight = 8
)

// partQueue holds the stored enrollments whose parts one keeper has yet to answer.
type partQueue struct {
	waiting []*enrollment
	slots   [batchesInFlight]node.Retry
}

func (q *partQueue) isBusy() bool {
	return len(q.waiting) > 0 || slices.ContainsFunc(q.slots[:], func(slot node.Retry) bool { return slot.IsRunning() })
}

func (c *collection) enqueue(e *enrollment) {
	for index := range c.queues {
		c.queues[index].waiting = append(c.queues[index].waiting, e)
	}
}

// resendParts queues the parts that a keeper has lost, unless parts for it are already on their way.
func (c *collection) resendParts(keeperIndex int, missing []codec.Digest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	queue := &c.queues[keeperIndex]
	if queue.isBusy() {
		return
	}
	for _, digest := range missing[:min(len(missing), len(c.relays))] {
		if e := c.byDigest[digest]; e != nil && e.isStored {
			queue.waiting = append(queue.waiting, e)
		}
	}
}

func (t *Tally) forwardParts(c *collection, entry *ledger.Entry, alarm *node.Alarm, timing ledger.Timing) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for keeperIndex, keeper := range c.round.Network.Keepers {
		queue := &c.queues[keeperIndex]
		if !entry.NeedsMasks() || entry.Outline.Aborts.Has(keeperIndex) || !queue.isBusy() {
			continue
		}
		if !t.ledger.GetPeerStatus(keeper.PublicKey).IsReachable {
			c.lastKeeperOutage = alarm.Now
		}
		for index := range queue.slots {
			slot := &queue.slots[index]
			if len(queue.waiting) > 0 && slot.Begin(alarm) {
				length := 0
				for layerCount := 0; length < len(queue.waiting) && layerCount < maxBatchLayerCount; length++ {
					layerCount += 1 + 2*len(queue.waiting[length].lineage.Downtimes)
				}
				batch := queue.waiting[:length:length]
				queue.waiting = queue.waiting[length:]
				t.env.Go(func() { c.sendParts(keeperIndex, batch, slot, timing) })
			}
		}
	}
}

// sendParts reads the enrollments back from the log, so that the tally's memory does not depend on how long a
// keeper is down.
func (c *collection) sendParts(keeperIndex int, batch []*enrollment, slot *node.Retry, timing ledger.Timing) {
	request := &protocol.PartsRequest{Round: c.round.ID, Descriptor: c.round.Digest, Parts: make([]protocol.Enrollment, len(batch))}
	isOpen := c.useFiles(func() {
		var buffer []byte
		for index, e := range batch {
			data, err := c.log.Read(e.position, &buffer)
			c.env.Check(err)
			var record logRecord
			encapsulations, err := codec.DecodeFirst(data, &record)
			c.env.Check(err)
			record.Enrollment.Encapsulations = encapsulations
			request.Parts[index] = record.Enrollment.ExtractPart(keeperIndex)
		}
	})
	if !isOpen {
		return
	}
	node.Request(c.env, c.round.Network.Keepers[keeperIndex], request, timing.RequestTimeout, func(response *protocol.PartsResponse, err error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if err == nil && len(response.Tags) != len(batch) {
			err = fmt.Errorf("keeper answered %d parts with %d tags", len(batch), len(response.Tags))
		}
		slot.End(c.env, err, timing.SyncInterval)
		if err != nil {
			c.queues[keeperIndex].waiting = append(c.queues[keeperIndex].waiting, batch...)
			c.lastKeeperOutage = c.env.Now()
			return
		}
		for index, e := range batch {
			c.addTag(e, keeperIndex, response.Tags[index])
		}
	})
}

func (c *collection) addTag(e *enrollment, keeperIndex int, tag mask.Tag) {
	if e.tagged.Has(keeperIndex) {
		return
	}
	if tag.Refusal != "" {
		e.refusal = protocol.Refuse(protocol.Rejected, "%s: %.200s", c.round.Network.Keepers[keeperIndex].Name, tag.Refusal)
		// A keeper knows the enrollments that a replaced tally has never seen.
		if strings.HasPrefix(tag.Refusal, protocol.ErrOutdatedCheckpoint.Error()) {
			c.markForked(e.relayIndex)
		}
	} else {
		e.tagged.Add(keeperIndex)
		e.residue = e.residue.Add(tag.Residue)
	}
	if c.isConfirmed(e) {
		// The relay need not wait for this record: without it, the tally asks the keepers for the same tags again.
		c.appendLater(unwrittenRecord{data: codec.Encode(logRecord{Digest: e.digest, Residue: &e.residue})})
		c.markEnrolled(e)
	}
	c.answerIfDecided(e)
}
