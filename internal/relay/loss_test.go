package relay_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
)

// lossMarkers is a volume other than that of the state directory.
type lossMarkers struct {
	machine *machine
	rounds  map[protocol.RoundID]bool
}

func (m lossMarkers) AddRound(id protocol.RoundID) error {
	m.machine.requireUnlockedRelay()
	m.rounds[id] = true
	return nil
}

func (m lossMarkers) ListRounds() []protocol.RoundID { return slices.Collect(maps.Keys(m.rounds)) }

func (m lossMarkers) RemoveRound(id protocol.RoundID) {
	m.machine.requireUnlockedRelay()
	delete(m.rounds, id)
}

// The last case is a proven limit.
func TestAnyRecordOfAnUndeclaredDaemonOutlivesACrashWithoutTheKeepers(t *testing.T) {
	for record, expected := range map[string]int64{"tally": conflict, "state directory": conflict, "marker": conflict, "none": 5} {
		t.Run(record, func(t *testing.T) {
			f := newUnenrolledFixture(t, batchOnly)
			if record != "marker" {
				f.options.LossMarkers = nil
				f.restartCleanly()
			}
			f.advanceTo(1)
			f.isDiskReadOnly = record != "state directory"
			f.isCutOff = record != "tally"
			d := f.startDaemon(omitRunFile)
			f.advanceTo(1.3)
			d.kill()
			f.tally.areKeepersDown = false
			f.isDiskReadOnly = false
			f.isCutOff = false
			f.startRelay()
			f.sendBatch(5)
			f.requireCounts(expected, 0)
		})
	}
}

func TestLateSourceThatDiesWhileTheDiskIsReadOnly(t *testing.T) {
	for hasLateSource, expected := range map[bool]int64{false: 60, true: conflict} {
		f, deliver := newUnverifiedFixture(t)
		f.isDiskReadOnly = true
		if hasLateSource {
			deliver()
		}
		f.restartAfterDiskFault()
		f.requireCounts(expected)
		f.tally.closeRound(roundID)
		f.advanceTo(70)
		if slices.Contains(f.options.LossMarkers.ListRounds(), roundID) {
			t.Error("the closed round still has its marker")
		}
	}
}
