package simulation

import (
	"slices"
	"testing"
	"time"
)

// A stall of a relay's machine costs no round up to maxStall, and a revert loses at most maxRevertLoss of an included one.
const maxStall, maxRevertLoss = 5 * time.Second, 6 * time.Second

// checkReverts requires that an included relay has lost no more of the round to one revert than maxRevertLoss.
func (s *simulator) checkReverts(round *observedRound, r *relayIdentity) {
	start, end, _ := round.getTimes()
	for _, revert := range r.reverts.filter(stateReverted, start, end) {
		if loss := min(revert.to, end) - max(revert.from, start); loss > maxRevertLoss+2*maxClockSkew {
			s.reportWrongTotal("%s includes %s, which has lost %s of it to a revert", round, r.name, loss)
		}
	}
}

// hasLongRevert reports whether a revert within max_source_gap may cost the round. If the uptime is reverted too, the relay may
// learn of that only at the end of the round before.
func (s *simulator) hasLongRevert(r *relayIdentity, start, end time.Duration) bool {
	return s.schedule.GetMaxSourceGap() > maxStall && slices.ContainsFunc(r.reverts.filter(stateReverted, start-(end-start), end+s.schedule.ReportGrace),
		func(revert *faultInterval) bool { return revert.to-revert.from >= maxStall })
}

func TestRevertWithinTheAllowanceCostsTheRound(t *testing.T) {
	size := newSmallLayout(3, 1, 1)
	size.schedule.RoundDuration, size.schedule.MaxSourceGap = 16*time.Second, 14*time.Second
	for name, revert := range map[string]func(*host){"advancing clocks": (*host).revertMemoryWithAdvancingClocks, "reverted clocks": (*host).revertMemory} {
		t.Run(name, func(t *testing.T) {
			expectSchedulesToReach(t, &profile{name: "reverts", layout: size, plan: func(s *simulator) {
				s.setHorizon(2)
				s.runAt(s.drawDuration(0, s.schedule.RoundDuration/2), func() { revert(s.relays[0].host) })
			}}, 16, "included relays within max_source_gap")
		})
	}
}
