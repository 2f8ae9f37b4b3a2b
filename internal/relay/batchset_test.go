package relay_test

import (
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
)

func TestStoredBatchIDsHideTheirNumber(t *testing.T) {
	const entrySize = 9
	type record struct {
		Progress struct {
			Batches []byte `cbor:"batches"`
		} `cbor:"progress"`
	}
	countCommitted := func(stored record) (count int) {
		for entry := range slices.Chunk(stored.Progress.Batches, entrySize) {
			count += int(entry[entrySize-1])
		}
		return count
	}
	var counts [2][2]int
	for index, batchCount := range []int{1, 43} {
		f := newDescribedFixture(t, batchOnly)
		f.advanceTo(1)
		for range batchCount {
			f.sendBatch(1)
		}
		var checkpoint struct {
			Rounds []record `cbor:"rounds"`
		}
		data, _ := f.takeSnapshot().Read("checkpoint")
		assert.RequireNoError(t, codec.Decode(data, &checkpoint))
		f.requireCounts(int64(batchCount))
		var reports []record
		data, _ = f.store.Read("sealed-reports")
		assert.RequireNoError(t, codec.Decode(data, &reports))
		counts[index] = [2]int{countCommitted(checkpoint.Rounds[0]), countCommitted(reports[0])}
	}
	if counts[0] != counts[1] {
		t.Errorf("the checkpoint and the report have %v committed IDs after 1 and 43 batches, expected equal numbers", counts)
	}
}

func TestBatchIDsInMemoryHideTheirNumber(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		idCounts := map[int]bool{}
		for seed := range uint64(8) {
			f := newFixture(t, batchOnly)
			f.setSeed(seed)
			f.announceRounds()
			f.advanceTo(1)
			f.sendBatch(0)
			if isRestarted {
				f.restartCleanly()
			}
			f.sendBatch(1)
			idCounts[f.relay.CountBatchIDs()] = true
		}
		if len(idCounts) == 1 {
			t.Errorf("with isRestarted %t, two batches always leave %v IDs, expected a random number", isRestarted, idCounts)
		}
	}
}
