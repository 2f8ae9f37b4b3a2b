package check

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// checkErasure relies on the name of a round key file starting with its round's Unix start time. It
// fails if a scanned node never has such a file, so that another naming cannot disable it.
func (c *checker) checkErasure() {
	hasKeyFile := map[string]bool{}
	for _, scan := range c.KeyScans {
		if !hasKeyFile[scan.Node] {
			hasKeyFile[scan.Node] = false
		}
		for _, file := range scan.Files {
			start, isKeyFile := parseKeyFileName(file)
			if !isKeyFile {
				continue
			}
			hasKeyFile[scan.Node] = true
			if cause := c.findErasureCause(scan, file, c.newRound(start)); cause != "" {
				c.addViolation("erasure", "%s still holds %s after %s", scan.Node, file, cause)
			}
		}
	}
	for node, isFound := range hasKeyFile {
		if !isFound {
			c.addViolation("erasure", "no scan of %s found a file named after a round, so erasure is unchecked", node)
		}
	}
}

func parseKeyFileName(name string) (time.Time, bool) {
	prefix, _, _ := strings.Cut(name, "-")
	start, err := strconv.ParseInt(prefix, 10, 64)
	return time.Unix(start, 0), err == nil && !strings.HasSuffix(name, ".parts")
}

// findErasureCause returns why file, the key or share of r, must be absent from scan, or "".
func (c *checker) findErasureCause(scan record.KeyScan, file string, r round) string {
	keeper := record.GetCollectorName(scan.Node)
	// A result proves that the keeper has voted, and only a restored round-keys/ can bring a key back.
	isLeftAfterVote := func(scan record.KeyScan) bool {
		result, isPublished := c.firstResults[r.id]
		return isPublished && result.Time.Before(scan.Time) && slices.Contains(scan.Files, file) &&
			!c.nodeFaults.hasFault(scan.Node, r.start, scan.Time.Add(c.settle), record.Rollback)
	}
	if isLeftAfterVote(scan) {
		// One share of three is no key.
		holderCount, nodeCount := c.countNodes(keeper, func(node string) bool {
			return slices.ContainsFunc(c.KeyScans, func(other record.KeyScan) bool { return other.Node == node && isLeftAfterVote(other) })
		})
		if 2*holderCount > nodeCount {
			return "the round was published"
		}
	}
	settled := scan.Time.Add(-c.settle)
	if r.expiry.Before(settled) && c.canReadAgreedTime(scan.Node, settled, scan.Time.Add(c.settle)) {
		return "the round expired"
	}
	for _, listing := range c.Listings {
		listed, _ := findRound(listing.Rounds, r.id)
		if listing.Node == scan.Node && (listed.State == "aborted" || listed.State == "published") &&
			listing.Time.Before(settled) && c.nodeFaults.isFaultFree(listing.Time, scan.Time.Add(c.settle), scan.Node) {
			return "it listed the round as " + listed.State
		}
	}
	return ""
}

// canReadAgreedTime reports whether node ran between from and to. After a start it first waits for the
// others' time, for up to two settle times.
func (c *checker) canReadAgreedTime(node string, from, to time.Time) bool {
	return !c.nodeFaults.hasFault(node, from, to, record.Pause, record.DiskFull) && !c.nodeFaults.hasFault(node, from, to, restartActions...) &&
		(!c.nodeFaults.hasFault(node, from.Add(-2*c.settle), from, restartActions...) || c.nodeFaults.isFaultFree(from, to, c.Setup.ListNodes(c.collectors...)...))
}
