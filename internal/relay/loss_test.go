package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/protocol"
)

// lossMarkers is a volume other than that of the state directory.
type lossMarkers map[protocol.RoundID]bool

func (m lossMarkers) AddRound(id protocol.RoundID) error {
	m[id] = true
	return nil
}

func (m lossMarkers) HasRound(id protocol.RoundID) bool { return m[id] }

func (m lossMarkers) RemoveRound(id protocol.RoundID) { delete(m, id) }

// The last case is a proven limit.
func TestAnyRecordOfAnUndeclaredDaemonOutlivesACrashWithoutTheKeepers(t *testing.T) {
	for record, expected := range map[string]int64{"tally": conflict, "state directory": conflict, "marker": conflict, "none": 5} {
		t.Run(record, func(t *testing.T) {
			f := newDescribedFixture(t, batchOnly)
			if record != "marker" {
				f.options.LossMarkers = nil
				f.restartCleanly()
			}
			f.advanceTo(1)
			f.tally.areKeepersDown = true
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
		if f.options.LossMarkers.HasRound(roundID) {
			t.Error("the closed round still has its marker")
		}
	}
}
