package tally

import (
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/register"
	"github.com/kalvane/kalcount/internal/vector"
)

// shard is this node's access to one shard's register, whose head is the masked sum and whose log holds the records.
//
// Single reports stay in memory until a group commit has added them to the sum, because another node may include any of
// them first. A register on one node has no other proposer, so there they are added to waitingSum on arrival.
type shard struct {
	c        *collection
	register *register.Register

	mutex sync.Mutex
	// committed is the latest value that this node knows to be committed. records and isClosed are its log's content.
	committed register.Value
	records   map[int]relayRecord
	isClosed  bool
	// isLoaded is set once this run has committed, or has found nothing to learn.
	isLoaded bool
	// lastOpenValue is the latest value in which isReplicaClosed has found no closingRecord.
	lastOpenValue register.Value

	// waiting holds the operations that no commit has taken, and group those of the commit that is running.
	waiting, group []*operation
	// waitingSize is the memory of waiting in bytes, and hasWaitingRead is set if one of them is the coordinator's.
	waitingSize    int
	hasWaitingRead bool
	// claimed holds the relays for which one of those operations has a final record.
	claimed      map[int]bool
	waitingSum   vector.Vector
	isCommitting bool
	lastCommit   time.Time
	// isDiscarded is set once no Step follows, so that no operation waits for one.
	isDiscarded bool
	// isRetrying is set while the running commit follows a failed one. failingSince is the uptime of the first of those failures.
	isRetrying   bool
	failingSince time.Duration
	// commitError is that of the latest commit that has answered its operations, at the uptime answeredAt.
	commitError error
	answeredAt  time.Duration
	// connectedAt is the uptime of the latest step in which the node was not cut off. lacksMajority is set once that is long ago.
	connectedAt   time.Duration
	lacksMajority bool
}

// operation is a request to change or read a shard.
type operation struct {
	// record is merged into that of relayIndex unless the shard is closed.
	relayIndex int
	record     relayRecord
	// report is the relay's vector if record includes it, unless that has gone into waitingSum.
	report vector.Vector
	// closes applies if the shard still has the records of known.
	closes bool
	known  protocol.RecordPrefix
	// done runs under the shard's mutex. Without an error, the shard's fields show the operation's outcome.
	done    func(error)
	release func()
	// submittedAt is an uptime.
	submittedAt time.Duration
}

func (o *operation) isRead() bool { return o.record == relayRecord{} }

func newShard(c *collection, replica *register.Register) *shard {
	s := &shard{c: c, register: replica, records: map[int]relayRecord{}, claimed: map[int]bool{}}
	if len(replica.Slots) == 1 {
		s.adoptCommitted(replica.GetValue())
	}
	return s
}

// getRecord returns a relay's committed record, and whether the shard is known to be closed.
func (s *shard) getRecord(relayIndex int) (_ relayRecord, isClosed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.records[relayIndex], s.isClosed
}

func (s *shard) hasLoadedRecords() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isLoaded
}

// isReplicaClosed reports whether this node has accepted the closing, which need not be committed.
func (s *shard) isReplicaClosed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	value := s.register.GetValue()
	log, isExtension := value.ReadLogAfter(s.lastOpenValue)
	if !isExtension {
		log = value.ReadLog()
	}
	isClosed, err := readRecords(log, len(s.c.roster.Relays), func(int, relayRecord) {})
	s.c.env.ExitOnError(err)
	if !isClosed {
		s.lastOpenValue = value
	}
	return isClosed
}

// submit reports whether there is memory for o. It does not retain the memory of o.report.
func (s *shard) submit(o *operation) bool {
	var summand vector.Vector
	if known, _ := s.getRecord(o.relayIndex); len(s.register.Slots) == 1 && !known.isDisputed {
		summand, o.report = o.report, summand
	}
	if !o.isRead() {
		o.report, o.release = s.c.buffers.reserve(o.report)
		if o.release == nil {
			return false
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if summand.IsAllocated() && !s.claimed[o.relayIndex] && !s.records[o.relayIndex].isFinal() {
		if !s.waitingSum.IsAllocated() {
			s.waitingSum = vector.New(s.c.round.Shape)
		}
		s.waitingSum.Add(summand)
	}
	if o.record.isFinal() {
		s.claimed[o.relayIndex] = true
	}
	s.addWaiting(o)
	if !s.beginCommit(node.NewAlarm(s.c.env.Now(), 0)) && !s.isCommitting && len(s.waiting) == 1 {
		s.c.env.Wake()
	}
	return true
}

func (s *shard) addWaiting(o *operation) {
	o.submittedAt = s.c.env.GetUptime()
	s.waiting = append(s.waiting, o)
	s.waitingSize += computeOperationSize(o.report)
	s.hasWaitingRead = s.hasWaitingRead || o.isRead()
}

// step begins the commit that is due. lacksMajority is set while too few of the shard's nodes answer polls for a majority.
func (s *shard) step(alarm *node.Alarm, lacksMajority bool) {
	s.register.Step(alarm)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateMajorityLoss(lacksMajority)
	if !s.isLoaded && !s.isCommitting && s.register.IsVoter() {
		// Only a commit tells which part of a replica's value relays may be told of.
		s.isLoaded = s.register.GetValue().IsEmpty()
		if !s.isLoaded {
			s.addWaiting(&operation{done: func(error) {}})
		}
	}
	s.beginCommit(alarm)
}

// discard fails the waiting operations and all later ones, which releases their memory. The register is closed already.
func (s *shard) discard() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isDiscarded = true
	s.beginCommit(node.NewAlarm(s.c.env.Now(), 0))
}

func (s *shard) beginCommit(alarm *node.Alarm) bool {
	if s.isCommitting || len(s.waiting) == 0 || !s.pollCommitTime(alarm) {
		return false
	}
	s.isCommitting = true
	s.lastCommit = alarm.Now
	s.register.Update(s.applyGroup, s.finishCommit)
	return true
}

func (s *shard) moveWaitingToGroup() {
	s.group = append(s.group, s.waiting...)
	s.waiting = nil
	s.waitingSize = 0
	s.hasWaitingRead = false
}

// applyGroup is the register.Change that adds all operations so far to current, which may hold some of them already.
func (s *shard) applyGroup(current register.Value) (register.Value, bool) {
	s.mutex.Lock()
	s.moveWaitingToGroup()
	added, isClosed := s.readAddedRecords(current)
	var log []byte
	var reports, revokedReports []vector.Vector
	sum := s.waitingSum
	closes := false
	s.waitingSum = vector.Vector{}
	for _, o := range s.group {
		known, isAdded := added[o.relayIndex]
		if !isAdded {
			known = s.records[o.relayIndex]
		}
		closes = closes || o.closes && o.known.IsPrefixOf(current.ReadLog())
		merged := known.merge(o.record)
		if isClosed || merged == known || known.isDisputed && !o.report.IsAllocated() {
			continue
		}
		added[o.relayIndex] = merged
		log = appendRecord(log, o.relayIndex, merged)
		if known.isDisputed {
			revokedReports = append(revokedReports, o.report)
		} else if o.report.IsAllocated() {
			reports = append(reports, o.report)
		}
	}
	s.mutex.Unlock()
	if closes && !isClosed {
		log = append(log, closingRecord)
	}
	next := current.Append(log)
	if !isClosed && (sum.IsAllocated() || len(reports)+len(revokedReports) > 0) {
		if !sum.IsAllocated() {
			sum = vector.New(s.c.round.Shape)
		}
		if len(current.Head) > 0 {
			previous, err := vector.FromBytes(s.c.round.Shape, current.Head)
			s.c.env.ExitOnError(err)
			reports = append(reports, previous)
		}
		for _, report := range reports {
			sum.Add(report)
		}
		for _, report := range revokedReports {
			sum.Subtract(report)
		}
		next.Head = sum.Bytes()
	}
	return next, len(log) > 0
}

// readAddedRecords returns the records of value that committed lacks. If the register has lost committed records, it
// forgets them all, and has the relays told.
func (s *shard) readAddedRecords(value register.Value) (_ map[int]relayRecord, isClosed bool) {
	log, isExtension := value.ReadLogAfter(s.committed)
	if !isExtension {
		s.c.env.Logger.Error("a shard has lost confirmed reports, which relays will send again", "register", s.register.Name)
		s.committed = register.Value{}
		s.records = map[int]relayRecord{}
		s.isClosed = false
		log = value.ReadLog()
		s.c.newsCount.Add(1)
	}
	added := map[int]relayRecord{}
	isClosed, err := readRecords(log, len(s.c.roster.Relays), func(relayIndex int, record relayRecord) { added[relayIndex] = record })
	s.c.env.ExitOnError(err)
	return added, isClosed || s.isClosed
}

func (s *shard) adoptCommitted(value register.Value) {
	added, isClosed := s.readAddedRecords(value)
	for relayIndex, record := range added {
		s.records[relayIndex] = record
		if record.isDisputed {
			s.c.newsCount.Add(1)
		}
	}
	s.committed = value
	s.isClosed = isClosed
	s.isLoaded = true
	s.c.recordCount.Add(uint64(len(added)))
}

// finishCommit applies an error to the waiting operations too, so that their senders turn to another node at once.
func (s *shard) finishCommit(committed register.Value, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.adoptCommitted(committed)
	} else {
		s.moveWaitingToGroup()
		s.waitingSum = vector.Vector{}
	}
	if !s.isRetrying {
		s.failingSince = s.c.env.GetUptime()
	}
	keepsReports := s.isRetryable(err)
	if !keepsReports {
		s.commitError = err
		s.answeredAt = s.c.env.GetUptime()
	}
	var retried []*operation
	for _, o := range s.group {
		if keepsReports && o.report.IsAllocated() {
			retried = append(retried, o)
			continue
		}
		o.done(err)
		if o.record.isFinal() {
			delete(s.claimed, o.relayIndex)
		}
		if o.release != nil {
			o.release()
		}
	}
	s.group = retried
	s.isRetrying = len(retried) > 0
	s.isCommitting = s.isRetrying
	if s.isRetrying {
		s.register.Update(s.applyGroup, s.finishCommit)
	}
	s.beginCommit(node.NewAlarm(s.c.env.Now(), 0))
	s.c.env.Wake()
}

// read answers a ShardRequest.
func (s *shard) read(request *protocol.ShardRequest, respond func(protocol.Message)) {
	s.submit(&operation{closes: request.Closes, known: request.Known, done: func(err error) {
		if err != nil {
			respond(refuseAfterCommitError(err))
			return
		}
		response := &protocol.ShardResponse{Records: s.committed.ReadLog()}
		if s.isClosed {
			response.Sum = s.committed.Head
		}
		respond(response)
	}})
}

func refuseAfterCommitError(err error) *protocol.Refusal {
	return protocol.Refuse(protocol.Unavailable, "this node cannot commit to the shard: %v", err)
}
