package tally_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// requireProblem requires a problem of the given kind that contains text or, if text is empty, none of that kind.
func requireProblem(t *testing.T, health node.Health, kind node.ProblemKind, text string) {
	t.Helper()
	if slices.ContainsFunc(health.Problems, func(problem node.Problem) bool {
		return problem.Kind == kind && strings.Contains(problem.Description, text)
	}) == (text == "") {
		t.Errorf("the problems are %+v, expected %s with %q", health.Problems, kind, text)
	}
}

func TestHealthCountsRelaysThatCanStillReport(t *testing.T) {
	for name, test := range map[string]struct {
		stoppedBits, abandonedBits uint8
		problem                    string
		absentIndexes              []int
	}{
		"all run":               {0, 0, "", nil},
		"one has stopped":       {0x80, 0, "", []int{7}},
		"two have stopped":      {0xc0, 0, "can still report", []int{6, 7}},
		"stopped, and given up": {0x80, 0x40, "can still report", []int{7}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			c.describeRound()
			c.enrollRelays()
			// A stopped relay has left a request behind, and does not follow its answer with another.
			var requestStatus func(relayIndex int, token uint64)
			requestStatus = func(relayIndex int, token uint64) {
				n := c.nodes[c.listRunningSlots(relayIndex)[0]]
				held := protocol.HeldRound{Round: roundID, HasAbandoned: test.abandonedBits>>relayIndex&1 != 0}
				n.tally.Handle(nodetest.GetRelayKey(relayIndex).Public(), &protocol.StatusRequest{Token: token, Rounds: []protocol.HeldRound{held}}, func(answer protocol.Message) {
					if test.stoppedBits>>relayIndex&1 == 0 || c.runtime.Now().Before(roundID.Time().Add(15*time.Second)) {
						n.Go(func() { requestStatus(relayIndex, answer.(*protocol.Status).Token) })
					}
				})
			}
			for index := range c.contributions {
				requestStatus(index, 0)
			}
			c.advanceTo(roundID.Time().Add(40 * time.Second))
			var expected []identity.PublicKey
			for _, index := range test.absentIndexes {
				expected = append(expected, nodetest.GetRelayKey(index).Public())
			}
			for _, n := range c.nodes {
				requireProblem(t, n.tally.GetHealth(), node.TooFewRelays, test.problem)
				if absent := n.tally.GetAbsence().Relays; !slices.Equal(absent, expected) {
					t.Errorf("the absent relays are %v, expected %v", absent, expected)
				}
			}
		})
	}
}

func TestHealthNamesKeeperThatLacksTheNewestRoster(t *testing.T) {
	f := newEnrolledFixture(t)
	f.settings.Rosters = append(f.settings.Rosters, node.ApproveRoster(protocoltest.NewRoster(9)))
	f.tamper = func(keeperIndex int, answer protocol.Message) protocol.Message {
		if response, isSync := answer.(*protocol.SyncResponse); isSync && keeperIndex == 1 {
			response.Keeper.Rosters = response.Keeper.Rosters[:1]
			response.Keeper.Generations = []codec.Digest{f.Generations[0].ComputeDigest()}
		}
		return answer
	}
	f.advanceTo(f.runtime.Now().Add(2 * time.Second))
	requireProblem(t, f.tally.GetHealth(), node.ApprovalMissing, "approval of keeper-1.")
	f.tamper = nil
	f.advanceTo(f.runtime.Now().Add(2 * time.Second))
	requireProblem(t, f.tally.GetHealth(), node.ApprovalMissing, "")
}

func TestHealthShowsNodeThatCannotRejoin(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.stopNode(1)
	c.startNode(0, nodetest.NewStore())
	c.advanceBy(8 * time.Second)
	requireProblem(t, c.nodes[0].tally.GetHealth(), node.RedundancyLost, "has not read its part")
	c.startNode(1, c.nodes[1].store)
	c.advanceBy(3 * time.Second)
	requireProblem(t, c.nodes[0].tally.GetHealth(), node.RedundancyLost, "")
}

// An operator may stop another node as soon as the status of any node shows no problem.
func TestEveryNodeShowsAJoinFromTheStartUntilItsEnd(t *testing.T) {
	c := newReportingCluster(t, 3)
	c.startNode(0, nodetest.NewStore())
	requireProblem(t, c.nodes[0].tally.GetHealth(), node.CatchingUp, "has not heard")
	c.nodes[0].isCallLost = func(request protocol.Message) bool {
		_, isRegister := request.(*protocol.RegisterRequest)
		return isRegister
	}
	c.runUntilIdle()
	for slot, subject := range []string{"This node", "Node 0 at", "Node 0 at"} {
		requireProblem(t, c.nodes[slot].tally.GetHealth(), node.RedundancyLost, subject)
	}
	c.nodes[0].isCallLost = nil
	c.advanceBy(time.Second)
	for _, n := range c.nodes {
		requireProblem(t, n.tally.GetHealth(), node.RedundancyLost, "")
	}
}

func TestUnconfirmedRoundKeepsNoEnrollmentsAndStatesItsCounts(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x3f)
	f.advanceTo(f.round.Times.GetExpiryTime().Add(2 * f.Measurement.Schedule.ReportGrace))
	if names := f.env.ListFilesOrExit("enrollments"); slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, roundID.String()) }) {
		t.Errorf("enrollments has %q after the expiry of round %s", names, roundID)
	}
	requireProblem(t, f.tally.GetHealth(), node.RoundOverdue, "6 reported, 7 needed")
	participation := f.tally.GetLedger().BuildRoundInfo(f.tally.GetLedger().Get(roundID)).Participation
	for index := range nodetest.RelayCount {
		if isMissing := participation.IsMissing(nodetest.GetRelayKey(index).Public()); isMissing != (index >= 6) {
			t.Errorf("IsMissing is %t for relay %d, expected only relays 6 and 7", isMissing, index)
		}
	}
}

func TestRestartedNodeStatesNoCountUntilItHasLoadedItsShards(t *testing.T) {
	for restartsAlone, expected := range map[bool]string{false: "6 reported", true: ""} {
		c := newCluster(t, 3)
		c.describeRound()
		c.enrollRelays()
		c.advanceTo(c.round.Times.GetEndTime())
		c.sendReports(0x3f)
		if restartsAlone {
			c.stopNode(1)
			c.stopNode(2)
		}
		c.startNode(0, c.nodes[0].store)
		c.advanceTo(c.round.Times.GetExpiryTime().Add(2 * c.round.Measurement.Schedule.ReportGrace))
		history := c.nodes[0].tally.GetLedger()
		participation := history.BuildRoundInfo(history.Get(roundID)).Participation
		if (participation == nil) != restartsAlone || participation != nil && !strings.Contains(participation.String(), expected) {
			t.Errorf("with restartsAlone %t the participation is %v, expected %q", restartsAlone, participation, expected)
		}
	}
}

func TestHealthShowsTooFewReportsAfterTheDeadline(t *testing.T) {
	f := newEnrolledFixture(t)
	f.sendReports(0x3f)
	f.advanceTo(f.round.GetReportDeadline().Add(time.Second))
	requireProblem(t, f.tally.GetHealth(), node.TooFewRelays, "Too few relays have reported for round "+roundID.String())
}

func TestHealthNamesAbsentKeeperAndCountsTheRelaysThatWaitForIt(t *testing.T) {
	f := newFixture(t)
	f.runUntilIdle()
	f.round = f.tally.GetLedger().Get(roundID).Round
	f.onRequest = func(keeperIndex int, _ protocol.Message) protocol.Message {
		if keeperIndex == 1 {
			return protocol.Refuse(protocol.Unavailable, "keeper is down")
		}
		return nil
	}
	f.advanceTo(f.round.GetEnrollTime())
	for index, contribution := range nodetest.BuildContributions(t, f.round) {
		f.sendEnrollment(index, contribution.Enrollment)
	}
	f.advanceTo(roundID.Time())
	health := f.tally.GetHealth()
	requireProblem(t, health, node.CollectorUnreachable, "keeper-1")
	if count := health.Rounds[0].EnrolledCount; count != nodetest.RelayCount {
		t.Errorf("%d relays count as enrolled, expected %d", count, nodetest.RelayCount)
	}
	f.advanceTo(f.round.GetReportDeadline().Add(2 * f.round.Measurement.Schedule.ReportGrace))
	requireProblem(t, f.tally.GetHealth(), node.RoundOverdue, "no answer from keeper-1")
	for _, problem := range f.tally.GetHealth().Problems {
		if strings.Contains(problem.Description, "Too few relays have") {
			t.Errorf("the relays are blamed: %s", problem.Description)
		}
	}
	if absence := f.tally.GetAbsence(); absence.Message == "report" {
		t.Errorf("absence is %+v, expected no report to be due", absence)
	}
}

func TestHealthShowsNodeAtANewAddressBeforeItsFirstPoll(t *testing.T) {
	c := newReportingCluster(t, 3)
	first := c.nodes[0].tally
	addresses := c.Generations[0].Tally.ListAddresses()
	addresses[2] = "new.example:1"
	membership := &protocol.CollectorMembership{Collector: c.GetTallyKey().Public(), Membership: network.SignMembership(c.GetTallyKey(), 1, addresses)}
	first.Handle(c.GetTallyKey().Public(), &protocol.SyncRequest{Membership: membership}, func(protocol.Message) {})
	requireProblem(t, first.GetHealth(), node.RedundancyLost, "Node 2 at new.example:1")
}

func TestHealthNamesNoKeeperWhileTheResultIsStored(t *testing.T) {
	c := newReportingCluster(t, 1)
	detail := ""
	c.sendReports(allRelays)
	c.nodes[0].disk.prefix = "results/"
	c.nodes[0].disk.duringWrite = func() { detail = c.nodes[0].tally.GetHealth().Rounds[0].Detail }
	c.requireTotal(allRelays)
	if expected := "assembling and storing the result"; detail != expected {
		t.Errorf("the round's detail is %q, expected %q", detail, expected)
	}
}
