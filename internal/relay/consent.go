package relay

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The relay consents to one proposal per round, with or without a report. A tally with an old disk, or a copy of it, cannot know
// of another proposal, and two masked sums would differ by single relays' counts.

// consentsName is the state file with the latest protocol.MaxHeldRoundCount consents. They outlive their rounds, because a run
// with a wrong clock can take an ended round again.
const consentsName = "consents"

// consentRecord with a zero Consent stands for the lost consents of Round and of all earlier rounds.
type consentRecord struct {
	Round   protocol.RoundID    `cbor:"round"`
	Consent protocol.Commitment `cbor:"consent"`
}

// consentStore is the content and the state of the file consentsName.
type consentStore struct {
	// given is in the order of the consents. stored is its value at the latest write that has succeeded.
	given, stored []consentRecord
	file          stateFile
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

// loadConsents follows the restoration of the rounds. With a corrupt file, the relay may have consented in any that has started.
func (r *Relay) loadConsents() {
	_, err := r.env.Store.Read(consentsName)
	isLoaded := r.env.LoadOrExit(consentsName, &r.consents.given)
	r.consents.stored, r.consents.file.isCurrent = r.consents.given, true
	if isLoaded || errors.Is(err, fs.ErrNotExist) {
		return
	}
	var lost consentRecord
	for _, round := range r.rounds {
		if round.Phase.isSealed() || !r.env.Now().Before(round.ID.Time()) {
			lost.Round = round.ID
		}
	}
	r.consents.given = []consentRecord{lost}
	r.startConsentUpdate()
}

// applyCommitment consents to the first commitment that the tally shows for a round. The relay shows only a stored consent.
func (r *Relay) applyCommitment(id protocol.RoundID, commitment protocol.Commitment) {
	given := r.consents.given
	isDecided := func(record consentRecord) bool {
		return record.Round == id || record.Round > id && record.Consent == (protocol.Commitment{})
	}
	if commitment != (protocol.Commitment{}) && !slices.ContainsFunc(given, isDecided) {
		r.consents.given = slices.Concat(given[max(len(given)+1-protocol.MaxHeldRoundCount, 0):], []consentRecord{{id, commitment}})
		r.startConsentUpdate()
	}
}

func (r *Relay) startConsentUpdate() {
	c, given := &r.consents, r.consents.given
	update := r.prepareFileUpdate(&c.file, func() error { return r.env.Store.Write(consentsName, codec.Encode(given)) })
	r.startFileUpdate(&c.file, update, func() {
		if c.file.isCurrent {
			c.stored = given
		}
	})
}

// pollConsentHeartbeat returns the interval of the probes while a round is overdue, or 0. The tally may be waiting for this
// relay's consent, and a silent node would hold its long poll past the expiry. A round that closes on time causes no probe.
func (l *link) pollConsentHeartbeat(alarm *node.Alarm) time.Duration {
	for _, round := range l.rounds {
		grace := round.Measurement.Schedule.ReportGrace
		if alarm.PollDeadline(round.GetReportDeadline().Add(time.Duration((1 + round.delayFraction) * float64(grace/8)))) {
			return max(grace/4, time.Second)
		}
	}
	return 0
}
