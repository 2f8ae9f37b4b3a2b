package simulation

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// runLateMajorityReturn cuts the power of a minority of the tally's nodes at the round's end. The others stop too, and return one
// grace period before the expiry.
func runLateMajorityReturn(t *testing.T, nodeCount int) error {
	_, err := runFirstRound(t, []int{nodeCount, 1, 1}, func(s *simulator) {
		s.runAt(s.schedule.RoundDuration-500*time.Millisecond, func() {
			for slot, h := range s.collectors[0].nodes {
				if slot < (nodeCount-1)/2 {
					h.powerOff(s.schedule.PublishTimeout + s.schedule.ReportGrace + time.Second)
				} else {
					h.stop(s.schedule.PublishTimeout, false)
				}
			}
		})
		if nodeCount > 9 {
			// The joins of all nodes after the expiry would take minutes.
			s.runAt(s.schedule.RoundDuration+s.schedule.ReportGrace+s.schedule.PublishTimeout+400*time.Millisecond, func() { s.isFinished = true })
		}
	})
	return err
}

func TestMajorityOfFiveNodesRejoinsWithinAShortGracePeriod(t *testing.T) {
	assert.RequireNoError(t, runLateMajorityReturn(t, 5))
}

func TestMajorityOfNineNodesRejoinsWithinAShortGracePeriod(t *testing.T) {
	assert.RequireNoError(t, runLateMajorityReturn(t, 9))
}

func TestMajorityOfSixteenNodesRejoinsWithinAShortGracePeriod(t *testing.T) {
	knownissue.ExpectFailure(t, "wide-tally-rejoins-slowly", runLateMajorityReturn(t, 16), "is published: false")
}
