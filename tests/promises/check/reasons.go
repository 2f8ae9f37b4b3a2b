package check

import (
	"regexp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/tests/harness/api"
	"github.com/kalvane/kalcount/tests/promises/record"
)

var keeperName = regexp.MustCompile(`keeper-\d+`)

// checkReasons checks that the reason of a round without a result names no keeper that kept its disk
// and was back in time.
func (c *checker) checkReasons() {
	for _, listing := range c.Listings {
		for _, listed := range listing.Rounds {
			if listed.Reason == "" || !c.isReasonSettled(listing, listed.ID, listed.Reason) {
				continue
			}
			for _, keeper := range keeperName.FindAllString(listed.Reason, -1) {
				if !c.canHaveCausedLoss(keeper, c.newRound(listed.Start), listing.Time) {
					c.addViolation("keeper-blamed", "%s lists round %s as %s with reason %q, but %s kept its disk and was back in time",
						listing.Collector, listed.ID, listed.State, listed.Reason, keeper)
				}
			}
		}
	}
}

// checkEachKeeperNamed checks that the reason names all of lostKeepers, unless a keeper lost its disk,
// which can end r before its expiry.
func (c *checker) checkEachKeeperNamed(collector string, listed api.Round, r round, lostKeepers []string) {
	if c.hasKeeperDiskFault(r.start.Add(-c.roundDuration), r.expiry) {
		return
	}
	for _, keeper := range lostKeepers {
		if !slices.Contains(keeperName.FindAllString(listed.Reason, -1), keeper) {
			c.addViolation("each-keeper-named", "%s lists round %s as %s with reason %q, which omits %s", collector, r.id, listed.State, listed.Reason, keeper)
		}
	}
}

// listFinalReasons returns the state and reason of r at each collector that lists it in the final read.
func (c *checker) listFinalReasons(r round) (reasons []string) {
	for _, collector := range c.Setup.ListCollectors() {
		listing, _ := c.findFinalListing(collector)
		if listed, isListed := findRound(listing.Rounds, r.id); isListed {
			reasons = append(reasons, collector+": "+listed.State+": "+listed.Reason)
		}
	}
	return reasons
}

// isReasonSettled reports whether listing is final, or its collector was connected and kept the reason
// for the settle time, in which the others' votes reach it.
func (c *checker) isReasonSettled(listing record.Listing, roundID, reason string) bool {
	settledTime := listing.Time.Add(c.settle)
	return listing.Final || (settledTime.Before(c.getRecordEnd()) && c.isFaultFree(listing.Collector, listing.Time, settledTime) &&
		!slices.ContainsFunc(c.Listings, func(later record.Listing) bool {
			listed, _ := findRound(later.Rounds, roundID)
			return later.Collector == listing.Collector && later.Time.After(listing.Time) && later.Time.Before(settledTime) && listed.Reason != reason
		}))
}

// canHaveCausedLoss reports whether keeper lost its disk after it could create the key of r, or had a
// fault between one grace period before the expiry and listedTime.
func (c *checker) canHaveCausedLoss(keeper string, r round, listedTime time.Time) bool {
	return c.hasFault(keeper, r.start.Add(-2*c.roundDuration), listedTime, record.Wipe, record.Rollback) ||
		!c.isFaultFree(keeper, r.expiry.Add(-c.grace), listedTime)
}
