package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestKeeperWithCorruptLogMarksASealOnlyIfItHasLostItsParent(t *testing.T) {
	f := newScheduledFixture(t, 1)
	corruptPartLog(t, f.RoundKeys[f.index], f.round.Times, 1)
	f.restartWithEmptyState()
	for index, isLost := range map[int]bool{0: false, len(f.contributions) - 1: true} {
		seal := nodetest.BuildSeal(t, f.round, index, f.contributions[index].Enrollment)
		requireMayConflict(t, f.sendRequest(f.buildPartsRequest(seal)), isLost)
	}
}
