package relay

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The relay consents to one proposal per round, with or without a report. A tally with an old disk, or a copy of it, cannot know
// of another proposal, and two masked sums would differ by single relays' counts.

// consentsName is the state file with the latest protocol.MaxHeldRoundCount consents. They outlive their rounds, because a run
// with a wrong clock can take an ended round again.
const consentsName = "consents"

// consentsCapacity exceeds the size of that file's data, so that a full disk has the blocks for every later consent.
const consentsCapacity = 60 * protocol.MaxHeldRoundCount

const lostConsentReason = "its state file " + consentsName + " was corrupt or missing, so it cannot consent to the round's result; check the disk"

type consentRecord struct {
	Round   protocol.RoundID    `cbor:"round"`
	Consent protocol.Commitment `cbor:"consent"`
}

// consentHistory is the content of the file consentsName.
type consentHistory struct {
	// Given is ordered by round.
	Given []consentRecord `cbor:"given"`
	// CompleteFrom is the earliest round that the relay has held with this file before the round's end, or 0. A predecessor of the
	// file can have had a consent only in an earlier round.
	CompleteFrom protocol.RoundID `cbor:"complete_from"`
	// LostThrough is the latest start of a round in which the relay may have given a consent that Given lacks.
	LostThrough protocol.RoundID `cbor:"lost_through"`
	// IsLossUnbounded is set from the discovery of a corrupt file until the collectors' time has made LostThrough final.
	IsLossUnbounded bool `cbor:"is_loss_unbounded"`
}

// consentStore is the content and the state of the file consentsName.
type consentStore struct {
	consentHistory
	// stored is Given at the latest write that has succeeded.
	stored []consentRecord
	file   stateFile
	// signatures caches those of stored.
	signatures map[consentRecord]protocol.ConsentSignature
}

// addConsent returns held with the stored consent of its round, if there is one.
func (r *Relay) addConsent(held protocol.HeldRound) protocol.HeldRound {
	c := &r.consents
	if held.Consent = findConsent(c.stored, held.Round); held.Consent == (protocol.Commitment{}) {
		return held
	}
	record := consentRecord{held.Round, held.Consent}
	if _, isCached := c.signatures[record]; !isCached {
		c.signatures[record] = protocol.SignConsent(r.env.Key, held.Round, held.Consent)
	}
	held.ConsentSignature = c.signatures[record]
	return held
}

// findConsent returns the zero value if records has none for the round.
func findConsent(records []consentRecord, id protocol.RoundID) protocol.Commitment {
	for _, record := range slices.Backward(records) {
		if record.Round == id {
			return record.Consent
		}
	}
	return protocol.Commitment{}
}

// loadConsents follows the restoration of the rounds. With a corrupt or lost file, the relay may have consented in any that has started.
// It always writes the file, to allocate its blocks: the file may be missing, or from an earlier release.
func (r *Relay) loadConsents() {
	c := &r.consents
	_, err := r.env.Store.Read(consentsName)
	isLoaded := r.env.LoadOrExit(consentsName, &c.consentHistory)
	c.stored = c.Given
	c.signatures = map[consentRecord]protocol.ConsentSignature{}
	c.file.name = consentsName
	c.file.capacity = consentsCapacity
	c.file.snapshot = func() (any, func(error)) { return c.consentHistory, nil }
	c.file.finishWrite = func() {
		if !c.file.isStale {
			c.stored = c.Given
		}
	}
	// The run that has stored a report or a checkpoint has written the file too.
	hasPredecessor := r.resumed.heldUntil != 0 || slices.ContainsFunc(r.rounds, func(round *roundState) bool { return round.report != nil })
	if !isLoaded && (hasPredecessor || !errors.Is(err, fs.ErrNotExist)) {
		c.LostThrough = r.findLatestStartedRound(r.env.Now())
		c.IsLossUnbounded = true
	}
	r.startWrite(&c.file)
}

// findLatestStartedRound returns the latest held round that is sealed or has started by instant, or 0.
func (r *Relay) findLatestStartedRound(instant time.Time) (id protocol.RoundID) {
	for _, round := range r.rounds {
		if round.Phase.isSealed() || !instant.Before(round.ID.Time()) {
			id = round.ID
		}
	}
	return id
}

// boundLostConsents raises LostThrough to this run's start, by the later of the wall clock and collectorTime, which is in Unix
// milliseconds. The stored rounds may be incomplete, and either clock may be behind. It waits for a round that starts later,
// because a clock that is far ahead would otherwise end the relay's consents and reports for good.
func (r *Relay) boundLostConsents(collectorTime int64) {
	c := &r.consents
	if !c.IsLossUnbounded {
		return
	}
	startedAt := time.UnixMilli(max(r.env.Now().UnixMilli(), collectorTime)).Add(-r.env.GetUptime())
	c.LostThrough = max(c.LostThrough, r.findLatestStartedRound(startedAt))
	if slices.ContainsFunc(r.rounds, func(round *roundState) bool { return startedAt.Before(round.ID.Time()) }) {
		c.LostThrough = max(c.LostThrough, protocol.RoundID(startedAt.Unix()))
		c.IsLossUnbounded = false
		r.startWrite(&c.file)
	}
}

// extendConsentHistory makes CompleteFrom follow the held rounds. It normally writes once in the life of a state directory.
func (r *Relay) extendConsentHistory(now time.Time) {
	index := slices.IndexFunc(r.rounds, func(round *roundState) bool { return !round.Phase.isSealed() && now.Before(round.Times.GetEndTime()) })
	if c := &r.consents; index >= 0 && (c.CompleteFrom == 0 || r.rounds[index].ID < c.CompleteFrom) {
		c.CompleteFrom = r.rounds[index].ID
		r.startWrite(&c.file)
	}
}

// applyUnheldStatus consents in a round that the relay does not hold, and lists the round while the tally asks for that.
// No descriptor vouches for status.Round, so it must be a past round of this tally: future ones could raise LostThrough.
func (r *Relay) applyUnheldStatus(l *link, status protocol.RoundStatus) {
	c := &r.consents
	id := status.Round
	l.unheldRounds = slices.DeleteFunc(l.unheldRounds, func(other protocol.RoundID) bool { return other == id })
	isPast := int64(id) < r.env.Now().Unix() || len(r.rounds) > 0 && id < r.rounds[len(r.rounds)-1].ID
	if status.Commitment == (protocol.Commitment{}) || !isPast || r.generations.FindByRoundStart(int64(id)).Tally.PublicKey != l.tally.PublicKey {
		return
	}
	if c.CompleteFrom != 0 && id >= c.CompleteFrom {
		r.applyCommitment(id, status.Commitment)
	}
	l.unheldRounds = slices.DeleteFunc(append(l.unheldRounds, id), func(other protocol.RoundID) bool {
		return findConsent(c.Given, other) == (protocol.Commitment{})
	})
}

// applyCommitment consents to the first commitment that the tally shows for a round. The relay shows only a stored consent.
func (r *Relay) applyCommitment(id protocol.RoundID, commitment protocol.Commitment) {
	c := &r.consents
	index, isGiven := slices.BinarySearchFunc(c.Given, id, func(record consentRecord, id protocol.RoundID) int { return cmp.Compare(record.Round, id) })
	if commitment == (protocol.Commitment{}) || isGiven || c.IsLossUnbounded || id <= c.LostThrough {
		return
	}
	c.Given = slices.Concat(c.Given[:index], []consentRecord{{id, commitment}}, c.Given[index:])
	if len(c.Given) > protocol.MaxHeldRoundCount {
		c.LostThrough = c.Given[0].Round
		delete(c.signatures, c.Given[0])
		c.Given = c.Given[1:]
	}
	r.startWrite(&c.file)
}

// pollConsentHeartbeat returns the interval of the probes while a round is overdue, or 0. The tally may be waiting for this
// relay's consent, and an unresponsive node would hold its long poll past the expiry. A round that closes on time causes no probe.
func (l *link) pollConsentHeartbeat(alarm *node.Alarm) time.Duration {
	for _, round := range l.rounds {
		grace := round.Measurement.Schedule.ReportGrace
		deadline := round.GetReportDeadline()
		// The schedule of a held round stands for that of an earlier one without a descriptor.
		if l.closingRound != 0 && l.closingRound < round.ID {
			deadline = deadline.Add(l.closingRound.Time().Sub(round.ID.Time()))
		} else if round.submission.hasVote {
			continue
		}
		if alarm.PollDeadline(deadline.Add(time.Duration((1 + round.delayFraction) * float64(min(grace, round.Measurement.Schedule.PublishTimeout)/8)))) {
			// The probes must not prolong a delay that a full link has caused. The selector shortens the interval before the expiry.
			return max(grace/4, time.Second, min(alarm.Now.Sub(deadline)/4, grace))
		}
	}
	return 0
}
