package ledger_test

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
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

// concurrentRuntime answers each call from source, on a goroutine of its own.
type concurrentRuntime struct {
	*nodetest.Runtime
	source *collector
	calls  sync.WaitGroup
}

func (r *concurrentRuntime) Call(_ network.Collector, request protocol.Message, _ time.Duration, done func(protocol.Message, error)) {
	r.calls.Go(func() {
		if fetch, isFetch := request.(*protocol.FetchRequest); isFetch {
			done(nodetest.CopyMessage(r.source.HandleFetch(fetch)), nil)
		} else {
			response := r.source.HandleSync(request.(*protocol.SyncRequest))
			response.Time = r.Now().UnixMilli()
			done(response, nil)
		}
	})
}

// countConcurrentResultWrites returns the most results that an empty ledger writes at once as it catches up at now.
// Each write waits up to maxWait for a second one to begin.
func countConcurrentResultWrites(t *testing.T, peers *nodetest.Peers, source *collector, now time.Time, maxWait time.Duration) int {
	var mutex sync.Mutex
	runningCount, maxRunningCount := 0, 0
	overlap, reportOverlap := context.WithCancel(t.Context())
	defer reportOverlap()
	store := &hookedStore{Store: nodetest.NewStore(), beforeWrite: func(name string) {
		if !strings.HasPrefix(name, "results/") {
			return
		}
		mutex.Lock()
		runningCount++
		if maxRunningCount = max(maxRunningCount, runningCount); runningCount > 1 {
			reportOverlap()
		}
		mutex.Unlock()
		select {
		case <-overlap.Done():
		case <-time.After(maxWait):
		}
		mutex.Lock()
		defer mutex.Unlock()
		runningCount--
	}}
	env, runtime := nodetest.NewEnvironment(peers.GetTallyKey(), store, peers.BuildSettings(), now)
	concurrent := &concurrentRuntime{Runtime: runtime, source: source}
	env.Runtime = concurrent
	empty := &collector{ledger.Open(env), runtime}
	for range 10 {
		empty.Step()
		concurrent.calls.Wait()
	}
	actual, err := empty.ListRounds()
	if err != nil || len(actual) != historyCount+1 {
		t.Errorf("the ledger lists %d rounds with error %v, expected %d", len(actual), err, historyCount+1)
	}
	return maxRunningCount
}

// historyCount exceeds the number of concurrent fetches, so some begin before the closing round is stored and some after.
const historyCount = 14

func TestHistoryIsStoredOneAtATimeWhileARoundCloses(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
	source := openCollector(peers, nodetest.NewStore())
	round := peers.BuildRound(t, roundID)
	assert.RequireNoError(t, source.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
	for index := range protocol.RoundID(historyCount) {
		published := peers.BuildPublication(t, roundID-60*(index+1), protocoltest.Outcome{})
		assert.RequireNoError(t, source.Merge(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
	}
	if count := countConcurrentResultWrites(t, peers, source, round.Times.GetEndTime(), 20*time.Millisecond); count != 1 {
		t.Errorf("%d concurrent writes while the round is closing, expected 1", count)
	}
	for _, now := range []time.Time{roundID.Time(), round.Times.GetExpiryTime()} {
		if count := countConcurrentResultWrites(t, peers, source, now, 5*time.Second); count < 2 {
			t.Errorf("%d concurrent writes at %s, expected several", count, now)
		}
	}
}

// stalledFetchRuntime leaves every FetchRequest unanswered, and counts them by peer.
type stalledFetchRuntime struct {
	*nodetest.Runtime
	fetchCounts map[string]int
}

func (r *stalledFetchRuntime) Call(peer network.Collector, request protocol.Message, timeout time.Duration, done func(protocol.Message, error)) {
	if _, isFetch := request.(*protocol.FetchRequest); isFetch {
		r.fetchCounts[peer.Name]++
	} else {
		r.Runtime.Call(peer, request, timeout, done)
	}
}

func TestHistoryLeavesOneFetchSlotPerPeerAndMostOfTheLinkWhileALaterRoundCloses(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
	round := peers.BuildRound(t, roundID)
	for name, test := range map[string]struct {
		step                     protocol.RoundID
		hasResult, isProgressing bool
		// expectedCounts has the concurrent fetches of each peer that has any.
		expectedCounts []int
	}{
		"earlier results in transfer": {-60, true, true, []int{1, 1}},
		"earlier results that stall":  {-60, true, false, slices.Repeat([]int{2}, nodetest.KeeperCount)},
		"later results":               {60, true, true, slices.Repeat([]int{3}, nodetest.KeeperCount)},
		"earlier open rounds":         {-60, false, true, slices.Repeat([]int{3}, nodetest.KeeperCount)},
	} {
		source := openCollector(peers, nodetest.NewStore())
		for index := range protocol.RoundID(historyCount) {
			published := peers.BuildPublication(t, roundID+test.step*(index+1), protocoltest.Outcome{})
			evidence := &protocol.Evidence{Round: published.Round.ID, Descriptor: &published.Round.Signed}
			if test.hasResult {
				evidence.Result, evidence.Attestation = published.Encoded, published.Attestation
			}
			assert.RequireNoError(t, source.Merge(evidence))
		}
		env, runtime := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), peers.BuildSettings(), round.Times.GetEndTime())
		stalled := &stalledFetchRuntime{runtime, map[string]int{}}
		env.Runtime = stalled
		env.GetProgressAge = func(network.Collector) (time.Duration, bool) { return 0, test.isProgressing }
		c := &collector{ledger.Open(env), runtime}
		assert.RequireNoError(t, c.Merge(&protocol.Evidence{Round: roundID, Descriptor: &round.Signed}))
		for second := range time.Duration(5) {
			runtime.SetTime(round.Times.GetEndTime().Add(second * time.Second))
			source.runtime.SetTime(runtime.Now())
			runtime.RunUntilIdle(c, func(_ network.Collector, request protocol.Message) protocol.Message {
				return source.HandleSync(request.(*protocol.SyncRequest))
			})
		}
		if counts := slices.Collect(maps.Values(stalled.fetchCounts)); !slices.Equal(counts, test.expectedCounts) {
			t.Errorf("%s: the peers have %v concurrent fetches, expected %v", name, counts, test.expectedCounts)
		}
	}
}

func TestReasonDoesNotDenyAResultThatIsBeingFetched(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
	published := peers.BuildPublication(t, roundID, protocoltest.Outcome{})
	source := openCollector(peers, nodetest.NewStore())
	assert.RequireNoError(t, source.Merge(&protocol.Evidence{Round: roundID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
	env, runtime := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), peers.BuildSettings(), published.Round.Times.GetExpiryTime())
	env.Runtime = &stalledFetchRuntime{runtime, map[string]int{}}
	c := &collector{ledger.Open(env), runtime}
	assert.RequireNoError(t, c.Merge(&protocol.Evidence{
		Round: roundID, Descriptor: &published.Round.Signed, Roster: published.Result.Roster, Proposal: published.Result.Proposal, Votes: published.Result.Votes,
	}))
	for _, arePeersUp := range []bool{true, false} {
		runtime.SetTime(runtime.Now().Add(time.Minute))
		source.runtime.SetTime(runtime.Now())
		runtime.RunUntilIdle(c, func(_ network.Collector, request protocol.Message) protocol.Message {
			if !arePeersUp {
				return nil
			}
			return source.HandleSync(request.(*protocol.SyncRequest))
		})
		rounds, _ := c.ListRounds()
		if info := rounds[0]; info.State != ledger.Unconfirmed || strings.Contains(info.Reason, "no result from tally") == arePeersUp {
			t.Errorf("with arePeersUp %t the round is %s with the reason %q", arePeersUp, info.State, info.Reason)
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
	peers := nodetest.NewSeededPeers(t)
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
