package register

import (
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A large value can take longer to transfer than any backoff. Its proposer therefore keeps telling the peers that it is in
// transfer. No safety rule depends on this file. See journal/tally-intake.md.
const (
	// A head is large if it exceeds TCP's initial window.
	minLargeHeadSize = 16 << 10
	noticeInterval   = 500 * time.Millisecond
	// noticeTimeout is the time without a notice after which a transfer counts as failed. It allows for several retransmissions.
	noticeTimeout = 3 * time.Second
	// maxTimeoutDoublingCount bounds the growth of that timeout with a node's own failed attempts.
	maxTimeoutDoublingCount = 2
)

// transfers is guarded by the register's mutex.
type transfers struct {
	// outgoing is the version of a large value that this node's attempt is committing, or zero. sentAt is the time of its notice.
	outgoing protocol.RegisterVersion
	sentAt   time.Time
	// incoming is the version of another node to which this one yields, and receivedAt the time of the latest notice.
	incoming   protocol.RegisterVersion
	receivedAt time.Time
}

// GetTransferTime returns when an attempt of any node was last known to be in transfer.
func (r *Register) GetTransferTime() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sentAt.After(r.receivedAt) {
		return r.sentAt
	}
	return r.receivedAt
}

// beginTransfer starts the notices for version if the head of value is large. They end with the attempt.
func (r *Register) beginTransfer(version protocol.RegisterVersion, value Value) {
	if len(value.Head) < minLargeHeadSize || len(r.Slots) == 1 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.outgoing = version
	r.sendTransferNotices()
	r.env.Wake()
}

// The following methods need the mutex.

func (r *Register) stepTransfer(alarm *node.Alarm) {
	if r.isAttempting && r.outgoing != (protocol.RegisterVersion{}) && alarm.PollElapsed(r.sentAt, noticeInterval) {
		r.sendTransferNotices()
		alarm.ScheduleStep(r.sentAt.Add(noticeInterval))
	}
}

func (r *Register) sendTransferNotices() {
	r.sentAt = r.env.Now()
	request := &protocol.RegisterRequest{Name: r.Name, Sender: r.Sender, Joins: r.joins, InTransfer: r.outgoing}
	for _, slot := range r.Slots {
		if peer, isReachable := r.FindNode(slot); isReachable && slot != r.env.NodeIndex {
			r.env.Call(peer, request, maxTimeout, func(protocol.Message, error) {})
		}
	}
}

// recordTransferNotice lets a waiting update yield to one version of each ballot, so that no proposer can starve it.
func (r *Register) recordTransferNotice(version protocol.RegisterVersion) {
	if version.Ballot.Compare(r.promise) < 0 {
		return
	}
	r.receivedAt = r.env.Now()
	if r.change == nil || version.Ballot != r.incoming.Ballot {
		r.incoming = version
	}
	if r.change != nil {
		r.env.Wake()
	}
}

// isYieldingToTransfer reports whether the highest ballot's proposer has sent a notice, which replaces the backoff.
func (r *Register) isYieldingToTransfer() bool {
	return r.isVoter && r.incoming != (protocol.RegisterVersion{}) && r.incoming.Ballot.Compare(r.promise) >= 0
}

// pollTransferEnd reports whether the incoming value has arrived, or its notices have stopped.
func (r *Register) pollTransferEnd(alarm *node.Alarm) bool {
	return r.accepted.Compare(r.incoming) >= 0 || alarm.PollElapsed(r.receivedAt, noticeTimeout<<min(r.failureCount, maxTimeoutDoublingCount))
}
