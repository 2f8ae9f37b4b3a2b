package register

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// partialJoinDelay is how long a node whose disk may be current waits for the second peer. It exceeds minTimeout, so
// that one lost message does not end the wait.
const partialJoinDelay = minTimeout * 5 / 4

// join makes this node a voter. The new ballot keeps every request that this node may have granted and forgotten from
// being committed later, and the peers' values include every one that was committed.
//
// A peer that is not a voter answers too, with whatever its disk holds. After the loss of two or three disks, the
// register therefore continues from the latest value that any node has.
func (r *Register) join() {
	request, known := r.newPromiseRequest()
	request.IsJoin = true
	nodes, start, startUptime := r.selectNodes(false, true), r.env.Now(), r.env.GetUptime()
	peerCount := len(r.Slots) - 1
	node.RequestFromAll(r.env, nodes.endpoints, request, r.getTimeout(), func(responses []*protocol.RegisterResponse, errs []error) {
		answerCount := 0
		for index, response := range responses {
			if errs[index] == nil {
				errs[index] = nodes.checkResponse(index, response)
			}
			if errs[index] == nil {
				answerCount++
			} else {
				responses[index] = nil
			}
		}
		r.recordDuration(r.env.GetUptime()-startUptime, answerCount == peerCount, nodes.reachableCount == peerCount)
		version, latest, err := selectLatest(request.Known, known, responses)
		switch isPreempted := r.recordPromises(request, responses); {
		case !r.recordJoinAnswers(answerCount, start):
			r.failAttempt(fmt.Errorf("%d of %d other nodes have answered the join of register %s: %w",
				answerCount, peerCount, r.Name, cmp.Or(errors.Join(errs...), errors.New("a node has no address"))))
		case isPreempted:
			r.failAttempt(errPreempted)
		case err != nil:
			r.failAttempt(err)
		default:
			r.becomeVoter(request.Version.Ballot, version, latest)
		}
	})
}

// recordJoinAnswers records that answerCount peers have answered a join that began at start, and reports whether it may end.
func (r *Register) recordJoinAnswers(answerCount int, start time.Time) (isSufficient bool) {
	isDiskOlder := r.IsDiskOlder()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if answerCount == 0 || answerCount == len(r.Slots)-1 {
		r.partialJoinStart = time.Time{}
		return answerCount > 0
	}
	if r.partialJoinStart.IsZero() || r.partialJoinStart.After(start) {
		r.partialJoinStart = start
		return false
	}
	return (isDiskOlder || r.hasJoined) && r.env.Now().Sub(r.partialJoinStart) >= partialJoinDelay
}

// becomeVoter needs no durable write first: each later grant waits for one, and a node that restarts joins again.
func (r *Register) becomeVoter(ballot protocol.RegisterBallot, version protocol.RegisterVersion, latest Value) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if ballot.Compare(r.promise) > 0 {
		r.promise = ballot
	}
	r.accepted, r.value, r.hasJoined = version, latest, true
	r.isVoter, r.isAttempting, r.failureCount = true, false, 0
	r.revision++
	r.deferUntilStored(func(bool) {})
	r.endDeletedUpdate()
}
