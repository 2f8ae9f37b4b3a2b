package worker

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/vector"
)

// readUsage returns the totals of this process and its reaped children.
func readUsage(b *testing.B) (cpuMicroseconds, faultCount float64) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		assert.RequireNoError(b, syscall.Getrusage(who, &usage))
		cpuMicroseconds += float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000
		faultCount += float64(usage.Minflt)
	}
	return cpuMicroseconds, faultCount
}

func BenchmarkCreateLayer(b *testing.B) {
	fullRequest, _ := createFullRequest(b, 6)
	createInProcess := func(request *mask.LayerRequest, output vector.Vector) ([]byte, error) {
		return mask.CreateLayer(request, testNoiseSeed, output)
	}
	for _, variant := range []struct {
		name    string
		request *mask.LayerRequest
		create  func(*mask.LayerRequest, vector.Vector) ([]byte, error)
	}{
		{"child", fullRequest, newChildMasker().CreateLayer},
		{"empty_child", &mask.LayerRequest{}, newChildMasker().CreateLayer},
		{"confined", fullRequest, confinedMasker{func(*mask.LayerRequest) [32]byte { return testNoiseSeed }}.CreateLayer},
		{"in_process", fullRequest, createInProcess},
	} {
		b.Run(variant.name, func(b *testing.B) {
			output := vector.New(variant.request.Shape)
			initialCPU, initialFaults := readUsage(b)
			for b.Loop() {
				_, err := variant.create(variant.request, output)
				assert.RequireNoError(b, err)
			}
			cpu, faults := readUsage(b)
			b.ReportMetric((cpu-initialCPU)/float64(b.N), "cpu-us/op")
			b.ReportMetric((faults-initialFaults)/float64(b.N), "faults/op")
		})
	}
}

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
		initialCPU, initialFaults := readUsage(b)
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
		finalCPU, finalFaults := readUsage(b)
		cpu, faults = cpu+finalCPU-initialCPU, faults+finalFaults-initialFaults
	}
	b.ReportMetric(cpu/relayCount/float64(b.N), "cpu-us/relay")
	b.ReportMetric(faults/relayCount/float64(b.N), "faults/relay")
	b.ReportMetric(sumTime.Seconds()*1000/float64(b.N), "ms/sum")
	b.ReportMetric(eraseTime.Seconds()*1000/float64(b.N), "ms/erase")
}
