package check

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// checkEarlyAcknowledgments checks that a restarted relay acknowledged no new tick of the round of its
// restart as counted while a majority of keepers could not have stored its new enrollment.
func (c *checker) checkEarlyAcknowledgments() {
	for _, restart := range c.nodeFaults {
		if !slices.Contains(restartActions, restart.Action) {
			continue
		}
		r := c.findRoundAt(restart.Begin)
		for _, entry := range c.Acknowledgments {
			isNewTick := entry.LastTick > restart.End.Unix() && entry.LastTick < r.end.Unix()
			if entry.Relay == restart.Node && entry.Counted && isNewTick && c.isEnrollmentImpossible(restart.Begin, entry.Time) {
				c.addViolation("ack-early", "%s restarted at %s and acknowledged ticks of round %s without the tally or a majority of keepers",
					entry.Relay, formatTime(restart.Begin), r.id)
			}
		}
	}
}

// isEnrollmentImpossible reports whether all nodes of the tally, or half of the keepers, were down
// throughout from and to.
func (c *checker) isEnrollmentImpossible(from, to time.Time) bool {
	// The recorded interval encloses the outage, so the margins are taken from inside it.
	from, to = from.Add(-time.Second), to.Add(c.settle)
	downCount, nodeCount := c.countNodes("tally", func(node string) bool { return c.nodeFaults.isDown(node, from, to) })
	downKeepers := slices.DeleteFunc(slices.Clone(c.collectors[1:]), func(keeper string) bool { return !c.isMajorityDown(keeper, from, to) })
	return downCount == nodeCount || 2*len(downKeepers) >= c.Setup.KeeperCount
}

// checkAcknowledgmentDelays checks that a required relay acknowledged each tick of r within the settle
// time of the tick's end, if neither it, its source nor a collector's node had a fault since two settle times before.
func (c *checker) checkAcknowledgmentDelays(relay string, r round) {
	nodes := append(c.Setup.ListNodes(c.collectors...), relay)
	for _, tick := range c.Ticks {
		if tick.Relay != relay || tick.IsForwarded || !r.containsTick(tick.Tick) {
			continue
		}
		tickEnd := time.Unix(tick.Tick+1, 0)
		from, limit := tickEnd.Add(-2*c.settle), tickEnd.Add(c.settle)
		if !c.nodeFaults.isFaultFree(from, limit, nodes...) || c.nodeFaults.hasFault(relay, from, limit, record.SourceStop, record.WrongSocket, record.Replay) {
			continue
		}
		if !slices.ContainsFunc(c.Acknowledgments, func(entry record.Acknowledgment) bool {
			return entry.Source == tick.Source && entry.FirstTick <= tick.Tick && tick.Tick <= entry.LastTick && !entry.Time.After(limit)
		}) {
			c.addViolation("ack-delay", "%s did not acknowledge tick %d of round %s within %s of its end", relay, tick.Tick, r.id, c.settle)
			return
		}
	}
}

// checkRefusals checks that a required relay told its sources that their events of r count.
func (c *checker) checkRefusals(relay string, r round) {
	for _, entry := range c.Acknowledgments {
		// Ticks resent after the round, to a relay that has restarted since, may be refused.
		if !entry.Counted && entry.Relay == relay && r.containsTick(entry.FirstTick) && r.containsTick(entry.LastTick) &&
			!c.nodeFaults.hasFault(relay, r.end, entry.Time, append([]record.Action{record.Replay}, crashActions...)...) {
			c.addViolation("acknowledged", "%s must be in round %s, but answered counted=false: %s", relay, r.id, entry.Reason)
		}
	}
}
