package ledger_test

import (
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

func TestHistoryIsFetchedOneAtATimeWhileARoundCloses(t *testing.T) {
	const historyCount = 20
	peers := nodetest.NewPeers(t)
	source, round := openCollector(peers, nodetest.NewStore()), peers.BuildRound(t, roundID)
	assert.RequireNoError(t, source.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
	for index := range protocol.RoundID(historyCount) {
		published := peers.BuildPublication(t, roundID-60*(index+1), protocoltest.Outcome{})
		assert.RequireNoError(t, source.Merge(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
	}
	for name, test := range map[string]struct {
		now           time.Time
		expectedCount int
	}{
		"counting": {roundID.Time(), 9},
		"closing":  {round.Times.EndTime(), 1},
		"expired":  {round.Times.ExpiryTime(), 9},
	} {
		empty := openCollector(peers, nodetest.NewStore())
		empty.runtime.SetTime(test.now)
		runningCount, maxRunningCount, countByPeer := 0, 0, map[string]int{}
		empty.runtime.OnCall = func(request protocol.Message, _ time.Duration) {
			if fetch, isFetch := request.(*protocol.FetchRequest); isFetch && fetch.Outline.Times.ID != roundID {
				runningCount++
				maxRunningCount = max(maxRunningCount, runningCount)
			}
		}
		empty.runtime.RunUntilIdle(empty, func(peer network.Collector, request protocol.Message) protocol.Message {
			fetch, isFetch := request.(*protocol.FetchRequest)
			if !isFetch {
				return source.HandleSync(request.(*protocol.SyncRequest))
			} else if fetch.Outline.Times.ID != roundID {
				runningCount--
				countByPeer[peer.Name]++
			}
			return source.HandleFetch(fetch)
		})
		if rounds, err := empty.ListRounds(); err != nil || len(rounds) != historyCount+1 {
			t.Errorf("%s: the ledger lists %d rounds with error %v, expected %d", name, len(rounds), err, historyCount+1)
		}
		if maxRunningCount != test.expectedCount || len(countByPeer) != nodetest.KeeperCount {
			t.Errorf("%s: up to %d concurrent fetches from %v, expected %d, from every keeper", name, maxRunningCount, countByPeer, test.expectedCount)
		}
	}
}

// hookedStore calls beforeWrite with the name of each file that is about to be written.
type hookedStore struct {
	*nodetest.Store
	beforeWrite func(name string)
}

func (s *hookedStore) Write(name string, data []byte) error {
	s.beforeWrite(name)
	return s.Store.Write(name, data)
}

func TestRecordWriteDelaysNoOtherRoundAndKeepsItsRoster(t *testing.T) {
	peers := nodetest.NewPeers(t)
	settings := peers.BuildSettings()
	var rounds []*protocol.Round
	for index := range 3 {
		peers.Roster = protocoltest.NewRoster(20 + index)
		settings.Rosters = append(settings.Rosters, node.ApproveRoster(peers.Roster))
		rounds = append(rounds, peers.BuildRound(t, roundID+protocol.RoundID(60*index)))
	}
	store := &hookedStore{Store: nodetest.NewStore()}
	env, _ := nodetest.NewEnvironment(peers.GetTallyKey(), store, settings, roundID.Time())
	c := ledger.Open(env)
	describe := func(round *protocol.Round) {
		assert.RequireNoError(t, c.Merge(&protocol.Evidence{Round: round.ID, Descriptor: &round.Signed}))
	}
	store.beforeWrite = func(name string) {
		if name != "rounds/"+roundID.String() {
			return
		}
		// Each of these calls deadlocks if the ledger holds its mutex during the write.
		describe(rounds[1])
		describe(rounds[2])
		if c.Get(roundID) != nil {
			t.Error("the entry is visible before its record is durable")
		}
	}
	describe(rounds[0])
	if entry := c.Get(roundID); entry.DescribedSequence <= c.Get(rounds[2].ID).DescribedSequence {
		t.Errorf("DescribedSequence is %d, expected it to follow the changes made during the write", entry.DescribedSequence)
	}
	if _, err := store.Read("rosters/" + rounds[0].Roster.String()); err != nil {
		t.Errorf("the roster of the round is not stored: %v", err)
	}
}
