package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

func TestTallyWithoutAMeasurementReportsThatNoRoundIsDescribed(t *testing.T) {
	f := newFixture(t)
	approved := f.settings
	f.settings = &node.Settings{Generations: approved.Generations, Rosters: approved.Rosters}
	f.restartTally()
	f.advanceTo(f.runtime.Now().Add(5 * time.Second))
	requireProblem(t, f.tally.GetHealth(), node.NoDescriptor, "approves no measurement")
	f.settings = approved
	f.advanceTo(f.runtime.Now().Add(5 * time.Second))
	requireProblem(t, f.tally.GetHealth(), node.NoDescriptor, "")
}
