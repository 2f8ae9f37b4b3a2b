package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

func TestShortRoundsContinueUntilTheFirstLongerOne(t *testing.T) {
	const longDuration = 8 * time.Minute
	for offset := time.Duration(0); offset < longDuration; offset += 50 * time.Second {
		f := newFixture(t)
		f.runUntilIdle()
		f.advanceTo(roundID.Time().Add(offset))
		longer := *f.settings.Measurements[0].Content
		longer.Schedule.RoundDuration = longDuration
		f.settings.Measurements = append(f.settings.Measurements, node.ApproveMeasurement(&longer))
		f.advanceTo(f.runtime.Now().Add(longDuration + 2*time.Minute))
		rounds, _ := f.tally.GetLedger().ListRounds()
		for index, round := range rounds[1:] {
			if previousEnd := rounds[index].Times.GetEndTime(); !round.Times.ID.Time().Equal(previousEnd) {
				t.Errorf("approval at %s: round %s follows one that ends at %s", offset, round.Times.ID, previousEnd)
			}
		}
		if last := rounds[len(rounds)-1].Times; last.GetEndTime().Sub(last.ID.Time()) != longDuration {
			t.Errorf("approval at %s: round %s is still short", offset, last.ID)
		}
	}
}
