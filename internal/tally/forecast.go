package tally

import (
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The forecast precedes the report deadline by report_grace / forecastLeadDivisor.
const forecastLeadDivisor = 5

// sendForecastIfDue tells the keepers, once, which set is included shortly before the deadline. They then subtract the
// masks of the other relays in advance. Nothing depends on the answers.
func (t *Tally) sendForecastIfDue(r *round, entry *ledger.Entry, alarm *node.Alarm, timing ledger.Timing) {
	c := r.collection
	deadline := c.round.ReportDeadline()
	if r.closing.isForecastDone || !alarm.IsDue(deadline.Add(-c.round.Measurement.Schedule.ReportGrace/forecastLeadDivisor)) {
		return
	}
	r.closing.isForecastDone = true
	if !alarm.Now.Before(deadline) || !entry.NeedsMasks() || entry.Proposal != nil {
		return
	}
	forecast := c.draftForecast()
	if forecast == nil {
		return
	}
	request := &protocol.AdvanceRequest{Outline: entry.Outline, Evidence: protocol.Evidence{Round: entry.ID}, Forecast: forecast}
	for _, keeper := range entry.Network.Keepers {
		t.env.Call(keeper, request, timing.RequestTimeout, func(protocol.Message, error) {})
	}
}

// draftForecast returns nil for a set that is too small to be proposed, and therefore far from the final one.
func (c *collection) draftForecast() []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.round.CheckInclusions(c.roster.Roster, c.listInclusions()) != nil {
		return nil
	}
	return c.joinEnrollments()
}
