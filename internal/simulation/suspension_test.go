package simulation

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/tally"
)

// withholdUntilPoll returns the function that replaces respond. If connections are suspended, it delivers the answer to a
// long poll only at a time that the node's schedule has given. Unlike in the transport, no other request collects it earlier.
func (c *call) withholdUntilPoll(server *process, respond func(protocol.Message)) func(protocol.Message) {
	request, isStatus := c.request.(*protocol.StatusRequest)
	machine, isTally := server.machine.(*tally.Tally)
	if !server.simulator.conditions.suspendsConnections || !isTally || !isStatus || request.Token == 0 {
		return respond
	}
	var withheld protocol.Message
	var poll func()
	poll = func() {
		if withheld != nil {
			respond(withheld)
			return
		}
		schedule := machine.GetPollSchedule()
		server.runAfter(schedule.DrawDelay(0, len(server.simulator.relays), server.DrawRandom), poll)
	}
	server.runAfter(0, poll)
	return func(response protocol.Message) { withheld = response }
}

// The sync timeout is 30 s. One relay dies in each case, so that the tally cannot propose early because every relay has reported.
func TestSuspendedRelaysConsentPromptlyAfterAnyDeadline(t *testing.T) {
	const end, grace, maxDelay = 2 * time.Minute, time.Minute, 2 * time.Second
	for name, test := range map[string]struct {
		tallyNodeCount int
		isMoved        bool
		plan           func(s *simulator, nodes []*host)
	}{
		"one node":                 {1, false, func(*simulator, []*host) {}},
		"five nodes":               {5, false, func(*simulator, []*host) {}},
		"restart of the only node": {1, true, func(_ *simulator, nodes []*host) { nodes[0].stop(grace/3, false) }},
		"loss of the coordinator":  {3, true, func(s *simulator, nodes []*host) { nodes[0].stop(s.faultHorizon-s.now, false) }},
		"too few reports": {3, true, func(s *simulator, _ []*host) {
			for _, r := range s.relays[1:5] {
				r.host.isolate(2 * grace)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			network := layout{relayCount: 9, nodeCounts: []int{test.tallyNodeCount, 1, 1}, schedule: measurement.Schedule{
				RoundDuration: end, EnrollWindow: grace, ReportGrace: grace, PublishTimeout: 6 * grace, MaxSourceGap: 2 * time.Second,
			}}
			plan := func(s *simulator) {
				s.faultHorizon = end + 4*grace
				s.conditions.suspendsConnections = true
				s.runAt(end/2, func() { s.relays[0].host.stop(s.faultHorizon-s.now, false) })
				s.runAt(end, func() { test.plan(s, s.collectors[0].nodes) })
			}
			s := runSchedule(t, runOptions{isLogged: *isLogged, profile: &profile{name: name, layout: &network, plan: plan}})
			round := s.observations.rounds[0]
			if s.violation != "" || convertTick(round.ID) != 0 || round.result == nil {
				t.Fatalf("the first round is %s, is published: %t, and has the violation %q", round, round.result != nil, s.violation)
			}
			deadline := time.UnixMilli(round.result.Proposal.Deadline).Sub(firstStart)
			if isMoved := deadline > end+grace; isMoved != test.isMoved || round.publishedAt-deadline > maxDelay {
				t.Errorf("the round has the deadline %s and is published at %s, expected within %s, and isMoved = %t", deadline, round.publishedAt, maxDelay, test.isMoved)
			}
		})
	}
}
