package tally

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// minVotingTime allows for round trips, fsyncs and clock skew, which do not shrink with a short report_grace.
const minVotingTime = 10 * time.Second

// findConnectedSince returns the time since which a majority of the keepers have answered without a break.
// It is the tally's evidence that it has been running and connected itself.
func (t *Tally) findConnectedSince(generation *network.Generation) (since time.Time, isConnected bool) {
	var times []time.Time
	for _, keeper := range generation.Keepers {
		if status := t.ledger.GetPeerStatus(keeper.PublicKey); status.IsReachable {
			times = append(times, status.ReachableSince)
		}
	}
	if len(times) < generation.Majority() {
		return time.Time{}, false
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[generation.Majority()-1], true
}

// computeLatestDeadline leaves half a grace period to vote, release and publish before the round expires. After a late
// outage it leaves as little as a twentieth, so that relays get a quarter, which bounds their delay before a retry.
// See journal/reasons-of-lost-rounds.md.
func (c *collection) computeLatestDeadline(connectedSince time.Time) time.Time {
	expiry, grace := c.round.Times.ExpiryTime(), c.round.Measurement.Schedule.ReportGrace
	timeAfterOutage := min(expiry.Sub(connectedSince), expiry.Sub(c.lastKeeperOutage))
	votingTime := min(max(timeAfterOutage-grace/4, grace/20, minVotingTime), grace/2)
	return slices.MaxFunc([]time.Time{expiry.Add(-votingTime), c.round.ReportDeadline()}, time.Time.Compare)
}

// computeDeadline gives relays a whole grace period after the last outage of a collector that could have kept
// their reports out.
func (c *collection) computeDeadline(connectedSince time.Time) time.Time {
	if c.includedCount == len(c.relays) {
		return c.round.ReportDeadline()
	}
	grace := c.round.Measurement.Schedule.ReportGrace
	candidates := []time.Time{c.round.ReportDeadline(), connectedSince.Add(grace), c.lastKeeperOutage.Add(grace), c.extendedDeadline}
	return slices.MinFunc([]time.Time{slices.MaxFunc(candidates, time.Time.Compare), c.computeLatestDeadline(connectedSince)}, time.Time.Compare)
}

// proposeIfDue fixes the included set once the deadline has passed, and reports whether it did.
func (t *Tally) proposeIfDue(c *collection, entry *ledger.Entry, alarm *node.Alarm) bool {
	if !entry.NeedsMasks() || entry.Proposal != nil || !alarm.IsDue(c.round.ReportDeadline()) || !t.ledger.IsCaughtUp(entry.ID) {
		return false
	}
	connectedSince, isConnected := t.findConnectedSince(entry.Network)
	if !isConnected {
		return false
	}
	proposal := c.draftProposal(connectedSince, alarm)
	if proposal == nil {
		return false
	}
	c.round.SignProposal(t.env.Key, proposal)
	t.ledger.Propose(entry.ID, proposal)
	return true
}

// draftProposal returns nil before the deadline, and while the set would not carry enough noise.
func (c *collection) draftProposal(connectedSince time.Time, alarm *node.Alarm) *protocol.Proposal {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	deadline := c.computeDeadline(connectedSince)
	if c.isProposed || !alarm.IsDue(deadline) {
		return nil
	}
	if c.shortfall != nil && c.checkedCount == c.includedCount {
		c.extendDeadline(alarm)
		return nil
	}
	proposal := &protocol.Proposal{Descriptor: c.round.Digest, Deadline: deadline.UnixMilli(), Inclusions: c.listInclusions(), Enrollments: c.joinEnrollments()}
	wasShort := c.shortfall != nil
	c.shortfall = c.round.CheckInclusions(c.roster.Roster, proposal.Inclusions)
	if c.shortfall != nil {
		c.extendDeadline(alarm)
		if !wasShort {
			c.env.Logger.Warn("extending the report deadline", "round", c.round.ID, "reason", c.shortfall)
		}
		return nil
	}
	sum := vector.New(c.round.Shape)
	sum.Add(c.sum)
	c.round.AddTallyNoise(c.roster.Roster, proposal.Inclusions, sum, c.env.DrawNoiseSeed)
	c.isProposed, proposal.MaskedSum = true, sum.Bytes()
	c.env.Logger.Info("proposing the included set", "round", c.round.ID, "included", c.includedCount, "listed", len(c.relays))
	return proposal
}

func (c *collection) listInclusions() []protocol.Inclusion {
	inclusions := make([]protocol.Inclusion, len(c.relays))
	for index := range c.relays {
		switch relay := &c.relays[index]; {
		case relay.included != nil:
			inclusions[index] = protocol.Included
		case relay.hasInvalidReport:
			inclusions[index] = protocol.InvalidReport
		case relay.isEnrolled:
			inclusions[index] = protocol.NoReport
		}
	}
	return inclusions
}

// joinEnrollments returns the Enrollments of a proposal. The included set only grows, so its size identifies it.
func (c *collection) joinEnrollments() []byte {
	if size := c.includedCount * len(codec.Digest{}); len(c.joinedEnrollments) != size {
		c.joinedEnrollments = make([]byte, 0, size)
		for index := range c.relays {
			if e := c.relays[index].included; e != nil {
				c.joinedEnrollments = append(c.joinedEnrollments, e.digest[:]...)
			}
		}
	}
	return c.joinedEnrollments
}

// extendDeadline waits a further grace period, so that relays that return together are included together.
func (c *collection) extendDeadline(alarm *node.Alarm) {
	c.checkedCount, c.extendedDeadline = c.includedCount, alarm.Now.Add(c.round.Measurement.Schedule.ReportGrace)
	alarm.IsDue(c.computeDeadline(time.Time{}))
}
