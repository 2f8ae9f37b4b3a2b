package results

import (
	"sync"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// maxCachedEstimateCount exceeds a year of 250 groups. An estimate and its label take about 60 bytes.
const maxCachedEstimateCount = 100_000

type estimateKey struct {
	descriptor    codec.Digest
	distinctIndex int
}

// EstimateCache holds the distinct counts of one ledger's rounds, because 250 groups cost ten times as much as the rest
// of a summary. It is safe for concurrent use, and a nil cache holds nothing.
type EstimateCache struct {
	mutex         sync.Mutex
	counts        map[estimateKey]protocol.DistinctCount
	estimateCount int
}

func (c *EstimateCache) loadCount(v *View, distinctIndex int) protocol.DistinctCount {
	if c == nil || v.Round.Measurement.Distincts[distinctIndex].GroupBy == "" {
		return v.Round.ComputeDistinctCount(v.Totals, distinctIndex)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := estimateKey{v.Round.Digest, distinctIndex}
	if count, isCached := c.counts[key]; isCached {
		return count
	}
	count := v.Round.ComputeDistinctCount(v.Totals, distinctIndex)
	c.estimateCount += len(count.Estimates)
	// Eviction is random, because a series longer than the cache would always miss if the oldest entry were evicted.
	for otherKey, other := range c.counts {
		if c.estimateCount <= maxCachedEstimateCount {
			break
		}
		c.estimateCount -= len(other.Estimates)
		delete(c.counts, otherKey)
	}
	if c.counts == nil {
		c.counts = map[estimateKey]protocol.DistinctCount{}
	}
	c.counts[key] = count
	return count
}
