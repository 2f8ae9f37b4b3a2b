package tally

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kalvane/kalcount/internal/failover"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/register"
	"github.com/kalvane/kalcount/internal/roster"
)

// GetHealth returns the tally's problems and its progress in each open round.
func (t *Tally) GetHealth() node.Health {
	// The stalled write may hold the mutexes, and the node's view of the rounds is outdated.
	if duration, isStalled := t.outages.findStorageStall(); isStalled {
		return node.Health{Headline: "This node takes no part in rounds.", Problems: []node.Problem{{
			Kind:        node.StorageFailing,
			Description: fmt.Sprintf("A read or write in the state directory has not returned for %s.", duration),
			Action:      "Repair the disk, or replace this node.",
		}}}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var problems []node.Problem
	timing := t.ledger.GetTiming()
	health := t.ledger.GetHealth(func(entry *ledger.Entry, progress *node.RoundProgress) {
		r := t.findRound(entry.ID)
		if entry.Network.Tally.PublicKey != t.key {
			progress.Detail = "run by another tally"
			return
		} else if r == nil {
			// The next Step adds the round.
			r = new(round)
		}
		progress.Detail = formatClosing(entry, &r.closing)
		if r.collection != nil && entry.NeedsMasks() {
			problems = append(problems, t.listLostKeys(entry)...)
			flags, isReportDue := t.assessUnblockedRelays(r, entry)
			r.collection.countParticipants(flags, progress)
			if t.isParticipationDue(r, entry) {
				problems = append(problems, t.listShortfalls(r, flags, isReportDue, progress)...)
			}
			if entry.Proposal == nil {
				problems = append(problems, r.checkConsents(progress)...)
			}
		}
		if t.isCollecting(entry) {
			problems = append(problems, t.checkReplicas(r, entry.Round, timing)...)
		}
	})
	health.Problems = slices.Concat(health.Problems, problems, t.audits.ListProblems(), t.checkAuditRetention(), t.checkBlockedRelays())
	if err := t.findDescriptionError(); err != nil && !t.ledger.LacksSuccessor() {
		health.Problems = append(health.Problems, node.Problem{
			Kind:        node.NoDescriptor,
			Description: fmt.Sprintf("The next round cannot be described: %s.", strings.ReplaceAll(err.Error(), "\n", "; ")),
			Action:      "Before the round starts, have every collector running and approving one measurement file and one roster.",
		})
	}
	return health
}

// findDescriptionError returns why the next round has no descriptor, or nil. Without a measurement there is no schedule, and so no
// attempt. An incoming tally, or a node that is catching up, does not need one yet.
func (t *Tally) findDescriptionError() error {
	now := t.env.Now()
	isInForce := t.ledger.GetGenerations().FindByRoundStart(now.Unix()).Tally.PublicKey == t.key
	if isInForce && len(t.ledger.GetApprovals().Measurements) == 0 && t.ledger.IsReadable() && len(t.ledger.ListTimesFrom(now)) == 0 {
		return errors.New("the tally approves no measurement")
	}
	return t.describer.retry.LastError
}

// GetAbsence returns the relays that are missing in the oldest round that has started and has no proposal, or nil
// if there is no such round, an unreachable node or a queue may hide relays, or running relays may still be reconnecting after an outage of this node or of a shard.
func (t *Tally) GetAbsence() *node.Absence {
	if _, isStalled := t.outages.findStorageStall(); isStalled {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.env.Now()
	for _, entry := range t.ledger.ListOpen() {
		awaitsProposal := entry.NeedsMasks() && entry.Proposal == nil && !now.Before(entry.ID.Time())
		if r := t.findRound(entry.ID); r != nil && r.collection != nil && awaitsProposal {
			if !t.isParticipationDue(r, entry) || t.isShardUnavailable(r) || t.mayMissRunningRelays(r) ||
				now.Before(computeReenrollmentEnd(entry.Round, findLatest(t.getReturnTime(), r.progress.lastShardOutage))) {
				return nil
			}
			flags, isReportDue := t.assessRelays(r, entry)
			// A node that no sibling reaches may still hold the status requests of relays, until they have to report.
			if !isReportDue && slices.ContainsFunc(t.listSiblings(), func(sibling ledger.PeerStatus) bool {
				return sibling.Slot < entry.Round.TallyNodeCount && !sibling.IsReachable
			}) {
				return nil
			}
			return r.collection.listAbsent(flags, isReportDue)
		}
	}
	return nil
}

// computeReenrollmentEnd returns when the running relays have repeated their enrollments at a node that was back at
// returnTime. They dial within a quarter of a grace period, and repeat none in the first half of one after the start.
func computeReenrollmentEnd(round *protocol.Round, returnTime time.Time) time.Time {
	grace := round.Measurement.Schedule.ReportGrace
	if end := returnTime.Add(max(grace/4, failover.MaxDialInterval)); end.After(round.ID.Time()) {
		return findLatest(end, round.ID.Time().Add(grace*3/4))
	}
	return round.ID.Time()
}

// listAbsent omits a relay that is running and has only lost this round, unless its report is due.
func (c *collection) listAbsent(flags []relayFlags, isReportDue bool) *node.Absence {
	absence := &node.Absence{Round: c.round.ID.String(), Message: "enrollment"}
	for index, relay := range flags {
		hasEnrolled := relay&flagEnrolling != 0
		if !isIncluded(relay) && (isReportDue || !hasEnrolled || relay&flagPolling == 0) {
			absence.Relays = append(absence.Relays, c.roster.Relays[index].PublicKey)
			if hasEnrolled {
				absence.Message = "enrollment or recent status request"
			}
		}
	}
	if isReportDue {
		absence.Message = "report"
	}
	return absence
}

func formatClosing(entry *ledger.Entry, state *closing) string {
	listWaiting := func(subject string, isDone func(keeperIndex int) bool) string {
		var names []string
		for index, keeper := range entry.Network.Keepers {
			if !isDone(index) {
				names = append(names, keeper.Name)
			}
		}
		return fmt.Sprintf("waiting for the %s of %s", subject, strings.Join(names, ", "))
	}
	switch {
	case state.failure != nil:
		return state.failure.Error()
	case entry.Inventory.HasResult():
		return listWaiting("receipt", entry.Inventory.Receipts.Has)
	case entry.IsCertified() && (state.releases == nil || slices.Contains(state.releases, nil)):
		return listWaiting("release", func(index int) bool { return index < len(state.releases) && state.releases[index] != nil })
	case entry.IsCertified() && entry.Roster == nil:
		return "waiting for the round's roster from another collector"
	case entry.IsCertified():
		return "assembling and storing the result"
	case entry.Inventory.Votes != 0:
		return listWaiting("vote", entry.Inventory.Votes.Has)
	case entry.Proposal != nil:
		return listWaiting("vote", func(index int) bool { return index > 0 })
	}
	return "collecting enrollments and reports"
}

// listLostKeys lists nothing from the round's end on, and after an abort vote. A keeper then erases its key when it votes or
// follows, which its status can show before this node has the evidence. A real loss ends the round with its own reason.
func (t *Tally) listLostKeys(entry *ledger.Entry) (problems []node.Problem) {
	if !t.env.Now().Before(entry.Times.GetEndTime()) {
		return nil
	}
	for keeperIndex, keeper := range entry.Network.Keepers {
		aborts := entry.Inventory.Aborts | t.ledger.GetPeerInventory(keeper.PublicKey, entry.ID).Aborts
		hasStatedLoss := entry.Inventory.Aborts.Has(keeperIndex) && entry.Aborts[keeperIndex].Cause == protocol.AbortKeyLost
		if hasStatedLoss || aborts == 0 && t.hasLostKey(entry, keeperIndex) {
			problems = append(problems, node.Problem{
				Kind:        node.RoundKeyLost,
				Description: fmt.Sprintf("%s does not hold its key for round %s.", keeper.Name, entry.ID),
				Action:      "Tell its operator. A round that has not started gets a new key, and one that has is aborted.",
			})
		}
	}
	return problems
}

// assessRelays returns the relays' flags, and whether the coordinator's first deadline has passed. While a keeper is down, no enrollment is
// held by all and no report is confirmed. That is no fault of the relays, and no reason to prune them.
func (t *Tally) assessRelays(r *round, entry *ledger.Entry) (flags []relayFlags, isReportDue bool) {
	timing := t.ledger.GetTiming()
	flags = t.mergeProgress(r, timing)
	mayMissRelays := t.mayMissRunningRelays(r)
	for index := 0; index < len(flags) && mayMissRelays; index++ {
		flags[index] |= flagPolling
	}
	if len(t.ledger.ListDownCollectors(entry.Network)) == 0 {
		outageEnd, isOutageOver := t.findOutageEnd(r, timing)
		return flags, !mayMissRelays && isOutageOver && t.findFlagsTime(r).After(computeDeadline(r.collection.round, outageEnd, time.Time{}))
	}
	for index := range flags {
		if flags[index]&flagEnrolling != 0 {
			flags[index] |= flagEnrolled
		}
	}
	return flags, false
}

// mayMissRunningRelays reports whether this node may lack the requests of running relays: because it cannot reach their node, or
// because the requests wait behind uploads that the tally has queued.
func (t *Tally) mayMissRunningRelays(r *round) bool {
	return t.isViewPartial(r) || t.uploads.IsDelaying(r.id) || t.env.Now().Before(r.collection.computeDelayEnd())
}

func isEnrolled(flags relayFlags) bool { return flags&flagEnrolled != 0 }

// hasSentEnrollment also accepts an enrollment that awaits a keeper, for which the relay is not to blame.
func hasSentEnrollment(flags relayFlags) bool { return flags&flagEnrolling != 0 }

// canBeIncluded reports whether a relay has reported, or has enrolled and is not known to have lost the round.
func canBeIncluded(flags relayFlags) bool {
	return isIncluded(flags) || hasSentEnrollment(flags) && flags&(flagPolling|flagAbandoned|flagConflicted) == flagPolling
}

// isParticipationDue holds from the middle of the enroll window until the proposal.
func (t *Tally) isParticipationDue(r *round, entry *ledger.Entry) bool {
	return entry.Proposal == nil && !t.findFlagsTime(r).Before(r.id.Time().Add(-r.collection.round.Measurement.Schedule.EnrollWindow/2))
}

// checkParticipation reports a problem if the relays that can still report could not carry the round.
func (c *collection) checkParticipation(flags []relayFlags, isReportDue bool, progress *node.RoundProgress) []node.Problem {
	enrolled, _ := selectRelays(flags, hasSentEnrollment)
	remaining, remainingCount := selectRelays(flags, canBeIncluded)
	progress.Detail += fmt.Sprintf("; %d relays have reported or still can", remainingCount)
	laterSubject, later := "can still report", remaining
	if isReportDue {
		laterSubject = "have reported"
		later, _ = selectRelays(flags, isIncluded)
	}
	subject, shortfall := "have enrolled", c.checkThresholds(enrolled)
	// A shortfall that costs the round takes precedence over one that costs only a role's statistics.
	hasResult := func(inclusions []protocol.Inclusion) bool {
		return c.round.CheckInclusions(c.roster.Roster, inclusions) == nil
	}
	if shortfall == nil || hasResult(enrolled) && !hasResult(later) {
		subject, shortfall = laterSubject, c.checkThresholds(later)
	}
	if shortfall == nil {
		progress.Detail += c.formatOutlook(remaining)
		return nil
	}
	progress.Shortfall = fmt.Sprintf("Too few relays %s: %v.", subject, shortfall)
	return []node.Problem{{
		Kind:        node.TooFewRelays,
		Description: fmt.Sprintf("Too few relays %s for round %s: %v.", subject, c.round.ID, shortfall),
		Action: "Check that relays can reach the tally, have an event source and are not in blocked_relays; kalcount status on a relay says why it does not report. " +
			"If relays have left for good, run kalcount roster prune --tally-config with this configuration, and have the roster approved.",
	}}
}

// formatOutlook says when an ended round closes, and which roles it withholds although inclusions meet every threshold.
func (c *collection) formatOutlook(inclusions []protocol.Inclusion) (text string) {
	now := c.env.Now()
	if deadline := c.round.GetReportDeadline(); !now.Before(c.round.Times.GetEndTime()) && now.Before(deadline) {
		text += "; no result before the report deadline, " + deadline.UTC().Format(time.RFC3339)
	}
	if withheld := c.round.SelectWithheldRoles(c.roster.Roster, inclusions); withheld != "" {
		text += fmt.Sprintf("; the result would withhold the statistics of: %s, because another role counts their events at nearly the same relays", withheld)
	}
	return text
}

// checkThresholds also reports a role whose shortfall costs only its own statistics.
func (c *collection) checkThresholds(inclusions []protocol.Inclusion) error {
	err := c.round.CheckAllThresholds(c.roster.Roster, inclusions)
	if err != nil && c.round.CheckInclusions(c.roster.Roster, inclusions) == nil {
		return fmt.Errorf("%w; the result would withhold the statistics of: %s", err, c.round.SelectWithheldRoles(c.roster.Roster, inclusions))
	}
	return err
}

// countParticipants fills in the counts of progress.
func (c *collection) countParticipants(flags []relayFlags, progress *node.RoundProgress) {
	enrolled := privacy.CountIncluded(c.roster.Roster, func(index int) bool { return isEnrolled(flags[index]) })
	reported := privacy.CountIncluded(c.roster.Roster, func(index int) bool { return isIncluded(flags[index]) })
	progress.EnrolledCount = enrolled[roster.Common]
	progress.ReportedCount = reported[roster.Common]
	thresholds, err := c.round.GetThresholds(c.roster.Roster)
	if err != nil {
		return
	}
	for _, threshold := range thresholds[1:] {
		progress.Roles = append(progress.Roles, node.RoleProgress{
			Role: threshold.Role.String(), ListedCount: threshold.ListedCount, RequiredCount: threshold.MinIncludedCount,
			EnrolledCount: enrolled[threshold.Role], ReportedCount: reported[threshold.Role],
		})
	}
}

// isJoining reports whether this node has no vote yet in one of the round's registers.
func (c *collection) isJoining() bool {
	return slices.ContainsFunc(c.registers, func(replica *register.Register) bool { return !replica.IsVoter() })
}

// checkReplicas reports each node that may lack its vote in a register of described, so that the loss of another node could
// cost the round. Before the start, a run that is older than the round needs only one peer, and has a poll's timeout.
func (t *Tally) checkReplicas(r *round, described *protocol.Round, timing ledger.Timing) (problems []node.Problem) {
	report := func(subject string) {
		problems = append(problems, node.Problem{
			Kind:        node.RedundancyLost,
			Description: fmt.Sprintf("%s has not read its part of round %s from the tally's other nodes, so it cannot replace one of them.", subject, described.ID),
			Action:      "Have every node of the tally running, or run kalcount node replace for one that is gone. A node that has started during a round must read a majority of the tally without itself.",
		})
	}
	c := r.collection
	if described.TallyNodeCount > 1 && (c == nil || c.isJoining()) {
		isUrgent := !t.isRunOlderThan(described) || t.env.Now().After(described.ID.Time())
		if isUrgent || c != nil && t.env.GetUptime()-c.openedAt >= timing.SyncTimeout {
			report("This node")
		}
	}
	for _, sibling := range t.listSiblings() {
		// The ledger reports a node once a poll has failed. At a new address the first poll can take its whole timeout.
		isUnpolled := sibling.Slot < described.TallyNodeCount && sibling.LastContact.IsZero() && sibling.LastError == nil
		if isUnpolled || c != nil && r.progress.mayBeJoining(described, sibling) {
			report(fmt.Sprintf("Node %d at %s", sibling.Slot, sibling.Address))
		}
	}
	return problems
}
