package ledger_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (c *cluster) setKeeperStatus(name string, status protocol.KeeperStatus) {
	for _, n := range c.nodes {
		if strings.HasPrefix(n.address, name+"/") {
			n.keeperStatus = status
		}
	}
}

func TestRoundThatTheOtherNodesCannotFinishIsReportedAndExplained(t *testing.T) {
	const noVotes = "no vote from keeper-0, keeper-1, keeper-2"
	for name, test := range map[string]struct {
		status   protocol.KeeperStatus
		expected string
	}{
		"split before the round": {protocol.KeeperStatus{FirstSplitRound: roundID}, ""},
		"split after the round":  {protocol.KeeperStatus{FirstSplitRound: roundID + 1}, "keeper-1 did not answer tally, keeper-0, keeper-2; "},
		"too few shares": {
			protocol.KeeperStatus{FirstSplitRound: 1, BlockedRounds: []protocol.RoundID{roundID}},
			"keeper-1 reported too few nodes with the round key to tally, keeper-0, keeper-2; ",
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := newExpiringCluster(t, 3)
			c.setKeeperStatus("keeper-1", test.status)
			first := c.findNode("keeper-1/0")
			first.isDown = true
			c.runFor(2 * time.Second)
			for _, address := range []string{"tally/0", "keeper-1/1"} {
				n := c.findNode(address)
				isStalled := strings.Contains(strings.Join(n.listProblems(node.CollectorUnreachable), ""), "cannot finish round")
				if isStalled != (test.expected != "") || isStalled == (len(n.listProblems(node.RedundancyLost)) > 0) {
					t.Errorf("%s reports %q as unreachable and %q as lost redundancy", address, n.listProblems(node.CollectorUnreachable), n.listProblems(node.RedundancyLost))
				}
			}
			c.runFor(2 * time.Second)
			first.isDown = false
			c.runFor(3 * time.Second)
			c.requireReason("expired; " + test.expected + noVotes)
		})
	}
}

func TestReasonDoesNotAlsoCallAKeeperThatIsDownBlocked(t *testing.T) {
	c, _ := newExpiringCluster(t, 3)
	c.setKeeperStatus("keeper-1", protocol.KeeperStatus{FirstSplitRound: 1, BlockedRounds: []protocol.RoundID{roundID}})
	c.runFor(time.Second)
	for _, isDown := range []bool{true, false} {
		c.findNode("keeper-1/0").isDown, c.findNode("keeper-1/2").isDown = isDown, isDown
		c.runFor(3 * time.Second)
	}
	c.requireReason("expired; keeper-1 did not answer tally, keeper-0, keeper-2; no vote from keeper-0, keeper-1, keeper-2")
}

// The other two nodes have lost the announcement with their disks.
func TestReasonDoesNotSayThatAReplicatedKeeperWithTwoNodesDidNotAnswer(t *testing.T) {
	c, _ := newExpiringCluster(t, 3)
	c.setKeeperStatus("keeper-1", protocol.KeeperStatus{})
	c.runFor(time.Second)
	for _, isDown := range []bool{true, false} {
		c.findNode("keeper-1/0").isDown = isDown
		c.runFor(3 * time.Second)
	}
	c.requireReason("expired; no vote from keeper-0, keeper-1, keeper-2")
}

func TestKeeperWhoseFirstNodeHasNeverRunIsUnreachable(t *testing.T) {
	c := newCluster(t, 3)
	c.setKeeperStatus("keeper-1", protocol.KeeperStatus{})
	c.findNode("keeper-1/0").isDown = true
	c.runFor(2 * time.Second)
	if tally := c.findNode("tally/0"); len(tally.listProblems(node.CollectorUnreachable)) != 1 || len(tally.listProblems(node.RedundancyLost)) > 0 {
		t.Errorf("the tally reports %q as unreachable and %q as lost redundancy", tally.listProblems(node.CollectorUnreachable), tally.listProblems(node.RedundancyLost))
	}
}
