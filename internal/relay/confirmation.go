package relay

import (
	"slices"

	"github.com/kalvane/kalcount/internal/coverage"
)

// A sender that ends before it learns of its batch's commit is repeated, and nothing tells that repeat from a new batch. So a round is
// sealed only once each sender has confirmed the outcome. See journal/batch-confirmation.md.

var unconfirmedBatchProblem = coverage.NewProblem("repeat that batch with its ID, as `kalcount send` has advised, before the round's deadline",
	"a batch's sender has not confirmed its commit, and may send it again")

// confirmableMark precedes the RANDOM part of an ID whose first hello has asked for a confirmation. The relay does not store it, because
// it would tell real IDs from the padding.
const confirmableMark = "u"

// maxSubsetCandidateCount keeps the chance below 2^-32 that a subset of random IDs has the sum of others.
const maxSubsetCandidateCount = 32

// unconfirmedBatches has the committed batches of a round whose senders owe a stream.Confirm.
type unconfirmedBatches struct {
	// ids are those that this run has committed.
	ids []uint64
	// inheritedSum is the XOR of those of earlier runs. A stored list would show their number, which can be a count of events.
	inheritedSum uint64
	// repeated has the IDs that this run has taken out of inheritedSum. Any of them may have been confirmed before, and so not in it.
	repeated []uint64
}

func (u *unconfirmedBatches) isEmpty() bool { return len(u.ids) == 0 && u.inheritedSum == 0 }

func (b *batchState) mayBeUnconfirmed() bool {
	unconfirmed := &b.round.Batches.unconfirmed
	return b.isConfirmable && (unconfirmed.inheritedSum != 0 || slices.Contains(unconfirmed.ids, b.id))
}

// computeSum returns the inheritedSum of the next run.
func (u *unconfirmedBatches) computeSum() uint64 {
	sum := u.inheritedSum
	for _, id := range u.ids {
		sum ^= id
	}
	return sum
}

func (u *unconfirmedBatches) confirmID(id uint64) {
	if index := slices.Index(u.ids, id); index >= 0 {
		u.ids = slices.Delete(u.ids, index, index+1)
	} else if u.inheritedSum != 0 && !slices.Contains(u.repeated, id) {
		u.inheritedSum ^= id
		u.repeated = append(u.repeated, id)
		if isSumOfSubset(u.inheritedSum, u.repeated[:min(len(u.repeated), maxSubsetCandidateCount)]) {
			u.inheritedSum, u.repeated = 0, nil
		}
	}
}

// isSumOfSubset reports whether sum is the XOR of some of values, by Gaussian elimination.
func isSumOfSubset(sum uint64, values []uint64) bool {
	var basis []uint64
	reduce := func(value uint64) uint64 {
		for _, element := range basis {
			value = min(value, value^element)
		}
		return value
	}
	for _, value := range values {
		basis = append(basis, reduce(value))
	}
	return reduce(sum) == 0
}

// confirmBatch applies the line that answers a stream.Outcome with NeedsConfirmation.
func (s *Session) confirmBatch() {
	s.batch.round.Batches.unconfirmed.confirmID(s.batch.id)
	s.end()
	if s.relay.clock.now.HasProbablyReached(s.batch.round.Coverage.End) {
		s.relay.env.Wake()
	}
}

// findUnconfirmedBatch describes a batch that keeps the round from its seal, and whose sender is not connected, or returns nil.
func (r *Relay) findUnconfirmedBatch(round *roundState) *coverage.Problem {
	sum := round.Batches.unconfirmed.computeSum()
	for _, s := range r.sessions {
		if s.batch != nil && s.batch.isDecided && !s.hasInputEnded && s.batch.round.Batches == round.Batches && s.batch.mayBeUnconfirmed() {
			sum ^= s.batch.id
		}
	}
	if sum == 0 || !round.Phase.isCounting() {
		return nil
	}
	return unconfirmedBatchProblem
}
