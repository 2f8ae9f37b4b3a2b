package tally

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger"
)

// includedSet is Ledger.LoadIncludedSet for the result with the given summary.
type includedSet struct {
	summary   codec.Digest
	expiresAt time.Time
	*ledger.IncludedSet
}

// includedSetCache lets a status show a relay's inclusion without a read of the disk, which must not hold the tally's mutex.
type includedSetCache struct {
	// loadMutex is held during a read, so that the requests of many relays share one.
	loadMutex sync.Mutex
	sets      atomic.Pointer[[]includedSet]
}

func (c *includedSetCache) list() []includedSet {
	if sets := c.sets.Load(); sets != nil {
		return *sets
	}
	return nil
}

// find returns nil unless the entry's result is loaded. It takes no lock.
func (c *includedSetCache) find(entry *ledger.Entry) *ledger.IncludedSet {
	for _, set := range c.list() {
		if set.summary == entry.Summary {
			return set.IncludedSet
		}
	}
	return nil
}

// showsInclusion reports whether relays learn their inclusion in the round of entry, which may be nil. They hold a round until that
// cutoff at most. The limit also keeps their requests from loading every stored result.
func showsInclusion(entry *ledger.Entry, now time.Time) bool {
	return entry != nil && entry.Inventory.HasResult() && now.Before(entry.Times.GetInclusionCutoff())
}

// loadIncludedSet reads the entry's result once per run. It returns nil unless showsInclusion holds, or if the ledger must fetch that
// result again. The caller holds no mutex.
func (t *Tally) loadIncludedSet(entry *ledger.Entry) *ledger.IncludedSet {
	c := &t.includedSets
	now := t.env.Now()
	if !showsInclusion(entry, now) {
		return nil
	}
	if included := c.find(entry); included != nil {
		return included
	}
	c.loadMutex.Lock()
	defer c.loadMutex.Unlock()
	if included := c.find(entry); included != nil {
		return included
	}
	// A node in which the read stalls answers no relay, and must fail its polls as for a write.
	endRead := t.outages.store.BeginWrite()
	included := t.ledger.LoadIncludedSet(entry.ID)
	endRead()
	if included != nil {
		sets := slices.DeleteFunc(slices.Clone(c.list()), func(set includedSet) bool { return !now.Before(set.expiresAt) })
		c.sets.Store(new(append(sets, includedSet{entry.Summary, entry.Times.GetInclusionCutoff(), included})))
	}
	return included
}

// prefetchIncludedSet serves the status requests that have been held since before the result. The caller holds the tally's mutex.
func (t *Tally) prefetchIncludedSet(r *round, entry *ledger.Entry) {
	r.isLoadingIncludedSet = true
	t.env.Go(func() {
		t.loadIncludedSet(entry)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		r.isLoadingIncludedSet = false
		t.env.Wake()
	})
}
