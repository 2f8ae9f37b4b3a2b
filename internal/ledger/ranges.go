package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/succession"
)

// That a node lacks a round shows nothing, unless the round is in one of its ranges. This file derives the ranges from
// polls. See journal/complete-ranges.md.

// maxRangeCount bounds a set of ranges. Beyond it, the shortest become unknown again.
const maxRangeCount = 256

// pollAnswer is what a peer has said about its history in one answer.
type pollAnswer struct {
	protocol.History
	// sentAt is the uptime of the request, and number its position among all polls of this run, from 1.
	sentAt time.Duration
	number uint64
	// hasUnknownGeneration is set if the generation in force at the peer is not in this node's generation list.
	hasUnknownGeneration bool
}

// witnessRule returns the periods of which the node with the given history has lost no round.
type witnessRule func(*protocol.History) protocol.Ranges

// listWitnessedByProcess omits the time in which the node was stopped, because an old disk has the same files.
func listWitnessedByProcess(history *protocol.History) protocol.Ranges {
	return history.Complete.Union(listTimeSince(history.StartedAt))
}

func listSearchedByDisk(history *protocol.History) protocol.Ranges {
	return history.Searched.Union(listTimeSince(history.CreatedAt))
}

// listTimeSince returns no time if start is 0.
func listTimeSince(start int64) protocol.Ranges {
	return protocol.NewRange(cmp.Or(start, protocol.EndOfTime), protocol.EndOfTime)
}

// limitRanges returns the longest maxRangeCount of ranges, which need not be a valid set.
func limitRanges(ranges protocol.Ranges) protocol.Ranges {
	limited := ranges.Union(nil)
	if len(limited) <= maxRangeCount {
		return limited
	}
	slices.SortStableFunc(limited, func(a, b protocol.Range) int { return cmp.Compare(b.End-b.Start, a.End-a.Start) })
	return limited[:maxRangeCount].Union(nil)
}

// listPeriods returns the periods of the entries for which IsClosed returns isClosed.
func listPeriods(entries []*Entry, isClosed bool) (periods protocol.Ranges) {
	for _, entry := range entries {
		if entry.IsClosed() == isClosed {
			periods = append(periods, getPeriod(entry.Times)...)
		}
	}
	return periods.Union(nil)
}

func getPeriod(times protocol.Times) protocol.Ranges {
	return protocol.NewRange(int64(times.ID), times.End)
}

// getGenerationPeriod returns the period in which a element of generations is in force.
func getGenerationPeriod(generations network.Generations, generation *network.Generation) protocol.Ranges {
	if next := slices.Index(generations, generation) + 1; next < len(generations) {
		return protocol.NewRange(generation.Start, generations[next].Start)
	}
	return protocol.NewRange(generation.Start, protocol.EndOfTime)
}

// convertUptime returns the Unix time of an uptime, by the agreed time of now.
func (l *Ledger) convertUptime(uptime time.Duration) int64 {
	return l.env.Now().Add(uptime - l.env.GetUptime()).Unix()
}

// listPolledTime returns all time before the latest poll of p whose evidence the ledger has fetched.
func (l *Ledger) listPolledTime(p *peer) protocol.Ranges {
	if p.fetchedAnswer.number == 0 {
		return nil
	}
	return protocol.NewRange(0, l.convertUptime(p.fetchedAnswer.sentAt)).Subtract(p.unfetched)
}

func (l *Ledger) addRanges(complete, searched protocol.Ranges) {
	l.history.Complete = limitRanges(l.history.Complete.Union(complete))
	l.history.Searched = limitRanges(l.history.Searched.Union(slices.Concat(complete, searched)))
}

func (l *Ledger) removeRanges(removed protocol.Ranges) {
	l.history.Complete = l.history.Complete.Subtract(removed)
	l.history.Searched = l.history.Searched.Subtract(removed)
}

// updateRanges adds what follows from the answers whose evidence has been fetched. It requires mutex.
func (l *Ledger) updateRanges() {
	hasNewAnswer := false
	for _, p := range l.peers {
		if p.fetchedAnswer.number != p.latestAnswer.number && l.dropFetchedRounds(p) {
			p.fetchedAnswer = p.latestAnswer
			hasNewAnswer = true
		}
	}
	now, _, isConfirmed := l.ReadClock()
	if !hasNewAnswer || !isConfirmed || l.lacksSuccessor() {
		return
	}
	// Both corrections apply if the agreed time has been ahead.
	l.history.StartedAt = l.convertUptime(l.witnessStart)
	l.history.CreatedAt = min(cmp.Or(l.history.CreatedAt, protocol.EndOfTime), l.history.StartedAt)
	l.removeRanges(protocol.NewRange(now.Unix(), protocol.EndOfTime))

	generations := l.GetGenerations()
	for _, generation := range generations {
		missing := getGenerationPeriod(generations, generation).Subtract(l.history.Complete)
		if !missing.Overlaps(0, now.Unix()) {
			continue
		}
		complete := l.listQuorumRanges(generation, listWitnessedByProcess)
		searched := l.listQuorumRanges(generation, listSearchedByDisk).Union(l.listTimePolledAtEveryCollector(generation))
		l.addRanges(complete.Intersect(missing), searched.Intersect(missing))
	}
	if unknown := l.listUnknownPeriods(); len(unknown) > 0 {
		if l.hasNewOutcome {
			l.hasNewOutcome = false
			l.addRanges(listPeriods(l.entries, true).Intersect(protocol.NewRange(0, now.Unix())), nil)
		}
		l.addRanges(l.listTimeBeforeFirstRound(), nil)
		l.copyPeerRanges(unknown)
	}
	l.saveRangesIfDue()
}

// listQuorumRanges returns the periods for which the ledger has fetched from a read quorum of generation that has lost nothing,
// and in which no other generation has run. A successor keeps more than half of the collectors, so half of them exclude one.
func (l *Ledger) listQuorumRanges(generation *network.Generation, listWitnessed witnessRule) protocol.Ranges {
	listWitnessedByPeer := l.bindWitnessRule(listWitnessed)
	ownNodeSets := []protocol.Ranges{listWitnessed(&l.history.History)}
	for _, p := range l.listReplicaSiblings() {
		ownNodeSets = append(ownNodeSets, listWitnessedByPeer(p))
	}
	ranges := protocol.FindCommonRanges(l.listCollectorRanges(generation, listWitnessedByPeer), getReadQuorum(generation))
	for _, extensible := range succession.ListExtensibleGenerations(l.GetGenerations(), generation, computeProgress(l.entries)) {
		sets := l.listCollectorRanges(extensible, listWitnessedByPeer)
		if extensible.HasCollector(l.key) {
			sets = append(sets, protocol.FindCommonRanges(ownNodeSets, node.ComputeMajority(len(ownNodeSets))))
		}
		ranges = ranges.Intersect(protocol.FindCommonRanges(sets, extensible.GetMajority()))
	}
	return ranges
}

// bindWitnessRule returns the function that applies listWitnessed to a peer's latest answer whose evidence the ledger has fetched.
func (l *Ledger) bindWitnessRule(listWitnessed witnessRule) func(*peer) protocol.Ranges {
	return func(p *peer) protocol.Ranges {
		if p.fetchedAnswer.hasUnknownGeneration {
			return nil
		}
		return listWitnessed(&p.fetchedAnswer.History).Intersect(l.listPolledTime(p))
	}
}

// listCollectorRanges returns, for each other collector of generation, the seconds that listRanges returns for enough nodes.
func (l *Ledger) listCollectorRanges(generation *network.Generation, listRanges func(*peer) protocol.Ranges) (sets []protocol.Ranges) {
	for _, collector := range generation.ListCollectors() {
		if collector.PublicKey == l.key {
			continue
		}
		nodes, minCount := l.listUsableNodes(collector.PublicKey)
		nodeSets := make([]protocol.Ranges, len(nodes))
		for index, p := range nodes {
			nodeSets[index] = listRanges(p)
		}
		sets = append(sets, protocol.FindCommonRanges(nodeSets, minCount))
	}
	return sets
}

// listTimePolledAtEveryCollector returns the time for which the ledger has fetched from every collector of generation. If this
// collector is replicated, that includes enough of its other nodes for a majority.
func (l *Ledger) listTimePolledAtEveryCollector(generation *network.Generation) protocol.Ranges {
	sets := l.listCollectorRanges(generation, l.listPolledTime)
	if siblings := l.listReplicaSiblings(); len(siblings) > 0 {
		var siblingSets []protocol.Ranges
		for _, p := range siblings {
			siblingSets = append(siblingSets, l.listPolledTime(p))
		}
		sets = append(sets, protocol.FindCommonRanges(siblingSets, node.ComputeMajority(1+len(siblings))-1))
	}
	return protocol.FindCommonRanges(sets, len(sets))
}

// listTimeBeforeFirstRound returns the time before the first round that any collector has, if this node is as old as the
// network: its state directory precedes that round, was created in the first generation, and was not restored. It omits
// the time since that creation if a round fits before this run's start, because the disk may precede that round.
func (l *Ledger) listTimeBeforeFirstRound() protocol.Ranges {
	generations := l.GetGenerations()
	firstStart := int64(protocol.EndOfTime)
	if len(l.entries) > 0 {
		firstStart = int64(l.entries[0].ID)
	}
	isOfFirstGeneration := generations.FindByRoundStart(l.history.CreatedAt) == generations[0] && generations[0].HasCollector(l.key)
	if l.history.IsRestored || !isOfFirstGeneration || firstStart < l.history.CreatedAt {
		return nil
	}
	fitsRound := func(approved node.Approved[*measurement.Measurement]) bool {
		return l.history.StartedAt-l.history.CreatedAt >= int64(approved.Content.Schedule.RoundDuration/time.Second)
	}
	if slices.ContainsFunc(l.env.GetSettings().Measurements, fitsRound) {
		firstStart = l.history.CreatedAt
	}
	return l.listTimePolledAtEveryCollector(generations.FindByRoundStart(l.env.Now().Unix())).Intersect(protocol.NewRange(0, firstStart))
}

// copyPeerRanges adds the parts of unknown that single peers have. It omits the rounds without an outcome, whose results
// those peers may not have fetched yet.
func (l *Ledger) copyPeerRanges(unknown protocol.Ranges) {
	var complete, searched protocol.Ranges
	for _, p := range l.peers {
		polled := l.listPolledTime(p).Intersect(unknown)
		complete = complete.Union(polled.Intersect(p.fetchedAnswer.Complete))
		searched = searched.Union(polled.Intersect(p.fetchedAnswer.Searched).Subtract(l.history.Searched))
	}
	if len(complete)+len(searched) > 0 {
		open := listPeriods(l.entries, false)
		l.addRanges(complete.Subtract(open), searched.Subtract(open))
	}
}

// listUnknownPeriods returns the past outside the complete ranges. It omits listUnpolledTime.
func (l *Ledger) listUnknownPeriods() protocol.Ranges {
	end := l.convertUptime(l.openedAt)
	if searched := l.history.Searched; len(searched) > 0 {
		end = max(end, searched[len(searched)-1].End)
	}
	return protocol.NewRange(l.GetGenerations()[0].Start, end).Subtract(l.history.Complete)
}

// listUnpolledTime returns the past in which collectors that this node does not reach may have run rounds. Even a collector that
// every round needs can be removed without its endorsement. A round takes longer than the omitted last SyncTimeout.
func (l *Ledger) listUnpolledTime() protocol.Ranges {
	end := l.env.Now().Add(-l.computeTiming().SyncTimeout).Unix()
	return protocol.NewRange(l.GetGenerations()[0].Start, end).Subtract(l.history.Searched)
}

// listPeriodsForReaders returns the periods in which the node denies no round, and those of them that a poll may yet resolve.
func (l *Ledger) listPeriodsForReaders() (unknown, unsearched protocol.Ranges) {
	unknown = l.listUnknownPeriods().Union(l.listUnpolledTime())
	return unknown, unknown.Subtract(l.history.Searched)
}

// listUnsearchedPeriods returns the unknown periods for which a collector has yet to answer.
func (l *Ledger) listUnsearchedPeriods() protocol.Ranges {
	return l.listUnknownPeriods().Subtract(l.history.Searched)
}
