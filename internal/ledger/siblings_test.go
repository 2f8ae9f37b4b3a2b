package ledger_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// requireHolder requires that, of two runs in slot 1 of keeper-1, the siblings accept only holder, and that only the other
// reports its replacement.
func (c *cluster) requireHolder(holder, other *clusterNode) {
	c.t.Helper()
	for _, address := range []string{"keeper-1/0", "keeper-1/2"} {
		sibling := c.findNode(address)
		if refusal := sibling.checkAdmission(holder.GetRun()); refusal != nil {
			c.t.Errorf("%s refuses the holder: %v", address, refusal)
		}
		if refusal := sibling.checkAdmission(other.GetRun()); refusal == nil || refusal.Code != protocol.Conflict {
			c.t.Errorf("%s answers the other run with %v, expected %s", address, refusal, protocol.Conflict)
		}
	}
	if holder.IsSuperseded() || len(holder.listProblems(node.SettingsInvalid)) != 0 || !other.IsSuperseded() || len(other.listProblems(node.SettingsInvalid)) != 1 {
		c.t.Errorf("the holder reports %q and the other run %q, expected only the latter's replacement", holder.listProblems(node.SettingsInvalid), other.listProblems(node.SettingsInvalid))
	}
}

func TestSlotBelongsToTheRunAtItsAddress(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(time.Second)
	original := c.findNode("keeper-1/1")
	second := c.startNode(c.peers.Generations[0].Keepers[1].WithAddress("unlisted"), 1, original.settings, nodetest.NewStore())
	if c.findNode("keeper-1/0").checkAdmission(second.GetRun()) == nil {
		t.Error("a sibling accepts a run that it has never polled")
	}
	c.runFor(2 * time.Second)
	c.requireHolder(original, second)
	original.address, second.address = second.address, original.address
	c.runFor(4 * time.Second)
	c.requireHolder(second, original)
}

func TestRestartedSiblingIsAcceptedWithoutWaitingForAPoll(t *testing.T) {
	c := newCluster(t, 3)
	old := c.findNode("keeper-1/1")
	old.isDown = true
	c.runFor(20 * time.Second)
	restarted := c.startNode(c.peers.Generations[0].Keepers[1].WithAddress(old.address), 1, old.settings, old.store)
	c.runFor(0)
	if refusal := c.findNode("keeper-1/0").checkAdmission(restarted.GetRun()); refusal != nil || restarted.IsSuperseded() {
		t.Errorf("the restarted node is refused with %v, or superseded", refusal)
	}
}

// A wrong name server or firewall rule leads both siblings' addresses to one node, on one machine only.
func TestMisroutedPollsSupersedeNoSibling(t *testing.T) {
	for _, destination := range []string{"tally/1", "tally/2"} {
		c := newCluster(t, 3)
		c.runFor(time.Second)
		misrouted := c.findNode("tally/1")
		misrouted.routes = map[string]string{"tally/0": destination, "tally/2": destination}
		c.runFor(5 * time.Second)
		for _, address := range []string{"tally/0", "tally/2"} {
			if healthy := c.findNode(address); healthy.IsSuperseded() || misrouted.checkAdmission(healthy.GetRun()) != nil {
				t.Errorf("with polls that reach %s, %s is superseded or refused", destination, address)
			}
		}
		if problems := strings.Join(slices.Concat(misrouted.listProblems(node.RedundancyLost), misrouted.listProblems(node.CollectorUnreachable)), ""); !strings.Contains(problems, "has node_index") {
			t.Errorf("with polls that reach %s, the problems are %q, expected the responder's node_index", destination, problems)
		}
	}
}

// checkAdmission returns the outcome of an admission that needs no poll, or else a refusal.
func (n *clusterNode) checkAdmission(sender protocol.NodeRun) *protocol.Refusal {
	outcome := protocol.Refuse(protocol.Unavailable, "the admission is pending")
	n.VerifySibling(sender, func(refusal *protocol.Refusal) { outcome = refusal })
	return outcome
}

func TestRequestOfAnUnknownRunWaitsBrieflyForThePoll(t *testing.T) {
	for address, expected := range map[string]protocol.RefusalCode{"keeper-1/1": "", "unlisted": protocol.Unavailable} {
		c := newCluster(t, 3)
		c.runFor(time.Second)
		old := c.findNode("keeper-1/1")
		old.isDown = true
		restarted := c.startNode(c.peers.Generations[0].Keepers[1].WithAddress(address), 1, old.settings, old.store)
		var codes []protocol.RefusalCode
		c.findNode("keeper-1/0").VerifySibling(restarted.GetRun(), func(refusal *protocol.Refusal) {
			codes = append(codes, cmp.Or(refusal, &protocol.Refusal{}).Code)
		})
		c.runFor(300 * time.Millisecond)
		if !slices.Equal(codes, []protocol.RefusalCode{expected}) {
			t.Errorf("the run at %s gets the codes %q, expected only %q", address, codes, expected)
		}
	}
}

func TestAdmissionThatArrivesDuringAStepStaysPending(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(time.Second)
	sibling := c.findNode("keeper-1/0")
	now, _, _ := sibling.ReadClock()
	alarm := node.NewAlarm(now, time.Minute)
	sibling.runtime.SetTime(sibling.runtime.Now().Add(time.Microsecond))
	var outcome *protocol.Refusal
	sibling.VerifySibling(protocol.NodeRun{Slot: 1, ID: 2}, func(refusal *protocol.Refusal) { outcome = refusal })
	sibling.Ledger.Step(alarm)
	c.runFor(time.Second)
	if outcome == nil || outcome.Code != protocol.Conflict {
		t.Errorf("refusal is %v, expected %s after the poll", outcome, protocol.Conflict)
	}
}
