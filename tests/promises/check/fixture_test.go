package check

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	fixtureRelayCount = 8
	fixtureBinCount   = 512
	fixtureSigma      = 70
	// fixtureBatchCounter is the index in Counters of the only batch, which relay-0 sent in round 0.
	fixtureBatchCounter = fixtureBinCount
)

var firstStart = time.Date(2027, 1, 6, 0, 0, 0, 0, time.UTC)

func getTime(offsetSeconds int) time.Time {
	return firstStart.Add(time.Duration(offsetSeconds) * time.Second)
}

func getRoundID(roundIndex int) string { return api.FormatRoundID(getTime(20 * roundIndex)) }

func getKeyFileName(roundIndex int) string {
	return fmt.Sprint(getTime(20*roundIndex).Unix(), "-0-0.key")
}

func newFault(node string, action record.Action, begin, end int) record.Fault {
	return record.Fault{Node: node, Action: action, Begin: getTime(begin), End: getTime(end)}
}

func newStatus(relay string, offsetSeconds int, prediction string) record.Status {
	return record.Status{Relay: relay, Time: getTime(offsetSeconds), Headline: "Round " + getRoundID(0) + " " + prediction}
}

func newStatement(relay string, offsetSeconds int, isCounted bool) record.Statement {
	return record.Statement{Relay: relay, Time: getTime(offsetSeconds), Round: getRoundID(0), IsCounted: isCounted}
}

// newValidRecord returns the record of a correct network that publishes two rounds with no fault.
// Results 0 and 1 hold their totals, the next four are the keepers' first downloads, and the last three listings and six results are final.
func newValidRecord() *record.Record {
	random := rand.New(rand.NewPCG(1, 2))
	r := &record.Record{Setup: &record.Setup{
		RelayCount: fixtureRelayCount, KeeperCount: 2, MinIncludedCount: 4, FirstRound: firstStart, RoundCount: 2,
		RoundSeconds: 20, GraceSeconds: 10, PublishTimeoutSeconds: 30, SettleSeconds: 5, MaxSourceGapSeconds: 4,
	}}
	for roundIndex := range 2 {
		totals := &api.Totals{
			Round: getRoundID(roundIndex), Coverage: map[string]float64{"guard": 1, "exit": 1},
			Distinct: []api.Distinct{{Statistic: record.ClientDistinct, Estimate: -80, StandardError: 100}},
		}
		for _, statistic := range []string{record.TickStatistic, record.BatchStatistic} {
			for bin := range fixtureBinCount {
				noise := int64(math.Round(fixtureSigma * random.NormFloat64()))
				totals.Counters = append(totals.Counters, api.Counter{Statistic: statistic, Bin: strconv.Itoa(bin), Value: noise, Sigma: fixtureSigma})
			}
		}
		for relayIndex := range fixtureRelayCount {
			relay := record.FormatRelayName(relayIndex)
			totals.Included = append(totals.Included, relay)
			for second := range 20 {
				moment := getTime(20*roundIndex + second)
				bin := second*fixtureRelayCount + relayIndex
				r.Ticks = append(r.Ticks, record.Tick{Relay: relay, Source: relay, Time: moment, FrameStart: moment, Tick: moment.Unix(), Bin: bin, Sum: record.Unit << roundIndex})
				r.Acknowledgments = append(r.Acknowledgments, record.Acknowledgment{
					Relay: relay, Source: relay, Time: moment.Add(time.Second), FirstTick: moment.Unix(), LastTick: moment.Unix(), Counted: true,
				})
				totals.Counters[bin].Value += record.Unit << roundIndex
			}
			r.RecordedSources = append(r.RecordedSources, relay)
		}
		r.Results = append(r.Results, record.Result{Node: "tally", Round: totals.Round, Time: getTime(20*roundIndex + 31), Digest: fmt.Sprint(roundIndex), Totals: totals})
	}
	for _, keeper := range r.Setup.ListCollectors()[1:] {
		for _, first := range r.Results[:2] {
			r.Results = append(r.Results, record.Result{Node: keeper, Round: first.Round, Time: first.Time, Digest: first.Digest})
		}
	}
	r.Batches = []record.Batch{{Relay: "relay-0", Begin: getTime(18), End: getTime(20), Succeeded: true}}
	r.Results[0].Totals.Counters[fixtureBatchCounter].Value += allBatchEvents * record.Unit
	for _, collector := range r.Setup.ListCollectors() {
		listing := record.Listing{Node: collector, Time: getTime(100), Final: true}
		for roundIndex := range 2 {
			listing.Rounds = append(listing.Rounds, api.Round{ID: getRoundID(roundIndex), Start: getTime(20 * roundIndex), State: "published"})
			r.Results = append(r.Results, record.Result{Node: collector, Round: getRoundID(roundIndex), Time: getTime(100), Final: true, Digest: fmt.Sprint(roundIndex), CSVDigest: "csv"})
		}
		r.Listings = append(r.Listings, listing)
	}
	r.Commands = []record.Command{{Name: "verify"}, {Name: "results", MatchesTotals: true}, {Name: "series", MatchesTotals: true}, {Name: "verify-altered", Error: "exit status 1"}, {Name: "verify-summary"}}
	r.Misses = []record.Miss{{Node: "tally", Round: getRoundID(0), StatusCode: 503}}
	r.Statuses = []record.Status{newStatus("relay-1", 10, "will count.")}
	r.KeyScans = []record.KeyScan{{Node: "keeper-0", Time: getTime(5), Files: []string{getKeyFileName(0)}}, {Node: "keeper-0", Time: getTime(35)}}
	return r
}

// withdrawSecondRound removes the result of round 1 and lists the round with state and reason.
func withdrawSecondRound(r *record.Record, state, reason string) {
	var results []record.Result
	for _, result := range r.Results {
		if result.Round != getRoundID(1) {
			results = append(results, result)
		}
	}
	r.Results = results
	for _, listing := range r.Listings {
		listing.Rounds[1].State, listing.Rounds[1].Reason = state, reason
	}
}

// excludeLastRelay correctly excludes the last included relay from round 0.
func excludeLastRelay(r *record.Record) {
	totals := r.Results[0].Totals
	index := len(totals.Included) - 1
	totals.Excluded = append(totals.Excluded, api.Exclusion{Relay: totals.Included[index], Reason: "no_report"})
	totals.Included = totals.Included[:index]
	totals.Coverage = map[string]float64{"guard": 0.875, "exit": 0.875}
	for second := range 20 {
		totals.Counters[second*fixtureRelayCount+index].Value -= record.Unit
	}
}

// replaceNoise maps the noise of each counter of round 0.
func replaceNoise(r *record.Record, compute func(index int, noise int64) int64) {
	for index, counter := range r.Results[0].Totals.Counters {
		noise := getNoise(counter)
		r.Results[0].Totals.Counters[index].Value += compute(index, noise) - noise
	}
}

func getNoise(counter api.Counter) int64 {
	return (counter.Value+record.Unit/2)%record.Unit - record.Unit/2
}

// replicateCollectors gives each collector three nodes, which serve the same.
func replicateCollectors(r *record.Record) {
	r.Setup.TallyNodeCount, r.Setup.KeeperNodeCount = 3, 3
	listings := r.Listings
	results := r.Results
	for nodeIndex := 1; nodeIndex < 3; nodeIndex++ {
		for _, listing := range listings {
			listing.Node = record.FormatNodeName(listing.Node, nodeIndex)
			r.Listings = append(r.Listings, listing)
		}
		for _, result := range results {
			result.Node = record.FormatNodeName(result.Node, nodeIndex)
			result.Totals = nil
			r.Results = append(r.Results, result)
		}
	}
}
