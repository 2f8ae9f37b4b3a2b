package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
)

// The last keeper answers no part before the seal. All others mark the seal.
func TestMarkOfASealCountsUnlessItsKeeperHasHeldTheParentWithoutOne(t *testing.T) {
	for _, hasParent := range []bool{true, false} {
		f := newDescribedFixture(t)
		parent := f.contributions[0].Enrollment
		isSealed := false
		f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
			response, isParts := answer.(*protocol.PartsResponse)
			isLast := keeperIndex == nodetest.KeeperCount-1
			if isParts && isLast && !isSealed {
				return protocol.Refuse(protocol.Unavailable, "the keeper is down")
			}
			for index := 0; isParts && index < len(response.Tags); index++ {
				response.Tags[index].MayConflict = isSealed && !isLast
			}
			return answer
		}
		if hasParent {
			nodetest.RequireAnswer[protocol.Confirmation](t, f.sendFromRelay(0, &protocol.EnrollRequest{Round: roundID, Enrollment: parent}))
		}
		isSealed = true
		answer := f.sendFromRelay(0, &protocol.EnrollRequest{Round: roundID, Enrollment: nodetest.BuildSeal(t, f.round, 0, parent)})
		if hasParent {
			nodetest.RequireAnswer[protocol.Confirmation](t, answer)
		} else {
			nodetest.RequireRefusal(t, answer, "have lost enrollments")
		}
	}
}

// taskHoldingRuntime delays the next task once isHolding is set.
type taskHoldingRuntime struct {
	node.Runtime
	isHolding bool
	heldTask  func()
}

func (r *taskHoldingRuntime) Go(task func()) {
	if r.isHolding {
		r.isHolding, r.heldTask = false, task
	} else {
		r.Runtime.Go(task)
	}
}

// The append of the seal to the node's log takes from 2 s before the deadline until 1 s after it, which is no stall.
func TestSealThatWaitsForASlowDiskMovesTheDeadline(t *testing.T) {
	f := newFixture(t)
	env, runtime := nodetest.NewEnvironment(f.GetTallyKey(), f.store, f.settings, f.runtime.Now())
	holder := &taskHoldingRuntime{Runtime: runtime}
	env.Runtime = holder
	f.tally, f.runtime = tally.New(env), runtime
	f.describeFirstRound()
	for index, contribution := range f.contributions[:7] {
		f.sendEnrollment(index, contribution.Enrollment)
	}
	f.advanceTo(f.round.Times.GetEndTime())
	f.sendReports(0x7f)
	f.advanceTo(f.round.GetReportDeadline().Add(-2 * time.Second))
	holder.isHolding = true
	if answer := f.sendEnrollment(7, f.contributions[7].Enrollment); answer != nil {
		t.Fatalf("the answer is %v before the append, expected none", answer)
	}
	f.advanceTo(f.round.GetReportDeadline().Add(time.Second))
	holder.heldTask()
	f.runUntilIdle()
	f.sendReports(0x80)
	f.requireTotal(0xff)
}

// The keeper leaves the part unanswered from less than a sync timeout before the deadline.
func TestSealThatWaitsForASilentKeeperMovesTheDeadline(t *testing.T) {
	f := newFixture(t)
	env, runtime := nodetest.NewEnvironment(f.GetTallyKey(), f.store, f.settings, f.runtime.Now())
	holder := &partHoldingRuntime{Runtime: runtime}
	env.Runtime = holder
	f.tally, f.runtime = tally.New(env), runtime
	f.runUntilIdle()
	f.round = f.tally.GetLedger().Get(roundID).Round
	f.contributions = nodetest.BuildContributions(t, f.round)
	for index, contribution := range f.contributions[:7] {
		f.sendEnrollment(index, contribution.Enrollment)
	}
	f.advanceTo(f.round.Times.GetEndTime())
	f.sendReports(0x7f)
	f.advanceTo(f.round.GetReportDeadline().Add(-2 * time.Second))
	holder.isHolding = true
	f.sendEnrollment(7, f.contributions[7].Enrollment)
	f.advanceTo(f.round.GetReportDeadline().Add(time.Second))
	for _, send := range holder.heldCalls {
		send()
	}
	f.runUntilIdle()
	f.sendReports(0x80)
	f.requireTotal(0xff)
}
