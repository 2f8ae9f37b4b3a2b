package register

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// partialJoinDelay is how long a node that may join partially waits for the unresponsive peers. It exceeds minTimeout, so
// that one lost message does not end the wait.
const partialJoinDelay = minTimeout * 5 / 4

// join makes this node a voter. The new ballot keeps every request that this node may have granted and forgotten from
// being committed later, and the peers' values include every one that was committed.
//
// A peer that is not a voter answers too, with whatever its disk holds. After the loss of two or three disks, the
// register therefore continues from the latest value that any node has.
func (r *Register) join() {
	nodes := r.selectJoinPeers()
	start := r.env.Now()
	startUptime := r.env.GetUptime()
	peerCount := len(r.Slots) - 1
	request, known := r.newPromiseRequest()
	request.IsJoin = true
	node.RequestFromAll(r.env, nodes.endpoints, r.attachJoins(*request), r.getTimeout(), func(responses []*protocol.RegisterResponse, errs []error) {
		isPreempted := r.recordPromises(request, responses)
		answerCount := 0
		voterCount := 0
		for index, response := range responses {
			if errs[index] == nil {
				errs[index] = cmp.Or(nodes.checkResponse(index, response), r.checkResponder(response))
			}
			if errs[index] == nil {
				answerCount++
				if response.IsVoter {
					voterCount++
				}
			} else {
				responses[index] = nil
			}
		}
		// If only unreachable peers are unresponsive, the duration is that of the timeout, and says nothing of the others.
		if answerCount == peerCount || answerCount+countRefusals(errs) < max(nodes.reachableCount, 1) {
			r.recordDuration(r.env.GetUptime()-startUptime, answerCount == peerCount, nodes.reachableCount > 0)
		}
		// Every majority that had an earlier run in this slot has one of so many voters.
		if voterCount >= node.ComputeMajority(len(r.Slots)) {
			answerCount = peerCount
		}
		// A peer that has found another run in this slot is not unresponsive, and may form a majority with that run.
		if slices.ContainsFunc(errs, func(err error) bool { return protocol.HasRefusalCode(err, protocol.Conflict) }) {
			answerCount = 0
		}
		version, latest, err := selectLatest(request.Known, known, responses)
		switch {
		case !r.recordJoinAnswers(answerCount, start):
			r.failAttempt(fmt.Errorf("too few of the %d other nodes have answered the join of register %s: %w",
				peerCount, r.Name, cmp.Or(errors.Join(errs...), errors.New("a node has no address"))))
		case isPreempted:
			r.failAttempt(errPreempted)
		case err != nil:
			r.failAttempt(err)
		default:
			r.becomeVoter(request.Version.Ballot, version, latest)
		}
	})
}

func countRefusals(errs []error) (count int) {
	for _, err := range errs {
		if errors.As(err, new(*protocol.Refusal)) {
			count++
		}
	}
	return count
}

// mayJoinPartially and canJoin need the mutex.
func (r *Register) mayJoinPartially() bool { return !r.isEvicted && r.AllowsPartialJoin(r.hasJoined) }

// canJoin is false while a join needs a peer that is unreachable. It would only preempt the proposers that have a
// majority without this node.
func (r *Register) canJoin() bool { return r.countMissingPeers() <= 0 || r.mayJoinPartially() }

// countMissingPeers returns by how many the reachable peers fall short of a majority without this node.
func (r *Register) countMissingPeers() int {
	return node.ComputeMajority(len(r.Slots)) - r.selectNodes(false, true).reachableCount
}

// updatePeerWait starts or ends the wait of hasWaitedForPeers, also during an attempt or a backoff. It needs the mutex.
func (r *Register) updatePeerWait() {
	if r.isVoter || r.countMissingPeers() != 1 {
		r.isWaiting = false
	} else if !r.isWaiting {
		r.isWaiting = true
		r.blockedSince = r.env.GetUptime()
	}
}

// hasWaitedForPeers reports whether the peers that are unreachable have had their partialJoinDelay. A partial join comes
// shortly before a deadline, and each attempt that waits for their timeout can be preempted. It needs the mutex.
func (r *Register) hasWaitedForPeers() bool {
	return r.isWaiting && r.env.GetUptime()-r.blockedSince >= partialJoinDelay
}

// selectJoinPeers returns the recipients of a join.
func (r *Register) selectJoinPeers() nodeList {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	nodes := r.selectNodes(false, true)
	if r.hasWaitedForPeers() {
		r.omitUnreachablePeers(&nodes)
	}
	return nodes
}

// recordJoinAnswers records that answerCount peers have answered a join that began at start, and reports whether it may end.
func (r *Register) recordJoinAnswers(answerCount int, start time.Time) (isSufficient bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isComplete := answerCount == len(r.Slots)-1; isComplete || answerCount+1 < node.ComputeMajority(len(r.Slots)) {
		r.partialJoinStart = time.Time{}
		return isComplete
	}
	if r.hasWaitedForPeers() {
		return r.mayJoinPartially()
	}
	if r.partialJoinStart.IsZero() || r.partialJoinStart.After(start) {
		r.partialJoinStart = start
		return false
	}
	return r.mayJoinPartially() && r.env.Now().Sub(r.partialJoinStart) >= partialJoinDelay
}

// becomeVoter needs no durable write first: each later grant waits for one, and a node that restarts joins again.
func (r *Register) becomeVoter(ballot protocol.RegisterBallot, version protocol.RegisterVersion, latest Value) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ballot.Compare(r.promise) > 0 {
		r.promise = ballot
	}
	r.accepted, r.value, r.hasJoined = version, latest, true
	r.isVoter = r.isCurrentRun(r.joins)
	r.isAttempting = false
	r.failureCount = 0
	r.isEvicted, r.isWaiting = !r.isVoter, false
	r.changeCount++
	r.deferUntilStored(func(bool) {})
	r.endDeletedUpdate()
}
