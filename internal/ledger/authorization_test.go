package ledger_test

import (
	"errors"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

// newClusterWithSuccessor returns a cluster that has published the round before roundID. Other collectors, which do not
// run, take over at start.
func newClusterWithSuccessor(t *testing.T, start protocol.RoundID) (*cluster, *protocol.Round) {
	c := newCluster(t, 1)
	published := c.peers.BuildPublication(t, roundID-60, protocoltest.Outcome{})
	c.peers.AddGeneration(c.peers.Generations[0].Name, start, 2)
	for _, collector := range c.peers.Generations[0].ListCollectors() {
		started := c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
		assert.RequireNoError(t, started.Merge(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
	}
	return c, published.Round
}

func TestKeyOfARemovedCollectorEndsWithItsLastRound(t *testing.T) {
	c, last := newClusterWithSuccessor(t, roundID)
	c.now = last.Times.GetExpiryTime().Add(-2 * time.Second)
	for _, collector := range c.peers.Generations[1].ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	successor := c.findNode(c.peers.Generations[1].Tally.Address)
	removedKey := c.peers.Generations[0].Keepers[0].PublicKey
	assert.RequireNoError(t, successor.Merge(c.nodes[0].HandleFetch(&protocol.FetchRequest{Inventory: protocol.Inventory{Times: last.Times}})))
	c.runFor(time.Second)
	if !successor.IsCollector(removedKey) {
		t.Error("the key is refused before the expiry of its last round")
	}
	c.runFor(2 * time.Second)
	if successor.IsCollector(removedKey) || !successor.IsCollector(c.peers.Generations[1].Keepers[0].PublicKey) {
		t.Error("expected only the keys of the successor to be admitted")
	}
	if limit := successor.GetFormerCollectorLimit(removedKey); limit != 16<<10 {
		t.Errorf("request limit of the former collector is %d, expected 16 KiB", limit)
	}
	answeredCount := 0
	for range 100 {
		if _, isEvidence := successor.AnswerFormerCollector(removedKey, &protocol.FetchRequest{}).(*protocol.Evidence); isEvidence {
			answeredCount++
		}
	}
	if answeredCount != 12 {
		t.Errorf("%d fetches of the former collector are answered at once, expected 12", answeredCount)
	}
}

func TestKeeperThatIsRemovedWhileDownLosesItsKeyAndDeniesNoRound(t *testing.T) {
	c := newCluster(t, 1)
	last := c.peers.BuildRound(t, roundID)
	previous := c.peers.Generations[0]
	removed := c.findNode("keeper-2/0")
	successor := *previous
	successor.Start = int64(roundID + 60)
	successor.Previous = previous.ComputeDigest()
	successor.Keepers = previous.Keepers[:2]
	c.peers.Generations = append(c.peers.Generations, &successor)
	c.now = last.Times.GetExpiryTime().Add(time.Minute)
	removed.runtime.SetTime(c.now)
	for _, collector := range successor.ListCollectors() {
		started := c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
		assert.RequireNoError(t, started.Merge(&protocol.Evidence{Round: roundID, Descriptor: &last.Signed}))
	}
	c.runFor(3 * time.Second)
	if c.findNode("keeper-0/0").IsCollector(previous.Keepers[2].PublicKey) {
		t.Error("the round without an outcome keeps the key admitted after its expiry")
	}
	for range 10 {
		removed.runtime.SetTime(removed.runtime.Now().Add(time.Second))
		removed.runtime.RunUntilIdle(removed, func(peer network.Collector, request protocol.Message) protocol.Message {
			return c.findNode(peer.Address).AnswerFormerCollector(previous.Keepers[2].PublicKey, request)
		})
	}
	if _, err := removed.ListRounds(); !errors.Is(err, ledger.ErrCatchingUp) {
		t.Errorf("error is %v, expected ErrCatchingUp without the successor", err)
	}
}

func TestFormerCollectorThatLacksALaterSuccessorDeniesNoRound(t *testing.T) {
	c := newCluster(t, 1)
	first := c.peers.Generations[0]
	addSuccessor := func(start protocol.RoundID) {
		successor := *first
		successor.Start = int64(start)
		successor.Previous = c.peers.Generations.GetLatest().ComputeDigest()
		successor.Keepers = first.Keepers[:2]
		c.peers.Generations = append(c.peers.Generations, &successor)
	}
	addSuccessor(roundID)
	c.now = (roundID + 600).Time()
	former := c.startNode(first.Keepers[2], 0, c.peers.BuildSettings(), nodetest.NewStore())
	addSuccessor(roundID + 620)
	for _, collector := range c.peers.Generations.GetLatest().ListCollectors() {
		c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	c.runFor(10 * time.Second)
	_, err := former.ListRounds()
	assert.RequireNoError(t, err)

	c.runFor(20 * time.Second)
	if _, err := former.ReadResult(roundID + 620); !errors.Is(err, ledger.ErrCatchingUp) {
		t.Errorf("error is %v, expected ErrCatchingUp after the start of a generation that the node lacks", err)
	}
	problems := former.GetHealth(func(*ledger.Entry, *node.RoundProgress) {}).Problems
	if len(problems) != 1 || problems[0].Kind != node.SettingsInvalid {
		t.Errorf("problems are %v, expected only the missing generation", problems)
	}
}

func TestPendingSuccessorDoesNotHideTheCollectorsFromAClockThatIsAhead(t *testing.T) {
	c, _ := newClusterWithSuccessor(t, roundID+600)
	previous := c.findNode("keeper-0/0")
	c.now = c.now.Add(clockError)
	restarted := c.startNode(c.peers.Generations[0].Keepers[0], 0, previous.settings, previous.store)
	c.now = c.now.Add(-clockError)
	c.runFor(2 * time.Second)
	if now, _, isConfirmed := restarted.ReadClock(); !isConfirmed || now.Sub(c.now).Abs() > time.Second {
		t.Errorf("agreed time is %s and isConfirmed is %t, expected %s and true", now, isConfirmed, c.now)
	}
}

func TestIncomingCollectorKnowsNoRelayCountsOfEarlierRounds(t *testing.T) {
	c := newCluster(t, 1)
	round := c.peers.BuildRound(t, roundID)
	c.peers.AddGeneration(c.peers.Generations[0].Name, roundID+600, 2)
	incoming := c.startNode(c.peers.Generations[1].Keepers[0], 0, c.peers.BuildSettings(), nodetest.NewStore())
	assert.RequireNoError(t, incoming.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
	if progress := incoming.GetHealth(func(*ledger.Entry, *node.RoundProgress) {}).Rounds[0]; progress.ListedCount != 0 {
		t.Errorf("progress is %+v, expected no counts", progress)
	}
}

func TestExpiredRoundCanStillCloseAfterItsGenerationHasEnded(t *testing.T) {
	c := newCluster(t, 1)
	last := c.peers.BuildRound(t, roundID)
	c.peers.AddGeneration(c.peers.Generations[0].Name, roundID+60, 2)
	c.now = last.Times.GetExpiryTime().Add(time.Minute)
	for _, generation := range c.peers.Generations {
		for _, collector := range generation.ListCollectors() {
			started := c.startNode(collector, 0, c.peers.BuildSettings(), nodetest.NewStore())
			assert.RequireNoError(t, started.Merge(&protocol.Evidence{Round: roundID, Descriptor: &last.Signed}))
		}
	}
	c.runFor(2 * time.Second)
	if !c.findNode("keeper-0/0").IsCaughtUp(roundID) {
		t.Error("the keeper cannot catch up with the other keepers of the round, so it can neither release nor abort")
	}
}
