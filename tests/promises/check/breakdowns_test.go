package check

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	fixturePooledMultiple = 100_000
	// fixtureBreakdownSigma leaves the budget to the two statistics of newValidRecord.
	fixtureBreakdownSigma = 1000
)

// newBreakdownRecord adds version 1 of the breakdowns to newValidRecord. Each second has one event, from one address per relay, and
// that of each even second passes the filters. relay-8 is unlisted, and relay-4 to relay-7 are the bridges.
func newBreakdownRecord() *record.Record {
	r := newValidRecord()
	r.Setup.RelayCount++
	bridges := []string{"relay-4", "relay-5", "relay-6", "relay-7"}
	r.Setup.Rosters = []record.Roster{{Unlisted: "relay-0"}, {Unlisted: "relay-8", Bridges: bridges}, {Unlisted: "relay-1"}}
	addApprovals(r, record.MeasurementFile, 1, -30)
	addApprovals(r, record.RosterFile, 1, -30)
	for index := range r.Ticks {
		tick := &r.Ticks[index]
		r.Ticks[index].Events = []record.Event{{
			Value: tick.Sum, Pooled: fixturePooledMultiple * record.PooledUnit, Port: new(443 + int(tick.Tick%2)), Host: new("WWW.example.org."),
			Address: fmt.Sprintf("[::ffff:10.77.0.%d]:80", 1+tick.Bin%fixtureRelayCount),
		}}
	}
	random := rand.New(rand.NewPCG(3, 4))
	for roundIndex := range 2 {
		totals := r.Results[roundIndex].Totals
		addCounter := func(statistic, bin string, value int64) {
			noise := int64(math.Round(fixtureBreakdownSigma * random.NormFloat64()))
			totals.Counters = append(totals.Counters, api.Counter{Statistic: statistic, Bin: bin, Value: value + noise, Sigma: fixtureBreakdownSigma})
		}
		addCounter(record.PooledPrefix+"1", "", 20*fixtureRelayCount*fixturePooledMultiple*record.PooledUnit)
		for relayIndex := range r.Setup.RelayCount {
			value := int64(record.Unit << roundIndex * min(fixtureRelayCount-relayIndex, 1))
			addCounter(record.FilteredStatistic, fmt.Sprint(relayIndex, "|xb"), 10*value)
			addCounter(record.FilteredStatistic, fmt.Sprint(relayIndex, "|xc"), 0)
			for second := 0; second < 20; second += 5 {
				addCounter(record.IntervalStatistic, fmt.Sprintf("%d|00:00:%02d", relayIndex, second), 5*value)
			}
			addCounter(record.BridgeStatistic, strconv.Itoa(relayIndex), 20*value*int64(relayIndex/4))
		}
		totals.Coverage[record.BridgeRole] = 1
		for key, count := range map[binKey]float64{
			{record.CountryDistinct, ""}: 8, {record.CountryDistinct, "xb"}: 8, {record.BridgeDistinct, "443"}: 4, {record.BridgeDistinct, otherBin}: 4,
		} {
			totals.Distinct = append(totals.Distinct, api.Distinct{Statistic: key.statistic, Bin: key.bin, Estimate: count, Low: count - 2, High: new(count + 2)})
		}
	}
	r.Sightings = []record.Sighting{{Multiple: 20 * fixtureRelayCount * fixturePooledMultiple}}
	return r
}

func addApprovals(r *record.Record, kind record.FileKind, version, offsetSeconds int) {
	for _, collector := range r.Setup.ListCollectors() {
		r.Approvals = append(r.Approvals, record.Approval{Collector: collector, Kind: kind, Version: version, Begin: getTime(offsetSeconds), End: getTime(offsetSeconds + 1)})
	}
}

func findCounter(r *record.Record, statistic, bin string) *api.Counter {
	return getCounter(r, 0, slices.IndexFunc(r.Results[0].Totals.Counters, func(counter api.Counter) bool { return counter.Statistic == statistic && counter.Bin == bin }))
}

func moveSeconds(statistic, fromBin, toBin string, secondCount int64) func(*record.Record) {
	return func(r *record.Record) {
		findCounter(r, statistic, fromBin).Value -= secondCount * record.Unit
		findCounter(r, statistic, toBin).Value += secondCount * record.Unit
	}
}

func editCountryGroup(edit func(*api.Distinct)) func(*record.Record) {
	return func(r *record.Record) {
		groups := r.Results[0].Totals.Distinct
		edit(&groups[slices.IndexFunc(groups, func(group api.Distinct) bool { return group.Bin == "xb" })])
	}
}

func withholdBridges(r *record.Record) {
	for _, result := range r.Results[:2] {
		result.Totals.Withheld = []string{record.BridgeStatistic, record.BridgeDistinct}
		result.Totals.Counters = slices.DeleteFunc(result.Totals.Counters, func(counter api.Counter) bool { return counter.Statistic == record.BridgeStatistic })
		result.Totals.Distinct = slices.DeleteFunc(result.Totals.Distinct, func(group api.Distinct) bool { return group.Statistic == record.BridgeDistinct })
	}
}

func removeBridge(r *record.Record) { r.Setup.Rosters[1].Bridges = r.Setup.Rosters[1].Bridges[1:] }

func addAudit(liar string, audit record.Audit, faults ...record.Fault) func(*record.Record) {
	return func(r *record.Record) {
		audit.Round = getRoundID(0)
		audit.Time = getTime(40)
		audit.RelayCount = fixtureRelayCount
		r.Setup.Liar = liar
		r.Audits = []record.Audit{audit}
		r.Faults = faults
	}
}

func addBatch(form record.BatchForm, status int) func(*record.Record) {
	return func(r *record.Record) {
		r.Batches = append(r.Batches, record.Batch{Relay: "relay-0", Bin: 9, Begin: getTime(1), End: getTime(2), Form: form, Statuses: []int{status}})
	}
}

func TestVerifyRecordFindsEachBrokenPromiseOfBreakdowns(t *testing.T) {
	checkEditedRecords(t, newBreakdownRecord, []editedRecord{
		{"valid", "", func(*record.Record) {}},
		{"filter passes another port", "exact", func(r *record.Record) { findCounter(r, record.FilteredStatistic, "2|xb").Value += record.Unit }},
		{"filter passes another host", "exact", func(r *record.Record) { r.Ticks[0].Events[0].Host = new("badexample.org") }},
		{"wider range wins", "exact", moveSeconds(record.FilteredStatistic, "2|xb", "2|xc", 10)},
		{"relay counts another role", "exact", func(r *record.Record) { findCounter(r, record.BridgeStatistic, "2").Value += 20 * record.Unit }},
		{"pooled total lacks an event", "exact", func(r *record.Record) { findCounter(r, record.PooledPrefix+"1", "").Value -= record.PooledUnit }},
		{"bin is missing", "exact", func(r *record.Record) {
			*findCounter(r, record.FilteredStatistic, "2|xb") = *findCounter(r, record.FilteredStatistic, "2|xc")
		}},
		{"date is wrong by a second", "", moveSeconds(record.IntervalStatistic, "2|00:00:05", "2|00:00:00", 1)},
		{"date is wrong by six seconds", "exact", func(r *record.Record) {
			moveSeconds(record.IntervalStatistic, "2|00:00:05", "2|00:00:00", 5)(r)
			moveSeconds(record.IntervalStatistic, "2|00:00:10", "2|00:00:00", 1)(r)
		}},
		{"interval lacks a second", "exact", func(r *record.Record) { findCounter(r, record.IntervalStatistic, "2|00:00:05").Value -= record.Unit }},
		{"every date is wrong by a second", "intervals", func(r *record.Record) {
			for roundIndex := range 2 {
				for index, counter := range r.Results[roundIndex].Totals.Counters {
					if counter.Statistic == record.IntervalStatistic && counter.Value > record.Unit {
						getCounter(r, roundIndex, index).Value += map[string]int64{"00": -record.Unit, "15": record.Unit}[counter.Bin[len(counter.Bin)-2:]] << roundIndex
					}
				}
			}
		}},
		{"group is too large", "distinct-groups", editCountryGroup(func(group *api.Distinct) { group.Estimate, group.Low, group.High = 80, 78, new(82.0) })},
		{"group is saturated", "distinct-groups", editCountryGroup(func(group *api.Distinct) { group.Saturated = true })},
		{"group has another country", "distinct-groups", editCountryGroup(func(group *api.Distinct) { group.Bin = "xc" })},
		{"role with enough relays is withheld", "withheld", func(r *record.Record) {
			r.Results[0].Totals.Withheld = []string{record.BridgeStatistic, record.BridgeDistinct}
		}},
		{"role with too few relays is withheld", "", func(r *record.Record) { removeBridge(r); withholdBridges(r) }},
		{"role with too few relays has a value", "withheld", func(r *record.Record) {
			removeBridge(r)
			withholdBridges(r)
			r.Results[0].Totals.Distinct = append(r.Results[0].Totals.Distinct, api.Distinct{Statistic: record.BridgeDistinct})
		}},
		{"one collector has not approved", "approved", func(r *record.Record) { r.Approvals = r.Approvals[1:] }},
		{"approval follows the round's start", "approved", func(r *record.Record) { r.Approvals[4].Begin = getTime(1) }},
		{"later file is pending", "", func(r *record.Record) { addApprovals(r, record.MeasurementFile, 2, -35) }},
		{"later file is overdue", "adopted", func(r *record.Record) { addApprovals(r, record.MeasurementFile, 2, -45) }},
		{"blocked relay is included", "blocked", func(r *record.Record) { r.Faults = []record.Fault{newFault("relay-3", record.Blocked, 0, 60)} }},
		{"block follows the report", "", func(r *record.Record) { r.Faults = []record.Fault{newFault("relay-3", record.Blocked, 42, 60)} }},
		{"file holds running sums", "no-relay-counts", func(r *record.Record) {
			for second := range int64(4) {
				r.Sightings = append(r.Sightings, record.Sighting{Multiple: (10 + second) * fixturePooledMultiple})
			}
		}},
		{"one number equals a count", "", func(r *record.Record) {
			r.Sightings = append(r.Sightings, record.Sighting{Multiple: fixturePooledMultiple})
		}},
		{"scan finds nothing", "no-relay-counts", func(r *record.Record) { r.Sightings = nil }},
		{"audit names the liar", "", addAudit("relay-2", record.Audit{Named: []string{"relay-2"}})},
		{"audit misses the liar", "audit", addAudit("relay-2", record.Audit{})},
		{"audit names a relay without a liar", "audit", addAudit("", record.Audit{Named: []string{"relay-2"}})},
		{"audit omits groups without a fault", "audit", addAudit("", record.Audit{OmittedCount: 8})},
		{"audit fails after a keeper's restart", "", addAudit("", record.Audit{Error: "no record"}, newFault("keeper-1", record.Kill, 32, 33))},
		{"failing job fails its batch", "", addBatch(record.FailingCommandForm, 1)},
		{"failing job leaves its batch undecided", "send-status", addBatch(record.FailingCommandForm, 3)},
		{"undocumented exit status", "send-status", addBatch(record.FileForm, 2)},
	})
}

func TestAnomalyNeedsEarlierResults(t *testing.T) {
	input := newValidRecord()
	input.Healths = []record.Health{{Node: "tally", Time: getTime(60).Add(time.Second), Problems: []string{"result_anomalous"}}}
	if report := VerifyRecord(input); len(report.Violations) != 1 || report.Violations[0].Promise != "false-alarm" {
		t.Errorf("expected a false alarm after two results, got:\n%s", report)
	}
}

// Round 1 ends at 40 s, so the keeper fails within the extra grace period of a role with too few relays.
func TestOnlyAMissingRoleExtendsARoundWithoutResult(t *testing.T) {
	for killedRelay, expected := range map[string]ExpectedOutcome{"relay-2": MustPublish, "relay-4": Either} {
		input := newBreakdownRecord()
		withdrawSecondRound(input, "aborted", "expired")
		input.Faults = []record.Fault{newFault(killedRelay, record.Kill, 30, 31), newFault("keeper-0", record.Pause, 57, 95)}
		if actual := VerifyRecord(input).Rounds[1].ExpectedOutcome; actual != expected {
			t.Errorf("without %s, the checker requires the outcome %q of round 1, expected %q", killedRelay, actual, expected)
		}
	}
}

// The result of round 0 is served 30 s after its end, which only the extra grace period of a role below its threshold allows.
func TestOnlyAMissingRoleExtendsARoundWithAResult(t *testing.T) {
	withholdLate := func(r *record.Record) {
		withholdBridges(r)
		delayResult(r, 0, 50)
	}
	addBridge := func(r *record.Record) { r.Setup.Rosters[1].Bridges = append(r.Setup.Rosters[1].Bridges, "relay-3") }
	checkEditedRecords(t, newBreakdownRecord, []editedRecord{
		{"role below its threshold is late", "", combineEdits(removeBridge, withholdLate)},
		{"overlapping role is withheld", "", combineEdits(addBridge, withholdBridges)},
		{"overlapping role is late", "bounded-wait", combineEdits(addBridge, withholdLate)},
		{"overlapping role has a value", "withheld", combineEdits(addBridge, withholdBridges, func(r *record.Record) {
			r.Results[0].Totals.Distinct = append(r.Results[0].Totals.Distinct, api.Distinct{Statistic: record.BridgeDistinct})
		})},
	})
}
