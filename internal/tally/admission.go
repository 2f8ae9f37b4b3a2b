package tally

import (
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/grant"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// No grant precedes a handshake or the first small request of a burst, and a link's rate shows only once it is full. So a node has
// its relays spread those for the least rate that the round needs, which a restart does not lose. See journal/admission.md.

const (
	// The spreads give each relay the time of this many bytes at that rate, which is four times what the relay sends and, for the first requests
	// on a full link, repeats.
	requestSpreadSize, handshakeSpreadSize = 4 << 10, 8 << 10
	// The first takes at most report_grace / maxSpreadDivisor, so that a relay can still turn to another node or connection.
	maxSpreadDivisor = 6
	// pollSpreadSize is what the poll of a suspended relay takes. It has no margin, because each relay waits for its answer.
	pollSpreadSize = 512
	// The buffers of a node's path absorb the packets of bufferedRelayCount relays, and those of bufferTime.
	bufferedRelayCount, bufferTime = 16, 500 * time.Millisecond
	// The buffers of both directions hold bufferSize bytes, and the link can be slowLinkDivisor times slower than required. The time
	// that they then take is granted up to report_grace / maxDelayDivisor.
	bufferSize, slowLinkDivisor, maxDelayDivisor = 64 << 10, 4, 8
	// With its losses and retransmissions, an answer on a full link can take answerQueueCount times the delay of the link's queues.
	answerQueueCount = 8
	// requiredRateFactor allows for uploads that take half of their phase, and for half as many bytes again, as kalcount plan does.
	requiredRateFactor = 3
)

// computeRequiredRate returns the bytes per second that a node's link needs for the round's enrollments and reports while another node is down.
func computeRequiredRate(round *protocol.Round, relays []roster.Relay) float64 {
	relayCounts := map[roster.RoleSet]int{}
	for index := range relays {
		relayCounts[relays[index].Roles]++
	}
	reportSize := 0
	for roles, relayCount := range relayCounts {
		reportSize += relayCount * measurement.SelectSegments(round.Shape, roles).GetByteCount()
	}
	enrollmentSize := len(relays) * len(round.Network.Keepers) * layerSizePerKeeper
	schedule := round.Measurement.Schedule
	rate := max(float64(reportSize+protocol.SealLayerCount*enrollmentSize)/schedule.ReportGrace.Seconds(), float64(enrollmentSize)/schedule.EnrollWindow.Seconds())
	return requiredRateFactor * rate / float64(max(round.TallyNodeCount-1, 1))
}

// computeLinkTime returns the longest time that the required rate of an open round takes for sizePerRelay bytes of each of this node's relays.
func (t *Tally) computeLinkTime(sizePerRelay int) (linkTime time.Duration) {
	for _, c := range *t.collections.Load() {
		if size := (t.countOwnRelays(c) - bufferedRelayCount) * sizePerRelay; size > 0 {
			linkTime = max(linkTime, time.Duration(float64(size)/c.requiredRate*float64(time.Second))-bufferTime)
		}
	}
	return linkTime
}

// countOwnRelays returns this node's share of the roster of c, among the nodes that answer.
func (t *Tally) countOwnRelays(c *collection) int {
	return len(c.roster.Relays) / max(c.round.TallyNodeCount-t.announcer.failingNodeCount, 1)
}

// updateAdmission sets the announcer's admission to the longest times that the node's sockets, its CPU and its link need. A link
// that has proved slower than the required rate lengthens them.
func (t *Tally) updateAdmission() {
	a := &t.announcer
	relayCount := 0
	var largest *collection
	for _, c := range *t.collections.Load() {
		if count := t.countOwnRelays(c); count >= relayCount {
			relayCount, largest = count, c
		}
	}
	var requiredSpread, requiredDialSpread time.Duration
	if largest != nil {
		grace := largest.round.Measurement.Schedule.ReportGrace
		requiredSpread = min(t.computeLinkTime(requestSpreadSize), grace/maxSpreadDivisor)
		// After a late outage, the relays have only a quarter of the grace period.
		requiredDialSpread = min(t.computeLinkTime(handshakeSpreadSize), failover.ComputeRetryLimit(largest.round))
		bufferDelay := time.Duration(slowLinkDivisor * bufferSize / max(largest.requiredRate, 1) * float64(time.Second))
		for _, queue := range []*grant.Queue{t.uploads, a.downloads} {
			queue.SetExpectedLink(largest.requiredRate, min(bufferDelay, grace/maxDelayDivisor))
		}
	}
	var dials protocol.Admission
	if t.env.AnnounceAdmission != nil {
		if announced := t.env.AnnounceAdmission(relayCount); announced != nil {
			dials = *announced
		}
	}
	a.isSuspending = dials.Report > 0
	measuredSpread := max(t.uploads.ComputeSpread(relayCount), a.downloads.ComputeSpread(relayCount))
	spread := max(requiredSpread, measuredSpread)
	// An enrollment costs about as much CPU time as a handshake.
	burstDelay := max(t.computeLinkTime(handshakeSpreadSize), measuredSpread, dials.Reconnection, answerQueueCount*t.ledger.GetQueueDelay())
	for _, c := range *t.collections.Load() {
		c.burstDelay.Store(int64(burstDelay))
	}
	a.pollWindow = max(dials.Report, t.computeLinkTime(pollSpreadSize), measuredSpread)
	a.admission = protocol.Admission{
		Enrollment: max(dials.Enrollment, spread), Report: max(dials.Report, spread),
		Reconnection: max(dials.Reconnection, requiredDialSpread), BurstDelay: burstDelay,
	}
}
