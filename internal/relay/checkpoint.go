package relay

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

const checkpointName = "checkpoint"

// checkpointRecord holds the unsealed rounds with the sources' cursors, in one atomic write.
type checkpointRecord struct {
	Relay identity.PublicKey `cbor:"relay"`
	// Time is the wall clock in Unix milliseconds.
	Time    int64       `cbor:"time"`
	Clock   clockRecord `cbor:"clock"`
	Boot    bootRecord  `cbor:"boot"`
	Outages []outage    `cbor:"outages"`
	// UncheckedTime is the uptime since the latest reading of the collectors' time, or 0 if the stop had one.
	UncheckedTime time.Duration `cbor:"unchecked_time,omitempty"`
	Rounds        []roundRecord `cbor:"rounds"`
	Sources       sourceTable   `cbor:"source_table"`
	// UnconfirmedRounds lists the sealed rounds with isUnconfirmed.
	UnconfirmedRounds []protocol.RoundID `cbor:"unconfirmed_rounds,omitempty"`
}

// roundRecord is a round in a checkpoint or, with Report, in a file of its own.
type roundRecord struct {
	Descriptor protocol.SignedDescriptor `cbor:"descriptor"`
	Progress   roundProgress             `cbor:"progress"`
	Enrollment protocol.Enrollment       `cbor:"enrollment"`
	// Vector is empty if the round has no tick. It has one layer more than the live vector, so that neither their
	// difference nor that of two checkpoints is a count.
	Vector []byte           `cbor:"vector,omitempty"`
	Report *protocol.Report `cbor:"report,omitempty"`
	// Time, in Unix milliseconds, and Boot are set for an unverified report.
	Time int64       `cbor:"time,omitempty"`
	Boot *bootRecord `cbor:"boot,omitempty"`
}

// writeCheckpoint saves a sealed round as its report, never as a vector that a later run could go on counting into.
func (r *Relay) writeCheckpoint() error {
	now := r.observeClock()
	record := checkpointRecord{Relay: r.env.Key.Public(), Time: now.UnixMilli(), Clock: r.clock.clockRecord, Boot: r.describeBoot(), Outages: r.clock.outages, Sources: r.sources}
	if !r.clock.hasLastReading {
		record.UncheckedTime = max(r.env.GetUptime()-r.clock.checkedAt, time.Millisecond)
	}
	r.clearRecentDisconnections(now)
	for _, round := range r.rounds {
		if round.Phase.isSealed() {
			if round.isUnconfirmed {
				record.UnconfirmedRounds = append(record.UnconfirmedRounds, round.ID)
			}
			// The next run charges an unverified report with the time since this write, if a reboot comes between.
			if !round.file.isCurrent || round.Phase == unverified {
				r.recordStorageOutcome(r.prepareReportUpdate(round)())
			}
			continue
		}
		r.revokeDiscardedReport(round)
		saved := roundRecord{Descriptor: round.Signed}
		if round.masked.IsAllocated() && round.HasTicks {
			// Resuming adds a layer too.
			if len(round.enrollment.Header.Layers)+2 > protocol.MaxLayerCount {
				r.giveUp(round, countsIncomplete, "the relay has restarted too often to resume it")
			} else if layered, err := r.addLayer(round, maskedVector{round.masked, *round.enrollment}); err != nil {
				r.giveUp(round, countsIncomplete, "its checkpoint failed: %v", err)
			} else {
				saved.Vector, saved.Enrollment = layered.vector.Bytes(), layered.enrollment
			}
		}
		saved.Progress = round.roundProgress
		record.Rounds = append(record.Rounds, saved)
	}
	return r.env.Store.Write(checkpointName, codec.Encode(record))
}

// clearRecentDisconnections stores as connected the sources that may still be reconnecting, and so can run in the downtime.
func (r *Relay) clearRecentDisconnections(now time.Time) {
	if len(r.rounds) == 0 {
		return
	}
	for _, source := range r.sources.Known {
		if !source.HasSaidGoodbye && now.Sub(time.UnixMilli(source.EndedAt)) < r.rounds[0].computeReconnectDelay() {
			source.EndedAt = 0
		}
	}
}

// restore loads sealed rounds first, then checkpointed ones, then mere descriptors: each takes precedence over
// the next for the same round.
func (r *Relay) restore() {
	r.loadClock()
	r.observeClock()
	schedule := r.loadSchedule()
	r.updateChain()
	r.loadSourceCount()
	r.loadChains()
	r.loadAwaitedSources()
	for _, name := range r.env.ListFilesOrExit(reportDirectory) {
		r.restoreReport(reportDirectory + "/" + name)
	}
	r.resume()
	r.restoreUncountedTick()
	r.adoptDescriptors(schedule.Descriptors, schedule.Roles)
	r.descriptorError = nil
	r.loadConsents()
	// Protocol 1 stored descriptors without roles, and two files that have no successor.
	if len(schedule.Roles) < len(schedule.Descriptors) {
		for _, name := range []string{"started-rounds", "undescribed-round"} {
			r.recordStorageOutcome(r.env.Store.Remove(name))
		}
		r.schedule.file.isCurrent = r.recordStorageOutcome(r.prepareScheduleUpdate()())
	}
}

// restoreRound returns nil for a round that the relay holds already or can no longer use.
func (r *Relay) restoreRound(record *roundRecord) *roundState {
	verified, err := protocol.VerifyDescriptor(r.chain, record.Descriptor)
	// A successor may have taken over the round since. Its descriptor continues the round's chain of enrollments.
	for length := len(r.chain) - 1; err != nil && length > 0; length-- {
		verified, err = protocol.VerifyDescriptor(r.chain[:length], record.Descriptor)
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

// restoreReport deletes a file that it cannot use.
func (r *Relay) restoreReport(name string) {
	var record roundRecord
	if r.env.LoadOrExit(name, &record) && record.Enrollment.Header.Relay == r.env.Key.Public() {
		if round := r.restoreRound(&record); round != nil {
			round.Phase, round.enrollment, round.report, round.file.isCurrent = sealed, &record.Enrollment, record.Report, true
			if record.Boot != nil {
				round.Phase = unverified
				round.savedEvidence = sealEvidence{round.IsWithheld, round.SealError, round.sourceErrors}
				r.restoreSealError(round, &record)
			}
			return
		}
	}
	r.recordStorageOutcome(r.env.Store.Remove(name))
}

// resume continues from the checkpoint, if there is one, and removes it before any tick arrives.
func (r *Relay) resume() {
	var record checkpointRecord
	hasCheckpoint, now := r.env.LoadOrExit(checkpointName, &record), r.observeClock()
	if !hasCheckpoint || record.Relay != r.env.Key.Public() {
		r.addOutage(outage{Until: now.UnixMilli(), RebootError: maxCorrectionSize, IsUnchecked: true})
		for _, round := range r.rounds {
			if round.IsWithheld {
				r.giveUp(round, sealRevoked, "its report was waiting for a source when the relay crashed")
			}
		}
		return
	}
	r.sources = record.Sources
	for _, source := range r.sources.Known {
		source.acknowledged = source.Cursor
		// The source was connected, and can have run until now.
		if source.EndedAt == 0 {
			source.EndedAt = now.UnixMilli()
		}
	}
	for _, round := range r.rounds {
		round.isUnconfirmed = slices.Contains(record.UnconfirmedRounds, round.ID)
	}
	for index := range record.Rounds {
		r.resumeRound(&record.Rounds[index])
	}
	r.recordDowntime(&record, now)
	r.env.DeleteOrExit(checkpointName)
	r.env.Logger.Info("resumed from the checkpoint")
}

// resumeRound adds a fresh layer to a saved vector, because the checkpoint may still be readable from the disk.
func (r *Relay) resumeRound(record *roundRecord) {
	round := r.restoreRound(record)
	if round == nil || !round.applyTransition(runResumed) || len(record.Vector) == 0 {
		return
	}
	base, err := vector.FromBytes(round.GetShape(round.Roles), record.Vector)
	if err == nil {
		err = r.createVector(round, maskedVector{base, record.Enrollment})
	}
	if err != nil {
		r.giveUp(round, countsIncomplete, "its checkpoint cannot be resumed: %v", err)
	}
}
