package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// requestFromKeeper sends a request from node 0 of the tally to keeper-0, and returns its error and duration.
func (c *cluster) requestFromKeeper() (duration time.Duration, err error) {
	start := c.now
	doneCount := 0
	ledger.Request(c.nodes[0].Ledger, c.peers.Generations[0].Keepers[0].PublicKey, &protocol.TimeRequest{}, time.Minute, func(_ *protocol.TimeResponse, callErr error) {
		doneCount = doneCount + 1
		duration = c.now.Sub(start)
		err = callErr
	})
	c.runFor(2 * time.Second)
	if doneCount != 1 {
		c.t.Fatalf("the callback has run %d times, expected once", doneCount)
	}
	return duration, err
}

func TestRequestGoesToOneHealthyNode(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(0)
	if _, err := c.requestFromKeeper(); err != nil || c.findNode("keeper-0/1").requestCount+c.findNode("keeper-0/2").requestCount != 0 {
		t.Errorf("error is %v, expected none and no request to a second node", err)
	}
}

func TestRequestFailsOverAtOnce(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(0)
	c.findNode("keeper-0/0").isDown = true
	c.findNode("keeper-0/1").answer = protocol.Refuse(protocol.Rejected, "not approved")
	if duration, err := c.requestFromKeeper(); err != nil || duration != 0 {
		t.Errorf("request ended after %s with %v, expected success at once", duration, err)
	}
}

func TestUnresponsiveNodeDelaysOnlyOneRequest(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(0)
	c.findNode("keeper-0/0").isUnresponsive = true
	for _, expected := range []time.Duration{700 * time.Millisecond, 0} {
		if duration, err := c.requestFromKeeper(); err != nil || duration != expected {
			t.Errorf("request ended after %s with %v, expected success after %s", duration, err, expected)
		}
	}
}

func TestRequestInTransferGoesToNoSecondNode(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(0)
	c.findNode("keeper-0/0").isUnresponsive = true
	transferEnd := c.now.Add(time.Second)
	c.nodes[0].GetEnvironment().GetProgressAge = func(peer network.Collector) (time.Duration, bool) {
		return max(c.now.Sub(transferEnd), 0), peer.Address == "keeper-0/0"
	}
	const expected = 1700 * time.Millisecond
	if duration, err := c.requestFromKeeper(); err != nil || duration != expected {
		t.Errorf("request ended after %s with %v, expected success after %s", duration, err, expected)
	}
}

func TestRequestAvoidsANodeThatCannotDial(t *testing.T) {
	c := newCluster(t, 3)
	cutOff := c.findNode("keeper-0/0")
	cutOff.cannotDial, cutOff.isUnresponsive = true, true
	c.runFor(5 * time.Second)
	if duration, err := c.requestFromKeeper(); err != nil || duration != 0 {
		t.Errorf("request ended after %s with %v, expected success at once", duration, err)
	}
}

func TestUnresponsiveNodeDoesNotHideARefusal(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(0)
	c.findNode("keeper-0/0").answer = protocol.Refuse(protocol.Rejected, "not approved")
	c.findNode("keeper-0/1").answer = protocol.Refuse(protocol.Unavailable, "catching up")
	c.findNode("keeper-0/2").isUnresponsive = true
	if _, err := c.requestFromKeeper(); !protocol.HasRefusalCode(err, protocol.Unavailable) {
		t.Errorf("error is %v, expected the refusal that allows a retry", err)
	}
}

func TestUnresponsiveNodeDoesNotHideTheReturnOfTheOthers(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(0)
	restarted := []*clusterNode{c.findNode("keeper-0/0"), c.findNode("keeper-0/1")}
	restarted[0].isDown, restarted[1].isDown, c.findNode("keeper-0/2").isUnresponsive = true, true, true
	var outcomes []error
	ledger.Request(c.nodes[0].Ledger, c.peers.Generations[0].Keepers[0].PublicKey, &protocol.TimeRequest{}, time.Minute, func(_ *protocol.TimeResponse, err error) {
		outcomes = append(outcomes, err)
	})
	c.runFor(time.Second)
	restarted[0].isDown, restarted[1].isDown = false, false
	c.runFor(3 * time.Second)
	if len(outcomes) != 1 || outcomes[0] != nil {
		t.Errorf("outcomes are %v, expected one success", outcomes)
	}
}

func TestFetchDoesNotWaitForThePollTimeoutOfAnUnresponsiveNode(t *testing.T) {
	c := newCluster(t, 1)
	c.runFor(time.Second)
	for _, n := range c.nodes[1:] {
		assert.RequireNoError(t, n.Merge(&protocol.Evidence{Round: roundID, Descriptor: &c.peers.BuildRound(t, roundID).Signed}))
	}
	c.findNode("keeper-0/0").hangsAtFetch = true
	c.runFor(3 * time.Second)
	if !c.findNode("keeper-0/0").hasHung || c.nodes[0].Get(roundID) == nil {
		t.Error("expected the tally to ask keeper-0, and then to fetch the descriptor elsewhere")
	}
}

func TestFetchFromAReplacedProcessDelaysNoOther(t *testing.T) {
	c := newCluster(t, 1)
	predecessor, tally := c.findNode("keeper-0/0"), c.nodes[0]
	predecessor.hangsAtFetch = true
	descriptor := &protocol.Evidence{Round: roundID, Descriptor: &c.peers.BuildRound(t, roundID).Signed}
	for _, n := range c.nodes[2:] {
		n.isDown = true
	}
	assert.RequireNoError(t, predecessor.Merge(descriptor))
	for deadline := c.now.Add(3 * time.Second); !predecessor.hasHung && c.now.Before(deadline); {
		c.runFor(100 * time.Millisecond)
	}
	if !predecessor.hasHung || tally.Get(roundID) != nil {
		t.Fatal("expected a pending fetch at keeper-0, and no descriptor at the tally")
	}

	c.startNode(c.peers.Generations[0].Keepers[0], 0, predecessor.settings, predecessor.store)
	c.runFor(3 * time.Second)
	if tally.Get(roundID) == nil {
		t.Error("the tally lacks the descriptor, expected it to fetch that from the successor")
	}
}

func TestRefusalsDoNotDiscardEveryAnswerOfASlowNode(t *testing.T) {
	c := newCluster(t, 3)
	c.runFor(0)
	refusal := protocol.Refuse(protocol.Rejected, "the round runs on node 0")
	slow := c.findNode("keeper-0/0")
	c.findNode("keeper-0/1").answer, c.findNode("keeper-0/2").answer, slow.hasHung = refusal, refusal, true
	var outcomes []error
	for range 2 {
		slow.heldCalls = nil
		ledger.Request(c.nodes[0].Ledger, c.peers.Generations[0].Keepers[0].PublicKey, &protocol.TimeRequest{}, time.Minute, func(_ *protocol.TimeResponse, err error) {
			outcomes = append(outcomes, err)
		})
		c.runFor(3 * time.Second)
		slow.heldCalls[0](&protocol.TimeResponse{}, nil)
	}
	if len(outcomes) != 2 || outcomes[1] != nil {
		t.Errorf("outcomes are %v, expected the retry to succeed", outcomes)
	}
}

func TestResultInTransitIsNotFetchedAgain(t *testing.T) {
	c := newCluster(t, 1)
	c.runFor(time.Second)
	published := c.peers.BuildPublication(t, roundID-60, protocoltest.Outcome{})
	for _, n := range c.nodes[1:] {
		assert.RequireNoError(t, n.Merge(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
		n.hangsAtFetch = true
	}
	c.runFor(4 * time.Second)
	if asked := slices.DeleteFunc(slices.Clone(c.nodes), func(n *clusterNode) bool { return !n.hasHung }); len(asked) != 1 {
		t.Errorf("%d keepers were asked for the result, expected 1", len(asked))
	}
}

func TestAdvanceStaysWithANodeThatAnswersItsPolls(t *testing.T) {
	for _, hasHung := range []bool{false, true} {
		c := newCluster(t, 3)
		c.runFor(0)
		first, second := c.findNode("keeper-0/0"), c.findNode("keeper-0/1")
		first.isUnresponsive = true
		first.hasHung = hasHung
		start := c.now
		ledger.Request(c.nodes[0].Ledger, c.peers.Generations[0].Keepers[0].PublicKey, &protocol.AdvanceRequest{}, time.Minute, func(*protocol.TimeResponse, error) {})
		c.runFor(100 * time.Millisecond)
		for second.requestCount == 0 && c.now.Sub(start) < time.Minute {
			c.runFor(100 * time.Millisecond)
		}
		expected := c.nodes[0].GetTiming().SyncTimeout / 2
		if hasHung {
			expected = 1400 * time.Millisecond
		}
		if delay := c.now.Sub(start); delay > expected || !hasHung && delay != expected {
			t.Errorf("the second node is asked after %s if hasHung is %t, expected %s", delay, hasHung, expected)
		}
	}
}

func TestNewResultIsAwaitedFromASiblingForOneTimeout(t *testing.T) {
	c := newCluster(t, 3)
	published := c.peers.BuildPublication(t, roundID, protocoltest.Outcome{})
	for _, n := range c.nodes {
		assert.RequireNoError(t, n.Merge(&protocol.Evidence{Round: roundID, Descriptor: &published.Result.Descriptor}))
	}
	c.runFor(2 * time.Second)
	for _, address := range []string{"tally/0", "keeper-0/0"} {
		assert.RequireNoError(t, c.findNode(address).Merge(&protocol.Evidence{Round: roundID, Result: published.Encoded, Attestation: published.Attestation}))
	}
	timeout := c.nodes[0].GetTiming().SyncTimeout
	hasResult := func(address string) bool { return c.findNode(address).Get(roundID).Inventory.HasResult() }
	c.runFor(timeout / 2)
	if !hasResult("keeper-0/1") || hasResult("keeper-1/1") {
		t.Errorf("keeper-0/1 has the result: %t, and keeper-1/1: %t, expected only the former", hasResult("keeper-0/1"), hasResult("keeper-1/1"))
	}
	if c.runFor(timeout); !hasResult("keeper-1/1") {
		t.Error("keeper-1/1 lacks the result after the timeout")
	}
}

// Each caller repeats its request 100 ms after a failure at the latest, like the tally for four rounds and six kinds of request.
func TestRetriesOfManyCallersShareOneRate(t *testing.T) {
	const callerCount, secondCount, maxRate = 24, 5, 150
	c := newCluster(t, 3)
	c.runFor(0)
	for _, n := range c.nodes {
		n.answer = protocol.Refuse(protocol.Unavailable, "keeper is catching up")
	}
	idleCount := callerCount
	for range 10 * secondCount {
		for ; idleCount > 0; idleCount-- {
			ledger.Request(c.nodes[0].Ledger, c.peers.Generations[0].Keepers[0].PublicKey, &protocol.TimeRequest{}, time.Minute, func(_ *protocol.TimeResponse, err error) {
				assert.ExpectError(t, err, "catching up")
				idleCount++
			})
		}
		c.runFor(100 * time.Millisecond)
	}
	requestCount := 0
	for _, n := range c.nodes {
		requestCount += n.requestCount
	}
	if rate := requestCount / secondCount; rate > maxRate || rate < maxRate/2 {
		t.Errorf("the keeper gets %d requests per second, expected %d to %d", rate, maxRate/2, maxRate)
	}
}
