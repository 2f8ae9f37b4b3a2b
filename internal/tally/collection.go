package tally

import (
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// Directories of the store. Each holds one file per collection.
const (
	enrollmentDirectory = "enrollments"
	sumDirectory        = "sums"
)

// collection holds the enrollments and the running sum of reports for one descriptor.
type collection struct {
	env          *node.Environment
	round        *protocol.Round
	roster       *node.Roster
	name         string
	confirmation *protocol.Confirmation

	// fileMutex is held for reading while the files are in use, and for writing to delete them. It is taken
	// before mutex. log is nil once they are deleted.
	fileMutex sync.RWMutex
	log       node.Log
	// appendMutex keeps the log in the order of enrollments. It is taken between fileMutex and mutex.
	appendMutex sync.Mutex

	mutex sync.Mutex
	// discarded is the answer to every request once the files are deleted.
	discarded *protocol.Refusal
	// enrollments is in the order of the log, which the sum file refers to.
	enrollments   []*enrollment
	byDigest      map[codec.Digest]*enrollment
	relays        []relayState
	enrolledCount int
	unwritten     []unwrittenRecord
	queues        []partQueue
	// cachedSize is the number of bytes of encapsulations that the enrollments hold in memory.
	cachedSize int

	sum           vector.Vector
	includedCount int
	// sets is the next sum file without its Sum. It is updated per report, so that a commit need not visit every relay.
	sets sumRecord
	// committedCount is the number of included reports that the sum file holds.
	committedCount int
	isCommitting   bool
	commitWaiters  []func(protocol.Message)
	// isProposed is set once the set is fixed by this tally's own proposal.
	isProposed bool
	// joinedEnrollments is the latest result of joinEnrollments.
	joinedEnrollments []byte

	// lastKeeperOutage is the latest time at which an enrollment was waiting for a keeper that did not answer.
	lastKeeperOutage time.Time
	// extendedDeadline is set when too few relays have reported, and checkedCount is their number then.
	extendedDeadline time.Time
	checkedCount     int
	shortfall        error
}

type relayState struct {
	enrollments []*enrollment
	// included is the enrollment of the report in the sum, and includedAt its rank among the included, from 1.
	included         *enrollment
	includedAt       int
	isEnrolled       bool
	hasInvalidReport bool
	// isForked is set once two of the relay's enrollments contradict each other. The tally cannot tell which run
	// has the relay's traffic, so it takes no further report from either.
	isForked bool
}

type enrollment struct {
	digest     codec.Digest
	relayIndex int
	// logIndex is the index in collection.enrollments.
	logIndex int
	lineage  protocol.Lineage
	// firstLayer identifies the vector, which keeps its first layer through every checkpoint.
	firstLayer codec.Digest
	// isLate is the result of isLateRestart when the enrollment arrived.
	isLate bool
	// position is valid once isStored is set.
	position int64
	isStored bool
	// cached is the content of the log record, or nil. It is released once unsent, the keepers whose part has not
	// been taken from it, is empty.
	cached *protocol.Enrollment
	unsent protocol.KeeperSet
	// residue is the sum of the tags of the keepers in tagged.
	tagged  protocol.KeeperSet
	residue vector.Residue
	refusal *protocol.Refusal
	// respond answers the relay's latest request, and is nil if none is waiting.
	respond   func(protocol.Message)
	storeOnly bool
}

func openCollection(env *node.Environment, round *protocol.Round, roster *node.Roster, incarnation uint64) *collection {
	c := &collection{
		env: env, round: round, roster: roster,
		name:         round.ID.String() + "-" + round.Digest.String()[:16],
		confirmation: &protocol.Confirmation{Incarnation: incarnation},
		byDigest:     map[codec.Digest]*enrollment{},
		relays:       make([]relayState, len(roster.Relays)),
		queues:       make([]partQueue, len(round.RoundKeys)),
		sum:          vector.New(round.Shape),
		sets:         sumRecord{Invalid: make([]byte, len(roster.Relays)/8+1)},
	}
	var err error
	c.log, err = env.Store.OpenLog(enrollmentDirectory+"/"+c.name, c.replayRecord)
	env.Check(err)
	for _, e := range c.enrollments {
		if e.tagged == 0 {
			c.enqueue(e)
		}
	}
	var stored sumRecord
	if env.Load(sumDirectory+"/"+c.name, &stored) && !c.restoreSum(&stored) {
		// Relays see that the tally has forgotten their reports, and send them again.
		env.Logger.Error("discarding a sum that does not match the enrollment log", "round", round.ID)
		env.Delete(sumDirectory + "/" + c.name)
	}
	return c
}

func (c *collection) addEnrollment(digest codec.Digest, relayIndex int, header *protocol.EnrollmentHeader) *enrollment {
	e := &enrollment{digest: digest, relayIndex: relayIndex, logIndex: len(c.enrollments), lineage: header.Lineage, firstLayer: header.Layers[0][0]}
	if e.logIndex%8 == 0 {
		c.sets.Included = append(c.sets.Included, 0)
	}
	c.enrollments, c.byDigest[digest] = append(c.enrollments, e), e
	c.relays[relayIndex].enrollments = append(c.relays[relayIndex].enrollments, e)
	return e
}

func (c *collection) markEnrolled(e *enrollment) {
	if relay := &c.relays[e.relayIndex]; !relay.isEnrolled {
		relay.isEnrolled = true
		c.enrolledCount++
	}
}

// useFiles calls use unless the files are deleted, and keeps them from being deleted meanwhile.
func (c *collection) useFiles(use func()) bool {
	c.fileMutex.RLock()
	defer c.fileMutex.RUnlock()
	if c.log == nil {
		return false
	}
	use()
	return true
}

// discard deletes the files, and tells the relays that are waiting to ask again.
func (c *collection) discard() {
	c.fileMutex.Lock()
	defer c.fileMutex.Unlock()
	c.env.Check(c.log.Close())
	c.log = nil
	c.env.Delete(sumDirectory + "/" + c.name)
	c.env.Delete(enrollmentDirectory + "/" + c.name)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.discarded = protocol.Refuse(protocol.Unavailable, "the tally has stopped collecting for descriptor %s", c.round.Digest)
	for _, e := range c.enrollments {
		e.answer(c.discarded)
	}
	for _, respond := range c.commitWaiters {
		respond(c.discarded)
	}
	c.commitWaiters = nil
}
