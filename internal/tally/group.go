package tally

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A commit sends the whole sum to every peer, however few reports it adds. See journal/tally-intake.md.
const (
	// A group is full at groupCostRatio times the bytes that its commit sends, or at maxGroupSize bytes. Beside the sum, a peer gets
	// commitOverhead bytes.
	groupCostRatio = 60
	maxGroupSize   = 32 << 20
	commitOverhead = 5 << 10
	// Every group is full while the node's operations take maxDeferredSize bytes, so that the grants need not wait for memory.
	maxDeferredSize = maxPendingSize / 2
	// Groups that are not full send at most partialGroupRate bytes per second. Their interval is at least commitInterval per two
	// peers, and beyond that at most report_grace / intervalDivisor.
	partialGroupRate = 1 << 20
	commitInterval   = 20 * time.Millisecond
	intervalDivisor  = 100
	// Without peers a commit still writes the whole sum, and a fast disk would do so for every few reports. A group then waits
	// up to commitInterval for one operation per localGroupDivisor records.
	localGroupDivisor = 16
	// On a full link a poll can fail by chance. A node sends its relays away only after majorityLossDelay without a majority.
	majorityLossDelay = 5 * time.Second
)

// pollCommitTime reports whether to commit the waiting operations now. The caller holds the shard's mutex.
func (s *shard) pollCommitTime(alarm *node.Alarm) bool {
	c, peerCount := s.c, len(s.register.Slots)-1
	cost := peerCount * (c.round.Shape.GetByteCount() + commitOverhead)
	isFull := peerCount > 0 && s.waitingSize >= min(groupCostRatio*cost, maxGroupSize)
	if isFull || s.hasWaitingRead || s.isDiscarded || c.buffers.pendingSize.Load() >= maxDeferredSize {
		return true
	}
	if peerCount == 0 {
		return len(s.waiting) >= len(s.records)/localGroupDivisor || alarm.PollElapsed(s.lastCommit, commitInterval)
	}
	waitTime := c.env.GetUptime() - s.waiting[0].submittedAt
	if c.expectsReports.Load() && waitTime < failover.ComputeStallTimeout(c.round) {
		alarm.ScheduleStep(alarm.Now.Add(commitInterval))
		return false
	}
	interval := min(time.Duration(cost)*time.Second/partialGroupRate, c.round.Measurement.Schedule.ReportGrace/intervalDivisor)
	if len(s.records) == 0 && c.round.Shape.GetByteCount() > commitOverhead {
		// The first reports of a burst are the small ones, which precede the requests for the others' grants.
		return alarm.PollElapsed(alarm.Now.Add(-waitTime), interval)
	}
	return alarm.PollElapsed(s.lastCommit, max(interval, time.Duration(peerCount/2)*commitInterval))
}

// isRetryable reports whether the reports of a commit that has failed with err stay for another. A second upload would only add
// to the load that has caused a timeout, so they stay for as long as their relays wait. After any other failure the relays
// are better served by another node, unless their turn takes longer than the failure lasts. The caller holds the shard's mutex.
func (s *shard) isRetryable(err error) bool {
	retryTime := failover.ComputeStallTimeout(s.c.round)
	if isTimeout := errors.Is(err, os.ErrDeadlineExceeded) && !errors.As(err, new(*protocol.Refusal)); !isTimeout {
		retryTime = failover.LimitBurstDelay(time.Duration(s.c.burstDelay.Load()), s.c.round, s.c.env.Now())
	}
	return err != nil && s.c.env.GetUptime()-s.failingSince < retryTime && !s.lacksMajority && !s.isDiscarded
}

// updateMajorityLoss needs the shard's mutex.
func (s *shard) updateMajorityLoss(lacksMajority bool) {
	uptime := s.c.env.GetUptime()
	if !lacksMajority {
		s.connectedAt = uptime
	}
	s.lacksMajority = uptime-s.connectedAt > min(majorityLossDelay, failover.ComputeRetryLimit(s.c.round))
}

func (s *shard) refuseWithoutMajority() *protocol.Refusal {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.lacksMajority {
		return nil
	}
	return protocol.Refuse(protocol.Unavailable, "this node reaches no other node of the shard, or too few for a majority")
}

// refuseAfterFailedCommit keeps relays from uploading reports that the node would discard. On a full link those uploads would make
// the next commit or the join fail too. A voter accepts reports again after a sync interval, since only a commit shows that it can.
func (s *shard) refuseAfterFailedCommit() *protocol.Refusal {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isRecent := s.c.env.GetUptime()-s.answeredAt < protocol.ComputeSyncInterval(s.c.round.Measurement.Schedule)
	if s.commitError == nil || !isRecent && s.register.IsVoter() {
		return nil
	}
	s.c.recordDelay(s.c.env.Now())
	return refuseAfterCommitError(s.commitError)
}

func (c *collection) hasLostMajority() bool {
	return slices.ContainsFunc(c.shards, func(s *shard) bool { return s != nil && s.refuseWithoutMajority() != nil })
}

// isPending reports whether a relay's record waits for a commit that has not failed.
func (s *shard) isPending(relayIndex int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.claimed[relayIndex] && !s.isRetrying
}

func (s *shard) holdsReport() bool {
	_, isHeld := s.findLongestWait()
	return isHeld
}

func (s *shard) isCommitSlow() bool {
	waitTime, _ := s.findLongestWait()
	return waitTime > maxPromptWait
}

// findLongestWait returns the time for which the oldest report has been waiting for its commit.
func (s *shard) findLongestWait() (_ time.Duration, isHeld bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, operations := range [][]*operation{s.group, s.waiting} {
		for _, o := range operations {
			if o.record.inclusion == protocol.Included {
				return s.c.env.GetUptime() - o.submittedAt, true
			}
		}
	}
	return 0, false
}
