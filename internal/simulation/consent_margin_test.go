package simulation

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
)

var marginSeedRange = flag.String("margin-seeds", "0:16", "`first:end` range of seeds of TestMinorityFaultAfterTheReportsCostsNoConsent")

// marginSchedule lets a round expire before the next enroll window opens, as the default schedule does. With shorter rounds, the
// next enrollment or report moves a relay away from a faulty node, and hides a consent that is stuck there.
var marginSchedule = measurement.Schedule{
	RoundDuration: 48 * time.Second, EnrollWindow: 8 * time.Second, ReportGrace: 8 * time.Second, PublishTimeout: 24 * time.Second, MaxSourceGap: 2 * time.Second,
}

// planFaultAfterReports stops two of seven relays, so that the proposal needs the consent of all others. A minority of the tally's
// nodes then has a fault from after the reports until after the expiry.
func (s *simulator) planFaultAfterReports() {
	s.setHorizon(1)
	end := s.schedule.RoundDuration
	grace := s.schedule.ReportGrace
	tally := s.collectors[0]
	s.faultHorizon = end + grace + s.schedule.PublishTimeout + time.Second
	s.runAt(end/2, func() {
		for _, r := range s.relays[1:3] {
			r.host.stop(s.faultHorizon-s.now, false)
		}
	})
	var minority []*host
	for _, slot := range s.random.Perm(len(tally.nodes))[:1+s.random.IntN((len(tally.nodes)-1)/2)] {
		minority = append(minority, tally.nodes[slot])
	}
	faultAt := end + drawElement(s, []time.Duration{s.drawDuration(time.Second, grace), grace + s.drawDuration(-maxClockSkew, maxClockSkew)})
	s.runAt(faultAt, func() {
		s.statistics["faults"]++
		switch duration := s.faultHorizon - s.now; s.random.IntN(5) {
		case 0:
			for _, h := range minority {
				h.pause(duration)
			}
		case 1:
			for _, h := range minority {
				h.partition(duration)
			}
		case 2:
			s.partitionSite(minority, duration)
		default:
			s.cutRandomLinks(minority, duration)
		}
	})
}

// partitionSite separates tallyNodes, with one node of some replicated keepers, from the collectors' other nodes. Relays reach both sides.
func (s *simulator) partitionSite(tallyNodes []*host, duration time.Duration) {
	site := slices.Clone(tallyNodes)
	for _, keeper := range s.collectors[1:] {
		if len(keeper.nodes) > 1 && s.drawChance(0.8) {
			site = append(site, drawElement(s, keeper.nodes))
		}
	}
	s.addPartition(duration, func(caller, callee *host, _ bool) bool {
		return caller.role != relayRole && slices.Contains(site, caller) != slices.Contains(site, callee)
	})
	for _, h := range site {
		s.writeLog(h.name, "is partitioned: one site")
		h.addInterval(unavailable, s.now, s.now+duration)
	}
}

// cutRandomLinks blocks about half of the connections that nodes open to collectors' nodes, and of those that they accept from them.
func (s *simulator) cutRandomLinks(nodes []*host, duration time.Duration) {
	isCut := map[[2]*host]bool{}
	for _, h := range nodes {
		for _, peer := range s.hosts {
			for _, link := range [][2]*host{{h, peer}, {peer, h}} {
				if peer != h && peer.role != relayRole && s.drawChance(0.5) {
					s.writeLog(link[0].name, "cannot dial %s", link[1].name)
					isCut[link] = true
				}
			}
		}
		h.addInterval(unavailable, s.now, s.now+duration)
	}
	s.addPartition(duration, func(caller, callee *host, _ bool) bool { return isCut[[2]*host{caller, callee}] })
}

func TestMinorityFaultAfterTheReportsCostsNoConsent(t *testing.T) {
	nodeCounts := [][]int{{3, 3, 3}, {3, 1, 1}, {5, 3, 1}, {4, 1, 3}}
	first, end := parseSeedRange(t, *marginSeedRange)
	for seed := first; seed < end; seed++ {
		network := layout{relayCount: 7, nodeCounts: nodeCounts[int(seed)%len(nodeCounts)], schedule: marginSchedule}
		margin := &profile{name: "consent margin", layout: &network, keepsMajorities: true, plan: (*simulator).planFaultAfterReports}
		s := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, profile: margin})
		if isPublished := s.observations.rounds[0].result != nil; s.violation != "" || !isPublished {
			t.Errorf("seed %d: the first round is published: %t, and the violation is %q", seed, isPublished, s.violation)
		}
	}
}
