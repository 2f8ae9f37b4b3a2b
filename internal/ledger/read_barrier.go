package ledger

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/ledger/clock"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// readTimeout bounds the wait of ConfirmRead.
	readTimeout = 2 * time.Second
	// minReadPollInterval bounds the rate of the polls that readers cause.
	minReadPollInterval = 250 * time.Millisecond
	// maxPendingReadCount bounds the memory while a stalled disk stops the steps.
	maxPendingReadCount = 1024
)

// pendingRead is a call of ConfirmRead or PollSiblings.
type pendingRead struct {
	// isConfirmed takes a test for the peers whose latest fetched answer is to a poll that began after the call.
	isConfirmed func(isPolled func(*peer) bool) bool
	// pollsOnlySiblings is set for PollSiblings.
	pollsOnlySiblings bool
	// pollCount is the number of polls that had begun at the call.
	pollCount uint64
	// deadline is an uptime.
	deadline time.Duration
	done     func(error)
}

// ConfirmRead calls done with nil once ReadResult would not deny round id if any node served it before this call, and
// otherwise with ErrCatchingUp. Unless the round is known to have no result, it waits for a poll that begins after the
// call. Concurrent calls share that poll. done must not block or use the ledger.
func (l *Ledger) ConfirmRead(id protocol.RoundID, done func(error)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	read := pendingRead{isConfirmed: func(isPolled func(*peer) bool) bool { return l.isReadConfirmed(id, isPolled) }, done: done}
	switch {
	case read.isConfirmed(func(*peer) bool { return false }):
		done(nil)
	case !l.isReadable():
		done(ErrCatchingUp)
	default:
		l.addRead(read)
	}
}

// isReadConfirmed trusts this node's time only after a poll, because a pause of its machine can stop both of its clocks.
func (l *Ledger) isReadConfirmed(id protocol.RoundID, isPolled func(*peer) bool) bool {
	entry := l.findEntry(id)
	switch {
	case entry == nil && l.history.Searched.Contains(int64(id)), entry != nil && entry.IsClosed():
		return true
	case entry != nil && l.mayHaveEnded(entry):
		return l.isUnpublished(entry, isPolled)
	}
	return l.isInEveryQuorum(isPolled) || l.hasReadQuorum(l.getGeneration(), isPolled)
}

// PollSiblings calls done with nil once each other node of this collector has answered or failed a poll that begins after
// the call, and otherwise with ErrCatchingUp. done must not block or use the ledger.
func (l *Ledger) PollSiblings(done func(error)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	pollCount := l.pollCount
	read := pendingRead{pollsOnlySiblings: true, done: done, isConfirmed: func(func(*peer) bool) bool {
		return !slices.ContainsFunc(l.listSiblings(), func(p *peer) bool { return p.endedPollNumber <= pollCount && p.sync.LastError == nil })
	}}
	if read.isConfirmed(nil) {
		done(nil)
	} else {
		l.addRead(read)
	}
}

func (l *Ledger) addRead(read pendingRead) {
	if len(l.reads) >= maxPendingReadCount {
		read.done(ErrCatchingUp)
		return
	}
	read.pollCount = l.pollCount
	read.deadline = l.env.GetUptime() + readTimeout
	l.reads = append(l.reads, read)
	l.env.Wake()
}

// mayHaveEnded reports whether the round of entry has ended by the clock of any node, or by its evidence.
func (l *Ledger) mayHaveEnded(entry *Entry) bool {
	now, _, isConfirmed := l.ReadClockForRelays()
	isClosing := entry.Inventory.HasProposal() || entry.Inventory.HasResult()
	return isClosing || !isConfirmed || !now.Add(2*clock.Tolerance).Before(entry.Times.GetEndTime())
}

// stepReads ends the reads that are due, and requests a poll for the others.
func (l *Ledger) stepReads(alarm *node.Alarm) {
	uptime := l.env.GetUptime()
	l.reads = slices.DeleteFunc(l.reads, func(read pendingRead) bool {
		if read.isConfirmed(func(p *peer) bool { return p.fetchedAnswer.number > read.pollCount }) {
			read.done(nil)
			return true
		}
		isExpired := alarm.PollDeadline(alarm.Now.Add(read.deadline - uptime))
		if isExpired {
			read.done(ErrCatchingUp)
		}
		return isExpired
	})
	for _, p := range l.peers {
		needsPoll := func(read pendingRead) bool {
			return p.pollNumber <= read.pollCount && (p.PublicKey == l.key || !read.pollsOnlySiblings)
		}
		if !p.isSyncRequested && slices.ContainsFunc(l.reads, needsPoll) && alarm.PollDeadline(alarm.Now.Add(p.nextReadPoll-uptime)) {
			p.isSyncRequested = true
			// A read must have time for its poll.
			p.nextReadPoll = uptime + min(max(minReadPollInterval, queueDelayFactor*p.QueueDelay), readTimeout/2)
		}
	}
}

// isUnpublished reports whether the peers for which isMatch holds show that the open round of entry has no published result.
func (l *Ledger) isUnpublished(entry *Entry, isMatch func(*peer) bool) bool {
	switch {
	case entry.Inventory.HasResult():
		// Another node may have more receipts.
		return false
	case !entry.IsCertified() && l.wouldHaveCertificate(entry, isMatch):
		return true
	case !l.env.Now().Before(entry.Times.GetInclusionCutoff()):
		// The round's collectors may have departed.
		return l.hasReadQuorum(l.getGeneration(), isMatch)
	}
	// At its publication, a result may be on only one node of each collector. The tally's lack of it shows nothing, since a copy may have answered.
	matchCount := 0
	for _, collector := range entry.Network.Keepers {
		nodes := l.peersByCollector[collector.PublicKey]
		if collector.PublicKey != l.key && len(nodes) > 0 && countPeers(nodes, isMatch) == len(nodes) {
			matchCount++
		}
	}
	return matchCount >= getReadQuorum(entry.Network)
}

// wouldHaveCertificate reports whether a peer for which isMatch holds has the certificate of entry, if that is published. Before a
// release, each keeper has it on a majority of the nodes that run the round. This node's own lack shows nothing, since a copy of it
// may be running.
func (l *Ledger) wouldHaveCertificate(entry *Entry, isMatch func(*peer) bool) bool {
	isWitness := func(keeper network.Collector) bool {
		nodes, minCount := l.listUsableNodes(keeper.PublicKey)
		hasNodeQuorum := keeper.PublicKey != l.key && countPeers(nodes, isMatch) >= minCount
		return hasNodeQuorum && (isMatch(nodes[0]) || !l.mayRunOnFirstNode(entry, keeper))
	}
	return slices.ContainsFunc(entry.Network.Keepers, isWitness) && l.hasReadQuorum(entry.Network, isMatch)
}
