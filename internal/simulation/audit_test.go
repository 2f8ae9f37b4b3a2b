package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/audit"
	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	auditRelayCount     = 130
	auditRetainedRounds = 7
	// Only the first auditActiveRelayCount relays have events, so that a round has fewer than eventSlotCount.
	auditActiveRelayCount = 7
)

var auditSchedule = measurement.Schedule{RoundDuration: 8 * time.Second, EnrollWindow: 8 * time.Second, ReportGrace: 8 * time.Second, PublishTimeout: 24 * time.Second}

func newAuditProfile(nodeCounts []int, keepsMajorities bool, planFaults func(*simulator)) *profile {
	sizes := &layout{schedule: auditSchedule, relayCount: auditRelayCount, nodeCounts: nodeCounts}
	return &profile{name: "audit", layout: sizes, hasAudit: true, keepsMajorities: keepsMajorities, plan: func(s *simulator) {
		planFaults(s)
		// The last result's records follow it by up to one grace period.
		s.runFaultStep(s.faultHorizon+s.schedule.ReportGrace-s.now, func() {})
	}}
}

// checkAuditResponse requires that no nonce precedes the result, and that no sum or share leaves its collector.
func (c *call) checkAuditResponse(response protocol.Message) {
	answer, isAudit := response.(*protocol.AuditResponse)
	if !isAudit {
		return
	}
	s := c.caller.simulator
	if answer.Nonce != (codec.Digest{}) && s.observations.findRound(c.request.(*protocol.AuditRequest).Round).result == nil {
		s.reportViolation("audit", "%s reveals its nonce before the result", c.callee.name)
	}
	if len(answer.Record)+len(answer.Shares) > 0 && c.caller.collector != c.callee.collector {
		s.reportViolation("audit", "%s sends sums or shares to %s", c.callee.name, c.caller.name)
	}
}

// computeAuditRecord returns the record of a collector from the reports and from the round key, without the recorder.
func (s *simulator) computeAuditRecord(round *observedRound, c *collector) *audit.Record {
	var nonces []codec.Digest
	for _, member := range round.Network.ListCollectors() {
		nonces = append(nonces, round.DeriveAuditNonce(s.findCollector(member.PublicKey).key))
	}
	// Every collector must use the tally's projection.
	rows := projection.New(round.DeriveProjection(s.collectors[0].key))
	keeperIndex := round.Network.FindKeeper(c.key.Public())
	roundKey := s.rebuildKey(round.RoundKeys[max(keeperIndex, 0)])
	shares := make([][]uint64, len(round.roster.Relays))
	for _, digest := range round.result.Proposal.ListEnrollments() {
		header := s.observations.enrollments[digest]
		projected, _ := vector.FromBytes(round.GetShape(header.Roles), s.observations.findReport(digest).Vector)
		if keeperIndex >= 0 {
			projected = s.expandMasks(round, &header, roundKey, keeperIndex)
		}
		shares[round.roster.Indexes[header.Relay]] = rows.ComputeShare(projected)
	}
	return (&audit.Round{Round: round.Round, Relays: round.roster.Roster, Proposal: round.result.Proposal}).BuildRecord(nonces, shares)
}

func (s *simulator) expandMasks(round *observedRound, header *protocol.EnrollmentHeader, key mask.RoundKey, keeperIndex int) vector.Vector {
	sum, masks := vector.New(round.GetShape(header.Roles)), vector.New(round.GetShape(header.Roles))
	for index, layer := range header.Layers {
		encapsulation := s.observations.layers[layer].encapsulations[keeperIndex*mask.EncapsulationSize:][:mask.EncapsulationSize]
		seed, err := key.Decapsulate(encapsulation, header.ComputeContext(index), keeperIndex)
		if err != nil {
			panic(err)
		}
		seed.Expand(masks)
		sum.Add(masks)
	}
	return sum
}

// checkAuditRecords requires that every record that a disk of c has ever held has the true sums of the published set, apart
// from omitted groups. It returns the number of nodes that have had a record without omissions.
func (s *simulator) checkAuditRecords(t *testing.T, round *observedRound, c *collector) (completeCount int) {
	expected := s.computeAuditRecord(round, c)
	for _, h := range c.hosts {
		var versions [][]byte
		for _, image := range append(h.disk.history, h.disk.image) {
			// An erasure overwrites the record with zeros.
			if content := image[audit.FormatRecordName(round.ID)]; content != nil && len(bytes.Trim(content[0], "\x00")) > 0 {
				versions = append(versions, content[0])
			}
		}
		for _, version := range slices.CompactFunc(versions, bytes.Equal) {
			var record audit.Record
			if err := codec.Decode(version, &record); err != nil {
				t.Fatal(err)
			}
			if fillOmittedGroups(&record, expected) == 0 {
				completeCount++
			}
			if !bytes.Equal(codec.Encode(&record), codec.Encode(expected)) {
				t.Errorf("seed %d: %s has stored a wrong audit record of %s", s.seed, h.name, round)
			}
		}
	}
	return completeCount
}

func fillOmittedGroups(record, complete *audit.Record) (omittedCount int) {
	for index, sums := range record.Sums {
		for group, words := range sums.Groups {
			if len(words) == 0 {
				sums.Groups[group] = complete.Sums[index].Groups[group]
				omittedCount++
			}
		}
	}
	return omittedCount
}

// runAuditSchedule checks every invariant and every record. It returns, by collector, how many nodes have had the complete
// record of the first round, or nil if that has no result.
func runAuditSchedule(t *testing.T, seed uint64, p *profile) (completeCounts []int) {
	s := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, profile: p})
	if s.violation != "" {
		t.Fatalf("seed %d: %s", seed, s.violation)
	}
	for index, round := range s.observations.rounds {
		for _, c := range s.collectors {
			if round.result == nil {
				continue
			} else if count := s.checkAuditRecords(t, round, c); index == 0 {
				completeCounts = append(completeCounts, count)
			}
		}
	}
	return completeCounts
}

// listAuditSeeds returns a twentieth of the seeds, because these schedules have 20 times as many relays.
func listAuditSeeds(t *testing.T) (seeds []uint64) {
	first, end := parseSeedRange(t, *seedRange)
	for seed := first; seed < first+max((end-first)/20, 1); seed++ {
		seeds = append(seeds, seed)
	}
	return seeds
}

func TestEveryNodeStoresTheAuditRecord(t *testing.T) {
	for _, nodeCounts := range [][]int{{1, 1, 1}, {3, 3, 3}, {4, 1, 3}} {
		completeCounts := runAuditSchedule(t, 0, newAuditProfile(nodeCounts, true, func(s *simulator) {
			s.setHorizon(1)
			// This relay's report has three layers.
			s.runAt(2*time.Second, func() { s.relays[0].host.stop(0, true) })
		}))
		if !slices.Equal(completeCounts, nodeCounts) {
			t.Errorf("%v of %v nodes have a complete record", completeCounts, nodeCounts)
		}
	}
}

func TestAuditSurvivesTheLossOfOneNodeOfEachCollector(t *testing.T) {
	for _, seed := range listAuditSeeds(t) {
		completeCounts := runAuditSchedule(t, seed, newAuditProfile([]int{3, 3, 3}, true, func(s *simulator) {
			s.setHorizon(1)
			for _, c := range s.collectors {
				// The tally's nodes need two attempts to copy the shares of both siblings.
				failedAt := s.drawDuration(s.schedule.RoundDuration+4*time.Second, s.faultHorizon)
				s.runAt(failedAt, func() { drawElement(s, c.nodes).powerOff(s.schedule.ReportGrace) })
			}
		}))
		if len(completeCounts) == 0 || slices.Min(completeCounts) < 2 {
			t.Errorf("seed %d: %v nodes have a complete record, expected at least 2 of each collector", seed, completeCounts)
		}
	}
}

func TestAuditRecordsAreRightOrAbsentUnderFaults(t *testing.T) {
	publishedCount, completeCount := 0, 0
	for _, seed := range listAuditSeeds(t) {
		nodeCounts := [][]int{{3, 3, 3}, {3, 3, 3}, {1, 1, 3}}[seed%3]
		completeCounts := runAuditSchedule(t, seed, newAuditProfile(nodeCounts, seed%3 == 0, func(s *simulator) {
			s.planFaults(nodeFaults, nodeFaults, relayFaults)
		}))
		if len(completeCounts) > 0 {
			publishedCount++
			completeCount += min(slices.Min(completeCounts), 1)
		}
	}
	t.Logf("every collector has a complete record of %d of %d published first rounds", completeCount, publishedCount)
}
