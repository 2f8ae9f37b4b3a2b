package ledger

import (
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// SetParticipation records how many relays have reported for a round, for the tally's observation if the round expires.
// It ignores an expired round, because a second observation would lack the failed polls and supersede the first.
func (l *Ledger) SetParticipation(id protocol.RoundID, participation protocol.Participation) {
	now := l.env.Now()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry := l.findEntry(id); entry != nil && now.Before(entry.Times.GetExpiryTime()) {
		l.getUnsignedObservation(id).Participation = participation
	}
}

func (l *Ledger) getUnsignedObservation(id protocol.RoundID) *protocol.Observation {
	if l.unsignedObservations[id] == nil {
		l.unsignedObservations[id] = new(protocol.Observation)
	}
	return l.unsignedObservations[id]
}

// updateObservations records the collectors that fail their polls in the last report_grace before a round's expiry,
// in which the round needs them all. It returns the evidence of the rounds that have since expired without a result.
func (l *Ledger) updateObservations(alarm *node.Alarm) (signed []*protocol.Evidence) {
	for _, entry := range l.open {
		expiry := entry.Times.GetExpiryTime()
		if entry.Round == nil || alarm.PollDeadline(expiry) || !alarm.PollDeadline(expiry.Add(-entry.Round.Measurement.Schedule.ReportGrace)) {
			continue
		}
		observation := l.getUnsignedObservation(entry.ID)
		for index, collector := range entry.Network.ListCollectors() {
			since := expiry.Add(-entry.Round.Measurement.Schedule.ReportGrace)
			switch failing, isDown := l.listFailingNodes(collector.PublicKey, since); {
			case collector.PublicKey == l.key:
			case isDown && len(failing) > 0 || l.lacksRoundNodes(entry, collector, since):
				observation.Unanswered.Add(index)
			case l.isBlocked(entry, collector) || index == 0 && l.isPartitioned(collector):
				observation.Blocked.Add(index)
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(l.unsignedObservations)) {
		entry := l.findEntry(id)
		observation := l.unsignedObservations[id]
		if entry != nil && !entry.Inventory.HasResult() && !alarm.PollDeadline(entry.Times.GetExpiryTime()) {
			continue
		}
		delete(l.unsignedObservations, id)
		if entry == nil || entry.Inventory.HasResult() || entry.IsAborted() && selectAbortsByCause(entry, protocol.AbortExpired) == 0 {
			continue
		}
		if index := entry.Network.FindCollector(l.key); index >= 0 {
			entry.SignObservation(l.env.Key, observation)
			signed = append(signed, &protocol.Evidence{Round: id, Observations: append(make([]protocol.Observation, index), *observation)})
		}
	}
	return signed
}

// mergeObservations keeps one observation per collector, the same at every node whatever the order of arrival.
func mergeObservations(entry *Entry, evidence *protocol.Evidence) error {
	for index, received := range evidence.Observations {
		if !isSigned(received.Signature) || index < len(entry.Observations) && !received.Supersedes(&entry.Observations[index]) {
			continue
		}
		if err := entry.VerifyObservation(index, &received); err != nil {
			return err
		}
		entry.Observations = resize(entry.Observations, len(entry.Network.Keepers)+1)
		entry.Observations[index] = received
	}
	return nil
}

// findParticipation returns the part of the tally's observation on relays, or nil.
func (e *Entry) findParticipation() *protocol.Participation {
	if len(e.Observations) == 0 || e.Observations[0].Participation.RequiredCount == 0 {
		return nil
	}
	return &e.Observations[0].Participation
}
