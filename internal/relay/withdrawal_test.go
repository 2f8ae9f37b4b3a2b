package relay_test

import (
	"bytes"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol"
)

// runHiddenDaemon runs an undeclared daemon in second 50, which reaches the relay only at deliver.
func (f *fixture) runHiddenDaemon() (deliver func()) {
	f.advanceTo(50)
	d := f.startDaemon(omitRunFile, (*daemon).disconnect)
	f.advanceTo(51)
	d.stop()
	return func() {
		f.connectSource(string(d.log)).Close()
		f.advanceBy(timeStep)
	}
}

// newUnverifiedFixture returns a relay at second 64 that has saved the first round's report without the tally, and the result of
// runHiddenDaemon.
func newUnverifiedFixture(t *testing.T) (f *fixture, deliver func()) {
	f = newDescribedFixture(t, oneSource)
	f.startDaemon()
	deliver = f.runHiddenDaemon()
	f.advanceTo(55)
	f.isCutOff = true
	f.advanceTo(64)
	f.requireStoredReport()
	return f, deliver
}

func (f *fixture) requireStoredReport() {
	f.t.Helper()
	if ids := f.listStoredReports(); len(ids) != 1 {
		f.t.Fatalf("the reports %v are stored, expected one", ids)
	}
}

// restartAfterDiskFault stops the relay while its disk fails, and starts it with a working disk and the tally.
func (f *fixture) restartAfterDiskFault() {
	f.advanceTo(66)
	assert.ExpectError(f.t, f.shutDown(), "")
	f.isDiskFull, f.isDiskReadOnly, f.isCutOff = false, false, false
	f.startRelay()
}

func TestUnverifiedReportIsWithdrawnOnLaterEvidence(t *testing.T) {
	interruptions := map[string]func(*machine){"nothing": func(*machine) {}, "restart": (*machine).restartCleanly, "crash": (*machine).startRelay}
	for firstName, before := range interruptions {
		for secondName, after := range interruptions {
			t.Run(firstName+" before and "+secondName+" after", func(t *testing.T) {
				f, deliver := newUnverifiedFixture(t)
				before(f.machine)
				f.advanceTo(65.5)
				deliver()
				after(f.machine)
				f.isCutOff = false
				f.requireCounts(conflict)
				if count := countRequests[protocol.Report](f.tally.nodes...); count > 0 {
					t.Errorf("the relay has sent its refuted report %d times", count)
				}
			})
		}
	}
}

func TestUnverifiedReportOutlivesAReplayOfItsOwnFrames(t *testing.T) {
	f, _ := newUnverifiedFixture(t)
	f.startRelay()
	f.daemons[0].resendLog()
	f.advanceTo(65)
	f.isCutOff = false
	f.requireCounts(60)
}

func TestFullDiskDoesNotHideEvidenceAgainstAnUnverifiedReport(t *testing.T) {
	for hasLateSource, expected := range map[bool]int64{false: 60, true: noReport} {
		f, deliver := newUnverifiedFixture(t)
		f.isDiskFull = true
		if hasLateSource {
			deliver()
		}
		f.restartAfterDiskFault()
		f.requireCounts(expected)
	}
}

func TestSealedReportIsWithdrawnOnLaterEvidence(t *testing.T) {
	withdrawAt := func(second float64, prepare, finish func(*fixture)) scenario {
		return scenario{func(f *fixture, _ *daemon) {
			deliver := f.runHiddenDaemon()
			f.advanceTo(59.9)
			prepare(f)
			f.advanceTo(second)
			deliver()
			finish(f)
		}, []int64{conflict, 60}}
	}
	refusal := protocol.Refuse(protocol.Unavailable, "the tally is catching up")
	runScenarios(t, map[string]scenario{
		"while it waits for its file": withdrawAt(60.5, func(f *fixture) { f.runtime.areTasksHeld = true }, (*fixture).releaseTasks),
		"while the tally refuses it": withdrawAt(62,
			func(f *fixture) { f.tally.nodes[0].reportRefusal = refusal }, func(f *fixture) { f.tally.nodes[0].reportRefusal = nil }),
		"after its confirmation": withdrawAt(62, func(*fixture) {}, func(*fixture) {}),
		"after its confirmation, with a read-only disk": withdrawAt(62,
			func(f *fixture) { f.advanceTo(61); f.isDiskReadOnly = true }, func(*fixture) {}),
		"before a restart without the tally": withdrawAt(62,
			func(f *fixture) { f.advanceTo(61); f.isCutOff = true }, func(f *fixture) { f.restartCleanly(); f.isCutOff = false }),
	})
}

func TestNoticeFollowsAResultThatLacksEvents(t *testing.T) {
	for name, prepare := range map[string]func(*fixture) *machine{
		"refuted report": func(f *fixture) *machine {
			deliver := f.runHiddenDaemon()
			f.advanceTo(62)
			f.isCutOff = true
			deliver()
			return f.machine
		},
		"copy that was cut off": func(f *fixture) *machine {
			f.advanceTo(15)
			copied := f.addCopy()
			copied.isCutOff = true
			copied.startDaemon()
			return copied
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, oneSource)
			f.startDaemon()
			late := prepare(f)
			f.advanceTo(70)
			f.publishFirstRound(true)
			expirySecond := float64(f.rounds[0].Times.Expiry - startSecond)
			f.advanceTo(expirySecond + 1)
			late.isCutOff = false
			if f.advanceTo(expirySecond + 15); !f.tally.conflicts[roundID] {
				t.Error("the tally has no conflict notice")
			}
		})
	}
}

func TestEvidenceOutlivesACrashBeforeTheKeepersHoldTheRound(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.tally.areKeepersDown = true
	f.advanceTo(1)
	d := f.startDaemon(omitRunFile)
	f.advanceTo(1.3)
	d.kill()
	f.tally.areKeepersDown = false
	f.startRelay()
	f.sendBatch(5)
	f.requireCounts(conflict, 0)
}

// Until second 65 the tally gets the same requests from this relay as from a healthy one that receives no answers.
func TestRelayWithoutAnswersSendsNoReportThatALateSourceRefutes(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	deliver := f.runHiddenDaemon()
	f.advanceTo(59)
	f.tally.nodes[0].dropsAnswers = true
	f.advanceTo(65)
	f.requireStoredReport()
	f.tally.nodes[0].dropsAnswers, f.isCutOff = false, true
	deliver()
	f.requireCounts(noReport)
}

// The snapshot is from second 50. The lost execution has reported at second 60, so a second vector would share its masks.
func TestRevertedRelayWithoutAnswersSendsNoVector(t *testing.T) {
	f := newDescribedFixture(t, oneSource)
	f.startDaemon()
	f.freezeMachine(50, 62)
	f.tally.nodes[0].dropsAnswers = true
	f.advanceTo(80)
	f.requireStoredReport()
	for _, request := range f.tally.nodes[0].requests {
		if bytes.Contains(protocol.EncodeMessage(request), []byte("vector")) {
			t.Errorf("the relay has sent a vector in a %T", request)
		}
	}
}
