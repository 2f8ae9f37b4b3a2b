package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/tick"
)

// Seed 12009058 of the simulation: the crash erased the only trace of the ticks, and the round was reported without them.
func TestTicksBeforeDescriptorCostTheirRoundAfterClockStepAndCrash(t *testing.T) {
	for name, test := range map[string]struct {
		lastTick, expected     int64
		isDescribedBeforeCrash bool
		isRestartedWhileAhead  bool
		holdsLaterRound        bool
	}{
		"a later round is described":    {lastTick: 61, expected: noReport, holdsLaterRound: true},
		"last tick before the round":    {lastTick: 59, expected: 4},
		"descriptor after the crash":    {lastTick: 60, expected: noReport},
		"descriptor before the crash":   {lastTick: 61, expected: noReport, isDescribedBeforeCrash: true},
		"stored descriptors have ended": {lastTick: 61, expected: noReport, isRestartedWhileAhead: true},
		"last tick in a distant round":  {lastTick: 200, expected: 4},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.offerDescriptor(f.rounds[0].Signed)
			if test.holdsLaterRound {
				f.offerDescriptor(f.SignRound(t, f.DraftDescriptor(t, roundID+120)).Signed)
			}
			f.advanceTo(40)
			f.stepClock(test.lastTick)
			f.advanceBy(0)
			if test.isRestartedWhileAhead {
				f.restartRelay()
			}
			f.connectSource(formatRun("a", test.lastTick-1, test.lastTick, 1)).Close()
			f.stepClock(40)
			f.advanceBy(0)
			if test.isDescribedBeforeCrash {
				f.offerDescriptor(f.rounds[1].Signed)
			}
			f.restartRelay()
			f.offerDescriptor(f.rounds[1].Signed)
			f.advanceTo(70)
			f.connectSource(formatRun("b", 69, 70, 4)).Close()
			f.requireCounts([2]int64{noReport, test.expected})
		})
	}
}

// A source begins a tick before its end only if it has many events, which the disk must not show.
func TestOpenTickSavesNoUndescribedRound(t *testing.T) {
	f := newFixture(t)
	f.offerDescriptor(f.rounds[0].Signed)
	f.advanceTo(58)
	busy := f.connectSource(prologue + formatTicks(0, 59, 0) + formatLine(tick.Begin(startTick+60)))
	f.connectSource(formatHello("b", -11) + formatTicks(-10, 59, 0))
	if _, err := f.store.Read("undescribed-round"); err == nil {
		t.Error("the file exists while the tick is open")
	}
	sendChunks(busy, formatLine(tick.End(startTick+60)), 1)
	if _, err := f.store.Read("undescribed-round"); err != nil {
		t.Errorf("reading the file after the tick's end returned %v", err)
	}
}
