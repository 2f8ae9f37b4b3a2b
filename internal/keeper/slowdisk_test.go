package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The first node stalls after it has sent its probe, so the tally also asks the other two.
func TestRequestsToEveryNodeCreateOneKey(t *testing.T) {
	for seed := range uint64(30) {
		c := newCluster(t, seed, nodeCount)
		answerCount := 0
		firstSlot := int(seed % nodeCount)
		for offset := range nodeCount {
			c.nodes[(firstSlot+offset)%nodeCount].Handle(c.Generations[0].Tally.PublicKey, c.buildKeyRequest(), func(answer protocol.Message) {
				nodetest.RequireAnswer[protocol.RoundKeyResponse](t, answer)
				answerCount++
			})
			c.nodes[firstSlot].isPaused = true
			c.runFor(clockTick)
		}
		c.nodes[firstSlot].isPaused = false
		if c.runUntilIdle(); answerCount != nodeCount || len(c.listKeyFiles(0, 1, 2)) != nodeCount {
			t.Errorf("seed %d: %d nodes have answered and the disks hold %d shares, expected %d of each", seed, answerCount, len(c.listKeyFiles(0, 1, 2)), nodeCount)
		}
	}
}

// The probe of node 0 waits for the paused node 2, and then offers no key.
func TestNodeCreatesAKeyIfTheEarlierProbeGivesNone(t *testing.T) {
	for name, endProbe := range map[string]func(c *cluster){
		"stops":    func(c *cluster) { c.nodes[0].isStopped = true },
		"restarts": func(c *cluster) { c.restartNode(0, c.nodes[0].disk) },
	} {
		c := newCluster(t, 1, nodeCount)
		c.nodes[2].isPaused = true
		c.sendRequest(0, c.buildKeyRequest())
		var answer protocol.Message
		c.startRequest(c.nodes[1], c.buildKeyRequest(), func(message protocol.Message) { answer = message })
		c.runUntilIdle()
		endProbe(c)
		c.nodes[2].isPaused = false
		c.runFor(2 * clockTick)
		if publicKey := nodetest.RequireAnswer[protocol.RoundKeyResponse](t, answer).PublicKey; !c.holdsShare(2, publicKey) {
			t.Errorf("node 0 %s, and node 2 has no share of the key of node 1", name)
		}
	}
}

// observedStore calls afterWrite with the name of each file that it has written.
type observedStore struct {
	node.Store
	afterWrite func(name string)
}

func (s observedStore) Write(name string, data []byte) error {
	defer s.afterWrite(name)
	return s.Store.Write(name, data)
}

// A node needs a write per sibling that it hears from, one for its next escrow key, and one before and one after its share.
func TestKeyCreationBatchesTheWritesOfTheEscrowState(t *testing.T) {
	const maxWriteCount = 5
	for seed := range uint64(20) {
		c := newCluster(t, seed, nodeCount)
		c.describeRound(0)
		var writeCounts [nodeCount]int
		for slot, p := range c.nodes {
			c.wrapKeys = func(store node.Store) node.Store {
				return observedStore{store, func(name string) {
					if name == nodetest.EscrowStateName {
						writeCounts[slot]++
					}
				}}
			}
			c.restartNode(slot, p.disk)
		}
		c.runFor(recoveryTime)
		writeCounts = [nodeCount]int{}
		nodetest.RequireAnswer[protocol.RoundKeyResponse](t, c.sendRequest(0, &protocol.RoundKeyRequest{Round: roundID + 60, Measurement: c.Measurement.ComputeDigest()}))
		c.runFor(recoveryTime)
		if max(writeCounts[0], writeCounts[1], writeCounts[2]) > maxWriteCount {
			t.Errorf("seed %d: the nodes have written the escrow state %v times, expected at most %d", seed, writeCounts, maxWriteCount)
		}
	}
}
