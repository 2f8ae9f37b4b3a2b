package tally

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/register"
)

// enrollmentDirectory is the directory of the store that holds one log per collection.
const enrollmentDirectory = "enrollments"

// collection is this node's part in one descriptor: the enrollments that it has received, and its replicas of the
// round's registers. A node outside the round's slots has neither, and only follows the progress.
type collection struct {
	retained retainedReports

	env         *node.Environment
	round       *protocol.Round
	roster      *node.Roster
	name        string
	incarnation uint64
	buffers     *operationBuffers
	// openedAt is an uptime.
	openedAt time.Duration
	// requiredRate is the result of computeRequiredRate.
	requiredRate float64
	// burstDelay is the announced protocol.Admission.BurstDelay.
	burstDelay atomic.Int64
	// lastDeniedGrant is the uptime at which an enrollment last got no grant, or 0.
	lastDeniedGrant atomic.Int64

	// shards is indexed by shard, and nil where this node holds no replica. So is proposal.
	shards   []*shard
	proposal *register.Register
	// registers lists all replicas.
	registers []*register.Register
	// recordCount counts the shard records that this node has learned of.
	// newsCount counts the changes after which relays need a new status.
	recordCount, newsCount atomic.Uint64
	// sealCount counts the relays with hasReportResidue.
	sealCount atomic.Uint64
	// substituteSlots has one bit per node that reaches every keeper while this one does not.
	substituteSlots atomic.Uint32
	sequences       sequenceTable
	// acceptsAnySet is set while this node takes records that contradict the round's pending set.
	acceptsAnySet atomic.Bool
	// expectsReports is set while a relay waits for the grant of its report, or is using one.
	expectsReports atomic.Bool
	// advancedAt is when a Step found that recordCount plus sealCount had become advancedCount, or maxPartialCount had grown. The tally's mutex guards all three.
	advancedAt      time.Time
	advancedCount   uint64
	maxPartialCount int

	// fileMutex is held for reading while the log is in use, and for writing to close it. It is taken
	// before mutex. log is nil once it is closed.
	fileMutex sync.RWMutex
	log       node.Log
	// appendMutex keeps the log in the order of enrollments. It is taken between fileMutex and mutex.
	appendMutex sync.Mutex

	mutex sync.Mutex
	// discarded is the answer to every enrollment once the log is closed.
	discarded *protocol.Refusal
	// enrollments is in the order of the log.
	enrollments []*enrollment
	byDigest    map[codec.Digest]*enrollment
	relays      []relayState
	residues    residueTable
	unwritten   []unwrittenRecord
	queues      []partQueue
	// deferredConflicts holds, by relay index, the notices that no commit is known to have taken.
	deferredConflicts map[int]*node.Retry
	// cachedSize is the number of bytes of encapsulations that the enrollments hold in memory.
	cachedSize int
	// lastKeeperOutage is the latest time at which an enrollment was waiting for a keeper that did not answer.
	lastKeeperOutage time.Time
	// lastEnrollRequest is when a relay last sent an enrollment that had to wait.
	lastEnrollRequest time.Time
	// lastDelay is the latest time at which a node is known to have kept a relay waiting.
	lastDelay time.Time
}

type relayState struct {
	enrollmentCount uint8
	// isEnrolled is set once every keeper holds one of the relay's enrollments at this node, and hasResidue at any node.
	isEnrolled, hasResidue bool
	// hasReportResidue is hasResidue for an enrollment that a report names.
	hasReportResidue bool
	// isEnrolling is set from the arrival of an enrollment, unless a keeper refuses it.
	isEnrolling bool
	// isPartMissing is set while a keeper needs a part of an enrollment that this node lacks.
	isPartMissing bool
	// hasConflictNotice is set once this node has had one, whatever the shard has made of it.
	hasConflictNotice bool
	// isDisputedAtSibling is set once another node has shown a disputed record of the relay.
	isDisputedAtSibling bool
	// chain is the longest that a majority of the keepers are known to have held.
	chain protocol.EnrollmentChain
}

func formatCollectionName(round *protocol.Round) string {
	return round.ID.String() + "-" + round.Digest.String()[:16]
}

func (t *Tally) openCollection(round *protocol.Round, roster *node.Roster) *collection {
	c := &collection{
		env: t.env, round: round, roster: roster, name: formatCollectionName(round), incarnation: t.incarnation,
		buffers:  &t.buffers,
		openedAt: t.env.GetUptime(),
		shards:   make([]*shard, round.ShardCount),
		byDigest: map[codec.Digest]*enrollment{},
		relays:   make([]relayState, len(roster.Relays)),
		queues:   make([]partQueue, len(round.RoundKeys)),

		residues:          residueTable{byEnrollment: map[codec.Digest]protocol.EnrollmentResidue{}},
		deferredConflicts: map[int]*node.Retry{},
	}
	c.requiredRate = computeRequiredRate(round, roster.Relays)
	var err error
	c.log, err = t.env.Store.OpenLog(enrollmentDirectory+"/"+c.name, c.replayRecord)
	t.env.ExitOnError(err)
	for _, e := range c.enrollments {
		if e.tagged == 0 {
			c.enqueue(e)
		}
	}
	c.loadSequences()
	openReplica := func(suffix string, slots []int) *register.Register {
		if !slices.Contains(slots, t.env.NodeIndex) {
			return nil
		}
		c.registers = append(c.registers, t.openRegister(c.name+"-"+suffix, slots, func(hasJoined bool) bool { return t.allowsPartialJoin(round, hasJoined) }))
		return c.registers[len(c.registers)-1]
	}
	c.proposal = openReplica("proposal", listCoordinatorSlots(round.TallyNodeCount))
	for index := range c.shards {
		if replica := openReplica(fmt.Sprintf("shard-%d", index), round.ListShardNodes(index)); replica != nil {
			c.shards[index] = newShard(c, replica)
		}
	}
	return c
}

// findShard returns the shard of a listed relay, or nil if this node holds no replica of it.
func (c *collection) findShard(relayIndex int) *shard {
	return c.shards[c.round.FindShard(c.roster.Relays[relayIndex].PublicKey)]
}

func (t *Tally) stepRegisters(c *collection, alarm *node.Alarm) {
	alarm.ScheduleStep(getPartialJoinTime(c.round))
	if c.proposal != nil {
		c.proposal.Step(alarm)
	}
	siblings := t.listSiblings()
	for _, s := range c.shards {
		if s != nil {
			s.step(alarm, t.lacksMajorityAmong(siblings, s.register.Slots))
		}
	}
}

// getTransferTime returns when a value of one of the registers was last known to be in transfer.
func (c *collection) getTransferTime() (latest time.Time) {
	for _, replica := range c.registers {
		latest = findLatest(latest, replica.GetTransferTime())
	}
	return latest
}

// useFiles calls use unless the log is closed, and keeps it from being closed meanwhile.
func (c *collection) useFiles(use func()) bool {
	c.fileMutex.RLock()
	defer c.fileMutex.RUnlock()
	if c.log == nil {
		return false
	}
	use()
	return true
}

// discard closes the registers, deletes the log, which relays can supply again, and tells the relays that are waiting to ask again.
func (c *collection) discard() {
	for _, replica := range c.registers {
		replica.Close()
	}
	for _, s := range c.shards {
		if s != nil {
			s.discard()
		}
	}
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	c.env.ExitOnError(c.log.Close())
	c.log = nil
	c.env.DeleteOrExit(enrollmentDirectory + "/" + c.name)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.discarded = protocol.Refuse(protocol.Unavailable, "the tally has stopped collecting for descriptor %s", c.round.Digest)
	for _, e := range c.enrollments {
		e.answer(c.discarded)
	}
}
