package tally

import (
	"bytes"
	"maps"
	"slices"
	"sync"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// maxRetainedSize bounds the bytes of one round's retained reports. It holds 13,000 of the shipped measurement.
const maxRetainedSize = 512 << 20

// retainedReports holds the masked reports that this node has received, in memory only and until the proposal. A conflict
// takes a report out of the sum by its repetition, and the run that has sent it may have stopped.
type retainedReports struct {
	mutex   sync.Mutex
	reports map[int]*protocol.Report
	size    int
	// repetitions holds the disputed relays whose report is yet to be repeated. They are as of the collection's newsCount.
	repetitions map[int]*node.Retry
	newsCount   uint64
}

// retainReport copies report, whose vector is valid only during its request, and returns respond for the submitRecord of
// record. A commit can succeed unnoticed, so a relay's first report stays until another one is known to be in the sum.
func (s *shard) retainReport(relayIndex int, record relayRecord, report *protocol.Report, respond func(protocol.Message)) func(protocol.Message) {
	r := &s.c.retained
	retained := *report
	retained.Vector = bytes.Clone(report.Vector)
	r.add(relayIndex, &retained, false)
	return func(answer protocol.Message) {
		if _, isConfirmed := answer.(*protocol.Confirmation); isConfirmed && s.records[relayIndex].vector == record.vector {
			r.add(relayIndex, &retained, true)
		}
		respond(answer)
	}
}

func (r *retainedReports) add(relayIndex int, report *protocol.Report, isReplacing bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reports == nil {
		r.reports, r.repetitions = map[int]*protocol.Report{}, map[int]*node.Retry{}
	}
	if isReplacing {
		r.remove(relayIndex)
	}
	if r.reports[relayIndex] == nil && r.size+len(report.Vector) <= maxRetainedSize {
		r.reports[relayIndex] = report
		r.size += len(report.Vector)
	}
}

func (r *retainedReports) remove(relayIndex int) {
	if report := r.reports[relayIndex]; report != nil {
		r.size -= len(report.Vector)
		delete(r.reports, relayIndex)
	}
}

// repeatDisputedReports repeats the retained report of each disputed relay, as that relay would.
func (t *Tally) repeatDisputedReports(c *collection, entry *ledger.Entry, alarm *node.Alarm, timing ledger.Timing) {
	r := &c.retained
	for _, relayIndex := range r.listUnchecked(c.newsCount.Load(), entry.Proposal != nil) {
		if record, _ := c.findShard(relayIndex).getRecord(relayIndex); record.isDisputed || c.isDisputedAtSibling(relayIndex) {
			r.addRepetition(relayIndex)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, relayIndex := range slices.Sorted(maps.Keys(r.repetitions)) {
		report, retry := r.reports[relayIndex], r.repetitions[relayIndex]
		if report == nil || !retry.Begin(alarm) {
			continue
		}
		finish := func(answer protocol.Message) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if refusal, isRefusal := answer.(*protocol.Refusal); isRefusal && refusal.Code == protocol.Unavailable {
				retry.End(c.env, refusal, timing.SyncInterval)
			} else {
				delete(r.repetitions, relayIndex)
				r.remove(relayIndex)
			}
		}
		c.env.Go(func() { t.handleReport(c.roster.Relays[relayIndex].PublicKey, report, finish) })
	}
}

// listUnchecked returns every relay with a report if newsCount has changed, as each dispute makes it. With hasProposal it drops the reports.
func (r *retainedReports) listUnchecked(newsCount uint64, hasProposal bool) []int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hasProposal {
		r.reports, r.repetitions, r.size = nil, nil, 0
	}
	if newsCount == r.newsCount {
		return nil
	}
	r.newsCount = newsCount
	return slices.Collect(maps.Keys(r.reports))
}

func (r *retainedReports) addRepetition(relayIndex int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reports[relayIndex] != nil && r.repetitions[relayIndex] == nil {
		r.repetitions[relayIndex] = new(node.Retry)
	}
}
