package check

import (
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// maxDeviation is in units of sigma. A normal value exceeds it with probability 2e-19.
const maxDeviation = 9

// allBatchEvents is the value of a batch's bin, in record.Unit, if each event is counted once.
const allBatchEvents = (1<<(2*record.BatchEventCount) - 1) / 3

// batchState tracks whether a result has counted a batch.
type batchState struct {
	record.Batch
	isCounted bool
}

// checkTotals checks every result against the sources' record, and returns its noise by round ID.
func (c *checker) checkTotals() map[string]NoiseSummary {
	batches := c.mergeBatches()
	summaries := map[string]NoiseSummary{}
	var previousNoise []float64
	for _, roundID := range slices.Sorted(maps.Keys(c.totals)) {
		totals := c.totals[roundID]
		r := c.parseRound(roundID)
		if r.id != roundID || totals.Round != roundID {
			c.addViolation("exact", "the totals of round %s name round %s", roundID, totals.Round)
			continue
		}
		c.checkRelaySets(totals)
		c.checkBlocks(r, totals)
		c.checkDisputes(r, totals)
		c.checkDistinctCount(totals)
		if noise, isExact := c.checkCounters(r, totals, batches); isExact {
			summaries[roundID] = c.checkNoise(totals, noise, previousNoise)
			previousNoise = noise
		} else {
			c.report.WrongTotalCount++
		}
	}
	c.checkBatchesComplete(batches)
	c.checkBatchStatuses(batches)
	return summaries
}

func (c *checker) checkRelaySets(totals *api.Totals) {
	named := slices.Clone(totals.Included)
	for _, exclusion := range totals.Excluded {
		if slices.Contains([]string{"not_enrolled", "no_report", "invalid_report", "conflict", "blocked"}, exclusion.Reason) {
			named = append(named, exclusion.Relay)
		}
	}
	var roster []string
	for index := range c.Setup.RelayCount {
		if relay := record.FormatRelayName(index); relay != c.findRoster(totals).Unlisted {
			roster = append(roster, relay)
		}
	}
	slices.Sort(named)
	slices.Sort(roster)
	if !slices.Equal(named, roster) {
		c.addViolation("relays-named", "round %s includes or excludes with a reason %q, expected each of %q once", totals.Round, named, roster)
	}
	// Every relay has both roles and weight 1.
	expectedCoverage := float64(len(totals.Included)) / float64(c.Setup.CountListedRelays())
	for _, role := range []string{"guard", "exit"} {
		if math.Abs(totals.Coverage[role]-expectedCoverage) > 1e-9 {
			c.addViolation("relays-named", "round %s has %s coverage %v, expected %v", totals.Round, role, totals.Coverage[role], expectedCoverage)
		}
	}
	if len(totals.Included) < c.Setup.MinIncludedCount {
		c.addViolation("enough-noise", "round %s includes %d relays, expected at least %d", totals.Round, len(totals.Included), c.Setup.MinIncludedCount)
	}
}

// checkDisputes checks that each disputed relay is included, and has had a second run or an unknown producer. The flag excuses no event.
func (c *checker) checkDisputes(r round, totals *api.Totals) {
	causes := slices.Concat(crashActions, []record.Action{record.Duplicate, record.SourceCrash, record.WrongSocket})
	for _, relay := range totals.Disputed {
		c.report.Counts["disputed_relays"]++
		if !slices.Contains(totals.Included, relay) || !c.nodeFaults.hasFault(relay, r.enrollStart, c.firstResults[r.id].Time, causes...) {
			c.addViolation("relays-named", "round %s flags %s as disputed, which is excluded or has had only one run", r.id, relay)
		}
	}
}

// checkDistinctCount checks the count of the one client that every event names. A mask left in the
// sketch makes its bits uniform, which saturates it.
func (c *checker) checkDistinctCount(totals *api.Totals) {
	counts := slices.DeleteFunc(slices.Clone(totals.Distinct), func(distinct api.Distinct) bool { return distinct.Statistic != record.ClientDistinct })
	if len(counts) != 1 || counts[0].Saturated || math.Abs(counts[0].Estimate-1) > maxDeviation*counts[0].StandardError {
		c.addViolation("exact", "round %s has the distinct counts %+v, expected one estimate of 1", totals.Round, counts)
	}
}

// checkCounters returns (value - truth) / sigma for each counter, and whether all are plausible.
func (c *checker) checkCounters(r round, totals *api.Totals, batches []*batchState) ([]float64, bool) {
	matcher := c.newEventMatcher(r, totals.Included)
	truth := map[binKey]int64{}
	for _, counter := range totals.Counters {
		if bin, err := strconv.Atoi(counter.Bin); err == nil && counter.Statistic == record.TickStatistic {
			truth[binKey{counter.Statistic, counter.Bin}] = matcher.matchBin(bin, counter.Value)
		} else if err == nil && counter.Statistic == record.BatchStatistic {
			truth[binKey{counter.Statistic, counter.Bin}] = matchBatch(r, totals, batches, bin, counter.Value)
		}
	}
	breakdowns := c.computeBreakdowns(r, totals, matcher.countedTicks)
	c.checkDistinctGroups(totals, breakdowns)
	maps.Copy(truth, breakdowns.sums)

	var noise []float64
	wrongCount := 0
	for _, counter := range totals.Counters {
		expected := truth[binKey{counter.Statistic, counter.Bin}]
		delete(truth, binKey{counter.Statistic, counter.Bin})
		zScore := float64(counter.Value-expected) / counter.Sigma
		noise = append(noise, zScore)
		// The bound on sigma keeps a declared noise from hiding an event.
		if !(math.Abs(zScore) <= maxDeviation && counter.Sigma < record.Unit/100) || counter.Implausible {
			wrongCount++
			if wrongCount <= 3 {
				c.addViolation("exact", "round %s: %s[%s] is %d with sigma %.1f, expected %d", r.id, counter.Statistic, counter.Bin, counter.Value, counter.Sigma, expected)
			}
		}
	}
	missingCount := len(matcher.truth) + len(truth)
	if wrongCount > 3 || missingCount > 0 {
		c.addViolation("exact", "round %s has %d wrong counters and lacks %d", r.id, wrongCount, missingCount)
	}
	return noise, c.checkAllowance(r, totals.Included, matcher.countedTicks) && wrongCount == 0 && missingCount == 0
}

// mergeBatches keeps the last entry of each batch. One that never ended gets the latest possible End.
func (c *checker) mergeBatches() []*batchState {
	var batches []*batchState
	for _, batch := range c.Batches {
		isFinished := !batch.End.IsZero()
		if !isFinished {
			batch.End = batch.Begin.Add(record.BatchTimeout)
		}
		index := slices.IndexFunc(batches, func(other *batchState) bool { return other.Bin == batch.Bin && other.Begin.Equal(batch.Begin) })
		if index < 0 {
			batches = append(batches, &batchState{Batch: batch})
		} else if isFinished {
			batches[index].Batch = batch
		}
	}
	return batches
}

// mayBeInRound reports whether the command ran during r.
func (b *batchState) mayBeInRound(r round) bool {
	return b.Begin.Before(r.end) && !b.End.Before(r.start)
}

// matchBatch returns the truth of a batch bin. Only the relay knows the round of a commit, so the truth is the whole
// batch if value is nearer to that than to 0, unless the batch has failed or an earlier result has it.
func matchBatch(r round, totals *api.Totals, batches []*batchState, bin int, value int64) int64 {
	for _, batch := range batches {
		mayCount := !batch.Failed && !batch.isCounted && batch.mayBeInRound(r) && slices.Contains(totals.Included, batch.Relay)
		if batch.Bin == bin && mayCount && value > allBatchEvents*record.Unit/2 {
			batch.isCounted = true
			return allBatchEvents * record.Unit
		}
	}
	return 0
}

// checkBatchesComplete checks the batches whose possible rounds all include their relay.
func (c *checker) checkBatchesComplete(batches []*batchState) {
	for _, batch := range batches {
		isCovered := true
		for r := c.findRoundAt(batch.Begin); batch.mayBeInRound(r); r = c.newRound(r.end) {
			isCovered = isCovered && c.totals[r.id] != nil && slices.Contains(c.totals[r.id].Included, batch.Relay)
		}
		if isCovered && batch.Succeeded && !batch.isCounted {
			c.addViolation("send-counted", "kalcount send to %s at %s exited 0, but no result holds its batch", batch.Relay, formatTime(batch.Begin))
		}
	}
}

// checkBatchStatuses checks that each run has one of the documented exit statuses, and a defective input that of a failure.
func (c *checker) checkBatchStatuses(batches []*batchState) {
	for _, batch := range batches {
		allowed := []int{-1, 0, 1, 3}
		if batch.Form == record.PipeForm || batch.Form == record.FailingCommandForm || batch.Form == record.TornPipeForm {
			allowed = []int{-1, 1}
		}
		for _, status := range batch.Statuses {
			if !slices.Contains(allowed, status) {
				c.addViolation("send-status", "kalcount send (%s) to %s at %s exited with %d: %s", batch.Form, batch.Relay, formatTime(batch.Begin), status, batch.Output)
			}
		}
		c.report.Counts["batches"]++
		if len(batch.Statuses) > 1 {
			c.report.Counts["repeated_batches"]++
		}
	}
}
