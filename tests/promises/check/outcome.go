package check

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// checkOneResult compares all downloads of each round, and indexes them for the other checks.
func (c *checker) checkOneResult() {
	results := slices.SortedStableFunc(slices.Values(c.Results), func(a, b record.Result) int { return a.Time.Compare(b.Time) })
	csvDigests := map[string]string{}
	for _, result := range results {
		csvDigests[result.Round] = cmp.Or(csvDigests[result.Round], result.CSVDigest)
		if result.CSVDigest != "" && result.CSVDigest != csvDigests[result.Round] {
			c.addViolation("one-result", "round %s: %s served another totals.csv than an earlier node", result.Round, result.Node)
		}
		first, isKnown := c.firstResults[result.Round]
		if !isKnown {
			c.firstResults[result.Round] = result
		} else if first.Digest != result.Digest || first.TotalsDigest != result.TotalsDigest {
			c.addViolation("one-result", "round %s: %s served result %.8s with totals %.8s, and %s served %.8s with %.8s", result.Round,
				first.Node, first.Digest, first.TotalsDigest, result.Node, result.Digest, result.TotalsDigest)
		}
		if c.totals[result.Round] == nil && result.Totals != nil {
			c.totals[result.Round] = result.Totals
		}
	}
	for _, node := range c.Setup.ListNodes(c.collectors...) {
		listing, isFound := c.findFinalListing(node)
		if !isFound {
			if c.nodeFaults.isFaultFree(c.getRecordEnd(), never, node) {
				c.addViolation("durable", "%s did not answer the final read", node)
			}
			continue
		}
		for _, roundID := range slices.Sorted(maps.Keys(c.firstResults)) {
			isServed := slices.ContainsFunc(c.Results, func(result record.Result) bool {
				return result.Final && result.Node == node && result.Round == roundID
			})
			if !isServed && c.nodeFaults.isFaultFree(listing.Time, never, node) && c.firstResults[roundID].Time.Add(c.settle).Before(listing.Time) {
				c.addViolation("durable", "round %s is published, but %s did not serve it in the final read", roundID, node)
			}
		}
	}
}

// checkResultDelays checks that each node without a fault serves a result within two settle times of the first that
// does, if every collector has a majority.
func (c *checker) checkResultDelays() {
	for roundID, first := range c.firstResults {
		from, limit := first.Time.Add(-2*c.settle), first.Time.Add(2*c.settle)
		for _, node := range c.Setup.ListNodes(c.collectors...) {
			listing, _ := c.findFinalListing(node)
			if listing.Time.After(limit) && c.nodeFaults.isFaultFree(from, limit, node) && c.partyFaults.isFaultFree(first.Time, limit, c.collectors...) &&
				!slices.ContainsFunc(c.Results, func(result record.Result) bool {
					return result.Node == node && result.Round == roundID && !result.Time.After(limit)
				}) {
				c.addViolation("every-node", "%s did not serve round %s within %s of %s", node, roundID, 2*c.settle, first.Node)
			}
		}
	}
}

func (c *checker) getRecordEnd() time.Time {
	end := c.Setup.FirstRound
	for _, listing := range c.Listings {
		end = getLater(end, listing.Time)
	}
	return end
}

func (c *checker) findFinalListing(node string) (record.Listing, bool) {
	for _, listing := range slices.Backward(c.Listings) {
		if listing.Final && listing.Node == node {
			return listing, true
		}
	}
	return record.Listing{}, false
}

func findRound(rounds []api.Round, roundID string) (api.Round, bool) {
	if index := slices.IndexFunc(rounds, func(listed api.Round) bool { return listed.ID == roundID }); index >= 0 {
		return rounds[index], true
	}
	return api.Round{}, false
}

// checkListings checks that no listing contradicts a result or an earlier listing.
func (c *checker) checkListings() {
	listings := slices.SortedStableFunc(slices.Values(c.Listings), func(a, b record.Listing) int { return a.Time.Compare(b.Time) })
	previousListings := map[string]record.Listing{}
	for _, listing := range listings {
		for _, listed := range listing.Rounds {
			if c.totals[listed.ID] != nil && listed.State == "aborted" {
				c.addViolation("one-outcome", "round %s has a result, but %s listed it as aborted", listed.ID, listing.Node)
			}
			if c.totals[listed.ID] == nil && listed.State == "published" && listing.Final {
				c.addViolation("one-outcome", "%s lists round %s as published, but nobody served it", listing.Node, listed.ID)
			}
		}
		previous := previousListings[listing.Node]
		previousListings[listing.Node] = listing
		if c.nodeFaults.hasFault(listing.Node, previous.Time, listing.Time, diskActions...) {
			continue
		}
		for _, before := range previous.Rounds {
			after, _ := findRound(listing.Rounds, before.ID)
			if (before.State == "published" || before.State == "aborted") && after.State != before.State {
				c.addViolation("one-outcome", "%s listed round %s as %s and then as %q", listing.Node, before.ID, before.State, after.State)
			}
		}
	}
}

// checkDescribedRounds checks that no round is listed that a collector cannot have signed. Only a
// network's first round is described more than two rounds ahead.
func (c *checker) checkDescribedRounds() {
	for _, listing := range c.Listings {
		for _, listed := range listing.Rounds {
			for _, collector := range c.collectors {
				if c.isMajorityDown(collector, listed.Start.Add(-2*c.roundDuration), listed.Start.Add(c.settle)) {
					c.addViolation("described", "%s lists round %s, although %s was down for two rounds before its start", listing.Node, listed.ID, collector)
				}
			}
		}
	}
}

// checkCatchUp checks that a restarted collector answers 503 rather than deny a published result.
func (c *checker) checkCatchUp() {
	for _, miss := range c.Misses {
		if miss.StatusCode == http.StatusServiceUnavailable {
			c.report.UnavailableCount++
		} else {
			c.addViolation("catch-up", "%s served round %s, and later answered with status %d", miss.Node, miss.Round, miss.StatusCode)
		}
	}
	for _, listing := range c.Listings {
		var lastRestart time.Time
		for _, fault := range c.nodeFaults {
			if slices.Contains(restartActions, fault.Action) && fault.Node == listing.Node && fault.End.Before(listing.Time) {
				lastRestart = getLater(lastRestart, fault.Begin)
			}
		}
		for roundID, result := range c.firstResults {
			if listed, _ := findRound(listing.Rounds, roundID); result.Time.Before(lastRestart) && listed.State != "published" {
				c.addViolation("catch-up", "round %s was published before %s restarted, which then listed it as %q", roundID, listing.Node, listed.State)
			}
		}
	}
}

func (c *checker) checkCommands() {
	for _, command := range c.Commands {
		if command.Name == record.VerifyAlteredCommand {
			if command.Error == "" {
				c.addViolation("verifiable", "round %s from %s: kalcount verify accepts the result with one bit flipped", command.Round, command.Node)
			}
		} else if command.Error != "" {
			c.addViolation("verifiable", "round %s from %s: kalcount %s: %s", command.Round, command.Node, command.Name, command.Error)
		} else if (command.Name == record.ResultsCommand || command.Name == record.SeriesCommand) && !command.MatchesTotals {
			c.addViolation("verifiable", "round %s from %s: kalcount %s differs from totals.json", command.Round, command.Node, command.Name)
		}
	}
}
