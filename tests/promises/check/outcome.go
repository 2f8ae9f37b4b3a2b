package check

import (
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// checkOneResult compares all downloads of each round, and indexes them for the other checks.
func (c *checker) checkOneResult() {
	results := slices.SortedStableFunc(slices.Values(c.Results), func(a, b record.Result) int { return a.Time.Compare(b.Time) })
	for _, result := range results {
		first, isKnown := c.firstResults[result.Round]
		if !isKnown {
			c.firstResults[result.Round] = result
		} else if first.Digest != result.Digest || first.TotalsDigest != result.TotalsDigest {
			c.addViolation("one-result", "round %s: %s served result %.8s with totals %.8s, and %s served %.8s with %.8s", result.Round,
				first.Collector, first.Digest, first.TotalsDigest, result.Collector, result.Digest, result.TotalsDigest)
		}
		if c.totals[result.Round] == nil && result.Totals != nil {
			c.totals[result.Round] = result.Totals
		}
	}
	for _, collector := range c.Setup.ListCollectors() {
		listing, isFound := c.findFinalListing(collector)
		if !isFound {
			if c.isFaultFree(collector, c.getRecordEnd(), never) {
				c.addViolation("durable", "%s did not answer the final read", collector)
			}
			continue
		}
		for _, roundID := range slices.Sorted(maps.Keys(c.firstResults)) {
			isServed := slices.ContainsFunc(c.Results, func(result record.Result) bool {
				return result.Final && result.Collector == collector && result.Round == roundID
			})
			if !isServed && c.firstResults[roundID].Time.Add(c.settle).Before(listing.Time) {
				c.addViolation("durable", "round %s is published, but %s did not serve it in the final read", roundID, collector)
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

func (c *checker) findFinalListing(collector string) (record.Listing, bool) {
	for _, listing := range slices.Backward(c.Listings) {
		if listing.Final && listing.Collector == collector {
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
				c.addViolation("one-outcome", "round %s has a result, but %s listed it as aborted", listed.ID, listing.Collector)
			}
			if c.totals[listed.ID] == nil && listed.State == "published" && listing.Final {
				c.addViolation("one-outcome", "%s lists round %s as published, but nobody served it", listing.Collector, listed.ID)
			}
		}
		previous := previousListings[listing.Collector]
		previousListings[listing.Collector] = listing
		if c.hasFault(listing.Collector, previous.Time, listing.Time, record.Wipe, record.Rollback) {
			continue
		}
		for _, before := range previous.Rounds {
			after, _ := findRound(listing.Rounds, before.ID)
			if (before.State == "published" || before.State == "aborted") && after.State != before.State {
				c.addViolation("one-outcome", "%s listed round %s as %s and then as %q", listing.Collector, before.ID, before.State, after.State)
			}
		}
	}
}

// checkDescribedRounds checks that no round is listed that a collector cannot have signed. Only a
// network's first round is described more than two rounds ahead.
func (c *checker) checkDescribedRounds() {
	for _, fault := range c.Faults {
		if fault.Action == record.Duplicate || !slices.Contains(c.Setup.ListCollectors(), fault.Node) {
			continue
		}
		for _, listing := range c.Listings {
			for _, listed := range listing.Rounds {
				if fault.Begin.Before(listed.Start.Add(-2*c.roundDuration)) && getFaultEnd(fault).After(listed.Start.Add(c.settle)) {
					c.addViolation("described", "%s lists round %s, although %s was down for two rounds before its start", listing.Collector, listed.ID, fault.Node)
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
			c.addViolation("catch-up", "%s served round %s, and later answered with status %d", miss.Collector, miss.Round, miss.StatusCode)
		}
	}
	for _, listing := range c.Listings {
		var lastRestart time.Time
		for _, fault := range c.Faults {
			isRestart := slices.Contains([]record.Action{record.Kill, record.Stop, record.Wipe, record.Rollback}, fault.Action)
			if isRestart && fault.Node == listing.Collector && getFaultEnd(fault).Before(listing.Time) {
				lastRestart = getLater(lastRestart, fault.Begin)
			}
		}
		for roundID, result := range c.firstResults {
			if listed, _ := findRound(listing.Rounds, roundID); result.Time.Before(lastRestart) && listed.State != "published" {
				c.addViolation("catch-up", "round %s was published before %s restarted, which then listed it as %q", roundID, listing.Collector, listed.State)
			}
		}
	}
}

func (c *checker) checkCommands() {
	for _, command := range c.Commands {
		if command.Name == record.VerifyAlteredCommand {
			if command.Error == "" {
				c.addViolation("verifiable", "round %s from %s: kalcount verify accepts the result with one bit flipped", command.Round, command.Collector)
			}
		} else if command.Error != "" {
			c.addViolation("verifiable", "round %s from %s: kalcount %s: %s", command.Round, command.Collector, command.Name, command.Error)
		} else if command.Name != record.VerifyCommand && !command.MatchesTotals {
			c.addViolation("verifiable", "round %s from %s: kalcount %s differs from totals.json", command.Round, command.Collector, command.Name)
		}
	}
}

// checkErasure relies on the name of a round key file starting with its round's Unix start time. It
// fails if a scanned keeper never has such a file, so that another naming cannot disable it.
func (c *checker) checkErasure() {
	hasKeyFile := map[string]bool{}
	for _, scan := range c.KeyScans {
		if !hasKeyFile[scan.Keeper] {
			hasKeyFile[scan.Keeper] = false
		}
		for _, file := range scan.Files {
			start, isKeyFile := parseKeyFileName(file)
			if !isKeyFile {
				continue
			}
			hasKeyFile[scan.Keeper] = true
			if cause := c.findErasureCause(scan, c.newRound(start)); cause != "" {
				c.addViolation("erasure", "%s still holds %s after %s", scan.Keeper, file, cause)
			}
		}
	}
	for keeper, isFound := range hasKeyFile {
		if !isFound {
			c.addViolation("erasure", "no scan of %s found a file named after a round, so erasure is unchecked", keeper)
		}
	}
}

func parseKeyFileName(name string) (time.Time, bool) {
	prefix, _, _ := strings.Cut(name, "-")
	start, err := strconv.ParseInt(prefix, 10, 64)
	return time.Unix(start, 0), err == nil
}

// findErasureCause returns why the key of r must be absent from scan, or "".
func (c *checker) findErasureCause(scan record.KeyScan, r round) string {
	// A result proves that the keeper has voted, and only an old disk can bring the key back.
	if result, isPublished := c.firstResults[r.id]; isPublished && result.Time.Before(scan.Time) &&
		!c.hasFault(scan.Keeper, r.start, scan.Time.Add(c.settle), record.Rollback) {
		return "the round was published"
	}
	settled := scan.Time.Add(-c.settle)
	if r.expiry.Before(settled) && !c.hasFault(scan.Keeper, settled, scan.Time.Add(c.settle), record.Kill, record.Stop, record.Pause, record.Wipe, record.Rollback) {
		return "the round expired"
	}
	for _, listing := range c.Listings {
		listed, _ := findRound(listing.Rounds, r.id)
		if listing.Collector == scan.Keeper && (listed.State == "aborted" || listed.State == "published") &&
			listing.Time.Before(settled) && c.isFaultFree(scan.Keeper, listing.Time, scan.Time.Add(c.settle)) {
			return "it listed the round as " + listed.State
		}
	}
	return ""
}
