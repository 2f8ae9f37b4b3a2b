package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// listLineages returns those that the relay has enrolled for the first round, with the digests of the enrollments.
func (f *fixture) listLineages() (lineages []protocol.Lineage, digests []codec.Digest) {
	for _, enrollment := range f.enrollments {
		if enrollment.Header.Descriptor == f.rounds[0].Digest {
			lineages, digests = append(lineages, enrollment.Header.Lineage), append(digests, enrollment.Header.Digest())
		}
	}
	return lineages, digests
}

// announceForeignEnrollment sends a status that lists the relay's own enrollments and then one of another run.
// It returns the relay's latest lineage.
func (f *fixture) announceForeignEnrollment() protocol.Lineage {
	_, digests := f.listLineages()
	f.sendStatus(&protocol.Status{Rounds: []protocol.RoundStatus{{Round: roundID, Enrollments: append(digests, codec.Digest{1})}}})
	lineages, _ := f.listLineages()
	return lineages[len(lineages)-1]
}

func TestCopiesThatBothCountContradictEachOther(t *testing.T) {
	runCopy := func(checkpointInterval time.Duration, sourceText string) protocol.Lineage {
		f := newDescribedFixture(t, checkpointInterval)
		f.advanceTo(5)
		f.connectSource(sourceText)
		return f.announceForeignEnrollment()
	}
	for _, checkpointInterval := range []time.Duration{0, time.Second} {
		first, second := runCopy(checkpointInterval, prologue+formatTicks(0, 4, 1)), runCopy(checkpointInterval, prologue+formatTicks(0, 4, 0))
		assert.RequireError(t, protocol.CheckLineage(second, []protocol.Lineage{first}), "outdated checkpoint")
		assert.RequireNoError(t, protocol.CheckLineage(first, []protocol.Lineage{runCopy(checkpointInterval, "")}))
	}
}

func TestExcludedCopyStillContradictsTheOther(t *testing.T) {
	runCopy := func(laterTicks string) protocol.Lineage {
		f := newDescribedFixture(t, 0)
		f.advanceTo(9)
		f.connectSource(prologue + formatTicks(0, 4, 1) + laterTicks)
		return f.announceForeignEnrollment()
	}
	ticksAfterGap := formatTicks(7, 8, 1)
	assert.RequireError(t, protocol.CheckLineage(runCopy(""), []protocol.Lineage{runCopy(ticksAfterGap)}), "outdated checkpoint")
}

func TestRunContradictsCopyThatResumedItsPeriodicCheckpoint(t *testing.T) {
	f := newDescribedFixture(t, time.Second)
	f.advanceTo(5)
	f.connectSource(prologue + formatTicks(0, 4, 1))
	// The first foreign enrollment is that of an earlier run, so the copy's checkpoint has the start claim too.
	checkpointEpoch := f.announceForeignEnrollment().Epoch
	resumed := protocol.Lineage{Epoch: checkpointEpoch + 1<<24, Downtimes: []protocol.Downtime{{From: checkpointEpoch, To: checkpointEpoch + 1<<24}}}
	assert.RequireError(t, protocol.CheckLineage(f.announceForeignEnrollment(), []protocol.Lineage{resumed}), "outdated checkpoint")
}

func TestEnrollmentOfEarlierRunDoesNotCostRound(t *testing.T) {
	for name, test := range map[string]struct {
		checkpointInterval time.Duration
		restart            func(*fixture)
	}{
		"clean restart":                   {0, (*fixture).restartCleanly},
		"crash with periodic checkpoints": {time.Minute, (*fixture).restartRelay},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, test.checkpointInterval)
			f.advanceTo(5)
			f.connectSource(prologue + formatTicks(0, 4, 1))
			f.announceForeignEnrollment()
			test.restart(f)
			f.connectSource(formatHello("a", -1) + formatTicks(0, 4, 1) + formatTicks(5, 5, 2) + goodbye)
			f.announceForeignEnrollment()
			f.requireCounts([2]int64{3, 0})
		})
	}
}
