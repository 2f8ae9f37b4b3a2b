package plan

import (
	"fmt"
	"io"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
)

const (
	// partSize is that of one keeper's part of an enrollment, in bytes.
	partSize = 1500
	// linkOverhead bounds the measured ratio of a long burst's duration to that of its bare vectors. See docs/performance.md.
	linkOverhead = 1.5
)

// Links holds the rate, in Mbit/s in each direction, that a node needs to finish the enrollments in half of enroll_window, and the
// reports and the result in half of report_grace each.
type Links struct {
	ReportBytes     int     `json:"report_bytes"`
	EnrollmentBytes int     `json:"enrollment_bytes"`
	SingleTally     float64 `json:"single_tally_mbit"`
	// ReplicatedTally is for each of three nodes, while one is down.
	ReplicatedTally float64 `json:"replicated_tally_mbit"`
	// Keeper allows for a node that passes each part on to two siblings.
	Keeper float64 `json:"keeper_mbit"`
}

func predictLinks(schedule measurement.Schedule, groups []Threshold, keeperCount int) (links Links) {
	sumSize := 0
	for _, group := range groups {
		sumSize += group.SegmentBytes
		links.ReportBytes += group.ListedCount * group.SegmentBytes
	}
	partsSize := groups[0].ListedCount * partSize
	links.EnrollmentBytes = keeperCount * partsSize
	// A result has the masked sum and each keeper's release.
	resultSize := (keeperCount + 1) * sumSize
	computeRate := func(enrollSize, reportSize, resultCount int) float64 {
		closingSize := max(reportSize, resultCount*resultSize)
		return max(convertToMbit(enrollSize, schedule.EnrollWindow/2), convertToMbit(closingSize, schedule.ReportGrace/2))
	}
	links.SingleTally = computeRate(links.EnrollmentBytes, links.ReportBytes, keeperCount)
	links.ReplicatedTally = computeRate(links.EnrollmentBytes/2, links.ReportBytes/2, keeperCount+2)
	links.Keeper = computeRate(2*partsSize, 0, 2)
	return links
}

func convertToMbit(byteCount int, duration time.Duration) float64 {
	return linkOverhead * 8e-6 * float64(byteCount) / duration.Seconds()
}

func (p *Plan) writeLinks(table io.Writer) {
	fmt.Fprintf(table, "\nLinks for %s MB of enrollments and %s MB of reports per round\n",
		formatNumber(new(float64(p.Links.EnrollmentBytes)/1e6)), formatNumber(new(float64(p.Links.ReportBytes)/1e6)))
	fmt.Fprintln(table, "NODE\tMBIT/S EACH WAY")
	fmt.Fprintf(table, "tally of one node\t%s\n", formatNumber(&p.Links.SingleTally))
	fmt.Fprintf(table, "each of three tally nodes\t%s\n", formatNumber(&p.Links.ReplicatedTally))
	fmt.Fprintf(table, "keeper's node\t%s\n", formatNumber(&p.Links.Keeper))
	fmt.Fprintln(table, "These rates use half of enroll_window and of report_grace, also with one of three nodes down.")
}
