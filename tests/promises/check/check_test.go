package check

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

func getCounter(r *record.Record, roundIndex, counterIndex int) *api.Counter {
	return &r.Results[roundIndex].Totals.Counters[counterIndex]
}

func excludeAfterFault(fault record.Fault) func(*record.Record) {
	return func(r *record.Record) {
		r.Faults = append(r.Faults, fault)
		excludeLastRelay(r)
	}
}

func excludeAfterStatus(status record.Status) func(*record.Record) {
	return func(r *record.Record) {
		r.Statuses = append(r.Statuses, status)
		excludeAfterFault(newFault("relay-7", record.Kill, 3, 4))(r)
	}
}

// excludeAfterLog kills relay-7 in round 0, adds faults, and records one statement of its log at 21 s.
func excludeAfterLog(isCounted bool, faults ...record.Fault) func(*record.Record) {
	return func(r *record.Record) {
		r.Statuses = nil
		r.Faults = faults
		r.Statements = []record.Statement{newStatement("relay-7", 21, isCounted)}
		excludeAfterFault(newFault("relay-7", record.Kill, 3, 4))(r)
	}
}

// excludeAfterOutage excludes relay-7, which has at most restarted cleanly, from round 0 and serves that result after the outage.
func excludeAfterOutage(collector string, hasRestarted bool, beginSeconds, endSeconds int) func(*record.Record) {
	return func(r *record.Record) {
		if hasRestarted {
			r.Faults = append(r.Faults, newFault("relay-7", record.Stop, 15, 16))
		}
		delayResult(r, 0, endSeconds+1)
		delayResult(r, 1, endSeconds+1)
		excludeAfterFault(newFault(collector, record.Kill, beginSeconds, endSeconds))(r)
	}
}

// excludeAfterTallyWipe excludes relay-7 as not enrolled, after the tally has lost the reports of round 0.
func excludeAfterTallyWipe(endSeconds int) func(*record.Record) {
	return func(r *record.Record) {
		excludeAfterOutage("tally", false, 26, endSeconds)(r)
		r.Faults[0].Action = record.Wipe
		r.Results[0].Totals.Excluded[0].Reason = "not_enrolled"
	}
}

func abortAfterFault(reason string, fault record.Fault) func(*record.Record) {
	return func(r *record.Record) {
		r.Faults = append(r.Faults, fault)
		withdrawSecondRound(r, "aborted", reason)
	}
}

// restartDuringOutage restarts relay-0 at 4 s while collectors are down from 2 s to 16 s. The relay
// acknowledges no tick of that outage before firstAcknowledgmentSeconds.
func restartDuringOutage(firstAcknowledgmentSeconds int, collectors ...string) func(*record.Record) {
	return func(r *record.Record) {
		r.Statuses = nil
		r.Faults = append(r.Faults, newFault("relay-0", record.Stop, 4, 5))
		for _, collector := range collectors {
			r.Faults = append(r.Faults, newFault(collector, record.Kill, 2, 16))
		}
		for index := 4; index < 16; index++ {
			r.Acknowledgments[index].Time = getLater(r.Acknowledgments[index].Time, getTime(firstAcknowledgmentSeconds))
		}
	}
}

// delayUndatedCut moves one second of relay-0's events, which it has written to a pipe, out of round 0.
func delayUndatedCut(second int, faults ...record.Fault) func(*record.Record) {
	return func(r *record.Record) {
		r.Faults = faults
		r.Ticks[second].IsUndated = true
		getCounter(r, 0, r.Ticks[second].Bin).Value -= record.Unit
	}
}

// editReplicated applies edit to a record with three nodes per collector, and with faults.
func editReplicated(edit func(*record.Record), faults ...record.Fault) func(*record.Record) {
	return func(r *record.Record) {
		r.Faults = append(r.Faults, faults...)
		replicateCollectors(r)
		edit(r)
	}
}

func abortSecondRound(r *record.Record) { withdrawSecondRound(r, "aborted", "expired") }

func delayFirstResult(r *record.Record) { delayResult(r, 0, 55) }

// delayResult makes every node serve a round no earlier than at seconds.
func delayResult(r *record.Record, roundIndex, seconds int) {
	for index, result := range r.Results {
		if result.Round == getRoundID(roundIndex) {
			r.Results[index].Time = getLater(result.Time, getTime(seconds))
		}
	}
}

// addHealth adds an answer of the tally at 50 s.
func addHealth(path string, missingNodeCount int, problems ...string) func(*record.Record) {
	return func(r *record.Record) {
		r.Healths = []record.Health{{Node: "tally", Time: getTime(50), Path: path, Problems: problems, MissingNodeCount: missingNodeCount}}
	}
}

// addHealthInOutage adds that answer while keeper-1 is down after round 1 has ended.
func addHealthInOutage(problems ...string) func(*record.Record) {
	return func(r *record.Record) {
		r.Faults = append(r.Faults, newFault("keeper-1", record.Kill, 39, 56))
		addHealth(record.HealthPath, 0, problems...)(r)
	}
}

// reportAfterGrowth adds the third node of keeper-1 at growthTime, and reports collector_unreachable while node is paused.
func reportAfterGrowth(growthTime int, node string) func(*record.Record) {
	return editReplicated(addHealth(record.HealthPath, 0, "collector_unreachable"),
		newFault("keeper-1-node-2", record.Unlisted, -99, growthTime), newFault(node, record.Pause, 49, 51))
}

// keepShares leaves the share of round 0 on nodes after its result.
func keepShares(nodes ...string) func(*record.Record) {
	return func(r *record.Record) {
		for _, node := range nodes {
			r.KeyScans = append(r.KeyScans, record.KeyScan{Node: node, Time: getTime(35), Files: []string{getKeyFileName(0)}})
		}
	}
}

type editedRecord struct {
	name, promise string
	edit          func(*record.Record)
}

// Each case edits a valid record. promise is the only one that the edit breaks, or "" if it is legal.
var editedRecords = []editedRecord{
	{"unchanged", "", func(*record.Record) {}},
	{"acknowledgment after the tally's outage", "", restartDuringOutage(17, "tally")},
	{"acknowledgment without the tally", "ack-early", restartDuringOutage(7, "tally")},
	{"acknowledgment without half of the keepers", "ack-early", restartDuringOutage(7, "keeper-1")},
	{"acknowledgment within the settle time", "", func(r *record.Record) { r.Acknowledgments[3].Time = getTime(8) }},
	{"delayed acknowledgment", "ack-delay", func(r *record.Record) { r.Acknowledgments[3].Time = getTime(10) }},
	{"missing acknowledgment", "ack-delay", func(r *record.Record) { r.Acknowledgments = r.Acknowledgments[1:] }},
	{"lost event", "exact", func(r *record.Record) { getCounter(r, 0, 3).Value -= record.Unit }},
	{"repeated event", "exact", func(r *record.Record) { getCounter(r, 0, 3).Value += record.Unit }},
	{"event in the next round", "exact", func(r *record.Record) {
		getCounter(r, 0, 19*fixtureRelayCount).Value -= record.Unit
		getCounter(r, 1, 19*fixtureRelayCount).Value += record.Unit
	}},
	{"event lost in a clock's jump far from a boundary", "exact", func(r *record.Record) {
		r.Faults = append(r.Faults, newFault("relay-0", record.WrongClock, 8, 10))
		r.Ticks[9].Tick += 86400
		getCounter(r, 0, r.Ticks[9].Bin).Value -= record.Unit
	}},
	{"pipe's cut delayed by a wrong clock", "", delayUndatedCut(0, newFault("relay-0", record.WrongClock, -3, 1))},
	{"pipe's cut delayed by a second", "exact", delayUndatedCut(1, newFault("relay-0", record.WrongClock, -3, 1))},
	{"pipe's cut delayed without a fault", "exact", delayUndatedCut(0)},
	{"dispute without a copy", "relays-named", func(r *record.Record) { r.Results[0].Totals.Disputed = []string{"relay-2"} }},
	{"dispute after a copy", "", func(r *record.Record) {
		r.Results[0].Totals.Disputed = []string{"relay-2"}
		r.Faults = append(r.Faults, newFault("relay-2", record.Duplicate, 25, 26))
	}},
	{"implausible flag", "exact", func(r *record.Record) { getCounter(r, 0, 3).Implausible = true }},
	{"mask left in the total", "exact", func(r *record.Record) { getCounter(r, 1, 100).Value = 1 << 62 }},
	{"missing counter", "exact", func(r *record.Record) { r.Results[0].Totals.Counters = r.Results[0].Totals.Counters[1:] }},
	{"error hidden by a large sigma", "exact", func(r *record.Record) { getCounter(r, 0, 3).Sigma = record.Unit }},
	{"excluded relay in the total", "exact", func(r *record.Record) {
		excludeAfterFault(newFault("relay-7", record.Kill, 3, 4))(r)
		getCounter(r, 0, 7).Value += record.Unit
	}},
	{"mask left in the sketch", "exact", func(r *record.Record) { r.Results[0].Totals.Distinct[0].Saturated = true }},
	{"client counted many times", "exact", func(r *record.Record) { r.Results[0].Totals.Distinct[0].Estimate = 6400 }},
	{"batch split between rounds", "exact", func(r *record.Record) {
		getCounter(r, 0, fixtureBatchCounter).Value -= record.Unit
		getCounter(r, 1, fixtureBatchCounter).Value += record.Unit
	}},
	{"batch event in two rounds", "exact", func(r *record.Record) { getCounter(r, 1, fixtureBatchCounter).Value += record.Unit }},
	{"batch lost", "send-counted", func(r *record.Record) { getCounter(r, 0, fixtureBatchCounter).Value -= allBatchEvents * record.Unit }},
	{"batch in two rounds", "exact", func(r *record.Record) { getCounter(r, 1, fixtureBatchCounter).Value += allBatchEvents * record.Unit }},
	{"failed batch counted", "exact", func(r *record.Record) { r.Batches[0].Succeeded, r.Batches[0].Failed = false, true }},
	{"undecided batch counted", "", func(r *record.Record) { r.Batches[0].Succeeded = false }},
	{"batch event lost", "exact", func(r *record.Record) { getCounter(r, 0, fixtureBatchCounter).Value -= 4 * record.Unit }},

	{"no noise", "declared-noise", func(r *record.Record) { replaceNoise(r, func(int, int64) int64 { return 0 }) }},
	{"half the noise variance", "declared-noise", func(r *record.Record) { replaceNoise(r, func(_ int, noise int64) int64 { return noise * 7 / 10 }) }},
	{"biased noise", "declared-noise", func(r *record.Record) {
		replaceNoise(r, func(_ int, noise int64) int64 { return noise + fixtureSigma/3 })
	}},
	{"two-valued noise", "declared-noise", func(r *record.Record) {
		replaceNoise(r, func(_ int, noise int64) int64 { return (noise>>63 | 1) * fixtureSigma })
	}},
	{"reused noise", "declared-noise", func(r *record.Record) {
		replaceNoise(r, func(index int, _ int64) int64 { return getNoise(*getCounter(r, 1, index)) })
	}},
	{"declared noise below the budget", "enough-noise", func(r *record.Record) {
		replaceNoise(r, func(index int, noise int64) int64 { getCounter(r, 0, index).Sigma /= 3; return noise / 3 })
	}},
	{"too few relays", "enough-noise", func(r *record.Record) {
		r.Setup.MinIncludedCount = fixtureRelayCount
		excludeAfterFault(newFault("relay-7", record.Partition, 19, 31))(r)
	}},
	{"wrong coverage", "relays-named", func(r *record.Record) { r.Results[0].Totals.Coverage["exit"] = 0.875 }},
	{"relay not named", "relays-named", func(r *record.Record) {
		excludeAfterFault(newFault("relay-7", record.Kill, 3, 4))(r)
		r.Results[0].Totals.Excluded = nil
	}},

	{"killed relay excluded", "", excludeAfterFault(newFault("relay-7", record.Kill, 3, 4))},
	{"late relay excluded", "", excludeAfterFault(newFault("relay-7", record.Pause, 19, 31))},
	{"untouched relay excluded", "included", excludeAfterFault(newFault("relay-6", record.Kill, 3, 4))},
	{"restarted relay excluded", "included", excludeAfterFault(newFault("relay-7", record.Stop, 3, 9))},
	{"restarted source excluded", "included", excludeAfterFault(newFault("relay-7", record.SourceStop, 3, 6))},
	{"source stopped from the end until the deadline excluded", "", excludeAfterFault(newFault("relay-7", record.SourceStop, 19, 30))},
	{"source stopped over the end excluded", "included", excludeAfterFault(newFault("relay-7", record.SourceStop, 19, 24))},
	{"relay restarted over the start excluded", "included", excludeAfterFault(newFault("relay-7", record.Stop, -2, 3))},
	{"relay killed in the enroll window excluded", "", excludeAfterFault(newFault("relay-7", record.Kill, -9, -8))},
	{"relay killed before the enroll window excluded", "included", excludeAfterFault(newFault("relay-7", record.Kill, -14, -8))},
	{"relay with a gap beyond the allowance excluded", "", excludeAfterFault(newFault("relay-7", record.SourceStop, 3, 9))},
	{"restarted relay excluded after a late keeper", "", excludeAfterOutage("keeper-1", true, 17, 55)},
	{"restarted relay excluded after a keeper in time", "included", excludeAfterOutage("keeper-1", true, 17, 50)},
	{"restarted relay excluded although it could report", "included", excludeAfterOutage("keeper-1", true, 26, 55)},
	{"restarted relay's report invalid after a late keeper", "included", func(r *record.Record) {
		excludeAfterOutage("keeper-1", true, 17, 55)(r)
		r.Results[0].Totals.Excluded[0].Reason = "invalid_report"
	}},
	{"restarted relay refuses an event before a late keeper", "acknowledged", func(r *record.Record) {
		excludeAfterOutage("keeper-1", true, 17, 55)(r)
		r.Acknowledgments[20*7].Counted = false
	}},
	{"restarted relay excluded before a keeper fails after the deadline", "included", func(r *record.Record) {
		r.Setup.SettleSeconds = 12
		excludeAfterOutage("keeper-1", true, 31, 55)(r)
	}},
	{"relay excluded after a late tally", "", excludeAfterOutage("tally", false, 17, 55)},
	{"relay excluded after a tally returns late without its disk", "", excludeAfterTallyWipe(55)},
	{"relay excluded after a tally returns in time without its disk", "included", excludeAfterTallyWipe(50)},
	{"relay excluded after a tally in time", "included", excludeAfterOutage("tally", false, 17, 50)},
	{"relay excluded although it could report to the tally", "included", excludeAfterOutage("tally", false, 26, 55)},
	{"relay excluded after a tally that returns after the expiry", "included", excludeAfterOutage("tally", false, 17, 61)},
	{"relay excluded before a late tally returns", "included", func(r *record.Record) {
		excludeAfterOutage("tally", false, 17, 55)(r)
		r.Results[0].Time = getTime(31)
	}},
	{"other relay excluded after a late keeper", "", excludeAfterOutage("keeper-1", false, 17, 55)},
	{"other relay excluded after a keeper in time", "included", excludeAfterOutage("keeper-1", false, 17, 50)},
	{"counted event refused", "acknowledged", func(r *record.Record) {
		r.Acknowledgments[20*1].Counted = false
	}},

	{"round lost to a keeper back in time", "published", abortAfterFault("", newFault("keeper-1", record.Kill, 30, 70))},
	{"round lost to a wiped tally", "published", abortAfterFault("", newFault("tally", record.Wipe, 41, 42))},
	{"round lost to a tally that is wiped at its deadline", "published", abortAfterFault("", newFault("tally", record.Wipe, 50, 51))},
	{"round lost to a restarted tally beside absent relays", "published", func(r *record.Record) {
		r.Faults = append(r.Faults, newFault("relay-1", record.Stop, 35, 95), newFault("relay-2", record.Stop, 35, 95), newFault("relay-3", record.Stop, 35, 95))
		abortAfterFault("", newFault("tally", record.Stop, 41, 42))(r)
	}},
	{"round lost to a wiped tally beside an absent relay", "published", func(r *record.Record) {
		r.Faults = append(r.Faults, newFault("relay-1", record.Stop, 1, 95))
		abortAfterFault("", newFault("tally", record.Wipe, 51, 52))(r)
	}},
	{"round lost to a late keeper", "", abortAfterFault("expired; keeper-1 did not answer tally", newFault("keeper-1", record.Kill, 30, 71))},
	{"observer omitted", "observer-named", abortAfterFault("keeper-1 did not answer keeper-0", newFault("keeper-1", record.Kill, 30, 85))},
	{"dead tally not named", "observer-named", abortAfterFault("expired", newFault("tally", record.Kill, 39, 85))},
	{"wiped keeper named", "", abortAfterFault("round key lost by keeper-1", newFault("keeper-1", record.Wipe, 35, 36))},
	{"lost state named", "", abortAfterFault("state lost by keeper-1", newFault("keeper-1", record.Wipe, 35, 36))},
	{"intact state named", "reason", abortAfterFault("state lost by keeper-1; state lost by keeper-0",
		newFault("keeper-1", record.Wipe, 35, 36))},
	{"wiped keeper not named", "keeper-named", abortAfterFault("expired", newFault("keeper-1", record.Wipe, 35, 36))},
	{"keeper with its disk named too", "reason", abortAfterFault("round key lost by keeper-1; round key lost by keeper-0", newFault("keeper-1", record.Wipe, 35, 36))},
	{"one of two absent keepers named", "keeper-named", func(r *record.Record) {
		r.Faults = append(r.Faults, newFault("keeper-0", record.Kill, 30, 85), newFault("tally", record.Kill, 90, 91))
		abortAfterFault("keeper-1 did not answer tally", newFault("keeper-1", record.Kill, 30, 85))(r)
	}},
	{"both sides of a partition stated", "", abortAfterFault("keeper-1 did not answer tally, keeper-0; keeper-0 did not answer keeper-1", newFault("keeper-1", record.Partition, 30, 85))},
	{"silence between fault-free collectors", "reason", abortAfterFault("keeper-0, keeper-1 did not answer tally; keeper-1 did not answer keeper-0", newFault("keeper-1", record.Partition, 30, 85))},
	{"wrong number of needed relays", "reason", abortAfterFault("tally did not answer keeper-0, keeper-1; relays: 0 reported, 5 needed", newFault("tally", record.Kill, 39, 85))},
	{"unknown clause", "reason", abortAfterFault("tally did not answer keeper-0, keeper-1; something failed", newFault("tally", record.Kill, 39, 85))},

	{"round lost to one node", "published", editReplicated(abortSecondRound, newFault("keeper-1", record.Wipe, 35, 90))},
	{"round lost to two nodes in turn", "published", editReplicated(abortSecondRound, newFault("keeper-1", record.Wipe, 25, 26), newFault("keeper-1-node-2", record.Wipe, 35, 36))},
	{"round lost to two nodes at once", "", editReplicated(abortSecondRound, newFault("keeper-1", record.Wipe, 35, 36), newFault("keeper-1-node-2", record.Kill, 35, 36))},
	{"result without a majority", "unconfirmed-set", editReplicated(func(*record.Record) {}, newFault("keeper-1", record.Kill, 35, 90), newFault("keeper-1-node-2", record.Kill, 35, 90))},
	{"relay lost with one node", "included", editReplicated(excludeLastRelay, newFault("tally", record.Wipe, 21, 90))},
	{"confirmed report lost with one node", "statement", editReplicated(excludeAfterLog(true, newFault("tally", record.Wipe, 22, 23)))},
	{"one share left", "", editReplicated(keepShares("keeper-1"))},
	{"two shares left", "erasure", editReplicated(keepShares("keeper-1", "keeper-1-node-2"))},
	{"other bytes at one node", "one-result", editReplicated(func(r *record.Record) { r.Results[len(r.Results)-1].Digest = "other" })},
	{"lost node reported", "", editReplicated(addHealth(record.HealthPath, 0, "redundancy_lost"), newFault("tally-node-1", record.Kill, 35, 90))},
	{"lost node not reported", "redundancy", editReplicated(addHealth(record.HealthPath, 0), newFault("tally-node-1", record.Kill, 35, 90))},
	{"returned node reported", "redundancy", editReplicated(addHealth(record.HealthPath, 0, "redundancy_lost"), newFault("tally-node-1", record.Kill, 25, 35))},
	{"lost node in the metrics", "", editReplicated(addHealth(record.MetricsPath, 1, "redundancy_lost"), newFault("tally-node-1", record.Kill, 35, 90))},
	{"lost node counted as reachable", "redundancy", editReplicated(addHealth(record.MetricsPath, 0, "redundancy_lost"), newFault("tally-node-1", record.Kill, 35, 90))},
	{"only node of a round reported", "", reportAfterGrowth(5, "keeper-1")},
	{"other node of a grown keeper reported", "false-alarm", reportAfterGrowth(5, "keeper-1-node-1")},
	{"node 0 reported long after the growth", "false-alarm", reportAfterGrowth(-45, "keeper-1")},
	{"outage reported", "", addHealthInOutage("collector_unreachable", "no_descriptor")},
	{"outage not reported", "outage-reported", addHealthInOutage()},
	{"one node reported as an outage", "false-alarm", editReplicated(addHealth(record.HealthPath, 0, "collector_unreachable"), newFault("keeper-1", record.Kill, 35, 90))},
	{"description delayed by a node's failure", "", editReplicated(addHealth(record.HealthPath, 0, "no_descriptor"), newFault("keeper-1", record.Pause, 36, 90))},
	{"description fails long after a node", "false-alarm", editReplicated(addHealth(record.HealthPath, 0, "no_descriptor"), newFault("keeper-1", record.Pause, 34, 90))},
	{"problem without a fault", "false-alarm", addHealth(record.MetricsPath, 0, "no_descriptor")},
	{"round lost while a collector has grown", "published", editReplicated(abortSecondRound, newFault("keeper-1-node-1", record.Unlisted, -99, 95), newFault("keeper-1-node-2", record.Unlisted, -99, 95))},
	{"relay with a full disk excluded", "included", excludeAfterFault(newFault("relay-7", record.DiskFull, 3, 35))},
	{"round lost to a full disk past the expiry", "", abortAfterFault("expired", newFault("keeper-1", record.DiskFull, 30, 85))},
	{"result without a keeper", "unconfirmed-set", func(r *record.Record) { r.Faults = append(r.Faults, newFault("keeper-1", record.Wipe, 35, 36)) }},
	{"round never closed", "bounded-wait", func(r *record.Record) {
		r.Faults = append(r.Faults, newFault("keeper-1", record.Wipe, 35, 36))
		withdrawSecondRound(r, "closing", "")
	}},
	{"round unconfirmed after the keeper's return", "aborted", func(r *record.Record) {
		r.Faults = append(r.Faults, newFault("keeper-1", record.Kill, 30, 85))
		withdrawSecondRound(r, "unconfirmed", "keeper-1 did not answer tally, keeper-0")
	}},
	{"round described without a keeper", "described", func(r *record.Record) {
		r.Faults = append(r.Faults, newFault("keeper-1", record.Pause, 55, 110))
		r.Listings[0].Rounds = append(r.Listings[0].Rounds, api.Round{ID: getRoundID(5), Start: getTime(100), State: "counting"})
	}},
	{"late result", "bounded-wait", delayFirstResult},
	{"result delayed by a node", "", editReplicated(delayFirstResult, newFault("tally-node-1", record.Kill, 40, 41))},
	{"result late before a node fails", "bounded-wait", editReplicated(delayFirstResult, newFault("tally-node-1", record.Kill, 50, 51))},

	{"different result bytes", "one-result", func(r *record.Record) { r.Results[5].Digest = "other" }},
	{"different totals", "one-result", func(r *record.Record) { r.Results[5].TotalsDigest = "other" }},
	{"different CSV", "one-result", func(r *record.Record) { r.Results[len(r.Results)-1].CSVDigest = "other" }},
	{"one node serves a result late", "every-node", func(r *record.Record) { r.Results[2].Time = getTime(42) }},
	{"summary does not verify", "verifiable", func(r *record.Record) { r.Commands[4].Error = "exit status 1" }},
	{"result of an aborted round", "one-outcome", func(r *record.Record) { r.Listings[1].Rounds[0].State = "aborted" }},
	{"published round reopened", "one-outcome", func(r *record.Record) {
		r.Listings = append(r.Listings, record.Listing{Node: "tally", Time: getTime(101)})
	}},
	{"result lost", "durable", func(r *record.Record) { r.Results = r.Results[:len(r.Results)-1] }},
	{"collector silent", "durable", func(r *record.Record) { r.Listings = r.Listings[1:] }},
	{"verify fails", "verifiable", func(r *record.Record) { r.Commands[0].Error = "exit status 1" }},
	{"results differs", "verifiable", func(r *record.Record) { r.Commands[1].MatchesTotals = false }},
	{"series differs", "verifiable", func(r *record.Record) { r.Commands[2].MatchesTotals = false }},
	{"altered result verifies", "verifiable", func(r *record.Record) { r.Commands[3].Error = "" }},
	{"served result not found", "catch-up", func(r *record.Record) { r.Misses[0].StatusCode = 404 }},
	{"empty listing after a wipe", "catch-up", func(r *record.Record) {
		r.Faults = append(r.Faults, newFault("tally", record.Wipe, 90, 91))
		r.Listings = append(r.Listings, record.Listing{Node: "tally", Time: getTime(92)})
	}},
	{"status predicts inclusion after a crash", "status", excludeAfterStatus(newStatus("relay-7", 10, "will count."))},
	{"status predicts inclusion before a late keeper", "", func(r *record.Record) {
		r.Statuses = append(r.Statuses, newStatus("relay-7", 10, "will count."))
		excludeAfterOutage("keeper-1", true, 17, 55)(r)
	}},
	{"status predicts inclusion before a crash", "", excludeAfterStatus(newStatus("relay-7", 2, "will count."))},
	{"status predicts exclusion after a crash", "", excludeAfterStatus(newStatus("relay-7", 10, "will not count, because the relay started late."))},
	{"status predicts exclusion of an included relay", "status", func(r *record.Record) {
		r.Statuses = append(r.Statuses, newStatus("relay-2", 10, "will not count, because the relay started late."))
	}},
	{"excluded relay logs its exclusion", "", excludeAfterLog(false)},
	{"excluded relay logs a confirmation", "statement", excludeAfterLog(true)},
	{"confirmed report lost with the tally's disk", "", excludeAfterLog(true, newFault("tally", record.Wipe, 22, 23))},
	{"included relay logs its exclusion", "statement", func(r *record.Record) {
		r.Statements = []record.Statement{newStatement("relay-2", 23, false)}
	}},
	{"nodes differ just after a block", "", editReplicated(addHealth(record.HealthPath, 0, "nodes_differ"), newFault("relay-3", record.Blocked, 49, 99))},
	{"nodes differ long after a block", "false-alarm", editReplicated(addHealth(record.HealthPath, 0, "nodes_differ"), newFault("relay-3", record.Blocked, 44, 99))},
	{"nodes differ while one has missed a block", "", editReplicated(addHealth(record.HealthPath, 0, "nodes_differ"),
		newFault("relay-3", record.Blocked, 44, 99), newFault("tally-node-1", record.Kill, 43, 47))},
	{"key kept after the vote", "erasure", func(r *record.Record) { r.KeyScans[1].Files = r.KeyScans[0].Files }},
	{"key kept after the expiry", "erasure", func(r *record.Record) { r.KeyScans[1].Files = []string{getKeyFileName(-4)} }},
	{"keys never found", "erasure", func(r *record.Record) { r.KeyScans[0].Files = nil }},
	{"recorded failure", "stays-up", func(r *record.Record) { r.Failures = []record.Failure{{Promise: "stays-up"}} }},
}

func TestVerifyRecordFindsEachBrokenPromise(t *testing.T) {
	checkEditedRecords(t, newValidRecord, editedRecords)
}

func checkEditedRecords(t *testing.T, newRecord func() *record.Record, testCases []editedRecord) {
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			input := newRecord()
			testCase.edit(input)
			report := VerifyRecord(input)
			hasOtherViolation := slices.ContainsFunc(report.Violations, func(violation record.Failure) bool { return violation.Promise != testCase.promise })
			if hasOtherViolation || (testCase.promise != "" && len(report.Violations) == 0) {
				t.Errorf("expected violations of exactly %q, got:\n%s", testCase.promise, report)
			}
		})
	}
}
