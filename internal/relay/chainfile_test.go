package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/stream"
)

// newEnrolledBatchFixture returns a relay at second -3 whose enrollment for the first round is held.
func newEnrolledBatchFixture(t *testing.T) *fixture {
	f := newDescribedFixture(t, batchOnly)
	f.sendBatch(0)
	if f.advanceTo(-3); len(f.tally.chains[roundID]) != 1 {
		t.Fatalf("the keepers hold the chain %v, expected one enrollment", f.tally.chains[roundID])
	}
	return f
}

func TestCrashedRelayBeginsNoSecondChainAtCollectorsThatHaveForgottenTheFirst(t *testing.T) {
	for name, prepareCrash := range map[string]func(*fixture){
		"crash":                 func(*fixture) {},
		"power loss":            func(f *fixture) { f.powerOn() },
		"after a clean restart": func(f *fixture) { f.restartCleanly() },
		"after a full disk":     func(f *fixture) { f.isDiskFull = false; f.advanceTo(25) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newDescribedFixture(t, batchOnly)
			f.isDiskFull = name == "after a full disk"
			f.advanceTo(10)
			f.sendBatch(5).requireOutcome(stream.Committed)
			prepareCrash(f)
			clear(f.tally.chains)
			f.startRelay()
			f.advanceBy(timeStep)
			f.sendBatch(1)
			f.requireHealth("another run", node.RoundIncomplete)
			f.requireCounts(conflict, 0)
		})
	}
}

func TestAcknowledgmentWaitsForTheWriteOfTheChain(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.advanceTo(10)
	f.runtime.areTasksHeld = true
	d := f.sendBatch(5)
	if f.advanceTo(15); len(d.replies) != 1 || len(f.tally.chains[roundID]) != 1 {
		t.Fatalf("replies are %+v and the chain is %v, expected only the welcome and one enrollment", d.replies, f.tally.chains[roundID])
	}
	f.releaseTasks()
	f.advanceTo(16)
	d.requireOutcome(stream.Committed)
}

// releaseTasks runs the held tasks, and holds no more.
func (f *fixture) releaseTasks() {
	tasks := f.runtime.heldTasks
	f.runtime.areTasksHeld = false
	f.runtime.heldTasks = nil
	for _, task := range tasks {
		task()
	}
}

func TestCrashInTheEnrollWindowKeepsTheNextRound(t *testing.T) {
	for crashCount := 1; crashCount <= 3; crashCount++ {
		f := newEnrolledBatchFixture(t)
		for range crashCount {
			f.startRelay()
			f.advanceBy(4 * timeStep)
		}
		f.advanceTo(10)
		f.sendBatch(5)
		f.requireCounts(5)
	}
}

func TestChainIsNotInheritedFromARunThatCanHaveAcknowledgedEvents(t *testing.T) {
	for name, run := range map[string]func(*fixture){
		"copy of a running relay": func(f *fixture) {
			copied := f.addMachine(batchOnly, f.store.Clone())
			f.advanceTo(10)
			f.sendBatch(5)
			f.crashRelay()
			copied.sendBatch(1)
		},
		"old disk": func(f *fixture) {
			snapshot := f.store.Clone()
			f.advanceTo(10)
			f.sendBatch(5)
			f.store = snapshot
			f.startRelay()
			f.sendBatch(1)
		},
		"old disk, and a clock that is behind within the allowance": func(f *fixture) {
			snapshot := f.store.Clone()
			f.advanceTo(0.1)
			f.sendBatch(5)
			f.store = snapshot
			f.stepClock(-time.Second)
			f.startRelay()
			f.advanceTo(10)
			f.sendBatch(1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newEnrolledBatchFixture(t)
			run(f)
			f.requireCounts(conflict)
		})
	}
}

// One keeper has stored the enrollment, and no majority has confirmed it.
func TestUnconfirmedChainIsInherited(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.tally.areKeepersDown = true
	f.sendBatch(0)
	f.advanceTo(-3)
	for _, request := range f.tally.nodes[0].requests {
		if enroll, isEnroll := request.(*protocol.EnrollRequest); isEnroll {
			f.tally.chains[roundID] = protocol.EnrollmentChain{enroll.Enrollment.Header.ComputeDigest()}
		}
	}
	f.startRelay()
	f.tally.areKeepersDown = false
	f.advanceTo(10)
	f.sendBatch(5)
	if f.requireCounts(5); len(f.tally.chains[roundID]) != 3 {
		t.Errorf("the chain is %v, expected two enrollments and the seal", f.tally.chains[roundID])
	}
}
