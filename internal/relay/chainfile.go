package relay

import (
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// chainsName is the state file with the chains that the keepers have held. With it, a run that follows a crash begins no
	// second chain, even if the collectors have forgotten the first.
	chainsName = "chains"
	// maxStoredChainCount exceeds the number of rounds that can be enrolled and not ended, which is two per generation.
	maxStoredChainCount = 8
)

// chainRecord is what the runs with this state directory have enrolled for one round.
type chainRecord struct {
	// Held is the latest chain that a majority of the keepers have held. No later run forks it.
	Held protocol.EnrollmentChain `cbor:"chain"`
	// Signed extends Held to the latest enrollment, which some keepers may hold. LockID is Options.LockID of its run,
	// or empty if no run may inherit it.
	Signed protocol.EnrollmentChain `cbor:"signed"`
	LockID string                   `cbor:"lock_id"`
	// IsLost is set once a run has abandoned the round before the keepers held any enrollment.
	IsLost bool `cbor:"is_lost,omitempty"`
}

// chainStore is the content and the state of the file chainsName.
type chainStore struct {
	records map[protocol.RoundID]chainRecord
	file    stateFile
}

// recordHeldEnrollment handles the keepers' confirmation. The round's acknowledgments wait until the write has ended.
func (r *Relay) recordHeldEnrollment(round *roundState) {
	if !round.applyTransition(enrollmentHeld) {
		return
	}
	round.IsHeld, round.isChainUnsaved = true, true
	round.heldAt = r.env.GetUptime()
	r.saveChain(round, round.Chain)
}

// recordSignedEnrollment lets the next run inherit the chain, which is possible only before the round's start.
func (r *Relay) recordSignedEnrollment(round *roundState) {
	if !r.clock.now.HasCertainlyReached(round.Coverage.Start) {
		r.saveChain(round, r.chains.records[round.ID].Held)
	}
}

func (r *Relay) saveChain(round *roundState, held protocol.EnrollmentChain) {
	records := r.chains.records
	record := chainRecord{Held: held, Signed: round.Chain, IsLost: round.Phase == fencing && len(held) == 0}
	if !round.Coverage.HasBatch && !r.clock.now.HasCertainlyReached(round.Coverage.Start) {
		record.LockID = r.options.LockID
	}
	records[round.ID] = record
	if len(records) > maxStoredChainCount {
		delete(records, slices.Min(slices.Collect(maps.Keys(records))))
	}
	r.startWrite(&r.chains.file)
}

// awaitsChainWrite reports whether the round's acknowledgments wait for the disk.
func (r *Relay) awaitsChainWrite(round *roundState) bool {
	return round.isChainUnsaved && !r.chains.file.isStalled(r.env.GetUptime())
}

func (r *Relay) loadChains() {
	r.chains.records = map[protocol.RoundID]chainRecord{}
	r.env.LoadOrExit(chainsName, &r.chains.records)
	r.chains.file.name = chainsName
	r.chains.file.snapshot = func() (any, func(error)) { return r.chains.records, nil }
	// A failed write releases the acknowledgments too, because a full disk must not cost the round.
	r.chains.file.finishWrite = func() {
		for _, round := range r.rounds {
			round.isChainUnsaved = false
		}
	}
	// The first enrollment then finds the file's blocks allocated.
	r.startWrite(&r.chains.file)
}

// lacksStoredChain reports whether the next enrollment for the round would fork the stored chain.
func (r *Relay) lacksStoredChain(round *roundState) bool {
	stored := r.chains.records[round.ID].Held
	return len(round.Chain) < len(stored) || !slices.Equal(round.Chain[:len(stored)], stored)
}

// canInheritChain reports whether the run that signed the round's stored chain has ended, and no reading shows the round's start.
// It has ended because this run holds its lock.
func (r *Relay) canInheritChain(round *roundState) bool {
	lockID := r.chains.records[round.ID].LockID
	holdsSameLock := lockID != "" && lockID == r.options.LockID
	return holdsSameLock && len(round.Chain) == 0 && round.Phase == described && !r.clock.now.HasCertainlyReached(round.Coverage.Start)
}

// inheritChains continues each chain whose run has ended before the round's start, and so has had none of its events.
// collectorTime, in Unix milliseconds, is from an answer to this run, so neither an old disk nor a wrong clock can forge that.
func (r *Relay) inheritChains(collectorTime int64) {
	for _, round := range r.rounds {
		if r.canInheritChain(round) && collectorTime < round.Coverage.Start {
			round.Chain = r.chains.records[round.ID].Signed
		}
	}
}

// forbidInheritance precedes the outcome of a round's first batch, which the next run must not lose if the collectors' time steps back.
func (r *Relay) forbidInheritance(round *roundState) {
	if record := r.chains.records[round.ID]; record.LockID != "" {
		round.isChainUnsaved = true
		r.saveChain(round, record.Held)
	}
}
