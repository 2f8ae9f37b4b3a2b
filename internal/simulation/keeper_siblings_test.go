package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// checkSiblingConsent requires that a keeper's node refuses a process whose successor it has recorded. The refresh of the
// shares and the requester's own check hide a breach of that rule from the checks of votes and sums.
func (c *call) checkSiblingConsent(response *protocol.ReplicaResponse) {
	request := c.request.(*protocol.ReplicaRequest)
	slot := request.Sender.Placement.Slot
	if request.Poll == nil && !request.IsProbe && response.State.Placement.Incarnations[slot] > request.Sender.Placement.Incarnations[slot] {
		c.caller.simulator.reportViolation("replacement", "%s consents to a request of %s, whose successor it knows", c.callee.name, c.caller.name)
	}
}

func (c *call) recordReplicatedParts(response *protocol.ReplicaResponse) {
	keeper := c.callee.collector
	if keeper.replicatedParts == nil {
		keeper.replicatedParts = map[codec.Digest]bool{}
	}
	for index, isHeld := range response.AreHeld {
		if isHeld {
			keeper.replicatedParts[c.request.(*protocol.ReplicaRequest).Parts.Parts[index].Header.ComputeDigest()] = true
		}
	}
}

// checkHeldParts requires that a node with a share holds a part only together with a sibling. The chains that the tally
// and the relay remember hide a breach of that rule from the check of totals.
func (c *call) checkHeldParts(response *protocol.PartsResponse) {
	request := c.request.(*protocol.PartsRequest)
	keeper := c.callee.collector
	if files := c.callee.listKeyFiles(request.Round); len(keeper.nodes) == 1 || !slices.ContainsFunc(files, nodetest.IsShare) || nodetest.CanRebuildKey(files...) {
		return
	}
	for index, tag := range response.Tags {
		if tag.Refusal == "" && !keeper.replicatedParts[request.Parts[index].Header.ComputeDigest()] {
			c.caller.simulator.reportViolation("held chain", "%s holds a part that no sibling has confirmed", c.callee.name)
		}
	}
}

// planAbsencesInTurn keeps one node of a keeper away while a round's key is created. Another then leaves until that
// round's expiry, and the first returns. The third may restart.
func (s *simulator) planAbsencesInTurn() bool {
	c := drawElement(s, s.collectors[1:])
	if len(c.nodes) < 3 || s.listNodeIntervals(c).overlaps(anyEffect, s.now, never) {
		return false
	}
	order := s.random.Perm(len(c.nodes))
	schedule := s.schedule
	absence := 2*schedule.RoundDuration + schedule.EnrollWindow
	first := c.nodes[order[0]]
	drawElement(s, []func(time.Duration){first.pause, first.powerOff, first.isolate})(absence)
	s.runFaultStep(absence-s.drawDuration(0, time.Second), func() {
		c.nodes[order[1]].powerOff(schedule.RoundDuration + schedule.ReportGrace + schedule.PublishTimeout)
		if s.drawChance(0.5) {
			c.nodes[order[2]].stop(s.drawDuration(0, time.Second), false)
		}
	})
	return true
}

func TestRoundsSurviveAbsencesOfAKeepersNodesInTurn(t *testing.T) {
	shape := layout{relayCount: 6, nodeCounts: []int{1, 3, 3}, schedule: measurement.Schedule{
		RoundDuration: 20 * time.Second, EnrollWindow: 8 * time.Second, ReportGrace: 8 * time.Second, PublishTimeout: 24 * time.Second,
	}}
	inTurn := &profile{name: "absences in turn", layout: &shape, plan: func(s *simulator) {
		s.faultHorizon = 4 * s.schedule.RoundDuration
		s.runAt(s.drawDuration(0, s.schedule.RoundDuration), func() { s.planAbsencesInTurn() })
	}}
	for seed := range uint64(3) {
		s := runSchedule(t, runOptions{seed: seed, isLogged: *isLogged, profile: inTurn})
		if s.violation != "" || s.statistics["rounds published"] != s.statistics["rounds"] {
			t.Errorf("seed %d: %d of %d rounds are published, and the violation is %q", seed, s.statistics["rounds published"], s.statistics["rounds"], s.violation)
		}
	}
}
