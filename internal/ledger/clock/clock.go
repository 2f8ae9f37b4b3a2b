// Package clock derives the collectors' agreed time from the samples of their polls.
package clock

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
)

// Tolerance is the difference up to which two clocks agree.
const Tolerance = 500 * time.Millisecond

// Clock is a node.Runtime whose Now is the collectors' agreed time. That time advances with the monotonic clock,
// and is set to the median of the collectors' wall clocks when it differs from it by more than Tolerance. So no
// single collector's wall clock moves it, this node's included. See journal/agreed-clock.md.
//
// Below, the origin of a clock is its time minus this node's uptime.
type Clock struct {
	node.Runtime
	ownKey  identity.PublicKey
	reading atomic.Pointer[clockReading]
	// recentUntil is the uptime until which HasRecentVotes holds.
	recentUntil atomic.Int64

	mutex sync.Mutex
	peers []Peer
	// generations holds those whose collectors vote.
	generations network.Generations
	// reachesNoCollector is set while no node of another collector answers. The local wall clock is then the only evidence.
	reachesNoCollector bool
}

// clockReading is the immutable outcome of one evaluation of the samples.
type clockReading struct {
	origin, localOrigin time.Time
	// confirmedOrigin is the latest origin that was confirmed, or zero. earliestOrigin is the result of findEarliestOrigin.
	confirmedOrigin, earliestOrigin time.Time
	// version changes when origin or isConfirmed does.
	version     uint64
	isConfirmed bool
	// mayBeStale is set if the confirmation depends on samples that may precede a pause of this machine.
	mayBeStale bool
	// jumpedAt is the uptime of the latest forward jump of any peer, or 0.
	jumpedAt time.Duration
}

// Peer is the outcome of the latest polls of another node.
type Peer struct {
	Collector identity.PublicKey
	// sample is that of the latest answer. failure has only the localOrigin of the latest failed poll. Either may be nil.
	sample, failure *clockSample
}

// clockSample bounds the origin of another node's wall clock.
type clockSample struct {
	earliest, latest time.Time
	// localOrigin is the origin of this node's wall clock when it sent the request.
	localOrigin time.Time
	// receivedAt is an uptime. jumpedAt is that of the node's latest sample that was ahead of its predecessor, or 0.
	receivedAt, jumpedAt time.Duration
}

// New returns a clock that shows the wall clock of runtime until it has samples.
func New(runtime node.Runtime, ownKey identity.PublicKey) *Clock {
	c := &Clock{Runtime: runtime, ownKey: ownKey}
	origin := c.readLocalOrigin()
	c.reading.Store(&clockReading{origin: origin, localOrigin: origin, earliestOrigin: origin})
	return c
}

// Now implements node.Runtime.
func (c *Clock) Now() time.Time { return c.reading.Load().origin.Add(c.GetUptime()) }

// maxReadDuration bounds the error of readLocalOrigin.
const maxReadDuration = Tolerance / 10

// readLocalOrigin reads again after a pause of this process between the two clocks, which would look like a step.
func (c *Clock) readLocalOrigin() time.Time {
	for {
		start := c.GetUptime()
		now := c.Runtime.Now()
		if end := c.GetUptime(); end-start <= maxReadDuration {
			return now.Add(-end)
		}
	}
}

// isOutdated reports whether the wall clock has gained on the monotonic clock since the sample was taken. That is a
// forward step, or a suspension of the machine during which the monotonic clock stopped. A nil sample is outdated.
func (s *clockSample) isOutdated(localOrigin time.Time) bool {
	return s == nil || localOrigin.Sub(s.localOrigin) > Tolerance
}

// recordArrival sets receivedAt and jumpedAt. previous may be nil.
func (s *clockSample) recordArrival(previous *clockSample, uptime time.Duration) {
	s.receivedAt = uptime
	if previous == nil {
		return
	}
	s.jumpedAt = previous.jumpedAt
	if s.earliest.Sub(previous.latest) > Tolerance {
		s.jumpedAt = uptime
	}
}

// intersect narrows the sample by the previous one if they overlap, so that a slow response loses no precision.
func (s *clockSample) intersect(previous *clockSample) {
	if previous != nil && previous.earliest.Before(s.latest) && s.earliest.Before(previous.latest) {
		s.earliest, s.latest = clampTime(previous.earliest, s.earliest, s.latest), clampTime(previous.latest, s.earliest, s.latest)
	}
}

// SetPeers replaces the nodes that vote, and their generations. reachesNoCollector says that no node of another collector answers.
func (c *Clock) SetPeers(peers []Peer, generations network.Generations, reachesNoCollector bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.peers = peers
	c.generations = generations
	c.reachesNoCollector = reachesNoCollector
	c.evaluateSamples()
}

// read evaluates the samples again if the wall clock has stepped since the latest evaluation.
func (c *Clock) read() *clockReading {
	if c.readLocalOrigin().Sub(c.reading.Load().localOrigin).Abs() > Tolerance {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.evaluateSamples()
	}
	return c.reading.Load()
}

// collectorClocks holds the origins of a collector's nodes, and the number of those that have no poll's outcome yet.
type collectorClocks struct {
	origins                 []time.Time
	pendingCount, nodeCount int
}

// maxNodeSpread is the difference up to which a bare majority of a collector's nodes casts its vote once the others have failed.
const maxNodeSpread = 4 * Tolerance

// computeVote returns the median of the nodes. Any minority of a replicated collector may be wrong, and may be all that
// answers. So such a collector votes only if the nodes without a sample could not move its median far.
func (c collectorClocks) computeVote(preferred time.Time) (vote time.Time, hasVote bool) {
	if len(c.origins) == 0 {
		return time.Time{}, false
	}
	vote = computeMedian(c.origins, preferred)
	majority := node.ComputeMajority(c.nodeCount)
	if c.nodeCount < network.ReplicaCount || len(c.origins) < majority {
		return vote, c.nodeCount < network.ReplicaCount
	}
	spread := c.origins[majority-1].Sub(c.origins[len(c.origins)-majority])
	return vote, spread <= Tolerance || spread <= maxNodeSpread && c.pendingCount == 0
}

// groupSamples omits the samples from before the uptime minReceivedAt.
func (c *Clock) groupSamples(reading *clockReading, minReceivedAt time.Duration) map[identity.PublicKey]collectorClocks {
	clocksByCollector := map[identity.PublicKey]collectorClocks{c.ownKey: {origins: []time.Time{reading.localOrigin}, nodeCount: 1}}
	for _, p := range c.peers {
		clocks := clocksByCollector[p.Collector]
		clocks.nodeCount++
		if !p.sample.isOutdated(reading.localOrigin) && p.sample.receivedAt >= minReceivedAt {
			clocks.origins = append(clocks.origins, clampTime(reading.origin, p.sample.earliest, p.sample.latest))
		} else if p.failure.isOutdated(reading.localOrigin) {
			clocks.pendingCount++
		}
		clocksByCollector[p.Collector] = clocks
	}
	return clocksByCollector
}

// listVotes returns the sorted votes of one generation: the one with the most, among those that confirm a time if any does.
// The old and the new key of a collector may share a clock, and are in no generation together.
func (c *Clock) listVotes(reading *clockReading, minReceivedAt time.Duration) (selected []time.Time) {
	clocksByCollector := c.groupSamples(reading, minReceivedAt)
	for _, generation := range c.generations {
		var votes []time.Time
		for _, collector := range generation.ListCollectors() {
			if vote, hasVote := clocksByCollector[collector.PublicKey].computeVote(reading.origin); hasVote {
				votes = append(votes, vote)
			}
		}
		slices.SortFunc(votes, time.Time.Compare)
		if len(votes) > len(selected) || hasClockQuorum(votes) && !hasClockQuorum(selected) {
			selected = votes
		}
	}
	return selected
}

// evaluateSamples takes the median of the collectors' votes. The time is confirmed by three votes, or two that agree.
func (c *Clock) evaluateSamples() {
	previous := c.reading.Load()
	next := &clockReading{origin: previous.origin, localOrigin: c.readLocalOrigin(), confirmedOrigin: previous.confirmedOrigin, version: previous.version}
	votes := c.listVotes(next, 0)
	median := next.origin
	if len(votes) > 0 {
		median = computeMedian(votes, next.origin)
	}
	next.isConfirmed = hasClockQuorum(votes)
	isIsolated := false
	if !next.isConfirmed && c.reachesNoCollector {
		median, isIsolated = c.computeIsolatedOrigin(next)
	}
	if (next.isConfirmed || isIsolated) && median.Sub(next.origin).Abs() > Tolerance {
		next.origin = median
	}
	if next.isConfirmed {
		next.confirmedOrigin = next.origin
	}
	next.earliestOrigin = c.findEarliestOrigin(next)
	for _, p := range c.peers {
		if p.sample != nil {
			next.jumpedAt = max(next.jumpedAt, p.sample.jumpedAt)
		}
	}
	next.mayBeStale = c.mayHavePaused(next)
	if !next.origin.Equal(previous.origin) || next.isConfirmed != previous.isConfirmed {
		next.version++
		c.Wake()
	}
	c.reading.Store(next)
}

// computeIsolatedOrigin returns the median of this node and the siblings that answer, if no other collector has a sample.
func (c *Clock) computeIsolatedOrigin(reading *clockReading) (origin time.Time, isIsolated bool) {
	clocksByCollector := c.groupSamples(reading, 0)
	for key, clocks := range clocksByCollector {
		if key != c.ownKey && len(clocks.origins) > 0 {
			return time.Time{}, false
		}
	}
	own := clocksByCollector[c.ownKey]
	origin, hasVote := own.computeVote(reading.origin)
	return origin, hasVote || own.pendingCount == 0
}

func hasClockQuorum(sortedVotes []time.Time) bool {
	return len(sortedVotes) > 2 || len(sortedVotes) == 2 && sortedVotes[1].Sub(sortedVotes[0]) <= Tolerance
}

// mayHavePaused reports whether the votes are ahead of a confirmed reading without the samples that precede a
// peer's forward jump. A pause of this machine that stops both of its clocks shows as such a jump, and makes earlier samples stale.
func (c *Clock) mayHavePaused(reading *clockReading) bool {
	jumpedAt := reading.jumpedAt
	if jumpedAt == 0 || !reading.isConfirmed {
		return false
	}
	votes := c.listVotes(reading, jumpedAt)
	if len(votes) < 2 {
		// A majority of the siblings shows the pause too.
		own := c.groupSamples(reading, jumpedAt)[c.ownKey]
		vote, hasVote := own.computeVote(reading.origin)
		return own.nodeCount >= network.ReplicaCount && hasVote && vote.Sub(reading.origin) > Tolerance
	}
	origin := computeMedian(votes, reading.origin)
	if !hasClockQuorum(votes) {
		origin = votes[1]
	}
	return origin.Sub(reading.origin) > Tolerance
}

// computeMedian sorts times. Between the middle two of an even number, it returns the time that is closest to preferred.
func computeMedian(times []time.Time, preferred time.Time) time.Time {
	slices.SortFunc(times, time.Time.Compare)
	return clampTime(preferred, times[(len(times)-1)/2], times[len(times)/2])
}

func clampTime(value, earliest, latest time.Time) time.Time {
	switch {
	case value.Before(earliest):
		return earliest
	case value.After(latest):
		return latest
	}
	return value
}

// Read returns the agreed time, and a version that changes when it steps or its confirmation changes. Until the
// first confirmation, and while no other collector answers after a forward step, the time is this node's own.
func (c *Clock) Read() (now time.Time, version uint64, isConfirmed bool) {
	reading := c.read()
	return reading.origin.Add(c.GetUptime()), reading.version, reading.isConfirmed
}

// ReadForRelays is Read, but does not confirm a time that may be stale. Relays abandon rounds if theirs differs.
func (c *Clock) ReadForRelays() (now time.Time, version uint64, isConfirmed bool) {
	reading := c.read()
	return reading.origin.Add(c.GetUptime()), reading.version, reading.isConfirmed && !reading.mayBeStale
}

// CheckRecentVotes makes HasRecentVotes hold for maxAge, if the samples of the last maxAge alone confirm the time.
func (c *Clock) CheckRecentVotes(maxAge time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	reading, uptime := c.reading.Load(), c.GetUptime()
	votes := c.listVotes(reading, uptime-maxAge)
	if hasClockQuorum(votes) && computeMedian(votes, reading.origin).Sub(reading.origin).Abs() <= Tolerance {
		c.recentUntil.Store(int64(uptime + maxAge))
	}
}

// HasRecentVotes is false if the confirmation rests on samples that can precede an unnoticed pause of this machine by any time.
func (c *Clock) HasRecentVotes() bool { return c.GetUptime() < time.Duration(c.recentUntil.Load()) }

// WasConfirmed returns the outcome of the latest evaluation of the samples.
func (c *Clock) WasConfirmed() bool { return c.reading.Load().isConfirmed }

// ConvertToWallClock returns what this node's wall clock shows at an agreed time.
func (c *Clock) ConvertToWallClock(instant time.Time) time.Time {
	return instant.Add(c.readLocalOrigin().Sub(c.reading.Load().origin))
}
