package relay

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// A stored batchSet has a multiple of batchPadding entries. An entry is an ID and a state.
	batchPadding, batchEntrySize = 1536, 9
	// maxDecoyCount limits the random IDs in memory.
	maxDecoyCount = 512
	// maxClosedRoundCount is the number of closed rounds whose decisions the relay keeps.
	maxClosedRoundCount = 4
)

// batchDecision is the final state of a batch ID in its round. The zero value says that it can still commit.
type batchDecision byte

const (
	batchCommitted batchDecision = iota + 1
	// batchAborted keeps an ID whose outcome is absent from committing, also after a backward step of the clock.
	batchAborted
	// unconfirmedSumEntry is no decision. It marks the stored entry with unconfirmedBatches.inheritedSum.
	unconfirmedSumEntry
)

// batchSet has a round's decisions, by the RANDOM part of each batch ID. With a job per event their number is a count, so from the
// first commit on it also has random IDs that look committed: a random number of them in memory, and further ones when it is stored.
type batchSet struct {
	decisions   map[uint64]batchDecision
	unconfirmed unconfirmedBatches
	// paddingSeed is never stored. It keeps the padding equal in two files of one run, whose intersection would otherwise lack it.
	paddingSeed [32]byte
}

func newBatchSet(drawRandom func() uint64) *batchSet {
	b := &batchSet{decisions: map[uint64]batchDecision{}}
	b.drawPaddingSeed(drawRandom)
	return b
}

func (b *batchSet) drawPaddingSeed(drawRandom func() uint64) {
	for word := range slices.Chunk(b.paddingSeed[:], 8) {
		binary.BigEndian.PutUint64(word, drawRandom())
	}
}

// addDecoys precedes a run's first commit.
func (b *batchSet) addDecoys(drawRandom func() uint64) {
	for range drawRandom() % maxDecoyCount {
		b.decisions[drawRandom()] = batchCommitted
	}
}

func (b *batchSet) hasCommit() bool {
	for _, decision := range b.decisions {
		if decision == batchCommitted {
			return true
		}
	}
	return false
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (b *batchSet) MarshalBinary() ([]byte, error) {
	padded := maps.Clone(b.decisions)
	var data []byte
	if sum := b.unconfirmed.computeSum(); sum != 0 {
		data = append(binary.BigEndian.AppendUint64(data, sum), byte(unconfirmedSumEntry))
	}
	sumCount := len(data) / batchEntrySize
	entryCount := max((sumCount+len(padded)+batchPadding-1)/batchPadding, 1) * batchPadding
	if b.hasCommit() {
		for random := rand.NewChaCha8(b.paddingSeed); sumCount+len(padded) < entryCount; {
			padded[random.Uint64()] = batchCommitted
		}
	}
	data = append(make([]byte, 0, entryCount*batchEntrySize), data...)
	for _, id := range slices.Sorted(maps.Keys(padded)) {
		data = append(binary.BigEndian.AppendUint64(data, id), byte(padded[id]))
	}
	return data[:cap(data)], nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler. The caller draws a new paddingSeed.
func (b *batchSet) UnmarshalBinary(data []byte) error {
	if len(data)%batchEntrySize != 0 {
		return fmt.Errorf("batch IDs have %d bytes, expected a multiple of %d", len(data), batchEntrySize)
	}
	b.decisions = map[uint64]batchDecision{}
	for entry := range slices.Chunk(data, batchEntrySize) {
		if decision := batchDecision(entry[batchEntrySize-1]); decision == unconfirmedSumEntry {
			b.unconfirmed.inheritedSum = binary.BigEndian.Uint64(entry)
		} else if decision != 0 {
			b.decisions[binary.BigEndian.Uint64(entry)] = decision
		}
	}
	return nil
}

// closedBatches has the final decisions of a round that the relay no longer holds. Batches is nil if no total has a batch of it.
type closedBatches struct {
	Round   protocol.RoundID `cbor:"round"`
	Batches *batchSet        `cbor:"batches"`
}

// retainBatches lets a sender learn an outcome after the round's result, unless another run may have decided otherwise.
func (r *Relay) retainBatches(round *roundState) {
	isFinal := round.IsHeld && round.Phase != refused && round.Phase != conflicted && round.Coverage.LatestReading >= round.Coverage.End
	if !isFinal && !round.isOmitted {
		return
	}
	added := closedBatches{Round: round.ID}
	if round.Coverage.HasBatch && !round.isOmitted {
		added.Batches = round.Batches
	}
	closed := append(r.history.ClosedBatches, added)
	r.history.ClosedBatches = slices.Delete(closed, 0, max(len(closed)-maxClosedRoundCount, 0))
}
