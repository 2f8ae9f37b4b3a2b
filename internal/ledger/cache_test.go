package ledger_test

import (
	"bytes"
	"slices"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
)

const (
	recordCacheName = "published-rounds"
	// cacheBatchSize is the number of published rounds that makes a ledger write its record cache.
	cacheBatchSize = 16
)

// countingStore counts the reads that return records, and the writes of the record cache.
type countingStore struct {
	*nodetest.Store
	readCount, cacheWriteCount int
	// corruptName reads as corrupt until it is written.
	corruptName string
	// cacheWriteError, if set, is returned by each write of the record cache.
	cacheWriteError error
}

func (s *countingStore) Read(name string) ([]byte, error) {
	if name == s.corruptName {
		return nil, node.ErrCorrupt
	}
	data, err := s.Store.Read(name)
	if err == nil && name != ledger.RangesName {
		s.readCount++
	}
	return data, err
}

func (s *countingStore) Write(name string, data []byte) error {
	if name == recordCacheName {
		s.cacheWriteCount++
		if s.cacheWriteError != nil {
			return s.cacheWriteError
		}
	}
	if name == s.corruptName {
		s.corruptName = ""
	}
	return s.Store.Write(name, data)
}

// cacheFixture has a store that follows the rounds of source, which start at roundID.
type cacheFixture struct {
	t           *testing.T
	peers       *nodetest.Peers
	source      *collector
	sourceStore *nodetest.Store
	store       *countingStore
	roundCount  protocol.RoundID
}

// newCacheFixture returns a fixture whose store has caught up with roundCount published rounds.
func newCacheFixture(t *testing.T, roundCount int) *cacheFixture {
	peers := nodetest.NewSeededPeers(t)
	f := &cacheFixture{t: t, peers: peers, sourceStore: nodetest.NewStore(), store: &countingStore{Store: nodetest.NewStore()}}
	f.source = openCollector(peers, f.sourceStore)
	f.publishRounds(roundCount)
	f.catchUp(f.reopenLedger())
	return f
}

func (f *cacheFixture) allocateRoundID() protocol.RoundID {
	f.roundCount++
	return roundID + 60*(f.roundCount-1)
}

// mergeEvidence calls no Step, so like an earlier release it leaves the record cache unchanged.
func (f *cacheFixture) mergeEvidence(evidence *protocol.Evidence, replicas ...*collector) {
	for _, c := range append(replicas, f.source) {
		assert.RequireNoError(f.t, c.Merge(evidence))
	}
}

func (f *cacheFixture) publishRound(id protocol.RoundID, replicas ...*collector) {
	published := f.peers.BuildPublication(f.t, id, protocoltest.Outcome{})
	f.mergeEvidence(&protocol.Evidence{Round: id, Result: published.Encoded, Receipts: published.Summary.Receipts}, replicas...)
}

func (f *cacheFixture) publishRounds(count int) {
	for range count {
		f.publishRound(f.allocateRoundID())
	}
}

func (f *cacheFixture) catchUp(c *collector) { c.pullFrom(f.t, f.source, "keeper-0", "keeper-1") }

// reopenLedger sets readCount to the number of files that Open reads.
func (f *cacheFixture) reopenLedger() *collector {
	f.store.readCount = 0
	return openCollector(f.peers, f.store)
}

// requireSourceInventories compares c with a ledger that is opened from sourceStore, which has no record cache.
func (f *cacheFixture) requireSourceInventories(c *collector) {
	f.t.Helper()
	uncached := openCollector(f.peers, f.sourceStore)
	actual := c.HandleSync(&protocol.SyncRequest{}).Inventories
	expected := uncached.HandleSync(&protocol.SyncRequest{}).Inventories
	if !slices.Equal(actual, expected) {
		f.t.Fatalf("the ledger announces %+v, expected %+v", actual, expected)
	}
}

func (f *cacheFixture) requireReadCountAtOpen(expected int) {
	f.t.Helper()
	f.requireSourceInventories(f.reopenLedger())
	if f.store.readCount != expected {
		f.t.Fatalf("Open read %d files for %d rounds, expected %d", f.store.readCount, f.roundCount, expected)
	}
}

func TestOpenReadsOneFileForCachedRounds(t *testing.T) {
	for _, roundCount := range []int{cacheBatchSize, 10 * cacheBatchSize} {
		f := newCacheFixture(t, roundCount)
		running := f.reopenLedger()
		for uncachedCount := range cacheBatchSize {
			f.requireReadCountAtOpen(1 + uncachedCount)
			f.publishRounds(1)
			f.catchUp(running)
		}
		f.requireReadCountAtOpen(1)
		if f.store.cacheWriteCount != 2 {
			t.Errorf("%d rounds and one batch caused %d cache writes, expected 2", roundCount, f.store.cacheWriteCount)
		}
	}
}

func TestLateReceiptsCauseNoCacheWrite(t *testing.T) {
	f := newCacheFixture(t, 0)
	running := f.reopenLedger()
	for range cacheBatchSize - 1 {
		published := f.peers.BuildPublication(t, f.allocateRoundID(), protocoltest.Outcome{})
		for _, receipts := range [][]protocol.Signature{published.Summary.Receipts[:2], published.Summary.Receipts} {
			f.mergeEvidence(&protocol.Evidence{Round: published.Round.ID, Result: published.Encoded, Attestation: published.Attestation, Receipts: receipts}, running)
		}
	}
	f.catchUp(running)
	if f.store.cacheWriteCount != 0 {
		t.Errorf("%d rounds caused %d cache writes, expected none", f.roundCount, f.store.cacheWriteCount)
	}
}

func TestCorruptRecordCacheIsRebuilt(t *testing.T) {
	f := newCacheFixture(t, cacheBatchSize)
	f.store.corruptName = recordCacheName
	f.requireReadCountAtOpen(cacheBatchSize)
	f.catchUp(f.reopenLedger())
	f.requireReadCountAtOpen(1)
}

func TestFailedCacheWriteStopsNoCollector(t *testing.T) {
	f := newCacheFixture(t, 0)
	f.store.cacheWriteError = syscall.ENOSPC
	f.publishRounds(cacheBatchSize)
	f.catchUp(f.reopenLedger())
	if f.store.cacheWriteCount != 1 {
		t.Errorf("the ledger attempted %d cache writes, expected 1", f.store.cacheWriteCount)
	}
	f.requireReadCountAtOpen(cacheBatchSize)
}

func TestStaleRecordCacheHidesNoChange(t *testing.T) {
	f := newCacheFixture(t, 0)
	running := f.reopenLedger()
	aborted := f.peers.BuildRound(t, f.allocateRoundID())
	unconfirmed := f.peers.BuildPublication(t, f.allocateRoundID(), protocoltest.Outcome{})
	f.mergeEvidence(&protocol.Evidence{Round: aborted.ID, Descriptor: &aborted.Signed, Aborts: f.peers.SignAborts(aborted.Scope, 0b011)})
	f.mergeEvidence(&protocol.Evidence{Round: unconfirmed.Round.ID, Result: unconfirmed.Encoded, Attestation: unconfirmed.Attestation})
	f.publishRounds(cacheBatchSize)
	f.catchUp(running)

	f.mergeEvidence(&protocol.Evidence{Round: aborted.ID, Aborts: f.peers.SignAborts(aborted.Scope, 0b100)}, running)
	f.mergeEvidence(&protocol.Evidence{Round: unconfirmed.Round.ID, Receipts: unconfirmed.Summary.Receipts}, running)
	f.publishRound(f.allocateRoundID(), running)
	f.requireSourceInventories(f.reopenLedger())
	if f.store.cacheWriteCount != 1 {
		t.Errorf("the cache was written %d times, expected once before the changes", f.store.cacheWriteCount)
	}
}

func TestRecordCacheDoesNotReplaceCatchUp(t *testing.T) {
	f := newCacheFixture(t, cacheBatchSize)
	f.publishRounds(1)
	assert.RequireNoError(t, f.store.Remove("rounds/"+roundID.String()))
	c := f.reopenLedger()
	_, err := c.ListRounds()
	assert.RequireError(t, err, "catching up")
	if c.IsCaughtUp(roundID) || c.Get(roundID) != nil {
		t.Errorf("IsCaughtUp is %t and the deleted round has entry %v, expected false and none", c.IsCaughtUp(roundID), c.Get(roundID))
	}
	f.catchUp(c)
	f.requireSourceInventories(c)
}

func TestCachedRoundIsFetchedAgainIfItsRecordDiffers(t *testing.T) {
	for name, injectFault := range map[string]func(*cacheFixture){
		"corrupt record": func(f *cacheFixture) { f.store.corruptName = "rounds/" + roundID.String() },
		"unpublished result": func(f *cacheFixture) {
			other := f.peers.BuildPublication(f.t, roundID, protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{7: protocol.NoReport}})
			assert.RequireNoError(f.t, f.store.Remove("rounds/"+roundID.String()))
			assert.RequireNoError(f.t, f.reopenLedger().Merge(&protocol.Evidence{Round: roundID, Result: other.Encoded, Attestation: other.Attestation}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newCacheFixture(t, cacheBatchSize)
			expected, err := f.source.ReadResult(roundID)
			assert.RequireNoError(t, err)
			requireResult := func(c *collector) {
				t.Helper()
				if actual, err := c.ReadResult(roundID); err != nil || !bytes.Equal(actual, expected) {
					t.Fatalf("ReadResult returned %d bytes and error %v, expected the published bytes", len(actual), err)
				}
			}
			requireResult(f.reopenLedger())
			injectFault(f)
			c := f.reopenLedger()
			_, err = c.ReadResult(roundID)
			assert.RequireError(t, err, "catching up")
			f.catchUp(c)
			requireResult(c)
			requireResult(f.reopenLedger())
		})
	}
}

func TestSuccessorOverCachedRoundIsRefusedAtStart(t *testing.T) {
	f := newCacheFixture(t, 0)
	for index := range protocol.RoundID(cacheBatchSize) {
		f.publishRound(roundID - 60*index)
	}
	f.catchUp(f.reopenLedger())
	f.requireReadCountAtOpen(1)
	f.peers.AddGeneration(f.peers.Generations[0].Name, roundID, 4)
	r := &reassignment{peers: f.peers, store: f.store.Store, installed: f.peers.BuildSettings()}
	r.requireRefusalAtStart(t)
}
