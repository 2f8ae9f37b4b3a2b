package tally

import (
	"slices"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

func (t *Tally) handleReport(peer identity.PublicKey, report *protocol.Report, respond func(protocol.Message)) {
	c, relayIndex, refusal := t.findCollection(peer, report.Round)
	if refusal != nil {
		respond(refusal)
		return
	}
	entry := t.ledger.Get(report.Round)
	switch {
	case entry == nil || !t.ledger.IsCaughtUp(report.Round):
		respond(protocol.Refuse(protocol.Unavailable, "the tally is catching up"))
	case entry.Proposal != nil && entry.Proposal.Includes(relayIndex, report.Enrollment):
		respond(c.confirmation)
	case entry.Proposal != nil || !entry.NeedsMasks():
		respond(protocol.Refuse(protocol.Rejected, "the included set of round %s is fixed", report.Round))
	case t.env.Now().Before(c.round.Times.EndTime().Add(-c.round.Measurement.Schedule.ReportGrace)):
		// The relay's clock is ahead. If it steps back, the relay withdraws the report.
		respond(protocol.Refuse(protocol.Unavailable, "round %s has not ended by the tally's clock", report.Round))
	default:
		if refusal := c.addReport(relayIndex, report, respond); refusal != nil {
			respond(refusal)
		}
	}
}

// addReport either returns a refusal or arranges for respond to be called. Only the sum is stored.
func (c *collection) addReport(relayIndex int, report *protocol.Report, respond func(protocol.Message)) *protocol.Refusal {
	var residue vector.Residue
	masked, err := vector.FromBytes(c.round.GetShape(c.roster.Relays[relayIndex].Roles), report.Vector)
	if err == nil {
		err = c.round.VerifyReport(c.roster.Relays[relayIndex].PublicKey, report)
		residue = masked.ComputeResidue()
	}

	c.mutex.Lock()
	defer c.mutex.Unlock()
	relay, e := &c.relays[relayIndex], c.byDigest[report.Enrollment]
	switch {
	case c.discarded != nil:
		return c.discarded
	case e == nil || e.relayIndex != relayIndex || (relay.included != e && !c.isConfirmed(e)):
		return protocol.Refuse(protocol.EnrollFirst, "enrollment %s is not confirmed", report.Enrollment)
	case err != nil:
		c.markInvalid(relayIndex)
		return protocol.Refuse(protocol.Rejected, "%v", err)
	case relay.included == e:
	case relay.included != nil:
		return protocol.Refuse(protocol.Rejected, "round %s includes another report of this relay", c.round.ID)
	case relay.isForked:
		return protocol.Refuse(protocol.Rejected, "two runs of this relay have counted in the round, or resumed from one checkpoint")
	case c.isProposed:
		return protocol.Refuse(protocol.Rejected, "the included set of round %s is fixed", c.round.ID)
	case slices.ContainsFunc(relay.enrollments, func(other *enrollment) bool { return other.lineage.Supersedes(e.lineage) }):
		c.markForked(relayIndex)
		return protocol.Refuse(protocol.Rejected, "two runs of this relay were counting: another has resumed from a checkpoint of epoch %d", e.lineage.Epoch)
	case residue != e.residue:
		c.markInvalid(relayIndex)
		return protocol.Refuse(protocol.Rejected, "the report fails its checksum, so its masks would not cancel")
	case e.isLate:
		return c.refuseLateVector()
	default:
		c.sum.Add(masked)
		c.markIncluded(e)
	}
	if relay.includedAt <= c.committedCount {
		respond(c.confirmation)
		return nil
	}
	c.commitWaiters = append(c.commitWaiters, respond)
	if !c.isCommitting {
		c.isCommitting = true
		c.env.Go(c.commitSum)
	}
	return nil
}

// commitSum writes the sum and its set in one atomic step, then confirms the reports that they hold.
func (c *collection) commitSum() {
	c.useFiles(func() {
		c.mutex.Lock()
		record, includedCount, waiters := c.snapshotSum(), c.includedCount, c.commitWaiters
		c.commitWaiters = nil
		c.mutex.Unlock()

		c.env.Save(sumDirectory+"/"+c.name, record)

		c.mutex.Lock()
		c.committedCount = includedCount
		c.isCommitting = len(c.commitWaiters) > 0
		if c.isCommitting {
			c.env.Go(c.commitSum)
		}
		c.mutex.Unlock()
		for _, respond := range waiters {
			respond(c.confirmation)
		}
		c.env.Wake()
	})
}
