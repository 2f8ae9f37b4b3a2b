package tally

import (
	"fmt"
	"strings"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// GetHealth returns the tally's problems and its progress in each open round.
func (t *Tally) GetHealth() node.Health {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var problems []node.Problem
	health := t.ledger.GetHealth(func(entry *ledger.Entry, progress *node.RoundProgress) {
		r := t.findRound(entry.ID)
		if r == nil {
			progress.Detail = "run by another tally"
			return
		}
		progress.Detail = describeClosing(entry, &r.closing)
		if r.collection != nil && entry.NeedsMasks() {
			problems = append(problems, t.listLostKeys(entry)...)
			problems = append(problems, r.collection.checkParticipation(entry, progress)...)
		}
	})
	health.Problems = append(health.Problems, problems...)
	if err := t.describer.retry.LastError; err != nil {
		health.Problems = append(health.Problems, node.Problem{
			Kind:        node.NoDescriptor,
			Description: fmt.Sprintf("The next round cannot be described: %s.", strings.ReplaceAll(err.Error(), "\n", "; ")),
			Action:      "Before the round starts, have every collector running and approving one measurement file and one roster.",
		})
	}
	return health
}

// GetAbsence returns the relays that are missing in the oldest round that has started and has no proposal, or nil
// if there is no such round.
func (t *Tally) GetAbsence() *node.Absence {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.env.Now()
	for _, entry := range t.ledger.ListOpen() {
		if r := t.findRound(entry.ID); r != nil && r.collection != nil && entry.Proposal == nil && !now.Before(entry.ID.Time()) {
			return r.collection.listAbsent(now.After(r.collection.round.ReportDeadline()))
		}
	}
	return nil
}

func (c *collection) listAbsent(isReportDue bool) *node.Absence {
	absence := &node.Absence{Round: c.round.ID.String(), Message: "enrollment"}
	if isReportDue {
		absence.Message = "report"
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.relays {
		if relay := &c.relays[index]; len(relay.enrollments) == 0 || isReportDue && relay.included == nil {
			absence.Relays = append(absence.Relays, c.roster.Relays[index].PublicKey)
		}
	}
	return absence
}

func describeClosing(entry *ledger.Entry, state *closing) string {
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
	case entry.Outline.HasResult():
		return listWaiting("receipt", entry.Outline.Receipts.Has)
	case entry.IsCertified():
		return listWaiting("release", func(index int) bool { return index < len(state.releases) && state.releases[index] != nil })
	case entry.Outline.Votes != 0:
		return listWaiting("vote", entry.Outline.Votes.Has)
	case entry.Proposal != nil:
		return listWaiting("vote", func(index int) bool { return index > 0 })
	}
	return "collecting enrollments and reports"
}

func (t *Tally) listLostKeys(entry *ledger.Entry) (problems []node.Problem) {
	for keeperIndex, keeper := range entry.Network.Keepers {
		if entry.Proposal == nil && t.hasLostKey(entry, keeperIndex) {
			problems = append(problems, node.Problem{
				Kind:        node.RoundKeyLost,
				Description: fmt.Sprintf("%s does not hold its key for round %s.", keeper.Name, entry.ID),
				Action:      "Tell its operator. A round that has not started gets a new key, and one that has is aborted.",
			})
		}
	}
	return problems
}

// checkParticipation fills in the counts of progress. From the middle of the enroll window on, it reports a problem
// if the enrolled relays could not carry the round.
func (c *collection) checkParticipation(entry *ledger.Entry, progress *node.RoundProgress) []node.Problem {
	c.mutex.Lock()
	progress.EnrolledCount, progress.ReportedCount = c.enrolledCount, c.includedCount
	shortfall, subject := c.shortfall, "reported"
	enrolled := make([]protocol.Inclusion, len(c.relays))
	for index := range c.relays {
		if c.relays[index].isEnrolled {
			enrolled[index] = protocol.Included
		}
	}
	c.mutex.Unlock()
	if entry.Proposal != nil || c.env.Now().Before(c.round.ID.Time().Add(-c.round.Measurement.Schedule.EnrollWindow/2)) {
		return nil
	}
	if shortfall == nil {
		shortfall, subject = c.round.CheckInclusions(c.roster.Roster, enrolled), "enrolled"
	}
	if shortfall == nil {
		return nil
	}
	return []node.Problem{{
		Kind:        node.TooFewRelays,
		Description: fmt.Sprintf("Too few relays have %s for round %s: %v.", subject, c.round.ID, shortfall),
		Action: "Check that relays can reach the tally and have an event source; kalcount status on a relay says why it does not report. " +
			"If relays have left for good, run kalcount roster prune --tally-config with this configuration, and have the roster approved.",
	}}
}
