package approval

import (
	"sync"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
)

// A measurement with a table of countries takes a second to parse, and a collector reads it again whenever any of its files changes.
const minCachedTextBytes, maxCachedCount = 1 << 20, 4

// parsedMeasurements is indexed by the hash of the text.
var parsedMeasurements = struct {
	sync.Mutex
	byHash map[codec.Digest]*measurement.Measurement
}{byHash: map[codec.Digest]*measurement.Measurement{}}

// parseMeasurement is measurement.Parse for callers that do not change the result.
func parseMeasurement(path string, text []byte) (*measurement.Measurement, error) {
	if len(text) < minCachedTextBytes {
		return measurement.Parse(path, text)
	}
	hash := codec.HashBytes(text)
	cache := &parsedMeasurements
	cache.Lock()
	defer cache.Unlock()
	if cache.byHash[hash] == nil {
		m, err := measurement.Parse(path, text)
		if err != nil {
			return nil, err
		}
		if len(cache.byHash) >= maxCachedCount {
			clear(cache.byHash)
		}
		cache.byHash[hash] = m
	}
	return cache.byHash[hash], nil
}
