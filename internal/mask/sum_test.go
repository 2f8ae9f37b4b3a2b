package mask_test

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/vector"
)

// The tally chooses the order and the overlap of parts, forecasts and the proposal, and a revision changes the scope.
func TestSumCoversItsSetUnderConcurrentCalls(t *testing.T) {
	const partCount, callerCount, callCount = 8, 4, 300
	key := newRoundKey(t, 1)
	parts := make([]mask.Part, partCount)
	masks := make([]vector.Vector, partCount)
	for index := range parts {
		masks[index] = vector.New(measurement.SelectSegments(shape, ""))
		encapsulation, err := mask.CreateLayer(&mask.LayerRequest{RoundKeys: [][]byte{key.Public()}, Shape: masks[index].GetShape()}, [32]byte{}, masks[index])
		assert.RequireNoError(t, err)
		parts[index] = mask.Part{Enrollment: codec.Digest{byte(index)}, Contexts: make([]mask.Context, 1), Encapsulations: encapsulation}
	}
	accumulator := mask.NewAccumulator(key)
	callAccumulator := func(random *rand.Rand) {
		scope := mask.Scope{Shape: shape}
		expected := vector.New(shape)
		if random.IntN(50) == 0 {
			scope.Descriptor[0]++
		}
		var batch []mask.Part
		var enrollments []codec.Digest
		for _, index := range random.Perm(partCount)[:random.IntN(4)] {
			batch = append(batch, parts[index])
			enrollments = append(enrollments, parts[index].Enrollment)
			expected.Add(masks[index])
		}
		switch random.IntN(3) {
		case 0:
			for index, tag := range accumulator.Add(scope, batch) {
				if tag != (mask.Tag{Residue: masks[enrollments[index][0]].ComputeResidue()}) {
					t.Errorf("tag is %+v, expected the residue of its masks", tag)
				}
			}
		case 1:
			accumulator.PrepareSum(scope, enrollments)
		default:
			if sum := accumulator.Sum(scope, enrollments, nil); len(sum.Missing) == 0 && !bytes.Equal(sum.Vector, expected.Bytes()) {
				t.Errorf("the sum over %v differs from the sum of their masks", enrollments)
			}
		}
	}
	var callers sync.WaitGroup
	for seed := range uint64(callerCount) {
		callers.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for range callCount {
				callAccumulator(random)
			}
		})
	}
	callers.Wait()
}
