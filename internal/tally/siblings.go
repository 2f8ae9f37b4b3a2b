package tally

import (
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/register"
)

// A node leaves a task to each earlier coordinator that answers for two sync intervals, within these limits.
const (
	minTakeoverDelay = 2 * time.Second
	maxTakeoverDelay = 30 * time.Second
)

// A value has several packets, so its write passes the queues of a link about writeQueueCount times, and a step of a task takeoverQueueCount times.
const writeQueueCount, takeoverQueueCount = 2, 40

// listCoordinatorSlots returns the slots that store a round's drafts and its proposal, in order of precedence.
func listCoordinatorSlots(nodeCount int) []int { return listSlots(protocol.CountReplicas(nodeCount)) }

func listSlots(nodeCount int) []int {
	slots := make([]int, nodeCount)
	for slot := range slots {
		slots[slot] = slot
	}
	return slots
}

// listSiblings returns the status of the tally's other nodes, in the order of slots.
func (t *Tally) listSiblings() []ledger.PeerStatus { return t.ledger.ListNodes(t.key) }

// findSibling returns the zero value if the slot is this node's, or has no address.
func findSibling(siblings []ledger.PeerStatus, slot int) ledger.PeerStatus {
	if index := slices.IndexFunc(siblings, func(sibling ledger.PeerStatus) bool { return sibling.Slot == slot }); index >= 0 {
		return siblings[index]
	}
	return ledger.PeerStatus{}
}

// lacksMajorityOf reports whether the latest polls of so many of slots have failed that the rest are no majority.
func (t *Tally) lacksMajorityOf(slots []int) bool {
	return t.lacksMajorityAmong(t.listSiblings(), slots)
}

func (t *Tally) lacksMajorityAmong(siblings []ledger.PeerStatus, slots []int) bool {
	answeringCount := 0
	for index := range siblings {
		if siblings[index].LastError == nil && slices.Contains(slots, siblings[index].Slot) {
			answeringCount++
		}
	}
	if slices.Contains(slots, t.env.NodeIndex) {
		answeringCount++
	}
	return answeringCount < node.ComputeMajority(len(slots))
}

// lacksEveryQuorum reports whether this node reaches neither a majority of the tally's usable nodes nor the keepers of generation.
func (t *Tally) lacksEveryQuorum(generation *network.Generation) bool {
	if !t.lacksMajorityOf(listSlots(t.countUsableNodes())) {
		return false
	}
	// A round from before a growth needs none of the added nodes, and may need none of the keepers' either.
	if slices.ContainsFunc(*t.collections.Load(), func(c *collection) bool { return !t.lacksMajorityOf(listSlots(c.round.TallyNodeCount)) }) {
		_, isConnected := t.findConnectedSince(generation)
		return !isConnected
	}
	return !t.reachesWorkingKeepers(generation)
}

// reachesWorkingKeepers reports whether a majority of the keepers answer from a node that is not cut off from its siblings.
// One that is may be on this node's side of a partition, and then knows as little of the other side.
func (t *Tally) reachesWorkingKeepers(generation *network.Generation) bool {
	workingCount := 0
	for _, keeper := range generation.Keepers {
		if t.ledger.GetPeerStatus(keeper.PublicKey).IsWorking {
			workingCount++
		}
	}
	return workingCount >= generation.GetMajority()
}

// estimateWriteLatency returns the duration of a write at a sibling, to which a full link adds as a slow disk does. It takes no lock.
func (t *Tally) estimateWriteLatency() time.Duration {
	return t.outages.store.GetLatency() + writeQueueCount*t.ledger.GetQueueDelay()
}

func (t *Tally) openRegister(name string, slots []int, allowsPartialJoin func(hasJoined bool) bool) *register.Register {
	findNode := func(slot int) (network.Collector, bool) {
		sibling := findSibling(t.listSiblings(), slot)
		return sibling.Collector, sibling.IsReachable
	}
	return register.Open(t.env, register.Options{
		Name: name, Slots: slots, FindNode: findNode, AllowsPartialJoin: allowsPartialJoin, Sender: t.ledger.GetRun(), Pacer: &t.pacer,
		GetWriteLatency: t.estimateWriteLatency,
	})
}

// announceJoins calls Register.AnnounceJoins for each sibling that has returned, or whose slot has a new holder.
func (t *Tally) announceJoins() {
	for _, sibling := range t.listSiblings() {
		if sibling.ReachableSince.Equal(t.announcedReturns[sibling.Slot]) {
			continue
		}
		t.announcedReturns[sibling.Slot] = sibling.ReachableSince
		if drafts := t.drafts.Load(); drafts != nil {
			drafts.AnnounceJoins(sibling.Slot)
		}
		for _, c := range *t.collections.Load() {
			for _, replica := range c.registers {
				replica.AnnounceJoins(sibling.Slot)
			}
		}
	}
}

// requestNode is node.Request for the tally's node in the given slot, which may be this one.
func requestNode[Response any](t *Tally, slot int, request protocol.Message, timeout time.Duration, done func(*Response, error)) {
	node.Request(slotRuntime{t.env, t, slot}, findSibling(t.listSiblings(), slot).Collector, request, timeout, done)
}

// slotRuntime delivers a request to this node without the network.
type slotRuntime struct {
	node.Runtime
	tally *Tally
	slot  int
}

// Call implements node.Runtime.
func (s slotRuntime) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	switch {
	case s.slot == s.tally.env.NodeIndex:
		s.Go(func() {
			// A handler may respond while it holds locks.
			s.tally.handleSibling(request, func(answer protocol.Message) { s.Go(func() { done(answer, nil) }) })
		})
	case peer.Address == "":
		s.Go(func() { done(nil, fmt.Errorf("slot %d of the tally has no address", s.slot)) })
	default:
		s.Runtime.Call(peer, request, timeout, done)
	}
}

// handleSibling reports whether request is of a kind that the tally's nodes send each other, and if so handles it.
func (t *Tally) handleSibling(request protocol.Message, respond func(protocol.Message)) bool {
	withCollection := func(id protocol.RoundID, descriptor codec.Digest, handle func(*collection)) {
		if c := t.findCollection(id); c != nil && c.round.Digest == descriptor {
			handle(c)
		} else {
			respond(protocol.Refuse(protocol.Unavailable, "node %d is not collecting for descriptor %s", t.env.NodeIndex, descriptor))
		}
	}
	withAdmission := func(sender protocol.NodeRun, handle func()) {
		t.ledger.VerifySibling(sender, func(refusal *protocol.Refusal) {
			if refusal != nil {
				respond(refusal)
			} else {
				handle()
			}
		})
	}
	switch request := request.(type) {
	case *protocol.RegisterRequest:
		withAdmission(request.Sender, func() {
			if replica := t.findRegister(request.Name); replica != nil {
				replica.Handle(request, respond)
			} else {
				respond(protocol.Refuse(protocol.Unavailable, "node %d has not opened register %.80s", t.env.NodeIndex, request.Name))
			}
		})
	case *protocol.ShardRequest:
		withAdmission(request.Sender, func() {
			withCollection(request.Round, request.Descriptor, func(c *collection) {
				if request.Shard < 0 || request.Shard >= len(c.shards) || c.shards[request.Shard] == nil {
					respond(protocol.Refuse(protocol.Rejected, "node %d does not store shard %d", t.env.NodeIndex, request.Shard))
				} else {
					c.shards[request.Shard].read(request, respond)
				}
			})
		})
	case *protocol.ProgressRequest:
		withCollection(request.Round, request.Descriptor, func(c *collection) { respond(t.answerProgress(c, request)) })
	case *protocol.ConsentRequest:
		withCollection(request.Round, request.Descriptor, func(c *collection) { respond(t.answerConsent(c, request)) })
	case *protocol.ResendRequest:
		withCollection(request.Round, request.Descriptor, func(c *collection) { respond(c.resendParts(request)) })
	default:
		return false
	}
	return true
}

// findRegister takes no lock that a Step holds, so that no replica's answer waits for one.
func (t *Tally) findRegister(name string) *register.Register {
	hasName := func(replica *register.Register) bool { return replica != nil && replica.Name == name }
	if drafts := t.drafts.Load(); hasName(drafts) {
		return drafts
	}
	for _, c := range *t.collections.Load() {
		if index := slices.IndexFunc(c.registers, hasName); index >= 0 {
			return c.registers[index]
		}
	}
	return nil
}

// standby decides when this node does a coordinator's task. There is no election: the registers and the keepers make
// several coordinators harmless, so a node need only avoid repeating the work of one that is making progress.
type standby struct {
	// dueSince is when the task became due, and zero while it is not.
	dueSince time.Time
	// completedCount is the greatest number of the task's steps that have been seen completed, and lastProgress when it grew.
	completedCount int
	lastProgress   time.Time
	// transferTime is when a value of one of the task's registers was last in transfer.
	transferTime time.Time
}

func (s *standby) recordProgress(completedCount int, now time.Time) {
	if completedCount > s.completedCount {
		s.completedCount = completedCount
		s.lastProgress = now
	}
}

// isEarlierSlot reports whether the node in slot takes a task before this one.
func (t *Tally) isEarlierSlot(slot int) bool { return slot < t.env.NodeIndex }

// pollTakeover reports whether every node that precedes accepts is unreachable or cut off, or has had its time since the task became due.
// writeTimes extends that time by slot, and also counts from lastProgress. It may be nil.
func (s *standby) pollTakeover(t *Tally, isDue bool, precedes func(slot int) bool, writeTimes map[int]time.Duration, alarm *node.Alarm, timing ledger.Timing) bool {
	if !isDue {
		s.dueSince = time.Time{}
	} else if s.dueSince.IsZero() {
		s.dueSince = alarm.Now
	}
	if t.env.NodeIndex >= max(protocol.CountReplicas(t.countUsableNodes()), network.ReplicaCount) {
		return false
	}
	var delay, progressTimeout time.Duration
	idleSince := findLatest(s.dueSince, s.transferTime)
	for _, sibling := range t.listSiblings() {
		isWorking := sibling.IsReachable && !sibling.ReachesNoSibling
		isUnpolled := sibling.LastContact.IsZero() && sibling.LastError == nil
		// A sibling that this run has not polled yet may well be running.
		if precedes(sibling.Slot) && (isWorking || isUnpolled) {
			delay += min(max(2*timing.SyncInterval, minTakeoverDelay)+writeTimes[sibling.Slot]+takeoverQueueCount*min(sibling.QueueDelay, timing.QueueDelay), maxTakeoverDelay)
			idleSince = findLatest(idleSince, sibling.LinkBusyAt)
			progressTimeout += min(writeTimes[sibling.Slot], maxTakeoverDelay)
		}
	}
	if delay == 0 {
		return true
	}
	return isDue && alarm.PollElapsed(idleSince, delay) && alarm.PollElapsed(s.lastProgress, progressTimeout)
}
