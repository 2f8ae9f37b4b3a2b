package ledger_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// measurePoll returns the bytes of the next poll of the node at address by poller, with its answer. If losesAnswer is set, the poll fails.
func (c *cluster) measurePoll(poller *clusterNode, address string, losesAnswer bool) (byteCount int) {
	for byteCount == 0 {
		c.now = c.now.Add(100 * time.Millisecond)
		for _, n := range c.nodes {
			n.runtime.SetTime(c.now)
		}
		poller.runtime.RunUntilIdle(poller, func(peer network.Collector, request protocol.Message) protocol.Message {
			response := c.respond(peer, request)
			if _, isPoll := request.(*protocol.SyncRequest); isPoll && peer.Address == address {
				byteCount += len(protocol.EncodeMessage(request)) + len(protocol.EncodeMessage(response))
				if losesAnswer {
					return nil
				}
			}
			return response
		})
	}
	return byteCount
}

func (n *clusterNode) getKeeperStatus(c *cluster, address string) protocol.KeeperStatus {
	for _, status := range n.ListNodes(c.peers.Generations[0].Keepers[0].PublicKey) {
		if status.Address == address {
			return status.Keeper
		}
	}
	return protocol.KeeperStatus{}
}

func TestPollsCarryOnlyChanges(t *testing.T) {
	const address, keyCount = "keeper-0/0", 40
	c := newCluster(t, 3)
	poller, target := c.findNode("tally/0"), c.findNode(address)
	c.runFor(3 * time.Second)
	for index, losesAnswer := range []bool{false, true, false} {
		target.keeperStatus = protocol.KeeperStatus{RoundKeys: slices.Repeat([]codec.Digest{{byte(index)}}, keyCount)}
		if losesAnswer {
			c.measurePoll(poller, address, true)
		}
		maxIdleSize := c.measurePoll(poller, address, false) - keyCount*len(codec.Digest{})
		if byteCount := c.measurePoll(poller, address, false); byteCount > maxIdleSize {
			t.Errorf("a poll without a change has %d bytes, expected at most %d", byteCount, maxIdleSize)
		}
		if actual := poller.getKeeperStatus(c, address).RoundKeys; !slices.Equal(actual, target.keeperStatus.RoundKeys) {
			t.Errorf("after change %d the poller has other round keys than %s", index, address)
		}
	}
}

func TestPollsCarryOnlyNewEscrowKeys(t *testing.T) {
	const address, keySize, keyCount = "keeper-0/0", 1216, 12
	c := newCluster(t, 3)
	poller, target := c.findNode("keeper-0/1"), c.findNode(address)
	c.runFor(3 * time.Second)
	for version, losesAnswer := range []bool{false, false, true, false} {
		set := &protocol.EscrowKeySet{Incarnation: 1, Version: uint64(version)}
		for index := version; index < version+keyCount; index++ {
			set.Keys = append(set.Keys, protocol.EscrowKey{FirstRound: protocol.RoundID(index), PublicKey: bytes.Repeat([]byte{byte(index)}, keySize)})
		}
		target.keeperStatus.EscrowKeys = set
		if losesAnswer {
			c.measurePoll(poller, address, true)
		}
		if byteCount := c.measurePoll(poller, address, false); version > 0 && !losesAnswer && byteCount > 3*keySize {
			t.Errorf("a poll with one new key has %d bytes, expected at most %d", byteCount, 3*keySize)
		}
		if actual := poller.getKeeperStatus(c, address).EscrowKeys; !reflect.DeepEqual(actual, set) {
			t.Errorf("the sibling has other keys than version %d", version)
		}
	}
}
