package approval_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/approval"
	"github.com/kalvane/kalcount/internal/codec"
)

func listPendingDigests(log approval.Log, inUse approval.Version) (digests []codec.Digest) {
	for _, entry := range log.ListPending(inUse) {
		digests = append(digests, entry.Digest)
	}
	return digests
}

// The ledger applies CountRetired until the node has stored the outcome of Advance.
func TestLedgerSignsNoFileThatAdvanceRetires(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawDigest := func() codec.Digest { return codec.Digest{byte(1 + random.IntN(5))} }
	var log approval.Log
	base := approval.Version{Digest: drawDigest()}
	for step := range 5000 {
		for range random.IntN(4) {
			log = log.Append(approval.Entry{Digest: drawDigest()}, base).Advance(base, base)
		}
		current := approval.Version{Number: base.Number + 1 + random.Uint64N(2), Digest: drawDigest()}
		if current.Digest == base.Digest && current.Number == base.Number+1 {
			continue
		}
		listed := append([]codec.Digest{base.Digest}, listPendingDigests(log, base)...)
		signable := listed[approval.CountRetired(listed, base, current):]
		log = log.Advance(base, current)
		for _, digest := range signable {
			if pending := listPendingDigests(log, current); !slices.Contains(pending, digest) {
				t.Fatalf("step %d: the ledger signs %.2s, but only %.2s are pending", step, signable, pending)
			}
		}
		base = current
	}
}

func TestEntriesThatALogHasDroppedWithdrawNothingWhenAnOldDiskReturns(t *testing.T) {
	inUse := approval.Version{Digest: codec.Digest{1}}
	old := approval.Log{}.Append(approval.Entry{Digest: inUse.Digest}, inUse)
	log := old
	for index := range 1000 {
		log = log.Append(approval.Entry{Digest: codec.Digest{2, byte(index), byte(index >> 8)}, Baseline: inUse.Digest}, inUse)
	}
	for _, merged := range []approval.Log{log.Merge(old), old.Merge(log)} {
		if !slices.Equal(merged, log) || len(merged) >= 1000 {
			t.Errorf("the merged log has %d entries, %d of them pending, expected the bounded log unchanged", len(merged), len(merged.ListPending(inUse)))
		}
	}
}

// Files 1 to 6 were in use in turn, the last three only in a generation that is then dropped.
func TestVersionThatFallsRevivesNoRetiredFile(t *testing.T) {
	var log approval.Log
	var inUse approval.Version
	advance := func(number uint64, file byte, expected ...codec.Digest) {
		t.Helper()
		current := approval.Version{Number: number, Digest: codec.Digest{file}}
		log, inUse = log.Advance(inUse, current), current
		if pending := listPendingDigests(log, inUse); !slices.Equal(pending, expected) {
			t.Errorf("at version %d with file %d, %.2s are pending, expected %.2s", number, file, pending, expected)
		}
	}
	for file := byte(1); file <= 6; file++ {
		log = log.Append(approval.Entry{Digest: codec.Digest{file}}, inUse)
		advance(uint64(file-1), file)
	}
	advance(2, 3, codec.Digest{6})
	advance(3, 6)
	log = log.Append(approval.Entry{Digest: codec.Digest{7}}, inUse)
	advance(4, 7)
}
