package ledger_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestCutOffNodeDoesNotSpeakForItsKeepersKeys(t *testing.T) {
	c := newCluster(t, 3)
	c.setKeeperStatus("keeper-1", protocol.KeeperStatus{IsKeyListComplete: true})
	cutOff := c.findNode("keeper-1/1")
	cutOff.cannotDial = true
	cutOff.keeperStatus = protocol.KeeperStatus{RoundKeys: []codec.Digest{{1}}}
	c.runFor(3 * time.Second)
	if keys := c.findNode("tally/0").GetPeerStatus(c.peers.Generations[0].Keepers[1].PublicKey).RoundKeys; len(keys) > 0 {
		t.Errorf("the keeper has the keys %v, expected none", keys)
	}
}

func TestKeeperWhoseNodesReachNoSiblingCountsAsDown(t *testing.T) {
	c := newCluster(t, 3)
	tally := c.findNode("tally/0")
	for slot, address := range []string{"keeper-1/0", "keeper-1/1", "keeper-1/2"} {
		c.findNode(address).cannotDial = true
		c.runFor(3 * time.Second)
		isDown := slices.Contains(tally.ListDownCollectors(c.peers.Generations[0]), "keeper-1")
		isNamed := strings.Contains(strings.Join(tally.listProblems(node.CollectorUnreachable), ""), "No two nodes of keeper-1")
		if expected := slot == 2; isDown != expected || isNamed != expected {
			t.Errorf("with %d nodes cut off, the keeper is down: %t, and named: %t", slot+1, isDown, isNamed)
		}
	}
}
