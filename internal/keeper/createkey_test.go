package keeper_test

import (
	"bytes"
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func (c *cluster) requireKey(slot int) []byte {
	c.t.Helper()
	return nodetest.RequireAnswer[protocol.RoundKeyResponse](c.t, c.sendRequest(slot, c.buildKeyRequest())).PublicKey
}

// holdsShare reports whether the disk of a slot has a share of the key with the given public half.
func (c *cluster) holdsShare(slot int, publicKey []byte) bool {
	return bytes.Contains(bytes.Join(c.listKeyFiles(slot), nil), publicKey)
}

func TestNodeThatIsCatchingUpGetsItsShareAtOnce(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.isCutFromCollectors[2] = true
	c.restartNode(2, newDisk())
	c.runFor(2 * clockTick)
	if publicKey := c.requireKey(0); !c.holdsShare(2, publicKey) {
		t.Error("node 2 has no share")
	}
}

func TestNodeThatMissesTheOfferJoinsWithoutDescriptorOrDelay(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.nodes[2].isStopped = true
	c.runFor(2 * clockTick)
	// The others still take it for down.
	c.startNode(2, c.nodes[2].disk)
	if publicKey := c.requireKey(0); !c.holdsShare(2, publicKey) {
		t.Error("node 2 has no share before the clock advances")
	}
}

func TestKeyCreationWaitsOneIntervalForUnresponsiveNode(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	answerCount := 0
	c.nodes[2].isPaused = true
	for slot := range 2 {
		c.startRequest(c.nodes[slot], c.buildKeyRequest(), func(answer protocol.Message) {
			nodetest.RequireAnswer[protocol.RoundKeyResponse](t, answer)
			answerCount++
		})
	}
	if c.runFor(clockTick); answerCount != 2 {
		t.Errorf("%d nodes have answered after one interval, expected 2", answerCount)
	}
}

func TestEveryKeyOfConcurrentRequestsReachesEveryNode(t *testing.T) {
	for seed := range uint64(100) {
		c := newCluster(t, seed, nodeCount)
		c.nodes[2].isStopped = seed%2 == 0
		var publicKeys [][]byte
		for range 5 {
			for _, p := range c.nodes {
				c.startRequest(p, c.buildKeyRequest(), func(answer protocol.Message) {
					if response, isKey := answer.(*protocol.RoundKeyResponse); isKey {
						publicKeys = append(publicKeys, response.PublicKey)
					}
				})
			}
		}
		if c.runUntilIdle(); len(publicKeys) == 0 {
			t.Errorf("seed %d: no request has got a key", seed)
		}
		for slot, p := range c.nodes {
			for _, publicKey := range publicKeys {
				if !p.isStopped && !c.holdsShare(slot, publicKey) {
					t.Errorf("seed %d: node %d has no share of a key in an answer", seed, slot)
				}
			}
			if count := len(c.listKeyFiles(slot)); count > 2*nodeCount {
				t.Errorf("seed %d: node %d has %d keys, expected at most %d", seed, slot, count, 2*nodeCount)
			}
		}
	}
}

func TestFailedOffersLeaveNoKeys(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.nodes[2].isStopped = true
	c.startRequest(c.nodes[0], c.buildKeyRequest(), func(answer protocol.Message) { nodetest.RequireRefusal(t, answer, "no other node consents") })
	for len(c.listKeyFiles(0)) == 0 {
		c.runTasks(1)
	}
	c.restartNode(1, c.nodes[1].disk)
	c.runFor(6 * recoveryTime)
	if count := len(c.listKeyFiles(0, 1)); count != 0 {
		t.Errorf("the disks hold %d shares, expected none", count)
	}
}

// The siblings accept the offer of node 0, which gets no answer. The key is then described without node 0.
func TestCreatorKeepsItsShareOfAnUnansweredOffer(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.startRequest(c.nodes[0], c.buildKeyRequest(), func(answer protocol.Message) { nodetest.RequireRefusal(t, answer, "no other node consents") })
	for len(c.listKeyFiles(0)) == 0 {
		c.runTasks(1)
	}
	c.isCut[1][0] = true
	c.isCut[2][0] = true
	c.runUntilIdle()
	c.setIsolated(0, true)
	c.runFor(6 * recoveryTime)
	c.describeRound(1)
	c.enrollRelays(1)
	c.nodes[2].isStopped = true
	c.setIsolated(0, false)
	c.runFor(roundID.Time().Sub(c.now))
	c.requireRelease(0, c.buildProposal())
	c.requireNoKey()
}

// Node 1 accepts the offer of node 0, and fails before node 0 has had an answer. Node 2 has been stopped throughout.
func TestCreatorPassesOnTheEscrowOfAnUnansweredOfferOnceItsKeyIsDescribed(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.nodes[2].isStopped = true
	c.startRequest(c.nodes[0], c.buildKeyRequest(), func(protocol.Message) {})
	for len(c.listKeyFiles(0)) == 0 {
		c.runTasks(1)
	}
	c.isCut[1][0] = true
	c.runUntilIdle()
	c.isCut[1][0] = false
	c.cannotDial[0][1] = true
	c.runFor(6 * recoveryTime)
	c.describeRound(1)
	c.nodes[1].isStopped = true
	c.startNode(2, c.nodes[2].disk)
	c.adoptRound(0, c.round)
	c.runFor(recoveryTime)
	c.enrollRelays(0)
	c.runFor(roundID.Time().Sub(c.now))
	c.requireRelease(0, c.buildProposal())
	c.requireNoKey()
}

// newRevisingCluster returns a cluster whose described key has shares at node 1 and at node 0, which is stopped. Node 2
// has lost its escrow keys.
func newRevisingCluster(t *testing.T) *cluster {
	c := newCluster(t, 1, nodeCount)
	c.nodes[2].isStopped = true
	c.describeRound(0)
	c.nodes[0].isStopped = true
	c.startNode(2, disk{c.nodes[2].state, nodetest.NewStore()})
	if c.runFor(3 * clockTick); !c.isKeyReportedLost(1, 2) {
		t.Fatal("a key with one reachable share is not reported lost")
	}
	return c
}

// The tally drafts a revision, which is signed before node 0 returns, or after that, or never.
func TestRoundSurvivesWhicheverRevisionPrevails(t *testing.T) {
	for _, signing := range []string{"before", "after", "never"} {
		for lostSlot := range nodeCount {
			c := newRevisingCluster(t)
			revision := c.draftRound(2)
			if signing == "before" {
				c.adoptRound(2, revision)
			}
			c.startNode(0, c.nodes[0].disk)
			c.runFor(3 * clockTick)
			c.nodes[lostSlot].isStopped = true
			slot := (lostSlot + 1) % nodeCount
			if signing == "after" {
				c.adoptRound(slot, revision)
			}
			c.runFor(3 * clockTick)
			c.enrollRelays(slot)
			c.requireRelease(slot, c.buildProposal())
			if c.canRebuildKey(0, 1, 2) {
				t.Errorf("signing %q, lost slot %d: the disks hold a key after the vote", signing, lostSlot)
			}
		}
	}
}

// newGrownCluster returns a cluster that has described the round on one node, and then got two more.
func newGrownCluster(t *testing.T, reachesFirstNode bool) *cluster {
	c := newCluster(t, 1, 1)
	c.describeRound(0)
	c.enrollRelays(0)
	c.nodes[0].isStopped = !reachesFirstNode
	c.setAddressCount(nodeCount)
	c.startNode(1, newDisk())
	c.startNode(2, newDisk())
	c.runFor(recoveryTime)
	c.nodes[0].isStopped = true
	c.restartNode(1, c.nodes[1].disk)
	c.restartNode(2, newDisk())
	c.runFor(recoveryTime)
	return c
}

// Node 0 would keep its whole key through the others' vote, or they their shares through its vote.
func TestNewNodesSplitNoKeyForRoundOfFirstNode(t *testing.T) {
	for _, reachesFirstNode := range []bool{true, false} {
		c := newGrownCluster(t, reachesFirstNode)
		c.sendRequest(1, c.buildAdvance(nil, 0))
		c.runFor(recoveryTime)
		for slot := 1; slot < nodeCount; slot++ {
			nodetest.RequireRefusal(t, c.sendRequest(slot, c.buildKeyRequest()), "node 0 alone")
		}
		if c.isKeyReportedLost(1, 2) {
			t.Error("the new nodes report the key as lost")
		}
		c.runFor(c.round.Times.GetEndTime().Sub(c.now))
		nodetest.RequireRefusal(t, c.sendRequest(1, c.buildAdvance(nil, 0)), "has not joined")
		c.startNode(0, c.nodes[0].disk)
		c.runFor(recoveryTime)
		c.requireRelease(0, c.buildProposal())
		if c.canRebuildKey(0, 1, 2) {
			t.Error("the disks hold a key after the vote")
		}
	}
}

func TestNewNodesSplitLaterKeysWithoutFirstNode(t *testing.T) {
	c := newGrownCluster(t, true)
	nodetest.RequireRefusal(t, c.sendRequest(2, &protocol.RoundKeyRequest{Round: roundID + 60, Measurement: c.Measurement.ComputeDigest()}), "")
}

func TestNewNodesCannotAbortRoundWhoseRevisionKeyIsOnFirstNode(t *testing.T) {
	c := newCluster(t, 1, 1)
	c.describeRound(0)
	c.restartNode(0, disk{c.nodes[0].state, nodetest.NewStore()})
	c.runFor(recoveryTime)
	nodetest.RequireRefusal(t, c.sendRequest(0, c.buildKeyRequest()), "")
	c.restartNode(0, c.nodes[0].disk)
	c.setAddressCount(nodeCount)
	c.startNode(1, newDisk())
	c.startNode(2, newDisk())
	c.sendRequest(1, c.buildAdvance(nil, 0))
	c.sendRequest(2, c.buildAdvance(nil, 0))
	c.runFor(recoveryTime)
	c.nodes[0].isStopped = true
	c.runFor(roundID.Time().Sub(c.now) + recoveryTime)
	c.sendRequest(1, c.buildAdvance(nil, 0))
	if cause := c.getAbortCause(1); cause != "" || !c.canRebuildKey(0) {
		t.Fatalf("abort cause is %q, expected none while the disk of node 0 holds a key", cause)
	}
	c.startNode(0, c.nodes[0].disk)
	c.runFor(recoveryTime)
	c.sendRequest(0, c.buildAdvance(nil, 0))
	if cause := c.getAbortCause(0); cause != protocol.AbortKeyLost || c.canRebuildKey(0, 1, 2) {
		t.Errorf("abort cause is %q, expected %q and no key", cause, protocol.AbortKeyLost)
	}
}
