package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/tick"
)

func TestUncountedBatchCostsItsRoundAfterACrash(t *testing.T) {
	for name, test := range map[string]struct {
		second                 float64
		clockStep              time.Duration
		isDescribedBeforeCrash bool
		expected               int64
	}{
		"batch before the round":      {second: -2, expected: 4},
		"descriptor after the crash":  {second: 5, expected: noReport},
		"descriptor before the crash": {second: 5, isDescribedBeforeCrash: true, expected: noReport},
		"clock that was a day ahead":  {second: -5, clockStep: day, expected: 4},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, relay.BatchMode)
			f.tally.areKeepersDown = true
			f.stepClockAt(test.second, test.clockStep)
			if ack := findReply[tick.Ack](f.sendBatch(1)); ack.Counted || ack.Reason == "" {
				t.Fatalf("ack is %+v, expected an uncounted tick", ack)
			}
			if f.stepClock(-test.clockStep); test.isDescribedBeforeCrash {
				f.announceRounds()
			}
			f.startRelay()
			f.tally.areKeepersDown = false
			f.advanceTo(10)
			f.announceRounds()
			f.sendBatch(4)
			f.requireCounts(test.expected, 0)
		})
	}
}

func TestBatchOutlivesARunWithoutTheTallyAndARestoredDisk(t *testing.T) {
	// A run that starts after the first round's end holds no round.
	for _, startSecond := range []float64{-5, 62} {
		f := newFixture(t, relay.BatchMode)
		f.offerDescriptor(f.rounds[0].Signed)
		snapshot := f.store.Clone()
		f.isCutOff = true
		f.advanceTo(startSecond)
		f.startRelay()
		f.advanceTo(65)
		f.sendBatch(3)
		f.store, f.isCutOff = snapshot, false
		f.startRelay()
		f.announceRounds()
		f.sendBatch(4)
		f.requireCounts(noReport, 3+4, 0)
	}
}

func TestUncountedTickOfAClockThatWasAheadCostsNoLaterRound(t *testing.T) {
	f := newFixture(t, relay.BatchMode)
	f.stepClockAt(-9, day)
	f.sendBatch(1)
	f.stepClockAt(-5, -day)
	f.advanceTo(50)
	f.stopRelay()
	f.advanceTo(61)
	f.startRelay()
	f.announceRounds()
	f.sendBatch(4)
	f.requireCounts(noReport, 4)
}
