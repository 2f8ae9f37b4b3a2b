package keeper_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

// Node 1 is offline with its share, and node 2 never opens its own.
func TestUnopenedShareExpires(t *testing.T) {
	for name, runToExpiry := range map[string]func(c *cluster, expiry time.Time){
		"returns afterwards": func(c *cluster, expiry time.Time) {
			c.runFor(expiry.Sub(c.now) + recoveryTime)
			c.startNode(2, c.nodes[2].disk)
			c.sendRequest(2, c.buildAdvance(nil, 0))
			c.runFor(2 * recoveryTime)
		},
		"is cut off from its siblings": func(c *cluster, expiry time.Time) {
			c.setIsolated(2, true)
			c.startNode(2, c.nodes[2].disk)
			c.sendRequest(2, c.buildAdvance(nil, 0))
			c.runFor(expiry.Sub(c.now))
		},
		"never hears of the round": func(c *cluster, expiry time.Time) {
			c.setIsolated(2, true)
			c.isCutFromCollectors[2] = true
			c.startNode(2, c.nodes[2].disk)
			c.runFor(expiry.Sub(c.now))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newEscrowCluster(t, 1)
			c.nodes[1].isStopped = true
			if !c.canRebuildKey(1, 2) {
				t.Fatal("the disk of node 2 opens no share")
			}
			if runToExpiry(c, c.round.Times.GetExpiryTime()); c.canRebuildKey(0, 1, 2) {
				t.Error("the disks give the key after the expiry")
			}
		})
	}
}

// Node 2 has had its clock confirmed, and is cut off while it runs.
func TestUnopenedShareExpiresAtANodeThatLosesEveryConnection(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.setIsolated(2, true)
	c.isCutFromCollectors[2] = true
	c.runFor(recoveryTime)
	c.describeRound(0)
	c.nodes[1].isStopped = true
	if !c.canRebuildKey(1, 2) {
		t.Fatal("the disk of node 2 opens no share")
	}
	if c.runFor(c.round.Times.GetExpiryTime().Sub(c.now)); c.canRebuildKey(0, 1, 2) {
		t.Error("the disks give the key after the expiry")
	}
}

func TestShortPartitionAfterALongTimeWithoutRoundsCostsNoEscrowKey(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.runFor(10 * time.Minute)
	expected, _ := c.nodes[2].roundKeys.ListEscrowKeys()
	c.setIsolated(2, true)
	c.isCutFromCollectors[2] = true
	c.runFor(time.Minute)
	if firstRounds, err := c.nodes[2].roundKeys.ListEscrowKeys(); err != nil || len(expected) == 0 || !slices.Equal(firstRounds, expected) {
		t.Errorf("node 2 has the escrow keys %v with the error %v, expected %v", firstRounds, err, expected)
	}
}

func TestEscrowKeysCountAsCheckedOnlyAfterTheirErasure(t *testing.T) {
	c := newEscrowCluster(t, 1)
	c.nodes[1].isStopped = true
	c.runFor(c.round.Times.GetExpiryTime().Sub(c.now) + recoveryTime)
	c.setIsolated(2, true)
	c.isCutFromCollectors[2] = true
	c.startNode(2, c.nodes[2].disk)
	for deadline := c.now.Add(time.Minute); !c.nodes[2].HasCheckedEscrowKeys(); c.runFor(clockTick) {
		if c.now.After(deadline) {
			t.Fatal("node 2 has not checked its escrow keys after a minute")
		}
	}
	if c.canRebuildKey(1, 2) {
		t.Errorf("the check is complete at the uptime %s, and the disks still give the key", c.nodes[2].GetUptime())
	}
}

func TestExpiredRoundCostsAReturningNodeNoLaterShare(t *testing.T) {
	for _, hasVote := range []bool{false, true} {
		c := newEscrowCluster(t, 1)
		c.runFor(c.round.Times.GetExpiryTime().Sub(c.now) - recoveryTime)
		request := &protocol.RoundKeyRequest{Round: (protocol.RoundID(c.now.Unix())/60 + 3) * 60, Measurement: c.Measurement.ComputeDigest()}
		laterKey := nodetest.RequireAnswer[protocol.RoundKeyResponse](t, c.sendRequest(0, request)).PublicKey
		advance := c.buildAdvance(nil, 0)
		if hasVote {
			c.requireRelease(0, c.buildProposal())
			advance.Evidence.Proposal = c.buildProposal()
			advance.Evidence.Votes = c.nodes[0].GetLedger().Get(roundID).Votes
		}
		c.nodes[1].isStopped = true
		c.runFor(2 * recoveryTime)
		// After a vote, the node keeps its key for however long its siblings are out of reach.
		c.setIsolated(2, hasVote)
		c.startNode(2, c.nodes[2].disk)
		c.sendRequest(2, advance)
		c.runFor(3 * recoveryTime)
		c.setIsolated(2, false)
		if c.runFor(recoveryTime); !c.holdsShare(2, laterKey) {
			t.Errorf("with a vote: %t, node 2 lacks its share of the later key", hasVote)
		}
	}
}

func TestNodeWithoutSiblingsCreatesNoFurtherEscrowKeys(t *testing.T) {
	c := newCluster(t, 1, nodeCount)
	c.setIsolated(2, true)
	c.runFor(recoveryTime)
	c.describeRound(0)
	c.sendRequest(2, c.buildAdvance(nil, 0))
	c.runFor(recoveryTime)
	if firstRounds, err := c.nodes[2].roundKeys.ListEscrowKeys(); err != nil || len(firstRounds) != 1 {
		t.Errorf("node 2 has the escrow keys %v with the error %v, expected only the one that it has announced", firstRounds, err)
	}
}

func TestUnopenedShareExpiresAlthoughTheStateDirectoryStalls(t *testing.T) {
	c := newEscrowCluster(t, 1)
	store := new(stallingStore)
	c.nodes[1].isStopped = true
	c.setIsolated(2, true)
	c.wrapState = func(state node.Store) node.Store { store.Store = state; return store }
	c.startNode(2, c.nodes[2].disk)
	c.sendRequest(2, c.buildAdvance(nil, 0))
	c.runFor(recoveryTime)
	store.duringWrite = func() {
		c.now = c.now.Add(10 * time.Second)
		if c.nodes[2].EraseExpiredKeys(); !c.canRebuildKey(1, 2) {
			t.Error("a short stall has cost the escrow key")
		}
		c.now = c.round.Times.GetExpiryTime()
		if c.nodes[2].EraseExpiredKeys(); c.canRebuildKey(1, 2) {
			t.Error("the disks give the key after the expiry")
		}
	}
	advance := c.buildAdvance(nil, 0)
	advance.Evidence.Aborts = c.SignAborts(c.round.Scope, 0b100)
	if c.sendRequest(2, advance); store.duringWrite != nil {
		t.Fatal("node 2 has written nothing")
	}
}

// Node 2 assumes that each round of its partition has expired, and erases that round's escrow key.
func TestLongPartitionCostsANodeNoLaterShare(t *testing.T) {
	assert.RequireNoError(t, checkShareAfterPartition(t, 5))
}

func TestPartitionBeyondTheEscrowKeysCostsANodeNoLaterShare(t *testing.T) {
	for _, roundCount := range []int{10, 15} {
		if err := checkShareAfterPartition(t, roundCount); err != nil {
			t.Errorf("after %d rounds: %v", roundCount, err)
		}
	}
}

// Node 1 dies with its shares of two rounds, 15 rounds into the partition of node 2. That runs on, or is down until the second has expired.
func TestAdvancedEscrowKeyOpensNoExpiredShare(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		c := newEnrolledCluster(t, 1)
		c.setIsolated(2, true)
		c.isCutFromCollectors[2] = true
		c.runFor(15 * time.Minute)
		c.escrows = nil
		const laterID = roundID + 18*60
		for _, id := range []protocol.RoundID{laterID - 60, laterID} {
			nodetest.RequireAnswer[protocol.RoundKeyResponse](t, c.sendRequest(0, &protocol.RoundKeyRequest{Round: id, Measurement: c.Measurement.ComputeDigest()}))
		}
		c.nodes[1].isStopped, c.nodes[2].isStopped = true, isStopped
		if shareCount := len(c.listReadableShares(2)); shareCount != 2 {
			t.Fatalf("the disk of node 2 opens %d shares, expected 2", shareCount)
		}
		if c.runFor(protocol.ComputeTimes(laterID, c.Measurement.Schedule).GetExpiryTime().Sub(c.now)); isStopped {
			c.startNode(2, c.nodes[2].disk)
			c.runFor(2 * recoveryTime)
		}
		if firstRounds, err := c.nodes[2].roundKeys.ListEscrowKeys(); err != nil || len(c.listReadableShares(2)) > 0 || len(firstRounds) != 2 {
			t.Errorf("isStopped %t: node 2 opens %d expired shares with the keys %v and the error %v, expected none with two keys",
				isStopped, len(c.listReadableShares(2)), firstRounds, err)
		}
	}
}

// Node 2 waits once for the shares of its later rounds, and not once per expired round.
func TestReturningNodeErasesAllExpiredEscrowKeysAtOnce(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.nodes[2].isStopped = true
	c.setIsolated(2, true)
	c.isCutFromCollectors[2] = true
	const laterID = roundID + 6*60
	c.runFor(4 * time.Minute)
	c.escrows = nil
	nodetest.RequireAnswer[protocol.RoundKeyResponse](t, c.sendRequest(0, &protocol.RoundKeyRequest{Round: laterID, Measurement: c.Measurement.ComputeDigest()}))
	c.runFor(protocol.ComputeTimes(laterID, c.Measurement.Schedule).GetExpiryTime().Sub(c.now))
	c.startNode(2, c.nodes[2].disk)
	if c.runFor(2 * recoveryTime); len(c.listReadableShares(2)) > 0 {
		t.Error("node 2 opens its share of an expired round")
	}
}

// checkShareAfterPartition isolates node 2 for roundCount rounds, and then stops node 1.
func checkShareAfterPartition(t *testing.T, roundCount int) error {
	c := newEnrolledCluster(t, 1)
	c.setIsolated(2, true)
	c.isCutFromCollectors[2] = true
	c.runFor(time.Duration(roundCount) * time.Minute)
	request := &protocol.RoundKeyRequest{Round: roundID + protocol.RoundID(roundCount+2)*60, Measurement: c.Measurement.ComputeDigest()}
	laterKey := nodetest.RequireAnswer[protocol.RoundKeyResponse](t, c.sendRequest(0, request)).PublicKey
	c.nodes[1].isStopped = true
	c.setIsolated(2, false)
	if c.runFor(recoveryTime); !c.holdsShare(2, laterKey) {
		return errors.New("node 2 lacks its share of the later key")
	}
	return nil
}
