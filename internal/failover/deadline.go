package failover

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A relay reaches a live node before each deadline, if a majority is live: every wait of a Selector passes through limitWait, which gives
// it a fraction of the time that remains. See journal/bugs/hung-minority-withholds-consents.md.

const (
	// Before an expiry, the wait for a probe, its timeout and the search each take at most 1 / expiryDivisor of the remaining time.
	// That leaves half for the report, the consent and the votes. Before a start, one status suffices.
	expiryDivisor, startDivisor = 5, 2
	// minSearchDelay keeps a search from running in a loop at a deadline.
	minSearchDelay = 50 * time.Millisecond
)

// LimitWaits follows UpdatePlan, and adds the expiry of a round that may need the relay's report or consent.
func (s *Selector) LimitWaits(expiry time.Time) {
	if expiry.After(s.Env.Now()) && (s.expiry.IsZero() || expiry.Before(s.expiry)) {
		s.expiry = expiry
	}
}

// limitWait returns wait, which begins at since, or less if a deadline is near. waitCount such waits can follow each other. No deadline
// shortens it below minWait.
func (s *Selector) limitWait(since time.Time, wait, minWait time.Duration, waitCount time.Duration) time.Duration {
	if !s.expiry.IsZero() {
		wait = min(wait, max(s.expiry.Sub(since)/(expiryDivisor*waitCount), minWait))
	}
	if s.answeredAt.Before(s.revisionProbeTime) {
		// The node may be withholding a revision, which the relay must have before the start.
		from := slices.MaxFunc([]time.Time{since, s.revisionProbeTime}, time.Time.Compare)
		wait = min(wait, max(from.Sub(since)+s.nextStart.Sub(from)/(startDivisor*waitCount), minWait))
	}
	return wait
}

// LimitBurstDelay returns how long a node that has announced burstDelay may keep a relay from turning to another one, at now.
func LimitBurstDelay(burstDelay time.Duration, round *protocol.Round, now time.Time) time.Duration {
	return min(computeBurstDelay(protocol.Admission{BurstDelay: burstDelay}, round), round.Times.GetExpiryTime().Sub(now)/expiryDivisor)
}

// pollNodeWait reports whether a wait for the node in use has ended. It lasts at least as long as an answer can take on the relay's path.
func (s *Selector) pollNodeWait(alarm *node.Alarm, since time.Time, wait time.Duration) bool {
	return alarm.PollElapsed(since, s.limitWait(since, wait, s.computeBaseProbeTimeout(), 1))
}

// pollSearchWait reports whether the search probes its next address. The addresses that may fail beside a live majority share one wait.
func (s *Selector) pollSearchWait(alarm *node.Alarm, wait time.Duration) bool {
	failingCount := time.Duration(max(len(s.addresses)-node.ComputeMajority(s.memberCount), 1))
	minWait := minSearchDelay
	if s.LastError != nil {
		minWait = MaxDialInterval / failingCount
	}
	return alarm.PollElapsed(s.searchedAt, s.limitWait(s.searchedAt, wait, minWait, failingCount))
}

// pollRevisionProbeTime reports whether revisionProbeTime has come after since.
func (s *Selector) pollRevisionProbeTime(alarm *node.Alarm, since time.Time) bool {
	return since.Before(s.revisionProbeTime) && alarm.PollDeadline(s.revisionProbeTime)
}

// computeRevisionProbeTime spreads the relays over one interval after the last time for a revision of the next descriptor. It
// leaves time to turn to another node.
func (s *Selector) computeRevisionProbeTime(round *protocol.Round) (probeTime, nextStart time.Time) {
	const slotCount = 1024
	schedule := round.Measurement.Schedule
	seconds := int64(schedule.RoundDuration / time.Second)
	nextStart = time.Unix((s.Env.Now().Unix()/seconds+1)*seconds, 0)
	interval := protocol.ComputeSyncInterval(schedule)
	offset := interval * time.Duration(protocol.HashRelay(s.Env.Key.Public())%slotCount) / slotCount
	return nextStart.Add(-max(interval/2+offset, 3*minProbeTimeout/2)), nextStart
}
