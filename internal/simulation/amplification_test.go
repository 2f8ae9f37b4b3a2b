package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

// measureTraffic runs three rounds of twelve nodes whose links have the given bytes per second. It returns the bytes of all transfers.
func measureTraffic(t *testing.T, rate float64, planFault func(*simulator)) (byteCount float64) {
	size := newSmallLayout(3, 3, 3, 3)
	size.sketchBitCount = 1 << 17
	size.schedule.RoundDuration = 20 * time.Second
	s := runSchedule(t, runOptions{seed: 2, isLogged: *isLogged, profile: &profile{name: "slow collectors", layout: size, plan: func(s *simulator) {
		s.setHorizon(3)
		for _, c := range s.collectors {
			for _, h := range c.nodes {
				s.limitRate(h, rate)
			}
		}
		planFault(s)
	}}})
	if s.violation != "" {
		t.Fatal(s.violation)
	}
	for _, receivedSize := range s.links.receivedSizes {
		byteCount += receivedSize
	}
	var turnaround time.Duration
	for _, round := range s.observations.rounds {
		if round.result != nil {
			turnaround = max(turnaround, round.publishedAt-convertTick(round.Times.End))
		}
	}
	t.Logf("at %.0f bytes per second: %.0f bytes, and a result after %s", rate, byteCount, turnaround)
	return byteCount
}

// checkAmplification fails if links of 1 Mbit/s carry over 1.2 times the bytes of fast ones.
func checkAmplification(t *testing.T, planFault func(*simulator)) error {
	fastCount := measureTraffic(t, 10_000_000, planFault)
	if slowCount := measureTraffic(t, 125_000, planFault); slowCount > 1.2*fastCount {
		return fmt.Errorf("the nodes transfer %.0f bytes at 1 Mbit/s, expected at most 1.2 times the %.0f at 80 Mbit/s", slowCount, fastCount)
	}
	return nil
}

func TestSlowLinksOfCollectorsAddNoTraffic(t *testing.T) {
	assert.RequireNoError(t, checkAmplification(t, func(*simulator) {}))
}

func TestSlowLinksAddNoTrafficAfterATakeover(t *testing.T) {
	assert.RequireNoError(t, checkAmplification(t, func(s *simulator) {
		for roundIndex := range time.Duration(2) {
			deadline := (roundIndex+1)*s.schedule.RoundDuration + s.schedule.ReportGrace
			s.runAt(deadline-time.Second, func() { s.collectors[0].nodes[0].pause(4 * time.Second) })
		}
	}))
}
