package worker

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/internal/worker/workertest"
)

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
			initialCPU, initialFaults := workertest.ReadUsage(b)
			for b.Loop() {
				_, err := variant.create(variant.request, output)
				assert.RequireNoError(b, err)
			}
			cpu, faults := workertest.ReadUsage(b)
			b.ReportMetric((cpu-initialCPU)/float64(b.N), "cpu-us/op")
			b.ReportMetric((faults-initialFaults)/float64(b.N), "faults/op")
		})
	}
}
