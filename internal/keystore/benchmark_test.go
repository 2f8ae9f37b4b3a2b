package keystore

import (
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/internal/worker/workertest"
)

// BenchmarkKeeperRound measures the life of one key: 6,500 parts in batches of 128, a sum over 97%, and erasure.
func BenchmarkKeeperRound(b *testing.B) {
	b.Run("unprepared", func(b *testing.B) { measureKeeperRound(b, false) })
	b.Run("prepared", func(b *testing.B) { measureKeeperRound(b, true) })
}

func measureKeeperRound(b *testing.B, isPrepared bool) {
	const relayCount, batchSize = 6500, 128
	scope := mask.Scope{Shape: vector.Shape{CounterCount: 2000, SketchWordCount: 8192}}
	keys := openKeys(b, b.TempDir())
	var cpu, faults float64
	var sumTime, eraseTime time.Duration
	for b.Loop() {
		info, err := keys.Create(testKeyID, nil)
		assert.RequireNoError(b, err)
		b.StopTimer()
		parts, _ := createParts(b, info.PublicKey, relayCount)
		initialCPU, initialFaults := workertest.ReadUsage(b)
		b.StartTimer()
		for batch := range slices.Chunk(parts, batchSize) {
			_, err := keys.Add(testKeyID, scope, batch)
			assert.RequireNoError(b, err)
		}
		included := listEnrollments(parts[:relayCount*97/100])
		if isPrepared {
			assert.RequireNoError(b, keys.PrepareSum(testKeyID, scope, included))
		}
		start := time.Now()
		_, err = keys.Sum(testKeyID, scope, codec.Digest{}, included, nil)
		assert.RequireNoError(b, err)
		sumTime += time.Since(start)
		start = time.Now()
		assert.RequireNoError(b, keys.Erase(testKeyID))
		eraseTime += time.Since(start)
		finalCPU, finalFaults := workertest.ReadUsage(b)
		cpu, faults = cpu+finalCPU-initialCPU, faults+finalFaults-initialFaults
	}
	b.ReportMetric(cpu/relayCount/float64(b.N), "cpu-us/relay")
	b.ReportMetric(faults/relayCount/float64(b.N), "faults/relay")
	b.ReportMetric(sumTime.Seconds()*1000/float64(b.N), "ms/sum")
	b.ReportMetric(eraseTime.Seconds()*1000/float64(b.N), "ms/erase")
}
