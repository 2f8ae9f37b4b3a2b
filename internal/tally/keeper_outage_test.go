package tally_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
)

// partHoldingRuntime delays the PartsRequests to keeper-0 while isHolding is set, and no poll.
type partHoldingRuntime struct {
	node.Runtime
	isHolding bool
	heldCalls []func()
}

func (r *partHoldingRuntime) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	send := func() { r.Runtime.Call(peer, request, timeout, done) }
	if _, isParts := request.(*protocol.PartsRequest); isParts && r.isHolding && peer.Name == "keeper-0" {
		r.heldCalls = append(r.heldCalls, send)
	} else {
		send()
	}
}

func TestKeeperThatAnswersOnlyPollsMovesTheDeadline(t *testing.T) {
	f := newFixture(t)
	env, runtime := nodetest.NewEnvironment(f.GetTallyKey(), f.store, f.settings, f.runtime.Now())
	holder := &partHoldingRuntime{Runtime: runtime}
	env.Runtime = holder
	f.tally = tally.New(env)
	f.runtime = runtime
	f.runUntilIdle()
	f.round = f.tally.GetLedger().Get(roundID).Round
	f.contributions = nodetest.BuildContributions(t, f.round)
	for index, contribution := range f.contributions {
		holder.isHolding = index == 7
		f.sendEnrollment(index, contribution.Enrollment)
	}
	f.advanceTo(f.round.Times.GetEndTime())
	f.sendReports(0x7f)
	f.advanceTo(f.round.GetReportDeadline().Add(2 * f.Measurement.Schedule.ReportGrace))
	if len(f.proposals) > 0 {
		t.Fatal("the tally has proposed while an enrollment was waiting for keeper-0")
	}
	for _, send := range holder.heldCalls {
		send()
	}
	f.runUntilIdle()
	f.sendReports(0x80)
	f.requireTotal(0xff)
}

// askForGrantsDuringAKeepersOutage leaves an enrollment of relay 7 waiting for keeper-1 until a grace period after the deadline. Meanwhile
// the relays with the given indexes ask for grants, and upload nothing. The queue has room only for the first.
func askForGrantsDuringAKeepersOutage(t *testing.T, relayIndexes ...int) *cluster {
	c := newCluster(t, 3)
	c.describeRound()
	sendEnrollment := func(index int) protocol.Message {
		return c.sendToNode(c.listRunningSlots(index)[0], index, &protocol.EnrollRequest{Round: roundID, Enrollment: c.contributions[index].Enrollment, WaitsForAll: true})
	}
	for index := range 7 {
		nodetest.RequireAnswer[protocol.Confirmation](t, sendEnrollment(index))
	}
	c.advanceTo(c.round.Times.GetEndTime())
	c.sendReports(0x7f)
	for _, n := range c.nodes {
		n.isPeerUnreachable = func(peer network.Collector) bool { return peer.Name == "keeper-1" }
	}
	sendEnrollment(7)
	slot := c.listRunningSlots(7)[0]
	c.nodes[slot].tally.GetLedger().GetEnvironment().MaxQueuedUploads = 1
	for end := c.round.GetReportDeadline().Add(c.Measurement.Schedule.ReportGrace); c.runtime.Now().Before(end); c.advanceBy(time.Second) {
		for _, index := range relayIndexes {
			c.sendToNode(slot, index, &protocol.UploadRequest{Class: protocol.UploadClass{Round: roundID}, Size: 4000})
		}
	}
	for _, n := range c.nodes {
		n.isPeerUnreachable = nil
	}
	c.advanceBy(2 * time.Second)
	return c
}

func TestRelayThatAwaitsAGrantKeepsAKeepersOutageGoing(t *testing.T) {
	c := askForGrantsDuringAKeepersOutage(t, 0, 7)
	c.sendReports(0x80)
	c.requireTotal(0xff)
}

func TestRelayThatUsesNoGrantDoesNotKeepAKeepersOutageGoing(t *testing.T) {
	if c := askForGrantsDuringAKeepersOutage(t, 7); len(c.proposals) == 0 {
		t.Error("the tally has not proposed a grace period after the deadline")
	}
}

// The enrollment arrives at a node other than the coordinator, after its last regular poll before the deadline.
func TestCoordinatorLearnsOfASiblingsWaitAtTheDeadline(t *testing.T) {
	c := newCluster(t, 3)
	c.describeRound()
	enroll := func(slot, index int, respond func(protocol.Message)) {
		request := &protocol.EnrollRequest{Round: roundID, Enrollment: c.contributions[index].Enrollment, WaitsForAll: true}
		c.nodes[slot].tally.Handle(nodetest.GetRelayKey(index).Public(), nodetest.CopyMessage(request), respond)
		c.runUntilIdle()
	}
	for index := range 7 {
		enroll(c.listRunningSlots(index)[0], index, func(protocol.Message) {})
	}
	c.advanceTo(c.round.Times.GetEndTime())
	c.sendReports(0x7f)
	// The restart moves the deadline off the multiples of the sync interval, at which the polls are due.
	c.advanceBy(3500 * time.Millisecond)
	for slot, n := range c.nodes {
		c.startNode(slot, n.store)
	}
	c.advanceBy(c.Measurement.Schedule.ReportGrace - time.Second)
	deadline := c.runtime.Now().Add(c.nodes[0].tally.GetPollSchedule().TimesToCommitment[0])
	c.advanceTo(deadline.Add(-10 * time.Millisecond))
	c.nodes[1].isPeerUnreachable = func(peer network.Collector) bool { return peer.Name == "keeper-1" }
	enroll(1, 7, func(protocol.Message) {})
	c.advanceBy(2 * time.Second)
	c.nodes[1].isPeerUnreachable = nil
	c.advanceBy(2 * time.Second)
	c.sendReports(0x80)
	c.requireTotal(0xff)
}

// Each relay's report waits for the last keeper's tag, from the round's end until its expiry.
func TestRoundThatIsLostToAKeeperBlamesNoRelay(t *testing.T) {
	f := newDescribedFixture(t)
	f.advanceTo(f.round.Times.GetEndTime())
	f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
		if keeperIndex == nodetest.KeeperCount-1 {
			return nil
		}
		return answer
	}
	for index, contribution := range f.contributions {
		f.sendEnrollment(index, contribution.Enrollment)
	}
	f.advanceTo(f.round.Times.GetExpiryTime().Add(time.Second))
	info := f.tally.GetLedger().BuildRoundInfo(f.tally.GetLedger().Get(roundID))
	if !strings.Contains(info.Reason, "keeper-2 did not answer tally") || strings.Contains(info.Reason, "relays") || info.Participation != nil {
		t.Errorf("the reason is %q with the participation %v, expected only the keeper's outage", info.Reason, info.Participation)
	}
}

func TestLateOutageThatKeepsNoReportOutHidesNoShortageOfRelays(t *testing.T) {
	for name, interrupt := range map[string]func(*fixture){
		"the tally restarts":   (*fixture).restartTally,
		"the keepers are down": func(f *fixture) { f.tamper = func(int, protocol.Message) protocol.Message { return nil } },
	} {
		f := newEnrolledFixture(t)
		f.sendReports(0x3f)
		expiry := f.round.Times.GetExpiryTime()
		f.advanceTo(expiry.Add(-2 * time.Second))
		interrupt(f)
		for range 3 {
			f.advanceTo(f.runtime.Now().Add(time.Second))
		}
		if reason := f.tally.GetLedger().BuildRoundInfo(f.tally.GetLedger().Get(roundID)).Reason; !strings.Contains(reason, "6 reported, 7 needed") {
			t.Errorf("%s, and the reason is %q, expected the count of reports", name, reason)
		}
	}
}
