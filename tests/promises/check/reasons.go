package check

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

// reasonClause is one kind of statement in the reason of a round without a result. isTrue gets the pattern's groups.
type reasonClause struct {
	pattern *regexp.Regexp
	isTrue  func(c *checker, r round, listing record.Listing, groups []string) bool
	// isCause is set if the first group names collectors that cost the round.
	isCause bool
}

const namesPattern = `((?:tally|keeper-\d+)(?:, keeper-\d+)*)`

func newClause(pattern string, isCause bool, isTrue func(*checker, round, record.Listing, []string) bool) reasonClause {
	return reasonClause{regexp.MustCompile("^" + strings.ReplaceAll(pattern, "NAMES", namesPattern) + "$"), isTrue, isCause}
}

func splitNames(names string) []string { return strings.Split(names, ", ") }

func hasExpired(_ *checker, r round, listing record.Listing, _ []string) bool {
	return !listing.Time.Before(r.expiry)
}

var reasonClauses = []reasonClause{
	newClause(`expired`, false, hasExpired),
	newClause(`aborted at the expiry by NAMES`, false, hasExpired),
	newClause(`NAMES did not answer NAMES`, true, (*checker).isSilencePossible),
	// The round's key is created up to three rounds before its start.
	newClause(`NAMES reported too few nodes with the round key to NAMES`, true, func(c *checker, r round, _ record.Listing, groups []string) bool {
		faultyCount, _ := c.countNodes(groups[0], func(node string) bool {
			return !c.nodeFaults.isFaultFree(r.start.Add(-3*c.roundDuration), r.expiry, node)
		})
		return faultyCount >= 2
	}),
	newClause(`(tally) reported a partition of its nodes to NAMES`, true, func(c *checker, r round, _ record.Listing, groups []string) bool {
		faultyCount, _ := c.countNodes(groups[0], func(node string) bool { return !c.nodeFaults.isFaultFree(r.start, r.expiry, node) })
		return faultyCount >= 2
	}),
	newClause(`consents: (\d+) missing`, false, (*checker).canLackConsents),
	newClause(`relays: (\d+) reported, (\d+) needed`, false, (*checker).isReportCountPossible),
	newClause(`proposal signed by NAMES`, false, func(c *checker, r round, listing record.Listing, groups []string) bool {
		return !slices.ContainsFunc(splitNames(groups[0]), func(keeper string) bool {
			return c.isMajorityDown(keeper, r.deadline.Add(-time.Second), listing.Time.Add(c.settle))
		})
	}),
	// A keeper that is up signs or aborts, unless the fault of another collector keeps it from that.
	newClause(`no vote from NAMES`, true, func(c *checker, r round, listing record.Listing, _ []string) bool {
		return listing.Time.Before(r.expiry.Add(c.settle)) || !c.nodeFaults.isFaultFree(r.start, listing.Time, c.Setup.ListNodes(c.collectors...)...)
	}),
	newClause(`no (?:result|receipt) from NAMES`, true, func(c *checker, r round, listing record.Listing, _ []string) bool {
		return !c.partyFaults.isFaultFree(r.deadline, listing.Time, c.collectors...)
	}),
	newClause(`abort followed by NAMES`, false, func(c *checker, r round, listing record.Listing, groups []string) bool {
		return hasExpired(c, r, listing, groups) || c.hasKeeperDiskFault(r.start.Add(-2*c.roundDuration), listing.Time)
	}),
	newClause(`(?:round key|state) lost by NAMES`, true, func(c *checker, r round, listing record.Listing, groups []string) bool {
		return !slices.ContainsFunc(splitNames(groups[0]), func(keeper string) bool {
			return !c.partyFaults.hasFault(keeper, r.start.Add(-2*c.roundDuration), listing.Time, diskActions...)
		})
	}),
}

// checkReasons checks each clause of every reason that a node has listed. An unknown clause is a violation,
// so that a new wording cannot disable the check.
func (c *checker) checkReasons() {
	for _, listing := range c.Listings {
		for _, listed := range listing.Rounds {
			if listed.Reason == "" {
				continue
			}
			for text := range strings.SplitSeq(listed.Reason, "; ") {
				if !slices.ContainsFunc(reasonClauses, func(clause reasonClause) bool {
					match := clause.pattern.FindStringSubmatch(text)
					return match != nil && clause.isTrue(c, c.newRound(listed.Start), listing, match[1:])
				}) {
					c.addViolation("reason", "a node lists round %s as %s with reason %q, in which %q is false or unknown", listed.ID, listed.State, listed.Reason, text)
				}
			}
		}
	}
}

// isSilencePossible reports whether, in each pair of a silent collector and an observer, one had a fault in
// the last grace period. The poll that failed in it can have begun two settle times before.
func (c *checker) isSilencePossible(r round, listing record.Listing, groups []string) bool {
	from := r.expiry.Add(-c.grace - 2*c.settle)
	for _, silent := range splitNames(groups[0]) {
		for _, observer := range splitNames(groups[1]) {
			if c.partyFaults.isFaultFree(from, listing.Time, silent) && c.nodeFaults.isFaultFree(from, listing.Time, c.Setup.ListNodes(observer)...) {
				return false
			}
		}
	}
	return true
}

// isReportCountPossible compares the counts with the relays that can have reported and, if no collector's
// node had a fault, with those that must have.
func (c *checker) isReportCountPossible(r round, _ record.Listing, groups []string) bool {
	reportedCount, _ := strconv.Atoi(groups[0])
	requiredCount := 0
	if c.nodeFaults.isFaultFree(r.enrollStart, r.expiry, c.Setup.ListNodes(c.collectors...)...) && !r.start.Before(c.Setup.FirstRound) {
		requiredCount = len(c.listRequiredRelays(r))
	}
	return groups[1] == strconv.Itoa(c.Setup.MinIncludedCount) && reportedCount >= requiredCount && reportedCount <= c.countPossibleRelays(r)
}

// checkCausesNamed checks that the final reason names each of lostKeepers or, if keepers have lost their
// disks, which can end r before its expiry, one of those.
func (c *checker) checkCausesNamed(node string, listed api.Round, r round, lostKeepers []string) {
	var causes []string
	for text := range strings.SplitSeq(listed.Reason, "; ") {
		for _, clause := range reasonClauses {
			if match := clause.pattern.FindStringSubmatch(text); match != nil && clause.isCause {
				causes = append(causes, splitNames(match[1])...)
			}
		}
	}
	if slices.ContainsFunc(causes, func(keeper string) bool {
		return c.partyFaults.hasFault(keeper, r.start.Add(-c.roundDuration), r.expiry, diskActions...)
	}) {
		return
	}
	for _, keeper := range lostKeepers {
		if !slices.Contains(causes, keeper) {
			c.addViolation("keeper-named", "%s lists round %s as %s with reason %q, which omits %s", node, r.id, listed.State, listed.Reason, keeper)
		}
	}
}

// checkObserversNamed checks that the final reason of an expired round states, for each collector that was down
// throughout the last grace period, that it did not answer each collector that was up.
func (c *checker) checkObserversNamed(listing record.Listing, listed api.Round, r round) {
	if c.hasKeeperDiskFault(r.start.Add(-c.roundDuration), r.expiry) {
		return
	}
	from := r.expiry.Add(-c.grace)
	for _, silent := range c.collectors {
		for _, observer := range c.collectors {
			if !c.isMajorityDown(silent, from, r.expiry) || !c.nodeFaults.isFaultFree(from, listing.Time, c.Setup.ListNodes(observer)...) {
				continue
			}
			if !slices.ContainsFunc(strings.Split(listed.Reason, "; "), func(text string) bool {
				subjects, observers, _ := strings.Cut(text, " did not answer ")
				return slices.Contains(splitNames(subjects), silent) && slices.Contains(splitNames(observers), observer)
			}) {
				c.addViolation("observer-named", "a node lists round %s with reason %q, which omits that %s did not answer %s", r.id, listed.Reason, silent, observer)
			}
		}
	}
}

// listFinalReasons returns the distinct states and reasons of r in the final read.
func (c *checker) listFinalReasons(r round) (reasons []string) {
	for _, listing := range c.Listings {
		if listed, isListed := findRound(listing.Rounds, r.id); isListed && listing.Final {
			reasons = append(reasons, listed.State+": "+listed.Reason)
		}
	}
	slices.Sort(reasons)
	return slices.Compact(reasons)
}
