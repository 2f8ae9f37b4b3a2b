package relay

import (
	"maps"
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

const checkpointName = "checkpoint"

// checkpointRecord holds the unsealed rounds with the sources' cursors, in one atomic write.
type checkpointRecord struct {
	Relay   identity.PublicKey `cbor:"relay"`
	Tracker coverage.Tracker   `cbor:"tracker"`
	Rounds  []roundRecord      `cbor:"rounds"`
	History sourceHistory      `cbor:"source_table"`
	// UnconfirmedRounds lists the sealed rounds with isUnconfirmed.
	UnconfirmedRounds []protocol.RoundID `cbor:"unconfirmed_rounds,omitempty"`
}

// sourceHistory is what the relay remembers of its sources beyond the held rounds.
type sourceHistory struct {
	// HasHadBatch only selects the advice to the operator of a relay without declared sources.
	HasHadBatch bool `cbor:"has_had_source"`
	// HasMissedBatch is set from the end of a round without a batch until the next commit.
	HasMissedBatch bool `cbor:"has_missed_batch,omitempty"`
	// ClosedBatches is ordered by age.
	ClosedBatches []closedBatches `cbor:"closed_batches,omitempty"`
	// ReportedUntil is the end of the latest dropped round that has had a report.
	ReportedUntil int64 `cbor:"reported_until"`
	// Revocations is indexed by source.
	Revocations map[string]revocation `cbor:"revocations"`
}

// resumption describes the checkpoint that this run has resumed, in Unix seconds. It is zero without one.
type resumption struct {
	// heldUntil is the end of its last round.
	savedAt, heldUntil int64
}

// hasKnownPredecessor reports whether no unknown run can have reported the round before times: the checkpoint has that round, whose
// status would show such a report, or is from after its start.
func (c resumption) hasKnownPredecessor(times protocol.Times) bool {
	start := int64(times.ID)
	return start <= c.heldUntil || start-(times.End-start) < c.savedAt
}

// roundRecord is a round in a checkpoint or, with Report, in the file reportsName.
type roundRecord struct {
	Descriptor protocol.SignedDescriptor `cbor:"descriptor"`
	Progress   roundProgress             `cbor:"progress"`
	Enrollment protocol.Enrollment       `cbor:"enrollment"`
	// Vector is empty if the round can have no count. It has one layer more than the live vector, so that neither their
	// difference nor that of two checkpoints is a count.
	Vector []byte           `cbor:"vector,omitempty"`
	Report *protocol.Report `cbor:"report,omitempty"`
}

// writeCheckpoint saves a sealed round as its report, never as a vector that a later run could go on counting into.
func (r *Relay) writeCheckpoint() error {
	record := checkpointRecord{Relay: r.env.Key.Public(), Tracker: r.tracker, History: r.history}
	for _, round := range r.rounds {
		if round.report != nil {
			if round.isUnconfirmed {
				record.UnconfirmedRounds = append(record.UnconfirmedRounds, round.ID)
			}
			continue
		}
		r.revokeDiscardedReport(round)
		saved := roundRecord{Descriptor: round.Signed}
		if round.masked.IsAllocated() && round.mayHaveCounts() {
			// Resuming and sealing add a layer each.
			if len(round.enrollment.Header.Layers)+3 > protocol.MaxLayerCount {
				r.abandonRound(round, countsIncomplete, "the relay has restarted too often to resume it")
			} else if layered, err := r.addLayer(round, maskedVector{round.masked, *round.enrollment}); err != nil {
				r.abandonRound(round, countsIncomplete, "its checkpoint failed: %v", err)
			} else {
				saved.Vector = layered.vector.Bytes()
				saved.Enrollment = layered.enrollment
			}
		}
		saved.Progress = round.roundProgress
		record.Rounds = append(record.Rounds, saved)
	}
	return r.env.Store.Write(checkpointName, codec.Encode(record))
}

// restore loads sealed rounds first, then checkpointed ones, then mere descriptors: each takes precedence over
// the next for the same round.
func (r *Relay) restore() {
	schedule := r.loadSchedule()
	var checkpoint checkpointRecord
	hasCheckpoint := r.env.LoadOrExit(checkpointName, &checkpoint) && checkpoint.Relay == r.env.Key.Public()
	r.tracker.Timeline = schedule.Timeline
	if hasCheckpoint {
		r.tracker = checkpoint.Tracker
		// A checkpoint of v0.1.0 to v0.3.0 has no boot.
		if len(r.tracker.Timeline.Boots) > 0 {
			r.resumed.savedAt = r.tracker.GetNow().GetEstimate() / 1000
		}
	}
	r.tracker.Start(coverage.Instant{Boot: r.env.RawClock.BootID, Uptime: r.readMachineUptime()}, r.env.Now().UnixMilli())
	r.clock.start, r.clock.startWallLead = r.tracker.Timeline.GetNow(), r.computeWallLead()
	r.inheritSpan(schedule.Unfenced)
	r.history.Revocations = map[string]revocation{}
	r.expectDescriptors()
	r.updateGenerations()
	isDeclarationChanged := r.loadDeclaration()
	r.loadChains()
	r.loadLossMarkers()
	r.loadReports()
	if hasCheckpoint {
		r.resume(&checkpoint)
	}
	r.clock.now = r.tracker.GetNow()
	r.adoptDescriptors(schedule.Descriptors, schedule.Roles)
	if !hasCheckpoint {
		r.logUnreportedRounds(schedule.Descriptors)
	}
	for _, round := range r.rounds {
		round.isScheduled = true
		// After a reboot or a move, the stored chain names another lock than that of this run, which has resumed it.
		if round.Phase == described && len(round.Chain) > 0 && r.chains.records[round.ID].LockID != r.options.LockID {
			r.recordSignedEnrollment(round)
		}
	}
	r.descriptorError = nil
	r.applyDeclaration(isDeclarationChanged)
	r.loadConsents()
	r.reserveSpace()
}

// logUnreportedRounds names the rounds that the previous run has counted, and that have ended since without a report or a checkpoint.
func (r *Relay) logUnreportedRounds(scheduled []protocol.SignedDescriptor) {
	for _, signed := range scheduled {
		round, err := r.options.VerifyDescriptor(r.generations, signed)
		if err != nil || r.findRound(int64(round.ID)) != nil {
			continue
		}
		if len(r.chains.records[round.ID].Held) > 0 && r.clock.now.HasCertainlyReached(round.ID.Time().UnixMilli()) {
			r.env.Logger.Warn("giving up a round", "round", round.ID, "reason", "the relay has crashed before it stored a report")
		}
	}
}

// restoreRound returns nil for a round that the relay holds already or can no longer use.
func (r *Relay) restoreRound(record *roundRecord) *roundState {
	verified, err := protocol.VerifyDescriptor(r.generations, record.Descriptor)
	// A successor may have taken over the round since. Its descriptor continues the round's chain of enrollments.
	for length := len(r.generations) - 1; err != nil && length > 0; length-- {
		verified, err = protocol.VerifyDescriptor(r.generations[:length], record.Descriptor)
	}
	if err != nil || !verified.IsCurrentVersion() {
		r.env.Logger.Warn("dropping a stored round of another network file or of protocol 1", "error", err)
		return nil
	}
	if slices.ContainsFunc(r.rounds, func(round *roundState) bool { return round.overlaps(int64(verified.ID), verified.Times.End-1) }) {
		return nil
	}
	return r.insertRound(verified, record.Progress)
}

// resume continues from a checkpoint, and removes it before any event arrives.
func (r *Relay) resume(record *checkpointRecord) {
	r.history.HasHadBatch = record.History.HasHadBatch
	r.history.HasMissedBatch = record.History.HasMissedBatch
	r.history.ClosedBatches = record.History.ClosedBatches
	r.history.ReportedUntil = record.History.ReportedUntil
	maps.Copy(r.history.Revocations, record.History.Revocations)
	for index := range record.Rounds {
		r.resumeRound(&record.Rounds[index])
	}
	for _, round := range r.rounds {
		round.isUnconfirmed = slices.Contains(record.UnconfirmedRounds, round.ID)
		r.resumed.heldUntil = round.Times.End
	}
	r.env.DeleteOrExit(checkpointName)
	r.env.Logger.Info("resumed from the checkpoint")
}

// invalidateCheckpoint handles the news that an unknown run has reported round. The disk is then an old one, and that run may have
// ended the round at other cuts, so later rounds count only as they would after a crash.
func (r *Relay) invalidateCheckpoint(round *roundState) {
	r.resumed = resumption{}
	if next := r.findRound(round.Times.End); next != nil {
		r.tracker.SetOrigin(next.Coverage, r.clock.start)
	}
}

// resumeRound adds a fresh layer to a saved vector, because the checkpoint may still be readable from the disk.
func (r *Relay) resumeRound(record *roundRecord) {
	round := r.restoreRound(record)
	if round == nil || !round.applyTransition(runResumed) {
		return
	}
	round.IsHeld = false
	// The stored set has a known size, to which the later batches would add.
	if round.Coverage.HasBatch {
		round.Batches.addDecoys(r.env.DrawRandom)
	}
	if len(record.Vector) == 0 {
		return
	}
	base, err := vector.FromBytes(round.GetShape(round.Roles), record.Vector)
	if err == nil {
		err = r.createVector(round, maskedVector{base, record.Enrollment})
	}
	if err != nil {
		r.abandonRound(round, countsIncomplete, "its checkpoint cannot be resumed: %v", err)
	}
}
