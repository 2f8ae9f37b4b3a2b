package ledger_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

const roundID = nodetest.RoundID

// collector runs a ledger with the tally's key, which adds no receipt of its own.
type collector struct {
	*ledger.Ledger
	runtime *nodetest.Runtime
}

func openCollector(peers *nodetest.Peers, store node.Store) *collector {
	env, runtime := nodetest.NewEnvironment(peers.GetTallyKey(), store, peers.BuildSettings(), roundID.Time())
	return &collector{ledger.Open(env), runtime}
}

func (c *collector) Step() time.Time {
	alarm := node.NewAlarm(c.GetEnvironment().Now(), time.Minute)
	c.Ledger.Step(alarm)
	return alarm.Next
}

// pullFrom runs the exchange with keepers that answer from source. The others are unreachable.
func (c *collector) pullFrom(t *testing.T, source *collector, keeperNames ...string) {
	c.runtime.SetTime(c.runtime.Now().Add(2 * time.Second))
	source.runtime.SetTime(c.runtime.Now())
	isIdle := c.runtime.RunUntilIdle(c, func(peer network.Collector, request protocol.Message) protocol.Message {
		if !slices.Contains(keeperNames, peer.Name) {
			return nil
		} else if fetch, isFetch := request.(*protocol.FetchRequest); isFetch {
			return source.HandleFetch(fetch)
		}
		response := source.HandleSync(request.(*protocol.SyncRequest))
		// The test has given source the whole history.
		response.History.Complete = protocol.NewRange(0, protocol.EndOfTime)
		return response
	})
	if !isIdle {
		t.Fatal("the exchange does not end")
	}
}

// buildEvidence returns valid and invalid evidence for roundID by name.
func buildEvidence(t testing.TB, peers *nodetest.Peers) map[string]protocol.Evidence {
	published := peers.BuildPublication(t, roundID, protocoltest.Outcome{})
	round := published.Round
	first := published.Result.Proposal
	second := peers.SignResult(round, protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{7: protocol.NoReport}}).Proposal
	revised := round.Descriptor
	revised.Revision++
	revision := peers.SignRound(t, revised)
	vote := func(proposal *protocol.Proposal, voters protocol.KeeperSet) protocol.Evidence {
		return protocol.Evidence{Descriptor: &round.Signed, Proposal: proposal, Votes: peers.SignVotes(round.Scope, proposal.ComputeDigest(), voters)}
	}
	evidence := map[string]protocol.Evidence{
		"descriptor":         {Descriptor: &round.Signed},
		"revision":           {Descriptor: &revision.Signed},
		"first by 0":         vote(first, 0b001),
		"first by 1 and 2":   vote(first, 0b110),
		"second by 0 and 1":  vote(second, 0b011),
		"second certified":   vote(second, 0b111),
		"abort by 0":         {Aborts: peers.SignAborts(round.Scope, 0b001)},
		"abort by 1":         {Aborts: peers.SignAborts(round.Scope, 0b010)},
		"result":             {Result: published.Encoded, Attestation: published.Attestation, Receipts: published.Summary.Receipts[:1]},
		"receipts":           {Receipts: published.Summary.Receipts},
		"other round":        {Descriptor: &peers.BuildRound(t, roundID+60).Signed},
		"forged certificate": {Proposal: second, Votes: slices.Repeat(vote(second, 1).Votes[:1], 3)},
		"forged abort":       {Aborts: peers.SignAborts(protocol.NewScope(peers.Generations, roundID+60), 0b111)},
		"forged receipts":    {Receipts: published.Result.Votes},
		"surplus votes":      {Votes: append(make([]protocol.Signature, 40), published.Result.Votes[0])},
		"truncated result":   {Result: published.Encoded[:len(published.Encoded)-1]},
	}
	for name, item := range evidence {
		item.Round = roundID
		evidence[name] = item
	}
	return evidence
}

func (c *collector) mergeAll(evidence map[string]protocol.Evidence, names ...string) (lastErr error) {
	for _, name := range names {
		item := evidence[name]
		lastErr = c.Merge(nodetest.CopyMessage(&item).(*protocol.Evidence))
	}
	return lastErr
}

func TestMergeRules(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
	evidence := buildEvidence(t, peers)
	type state struct {
		revision                int
		votes, aborts, receipts protocol.KeeperSet
	}
	for _, test := range []struct {
		names    []string
		expected state
		// cause is that of the last merge.
		cause string
	}{
		{[]string{"revision", "descriptor"}, state{revision: 2}, ""},
		{[]string{"revision", "first by 0", "revision"}, state{revision: 1, votes: 0b001}, ""},
		{[]string{"first by 1 and 2"}, state{revision: 1}, ""},
		{[]string{"first by 0", "first by 1 and 2"}, state{revision: 1, votes: 0b111}, ""},
		{[]string{"first by 0", "second by 0 and 1"}, state{revision: 1, votes: 0b001}, "vote signature"},
		{[]string{"first by 0", "second certified"}, state{revision: 1, votes: 0b111}, ""},
		{[]string{"first by 0", "forged certificate"}, state{revision: 1, votes: 0b001}, "vote signature"},
		{[]string{"first by 0", "surplus votes"}, state{revision: 1, votes: 0b001}, "has 3 keepers"},
		{[]string{"other round"}, state{revision: 1}, "holds a descriptor"},
		{[]string{"forged abort"}, state{revision: 1}, "abort signature"},
		{[]string{"truncated result"}, state{revision: 1}, "not a result"},
		{[]string{"abort by 0", "result"}, state{receipts: 0b001}, ""},
		{[]string{"abort by 0", "abort by 1", "first by 0", "result"}, state{revision: 1, aborts: 0b011}, "is aborted"},
		{[]string{"result", "abort by 0", "abort by 1", "receipts"}, state{receipts: 0b111}, ""},
		{[]string{"result", "forged receipts"}, state{receipts: 0b001}, "receipt signature"},
	} {
		store := nodetest.NewStore()
		merged := openCollector(peers, store)
		assert.RequireNoError(t, merged.mergeAll(evidence, "descriptor"))
		assert.RequireError(t, merged.mergeAll(evidence, test.names...), test.cause)
		replica := openCollector(peers, nodetest.NewStore())
		replica.pullFrom(t, merged, "keeper-0")
		for name, c := range map[string]*collector{"merged": merged, "reopened": openCollector(peers, store), "replica": replica} {
			inventory := c.Get(roundID).Inventory
			if actual := (state{inventory.Revision, inventory.Votes, inventory.Aborts, inventory.Receipts}); actual != test.expected {
				t.Errorf("%q: the %s ledger has %+v, expected %+v", test.names, name, actual, test.expected)
			}
		}
	}
}

func TestMergeOrderDoesNotMatter(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
	evidence := buildEvidence(t, peers)
	random := rand.New(rand.NewPCG(1, 2))
	names := []string{"descriptor", "revision", "first by 0", "second by 0 and 1", "second certified", "forged certificate"}
	for range 20 {
		random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
		c := openCollector(peers, nodetest.NewStore())
		_ = c.mergeAll(evidence, names...)
		if entry := c.Get(roundID); !entry.IsCertified() || entry.Inventory.Proposal != evidence["second certified"].Proposal.ComputeDigest() {
			t.Fatalf("%q gives %+v", names, entry.Inventory)
		}
	}
}

func TestConcurrentMergesLeaveTheSameOutcomeInMemoryAndOnDisk(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
	evidence := buildEvidence(t, peers)
	for range 20 {
		store := nodetest.NewStore()
		c := openCollector(peers, store)
		var group sync.WaitGroup
		for _, names := range [][]string{{"result", "receipts"}, {"result"}, {"descriptor", "first by 0", "abort by 0"}, {"revision", "receipts"}} {
			group.Go(func() { _ = c.mergeAll(evidence, names...) })
		}
		group.Wait()
		if entry, stored := c.Get(roundID), openCollector(peers, store).Get(roundID); !entry.IsPublished() || stored.Inventory != entry.Inventory {
			t.Fatalf("inventory is %+v in memory and %+v on disk, expected the same published one", entry.Inventory, stored.Inventory)
		}
	}
}

func TestEmptyLedgerCatchesUp(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
	evidence := buildEvidence(t, peers)
	store := nodetest.NewStore()
	source, empty := openCollector(peers, nodetest.NewStore()), openCollector(peers, store)
	requireResult := func(expected error) {
		t.Helper()
		if data, err := empty.ReadResult(roundID); !errors.Is(err, expected) || err == nil && !bytes.Equal(data, evidence["result"].Result) {
			t.Fatalf("ReadResult returned %d bytes and %v, expected %v", len(data), err, expected)
		}
	}
	assert.RequireNoError(t, source.mergeAll(evidence, "result"))
	empty.pullFrom(t, source, "keeper-0")
	if empty.IsCaughtUp(roundID) {
		t.Fatal("the ledger has caught up from one keeper of three")
	}
	if _, err := empty.ReadResult(roundID + 60); !errors.Is(err, ledger.ErrCatchingUp) {
		t.Fatalf("ReadResult returned %v for a round without a descriptor, expected ErrCatchingUp", err)
	}
	requireResult(ledger.ErrCatchingUp)
	empty.pullFrom(t, source, "keeper-2")
	if !empty.IsCaughtUp(roundID) {
		t.Fatal("the ledger has not caught up from two keepers of three")
	}
	if _, err := empty.ReadResult(roundID + 60); !errors.Is(err, ledger.ErrNotPublished) {
		t.Fatalf("ReadResult returned %v for a round without a descriptor, expected ErrNotPublished", err)
	}
	// Keepers 0 and 1 do not answer, and their receipts would publish the stored result.
	requireResult(ledger.ErrCatchingUp)
	empty.pullFrom(t, source, "keeper-0", "keeper-2")
	// Another node may hold a majority of receipts.
	requireResult(ledger.ErrCatchingUp)
	assert.RequireNoError(t, source.mergeAll(evidence, "receipts"))
	empty.pullFrom(t, source, "keeper-2")
	requireResult(nil)

	assert.RequireNoError(t, store.Remove("results/"+roundID.String()))
	requireResult(ledger.ErrCatchingUp)
	empty.pullFrom(t, source, "keeper-0", "keeper-2")
	requireResult(nil)
}

func TestLedgerFetchesEachRoundOnceDespiteFailures(t *testing.T) {
	const roundCount = 20
	peers := nodetest.NewSeededPeers(t)
	source := openCollector(peers, nodetest.NewStore())
	empty := openCollector(peers, nodetest.NewStore())
	for index := range protocol.RoundID(roundCount) {
		published := peers.BuildPublication(t, roundID-60*index, protocoltest.Outcome{})
		assert.RequireNoError(t, source.Merge(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Receipts: published.Summary.Receipts}))
	}
	answeredCount := 0
	empty.runtime.RunUntilIdle(empty, func(peer network.Collector, request protocol.Message) protocol.Message {
		fetch, isFetch := request.(*protocol.FetchRequest)
		if !isFetch {
			return source.HandleSync(request.(*protocol.SyncRequest))
		} else if peer.Name == "keeper-0" {
			return nil
		}
		answeredCount++
		return source.HandleFetch(fetch)
	})
	if rounds, err := empty.ListRounds(); err != nil || len(rounds) != roundCount || answeredCount != roundCount {
		t.Fatalf("%d answers gave %d rounds and error %v, expected %d of each", answeredCount, len(rounds), err, roundCount)
	}
}

// FuzzMerge merges mutated evidence, and requires that whatever the ledger holds afterwards is genuine and durable.
func FuzzMerge(f *testing.F) {
	peers := nodetest.NewSeededPeers(f)
	evidence := buildEvidence(f, peers)
	names := []string{"descriptor", "revision", "first by 0", "second certified", "abort by 0", "abort by 1", "result", "receipts"}
	nodetest.AddMutationSeeds(f, func(program []byte) { f.Add([]byte{0, 2, 4, 3, 6, 7}, uint8(0b101010), program) })
	f.Fuzz(func(t *testing.T, order []byte, mutatedBits uint8, program []byte) {
		store := nodetest.NewStore()
		c := openCollector(peers, store)
		for index, selector := range order[:min(len(order), 8)] {
			item := evidence[names[int(selector)%len(names)]]
			mutated := nodetest.CopyMessage(&item).(*protocol.Evidence)
			if mutatedBits>>index&1 != 0 {
				nodetest.Mutate(mutated, program)
			}
			_ = c.Merge(mutated)
		}
		if c.Get(roundID) == nil {
			return
		}
		inventory, held := c.Answer(protocol.Inventory{Times: protocol.Times{ID: roundID}})
		assert.RequireNoError(t, openCollector(peers, nodetest.NewStore()).Merge(&held))
		if _, reopened := openCollector(peers, store).Answer(protocol.Inventory{Times: inventory.Times}); codec.HashValue(reopened) != codec.HashValue(held) {
			t.Fatalf("the reopened ledger differs from %+v", inventory)
		}
	})
}
