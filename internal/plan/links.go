package plan

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/sketch"
)

const (
	// partSize is that of one keeper's part of an enrollment, in bytes.
	partSize = 1500
	// pollSize is what a node sends per other node and sync interval, in bytes.
	pollSize = 1500
	// settingsPollSize is what a node sends per sibling and second in every schedule, in bytes: its polls of the files, and its answers.
	settingsPollSize = 1500
	// ballotSumCount counts the sums that a keeper's node sends for its vote: to both siblings the proposal, and then a ballot
	// with the proposal and the mask sum, and to the tally the release.
	ballotSumCount = 2*(1+2) + 1
	// ballotProposalCount is the number of proposals among them.
	ballotProposalCount = 2 * 2
	// dialSize is what a node needs per relay within the time over which they spread their dials, in bytes. It is four times a
	// handshake, because below about one the relays' retries keep the link full. See journal/link-sweep.md.
	dialSize = 12_000
	// That time is the shorter of report_grace and enroll_window, divided by dialTimeDivisor.
	dialTimeDivisor = 8
	// linkOverhead bounds the measured ratio of a long burst's duration to that of its bare vectors. See docs/performance.md.
	linkOverhead = 1.5
)

// Links holds the rate, in Mbit/s in each direction, that a node needs to finish the downloads in half of a round, the
// enrollments in half of enroll_window, and the reports and the result in half of report_grace each, beside the collectors' polls.
// A node of the tally also needs the rate at which its relays dial it after a restart.
type Links struct {
	// ReportBytes includes the enrollments of the seals.
	ReportBytes     int `json:"report_bytes"`
	EnrollmentBytes int `json:"enrollment_bytes"`
	// DownloadBytes is the descriptors and the address tables of all relays, in a round whose tables are new.
	DownloadBytes int     `json:"download_bytes"`
	SingleTally   float64 `json:"single_tally_mbit"`
	// ReplicatedTally is for each of three nodes, while one is down.
	ReplicatedTally float64 `json:"replicated_tally_mbit"`
	// Keeper allows for a node that passes each part, its ballot and the result on to two siblings.
	Keeper float64 `json:"keeper_mbit"`
}

// documentSizes holds the bytes of what a round sends besides vectors and enrollments.
type documentSizes struct {
	descriptor, roster int
	// includedSet is the part of a proposal that grows with the roster.
	includedSet int
	// tables is the sum over all relays, in a round whose address tables are new.
	tables int
}

func measureDocuments(m *measurement.Measurement, r *roster.Roster, parameters privacy.Parameters, keeperCount int) (sizes documentSizes) {
	descriptor := protocol.Descriptor{Measurement: *m, Noise: parameters}
	for _, distinct := range m.Distincts {
		descriptor.Sketches = append(descriptor.Sketches, sketch.Allocate(distinct.GetSketchShape(), distinct.ListExpectedCounts(), nil))
	}
	sizes.descriptor = len(codec.Encode(&descriptor)) + keeperCount*mask.PublicKeySize + (keeperCount+1)*ed25519.SignatureSize
	for chunk := range r.EncodeChunks {
		sizes.roster += len(chunk)
	}
	sizes.includedSet = len(r.Relays) * (len(codec.Digest{}) + 1)
	for roles, relayCount := range privacy.CountRoleSets(r, func(int) bool { return true }) {
		for _, table := range m.ListDetachedTables(roles) {
			sizes.tables += relayCount * table.Size
		}
	}
	return sizes
}

func predictLinks(schedule measurement.Schedule, groups []Threshold, keeperCount int, sizes documentSizes) (links Links) {
	sumSize := 0
	for _, group := range groups {
		sumSize += group.SegmentBytes
		links.ReportBytes += group.ListedCount * group.SegmentBytes
	}
	partsSize := groups[0].ListedCount * partSize
	links.EnrollmentBytes = keeperCount * partsSize
	links.ReportBytes += protocol.SealLayerCount * links.EnrollmentBytes
	links.DownloadBytes = groups[0].ListedCount*sizes.descriptor + sizes.tables
	// A result has the masked sum and each keeper's release.
	resultSize := (keeperCount+1)*sumSize + sizes.descriptor + sizes.roster + sizes.includedSet
	// Each other collector gets the draft, and then the signed descriptor.
	describeSize := 2 * sizes.descriptor
	// Any collector may have three nodes.
	pollRate := convertToMbit(network.ReplicaCount*(keeperCount+1)*pollSize, protocol.ComputeSyncInterval(schedule))
	computeRate := func(downloadSize, enrollSize, closingSize int) float64 {
		return pollRate + max(convertToMbit(downloadSize, schedule.RoundDuration/2), convertToMbit(enrollSize, schedule.EnrollWindow/2),
			convertToMbit(closingSize, schedule.ReportGrace/2))
	}
	links.SingleTally = computeRate(links.DownloadBytes+keeperCount*describeSize, links.EnrollmentBytes, max(links.ReportBytes, keeperCount*resultSize))
	links.ReplicatedTally = computeRate(links.DownloadBytes/2+(keeperCount+2)*describeSize, links.EnrollmentBytes/2,
		max(links.ReportBytes/2, (keeperCount+2)*resultSize))
	links.Keeper = computeRate(2*describeSize, 2*partsSize,
		max(protocol.SealLayerCount*2*partsSize, ballotSumCount*sumSize+ballotProposalCount*sizes.includedSet+2*resultSize))
	settingsRate := convertToMbit((network.ReplicaCount-1)*settingsPollSize, time.Second)
	dialRate := convertToMbit(groups[0].ListedCount*dialSize, min(schedule.ReportGrace, schedule.EnrollWindow)/dialTimeDivisor) / linkOverhead
	links.SingleTally = max(links.SingleTally, pollRate+dialRate)
	links.ReplicatedTally = max(links.ReplicatedTally, pollRate+dialRate/network.ReplicaCount) + settingsRate
	links.Keeper += settingsRate
	return links
}

func convertToMbit(byteCount int, duration time.Duration) float64 {
	return linkOverhead * 8e-6 * float64(byteCount) / duration.Seconds()
}

func (p *Plan) writeLinks(table io.Writer) {
	fmt.Fprintf(table, "\nLinks for %s MB of enrollments, %s MB of reports and %s MB of descriptors and new address tables per round\n",
		formatNumber(new(float64(p.Links.EnrollmentBytes)/1e6)), formatNumber(new(float64(p.Links.ReportBytes)/1e6)),
		formatNumber(new(float64(p.Links.DownloadBytes)/1e6)))
	fmt.Fprintln(table, "NODE\tMBIT/S EACH WAY")
	fmt.Fprintf(table, "tally of one node\t%s\n", formatNumber(&p.Links.SingleTally))
	fmt.Fprintf(table, "each of three tally nodes\t%s\n", formatNumber(&p.Links.ReplicatedTally))
	fmt.Fprintf(table, "keeper's node\t%s\n", formatNumber(&p.Links.Keeper))
	fmt.Fprintln(table, "These rates use half of round_duration, of enroll_window and of report_grace, also with one of three nodes down.")
}
