package check

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// checkEarlyAcknowledgments checks that a relay which resumed a round from its disk acknowledged no
// new tick of it as counted while a majority of keepers could not have stored its new enrollment.
func (c *checker) checkEarlyAcknowledgments() {
	for _, restart := range c.Faults {
		if restart.Action != record.Stop && restart.Action != record.Kill {
			continue
		}
		r := c.newRound(time.Unix(restart.Begin.Unix()-restart.Begin.Unix()%int64(c.Setup.RoundSeconds), 0))
		for _, entry := range c.Acknowledgments {
			isNewTick := entry.LastTick > getFaultEnd(restart).Unix() && entry.LastTick < r.end.Unix()
			if entry.Relay == restart.Node && entry.Counted && isNewTick && c.isEnrollmentImpossible(restart.Begin, entry.Time) {
				c.addViolation("ack-early", "%s restarted at %s and acknowledged ticks of round %s without the tally or a majority of keepers",
					entry.Relay, restart.Begin.UTC().Format(time.TimeOnly), r.id)
			}
		}
	}
}

// isEnrollmentImpossible reports whether the tally or half of the keepers were unreachable throughout
// from and to.
func (c *checker) isEnrollmentImpossible(from, to time.Time) bool {
	unreachable := slices.DeleteFunc(c.Setup.ListCollectors(), func(collector string) bool {
		return !slices.ContainsFunc(c.Faults, func(fault record.Fault) bool {
			// The recorded interval encloses the outage, so the margins are taken from inside it.
			return fault.Node == collector && slices.Contains([]record.Action{record.Kill, record.Wipe, record.Rollback, record.Pause, record.Partition}, fault.Action) &&
				fault.Begin.Add(time.Second).Before(from) && getFaultEnd(fault).After(to.Add(c.settle))
		})
	})
	return slices.Contains(unreachable, "tally") || 2*len(unreachable) >= c.Setup.KeeperCount
}

// checkAcknowledgmentDelays checks that a required relay acknowledged each tick of r within the settle
// time of the tick's end, if neither it, its source nor a collector had a fault since two settle times before.
func (c *checker) checkAcknowledgmentDelays(relay string, r round) {
	nodes := append(c.Setup.ListCollectors(), relay)
	for _, tick := range c.Ticks {
		if tick.Relay != relay || tick.Tick < r.start.Unix() || tick.Tick >= r.end.Unix() {
			continue
		}
		tickEnd := time.Unix(tick.Tick+1, 0)
		from, limit := tickEnd.Add(-2*c.settle), tickEnd.Add(c.settle)
		if !c.areFaultFree(nodes, from, limit) || c.hasFault(relay, from, limit, record.SourceStop, record.Replay) {
			continue
		}
		if !slices.ContainsFunc(c.Acknowledgments, func(entry record.Acknowledgment) bool {
			return entry.Relay == relay && entry.FirstTick <= tick.Tick && tick.Tick <= entry.LastTick && !entry.Time.After(limit)
		}) {
			c.addViolation("ack-delay", "%s did not acknowledge tick %d of round %s within %s of its end", relay, tick.Tick, r.id, c.settle)
			return
		}
	}
}
