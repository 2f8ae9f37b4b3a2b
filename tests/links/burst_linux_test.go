package links

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/testnet/workload"
)

var (
	relayCount     = flag.Int("relays", 6500, "number of relays in BenchmarkBurst")
	slowRelayCount = flag.Int("slow-relays", 0, "number of those relays with a link of 8 kbit/s, at most 5% of them")
	tallyNodeCount = flag.Int("tally-nodes", 3, "number of the tally's nodes in BenchmarkBurst")
	startsAtOnce   = flag.Bool("start-at-once", false, "start all relays of BenchmarkBurst at the same time")
	scale          = flag.Float64("scale", 1, "factor of the relays and the rate in BenchmarkLargeNetwork")
	reportGrace    = flag.Duration("grace", 0, "report_grace in BenchmarkBurst; by default it suffices for the links")
)

// The targets: without a fault, a node receives at most maxByteRatio times its relays' uploads. The last report is confirmed
// within fixedBurstTime plus maxTimeRatio times outcome.linkTime.
const (
	maxByteRatio   = 1.2
	fixedBurstTime = 5 * time.Second
	maxTimeRatio   = 1.25
)

// BenchmarkBurst fails on a wrong total or an excluded relay, and only marks the other targets. Each row is one round.
func BenchmarkBurst(b *testing.B) {
	for _, megabitRate := range []float64{1000, 50, 10} {
		for _, path := range []string{"local", "wide"} {
			for _, fault := range []string{"healthy", "destroy"} {
				s := scenario{
					relayCount: *relayCount, slowRelayCount: *slowRelayCount, tallyNodeCount: *tallyNodeCount, reportGrace: *reportGrace,
					megabitRate: megabitRate, destroysNode: fault == "destroy", startsAtOnce: *startsAtOnce,
				}
				if path == "wide" {
					s.roundTrip = wideRoundTrip
					s.lossProbability = wideLossProbability
				}
				runRow(b, fmt.Sprintf("%gMbit/%s/%s", megabitRate, path, fault), s)
			}
		}
	}
}

// BenchmarkLargeNetwork has the size and the measurement of a network like Tor. It needs about 16 cores and 25 GB.
func BenchmarkLargeNetwork(b *testing.B) {
	s := scenario{relayCount: int(*scale * 16_000), tallyNodeCount: 3, isLarge: true, megabitRate: *scale * 100, roundTrip: wideRoundTrip}
	runRow(b, "healthy", s)
	s.missingRelayCount = s.relayCount * 27 / 100
	s.destroysNode = true
	runRow(b, "destroy", s)
}

// BenchmarkFaults has the faults other than a destroyed node, in small networks. No target applies to its bytes and times.
func BenchmarkFaults(b *testing.B) {
	restarts := slowLinks
	restarts.restartsNodes = true
	restarts.reportGrace = 20 * time.Second
	runRow(b, "restarts", restarts)
	runRow(b, "degraded", scenario{relayCount: 90, tallyNodeCount: 3, megabitRate: 1.8, degradedNodeCount: 1})
	runRow(b, "slowed", slowedLinks)
}

func runRow(b *testing.B, name string, s scenario) {
	b.Run(name, func(b *testing.B) {
		printOutcome(b.Name(), s, runScenario(b, s))
		b.ReportMetric(0, "ns/op")
	})
}

func formatVerdict(isMet bool) string {
	if isMet {
		return "met"
	}
	return "MISSED"
}

func printOutcome(name string, s scenario, measured outcome) {
	healthyCount := s.countHealthyRelays()
	fmt.Printf("\n%s, at %.3g Mbit/s\n", name, measured.megabitRate)
	fmt.Printf("  included:    %d, expected %d: %s\n", measured.includedCount, healthyCount, formatVerdict(measured.includedCount >= healthyCount))
	fmt.Printf("  bytes:       %.3f times the uploads (%.3f without the time between the bursts)", measured.byteRatio, measured.burstByteRatio)
	if !s.destroysNode {
		fmt.Printf(", target %g: %s", maxByteRatio, formatVerdict(measured.byteRatio <= maxByteRatio))
	}
	fmt.Println()
	if times := measured.confirmationTimes; len(times) > 0 {
		last := times[len(times)-1].Seconds()
		target := fixedBurstTime.Seconds() + maxTimeRatio*measured.linkTime.Seconds()
		fmt.Printf("  last report: %.1f s (links %.1f, median %.1f, 99th percentile %.1f), target %.1f: %s\n",
			last, measured.linkTime.Seconds(), times[len(times)/2].Seconds(), times[len(times)*99/100].Seconds(),
			target, formatVerdict(len(times) == healthyCount && last <= target))
	}
	fmt.Printf("  %d confirmed reports in %d requests; last enrollment after %.1f s; result %.1f s after the scheduled deadline\n",
		len(measured.confirmationTimes), measured.reportAttempts, measured.enrollTime.Seconds(), measured.publishDelay.Seconds())
	fmt.Printf("  peak memory: tally %d MiB, keeper %d MiB\n", measured.peakMemory[workload.Tally]>>20, measured.peakMemory[workload.Keeper]>>20)
}
