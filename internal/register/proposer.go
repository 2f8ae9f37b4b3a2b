package register

import (
	"errors"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// minTimeout also bounds the requests that accumulate for an unresponsive replica.
	minTimeout = 2 * time.Second
	maxTimeout = 2 * time.Minute
	// A backoff is the time for which a proposer leaves another's ballot alone. It lasts about backoffPhaseCount phases, and
	// doubles with each failed attempt up to maxBackoff.
	minBackoff        = 5 * time.Millisecond
	maxBackoff        = 500 * time.Millisecond
	backoffPhaseCount = 4
	// minRetryDelay replaces minBackoff after an attempt that too few nodes have granted. It bounds the requests of a node
	// whose peers refuse at once, which has up to 13 registers per open round.
	minRetryDelay = 100 * time.Millisecond
	// maxBackoffCount bounds the backoffs for which one attempt waits, so that two proposers cannot starve a third.
	maxBackoffCount = 2
)

var (
	errPreempted   = errors.New("a replica has promised a higher ballot")
	errJoinBlocked = errors.New("the node is no voter until it has read the other replicas, and too few are reachable")
)

// Change returns the value that is to follow current, and whether it differs from current.
type Change func(current Value) (next Value, isChanged bool)

// proposer runs one attempt at a time: a join, or a commit with the preparation that it may need.
type proposer struct {
	proposerID uint64
	// change and done belong to the update that is running, and are nil if none is.
	change       Change
	done         func(Value, error)
	isAttempting bool

	// version is that of base while this node holds a ballot, and otherwise zero. Its Sequence is 0 after the
	// preparation, when base need not be committed.
	version protocol.RegisterVersion
	base    Value
	// A new ballot's counter is the uptime in milliseconds plus counterOffset, which grows to pass every ballot that this
	// node sees. So the nodes' counters advance together, and a node that has missed ballots is seldom refused.
	counterOffset uint64

	// No attempt begins for backoff after backoffStart.
	backoffStart               time.Time
	backoff                    time.Duration
	backoffCount, failureCount int
	// If the promised ballot is another proposer's, the backoff also ends idleTimeout after its latest commit has arrived.
	lastAccept  time.Time
	idleTimeout time.Duration
	// highestBallot is the highest that this node has seen, and wasProposerReachable the result of isProposerReachable at that
	// time. A proposer that was unreachable already may be running behind a broken link, so its backoff applies in full.
	highestBallot        protocol.RegisterBallot
	wasProposerReachable bool
	// latency is the duration of the latest phase that succeeded.
	latency, timeout time.Duration
}

// Update applies change to the latest value, and calls done once a majority of the nodes have stored the result. It
// calls change again whenever another proposer intervenes; current may then already contain the earlier result. After
// an error the change may or may not take effect. The caller waits for done before the next Update, and may hold locks
// that change and done take.
func (r *Register) Update(change Change, done func(committed Value, err error)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.change = change
	r.done = done
	r.endDeletedUpdate()
	if !r.beginAttempt(node.NewAlarm(r.env.Now(), 0)) {
		r.env.Wake()
	}
}

// Step begins the attempt that is due, if any.
func (r *Register) Step(alarm *node.Alarm) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.beginAttempt(alarm)
	r.sendAnnouncements(alarm)
	r.stepTransfer(alarm)
}

func (r *Register) beginAttempt(alarm *node.Alarm) bool {
	r.updatePeerWait()
	isIdle := r.isVoter && r.change == nil
	if r.isDeleted || r.isAttempting || isIdle || !r.pollBackoff(alarm) {
		return false
	}
	isBlocked := !r.isVoter && !r.canJoin()
	hasBallot := r.isVoter && r.version != protocol.RegisterVersion{} && r.version.Ballot == r.promise
	requestCount := len(r.Slots) - 1
	if r.isVoter {
		// A commit follows the preparation.
		requestCount *= 2
	}
	if isBlocked && r.change == nil || !isBlocked && !hasBallot && !r.pollPacer(alarm, requestCount) {
		return false
	}
	r.isAttempting = true
	r.backoffCount = 0
	r.outgoing = protocol.RegisterVersion{}
	change := r.change
	version := r.version
	base := r.base
	switch {
	case isBlocked:
		r.env.Go(func() { r.failAttempt(errJoinBlocked) })
	case !r.isVoter:
		r.env.Go(r.join)
	case hasBallot:
		r.env.Go(func() { r.commit(change, version, base) })
	default:
		r.env.Go(func() { r.prepare(change) })
	}
	return true
}

// pollBackoff reports whether the backoff has elapsed, or the proposer that it protects has become unreachable, or has
// committed and sends no more.
func (r *Register) pollBackoff(alarm *node.Alarm) bool {
	if r.isVoter && r.wasProposerReachable && !r.isProposerReachable() {
		return true
	}
	if r.isYieldingToTransfer() {
		return r.pollTransferEnd(alarm)
	}
	hasPeerCommitted := r.isVoter && r.promise.Proposer != r.proposerID && r.accepted.Ballot == r.promise
	return alarm.PollElapsed(r.backoffStart, r.backoff) || hasPeerCommitted && alarm.PollElapsed(r.lastAccept, r.idleTimeout)
}

// isProposerReachable reports whether highestBallot belongs to the current run of a reachable peer.
func (r *Register) isProposerReachable() bool {
	for index, slot := range r.Slots {
		if slot != r.env.NodeIndex && r.joins[index].Counter > 0 && r.joins[index].Proposer == r.highestBallot.Proposer {
			_, isReachable := r.FindNode(slot)
			return isReachable
		}
	}
	return false
}

// recordPeerCommit leaves another proposer the time to finish the commit that has arrived, and to send its next one.
// The slots' timeouts differ, so that two waiting nodes do not prepare at once.
func (r *Register) recordPeerCommit() {
	offset := maxBackoff * time.Duration(slices.Index(r.Slots, r.env.NodeIndex)) / time.Duration(len(r.Slots))
	r.lastAccept = r.env.Now()
	r.idleTimeout = max(r.latency, r.GetWriteLatency())*5/4 + maxBackoff + offset
	if r.change != nil {
		r.env.Wake()
	}
}

// backOffAfterPreemption follows a promise to another proposer.
func (r *Register) backOffAfterPreemption(isJoin bool) {
	if !r.isVoter || r.change != nil {
		r.backoffCount++
	}
	if r.backoffCount <= maxBackoffCount {
		r.startBackoff(minBackoff, !isJoin)
	}
}

// startBackoff delays the next attempt, so that another proposer can prepare and commit undisturbed. If
// awaitsCommit is set, a phase counts as at least one write, whatever this node's own phases have taken.
func (r *Register) startBackoff(minimum time.Duration, awaitsCommit bool) {
	latency := r.latency
	if awaitsCommit && r.isVoter {
		latency = max(latency, r.GetWriteLatency())
	}
	// All nodes join all registers of a round at once, so their requests grow with the square of the number of nodes.
	var joinDelay time.Duration
	if !r.isVoter {
		joinDelay = time.Duration(max(len(r.Slots)-3, 0)) * minRetryDelay
	}
	backoff := max(joinDelay, backoffPhaseCount*latency, min(max(backoffPhaseCount*latency, minimum)<<min(r.failureCount, 10), maxBackoff))
	r.backoffStart = r.env.Now()
	r.backoff = backoff + time.Duration(r.env.DrawRandom()%uint64(backoff))
}

// observeBallot makes every later ballot of this node exceed ballot, and updates highestBallot.
func (r *Register) observeBallot(ballot protocol.RegisterBallot) {
	if ballot.Compare(r.highestBallot) > 0 {
		r.highestBallot = ballot
		r.wasProposerReachable = r.isVoter && r.isProposerReachable()
	}
	if uptime := uint64(r.env.GetUptime().Milliseconds()); ballot.Counter >= uptime+r.counterOffset {
		r.counterOffset = ballot.Counter + 1 - uptime
	}
}

// newPromiseRequest returns a request for a new ballot, and the value that its Known names.
func (r *Register) newPromiseRequest() (*protocol.RegisterRequest, Value) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	version := protocol.RegisterVersion{Ballot: protocol.RegisterBallot{Counter: uint64(r.env.GetUptime().Milliseconds()) + r.counterOffset, Proposer: r.proposerID}}
	r.observeBallot(version.Ballot)
	return &protocol.RegisterRequest{Name: r.Name, Version: version, Known: r.accepted, KnownPages: r.value.getEnd(), KnownHead: r.value.getHeadDigest(), Sender: r.Sender}, r.value
}

// prepare stores this node's promise before it asks the peers. A peer that joins then learns of the ballot from this node,
// or has joined here before, so that the request to the peers evicts its predecessor.
func (r *Register) prepare(change Change) {
	request, known := r.newPromiseRequest()
	r.beginTransfer(protocol.RegisterVersion{Ballot: request.Version.Ballot, Sequence: 1}, known)
	r.runPhase(r.selectNodes(true, false), request, Value{}, 1, func(own []*protocol.RegisterResponse) {
		peers, neededCount := r.selectNodes(false, true), node.ComputeMajority(len(r.Slots))-1
		// The nodes of a bare majority join one by one. The refusal of the last would make this wait for the unreachable ones.
		if len(r.Slots) > 3 && peers.reachableCount == neededCount {
			r.omitUnreachablePeers(&peers)
		}
		r.runPhase(peers, request, Value{}, neededCount, func(others []*protocol.RegisterResponse) {
			if _, latest, err := selectLatest(request.Known, known, append(own, others...)); err != nil {
				r.failAttempt(err)
			} else {
				r.commit(change, request.Version, latest)
			}
		})
	})
}

// commit proposes the successor of base. A committed value that does not change keeps its version, and needs no write.
func (r *Register) commit(change Change, version protocol.RegisterVersion, base Value) {
	next, isChanged := change(base)
	if isChanged || version.Sequence == 0 {
		version.Sequence++
	}
	request := &protocol.RegisterRequest{Name: r.Name, Version: version, Value: next.encodeChange(base), Sender: r.Sender}
	r.beginTransfer(version, next)
	r.runPhase(r.selectNodes(true, true), request, next, node.ComputeMajority(len(r.Slots)), func([]*protocol.RegisterResponse) {
		r.mutex.Lock()
		done := r.takeUpdate()
		r.version = version
		r.base = next
		r.isAttempting = false
		r.failureCount = 0
		r.mutex.Unlock()
		done(next, nil)
	})
}

// selectLatest returns the latest of the value known and those in the responses, which are relative to it.
func selectLatest(version protocol.RegisterVersion, known Value, responses []*protocol.RegisterResponse) (protocol.RegisterVersion, Value, error) {
	var delta *protocol.RegisterDelta
	for _, response := range responses {
		if response != nil && response.Accepted.Compare(version) > 0 {
			version = response.Accepted
			delta = response.Value
			if delta == nil {
				return version, Value{}, errors.New("a replica has announced a later version without its value")
			}
		}
	}
	if delta == nil {
		return version, known, nil
	}
	latest, hasBase := known.applyDelta(delta)
	if !hasBase {
		return version, Value{}, errors.New("a replica has sent a value with an unknown base")
	}
	return version, latest, nil
}

// failAttempt gives up the ballot. The update continues after a preemption, and otherwise ends with err.
func (r *Register) failAttempt(err error) {
	done := func(Value, error) {}
	minimum := minBackoff
	r.mutex.Lock()
	if !errors.Is(err, errPreempted) {
		done = r.takeUpdate()
		minimum = minRetryDelay
	}
	r.startBackoff(minimum, errors.Is(err, errPreempted))
	r.version = protocol.RegisterVersion{}
	r.base = Value{}
	r.isAttempting = false
	r.failureCount++
	r.endDeletedUpdate()
	r.mutex.Unlock()
	done(Value{}, err)
	r.env.Wake()
}

// takeUpdate ends the running update, and returns its callback for the caller to run without the mutex.
func (r *Register) takeUpdate() func(Value, error) {
	done := r.done
	r.change = nil
	r.done = nil
	if done == nil {
		return func(Value, error) {}
	}
	return done
}
