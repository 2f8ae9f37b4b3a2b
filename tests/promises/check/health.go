package check

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// minAnomalyHistory is the number of earlier results that an anomaly needs. The bins of ticks and batches vary enough for one.
const minAnomalyHistory = 3

// countResults returns the number of rounds that were served before limit.
func (c *checker) countResults(limit time.Time) (resultCount int) {
	for _, result := range c.firstResults {
		if result.Time.Before(limit) {
			resultCount++
		}
	}
	return resultCount
}

// checkHealths checks each answer of /healthz and /metrics against the faults from two settle times before it.
func (c *checker) checkHealths() {
	for _, health := range c.Healths {
		from, to := health.Time.Add(-2*c.settle), health.Time.Add(c.settle)
		if !from.Before(c.Setup.FirstRound) && c.nodeFaults.isFaultFree(from, to, health.Node) {
			c.checkRedundancy(health, from, to)
			c.checkOutageReported(health, from, to)
			c.checkFalseAlarms(health, from, to)
		}
	}
}

func (c *checker) addHealthViolation(promise string, health record.Health, fact string) {
	c.addViolation(promise, "%s answers %s with the problems %q and %d missing nodes in round %s, although %s for %s",
		health.Node, health.Path, health.Problems, health.MissingNodeCount, c.findRoundAt(health.Time).id, fact, 2*c.settle)
}

// checkRedundancy checks that a node reports redundancy_lost while exactly one other node of its collector is
// down, and does not while all collectors' nodes are up.
func (c *checker) checkRedundancy(health record.Health, from, to time.Time) {
	isReported := slices.Contains(health.Problems, "redundancy_lost")
	if (isReported || health.MissingNodeCount != 0) && c.nodeFaults.isFaultFree(from, to, c.Setup.ListNodes(c.collectors...)...) {
		c.addHealthViolation("redundancy", health, "every node has been up")
	}
	siblings := c.Setup.ListNodes(record.GetCollectorName(health.Node))
	upNodes := slices.DeleteFunc(slices.Clone(siblings), func(node string) bool { return c.nodeFaults.isDown(node, from, to) })
	if len(upNodes) == len(siblings)-1 && c.nodeFaults.isFaultFree(from, to, upNodes...) {
		c.report.LostNodeCheckCount++
		if !isReported || (health.Path == record.MetricsPath && health.MissingNodeCount != 1) {
			c.addHealthViolation("redundancy", health, "another of its collector's nodes has been down")
		}
	}
}

// checkOutageReported checks that a node reports collector_unreachable while another collector lacks a majority.
func (c *checker) checkOutageReported(health record.Health, from, to time.Time) {
	for _, collector := range c.collectors {
		if collector != record.GetCollectorName(health.Node) && c.isMajorityDown(collector, from, to) {
			c.report.LostNodeCheckCount++
			if !slices.Contains(health.Problems, "collector_unreachable") {
				c.addHealthViolation("outage-reported", health, collector+" has lacked a majority")
			}
		}
	}
}

// lacksOnlyNode reports whether node 0 of a collector is down between from and to, while a round is open that was
// described before the collector's third node was added. Such a round runs on node 0 alone.
func (c *checker) lacksOnlyNode(collector string, from, to time.Time) bool {
	nodes := c.Setup.ListNodes(collector)
	return len(nodes) >= 3 && slices.ContainsFunc(c.nodeFaults, func(growth record.Fault) bool {
		if growth.Node != nodes[2] || growth.Action != record.Unlisted {
			return false
		}
		// A round is described one round and half an enroll window before its start.
		last := c.findRoundAt(growth.End.Add(c.settle + c.roundDuration + c.roundDuration/4))
		closingTime, _ := c.findClosingTime(last)
		for _, result := range c.Results {
			if result.Round == last.id {
				closingTime = getEarlier(closingTime, result.Time)
			}
		}
		return from.Before(closingTime) && c.nodeFaults.hasFault(nodes[0], from, getEarlier(to, closingTime), append([]record.Action{record.DiskFull}, outageActions...)...)
	})
}

// isBlockSpreading reports whether the tally's nodes can know different lists of blocked relays in a request that begins at moment.
// Each reloads an edit by itself, and learns the others' by its polls, so a node that is down at the edit delays that until its return.
func (c *checker) isBlockSpreading(moment time.Time) bool {
	nodes := c.Setup.ListNodes("tally")
	isSpreading := func(editTime time.Time) bool {
		spreadTime := editTime.Add(c.settle)
		for _, fault := range c.nodeFaults {
			if slices.Contains(nodes, fault.Node) && isDisruptive(fault) && fault.Begin.Before(editTime.Add(c.settle)) {
				spreadTime = getLater(spreadTime, fault.End.Add(c.settle))
			}
		}
		return moment.After(editTime.Add(-time.Second)) && moment.Before(spreadTime)
	}
	return len(nodes) > 1 && slices.ContainsFunc(c.nodeFaults, func(block record.Fault) bool {
		return block.Action == record.Blocked && (isSpreading(block.Begin) || isSpreading(block.End))
	})
}

// checkFalseAlarms checks that a node reports no collector as unreachable while each has a majority, and every node
// that an open round runs on alone. As long as no whole collector or collector's clock has ever failed, only relays
// can cause a lasting problem but redundancy_lost.
func (c *checker) checkFalseAlarms(health record.Health, from, to time.Time) {
	if !c.partyFaults.isFaultFree(from, to, c.collectors...) {
		return
	}
	hasEarlierFault := !c.partyFaults.isFaultFree(time.Time{}, to, c.collectors...) ||
		slices.ContainsFunc(c.Setup.ListNodes(c.collectors...), func(node string) bool { return c.nodeFaults.hasFault(node, time.Time{}, to, record.WrongClock) })
	possibleKinds := []string{"redundancy_lost", "too_few_relays", "round_overdue"}
	if c.Setup.HasPendingChanges {
		possibleKinds = append(possibleKinds, "approval_missing")
	}
	if c.countResults(to) > minAnomalyHistory {
		possibleKinds = append(possibleKinds, "result_anomalous")
	}
	if record.GetCollectorName(health.Node) == "tally" && c.isBlockSpreading(health.Time) {
		possibleKinds = append(possibleKinds, "nodes_differ")
	}
	// The tally truly reports a description that waits for a node that has just failed. Each of two calls can time out.
	if slices.ContainsFunc(c.Setup.ListNodes(c.collectors...), func(node string) bool {
		return c.nodeFaults.hasFaultStart(node, from.Add(-c.settle), to, append([]record.Action{record.DiskFull}, outageActions...)...)
	}) {
		possibleKinds = append(possibleKinds, "no_descriptor")
	}
	// Each such collector explains one problem.
	exemptCount := len(slices.DeleteFunc(slices.Clone(c.collectors), func(collector string) bool { return !c.lacksOnlyNode(collector, from, to) }))
	if slices.ContainsFunc(health.Problems, func(kind string) bool {
		if kind == "collector_unreachable" {
			exemptCount--
			return exemptCount < 0
		}
		return !hasEarlierFault && !slices.Contains(possibleKinds, kind)
	}) {
		c.addHealthViolation("false-alarm", health, "every collector has had a majority")
	}
}
