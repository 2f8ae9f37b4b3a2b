package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/coverage"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

// minDefaultGapLimit replaces a smaller default of max_source_gap in the comparison with a round's downtime, so that a daemon
// that stops for the least default, 2 s, has time to start. See journal/coverage.md.
const minDefaultGapLimit = 2250 * time.Millisecond

// updateGenerations extends the installed generation list by the successors that continue it with every endorsement.
func (r *Relay) updateGenerations() {
	if settings := r.env.GetSettings(); settings != r.settings {
		received := r.successors
		r.settings = settings
		r.generations = settings.Generations
		r.successors = nil
		r.adoptSuccessors(received)
		// The tally would repeat a descriptor that the previous file refused only with its next change.
		r.refreshStatuses()
	}
}

func (r *Relay) adoptSuccessors(successors []*network.Generation) (isChanged bool) {
	for _, successor := range successors {
		if successor == nil || successor.VerifyEndorsements(r.generations.GetLatest()) != nil {
			continue
		}
		if extended, err := r.generations.Append(successor); err == nil {
			r.generations = extended
			r.successors = append(r.successors, successor)
			isChanged = true
			r.env.Logger.Info("following a successor network", "start", protocol.RoundID(successor.Start))
		}
	}
	return isChanged
}

// adoptOutdatedStatus takes the successors and the later descriptors from a status, which may be nil, of a node or a poll
// that is no longer in use. They verify by themselves, and no other answer may arrive before the round's start.
func (r *Relay) adoptOutdatedStatus(status *protocol.Status) {
	if status == nil {
		return
	}
	r.observeClock()
	isChanged := r.adoptSuccessors(status.Successors)
	for index, signed := range status.Descriptors[:min(len(status.Descriptors), len(status.Roles))] {
		offered, err := r.options.VerifyDescriptor(r.generations, signed)
		if err != nil {
			continue
		}
		if held := r.findRound(int64(offered.ID)); held == nil || !held.BelongsTo(r.generations) || offered.Supersedes(held.Round) {
			isChanged = r.adoptDescriptors(status.Descriptors[index:index+1], status.Roles[index:]) || isChanged
		}
	}
	if isChanged {
		r.saveSchedule()
	}
}

// adoptDescriptors takes descriptors with the relay's roles in each. It reports whether anything changed.
func (r *Relay) adoptDescriptors(descriptors []protocol.SignedDescriptor, roles []roster.RoleSet) (isChanged bool) {
	for index, signed := range descriptors[:min(len(descriptors), len(roles))] {
		verified, err := r.options.VerifyDescriptor(r.generations, signed)
		if r.descriptorError = err; err != nil {
			r.env.Logger.Error("refusing a descriptor", "error", err)
		} else if verified.IsCurrentVersion() && r.clock.now.GetFurthest() < verified.Times.End*1000 && r.adoptDescriptor(verified, roles[index]) {
			isChanged = true
		}
	}
	return isChanged
}

// adoptDescriptor adds a round, or replaces its descriptor. It reports whether anything changed.
func (r *Relay) adoptDescriptor(verified *protocol.Round, roles roster.RoleSet) bool {
	overlapping := slices.DeleteFunc(slices.Clone(r.rounds), func(round *roundState) bool { return !round.Times.Overlaps(verified.Times) })
	if slices.ContainsFunc(overlapping, r.mayBeCurrent) {
		return false
	}
	progress := roundProgress{Roles: roles, Phase: described}
	old := r.findRound(int64(verified.ID))
	isRevision := old != nil && old.ID == verified.ID
	if isRevision {
		// A successor's descriptor can have the same body as its predecessor's.
		isSame := old.Digest == verified.Digest && old.BelongsTo(r.generations)
		// Before the start the relay follows its tally. Later, another descriptor costs the round, so it must be
		// one that every collector will prefer.
		if isSame || old.Phase.isSealed() || old.mayHaveCounts() && !verified.Supersedes(old.Round) {
			return false
		}
		progress.Chain = old.Chain
		progress.Sequence = old.Sequence
		progress.Coverage = old.Coverage
		progress.HasOtherSource = old.HasOtherSource
		progress.Batches = old.Batches
		r.dropRound(old)
	}
	for _, round := range overlapping {
		r.env.Logger.Warn("dropping a round that the collectors have replaced", "round", round.ID, "replacement", verified.ID)
		r.dropRound(round)
	}
	if len(r.rounds) >= protocol.MaxHeldRoundCount {
		r.dropRound(r.rounds[0])
	}
	hasLostCounts := isRevision && old.mayHaveCounts()
	round := r.insertRound(verified, progress)
	if hasLostCounts || r.hasMissedStart(round) || int64(round.ID) < r.history.ReportedUntil {
		r.abandonRound(round, countsIncomplete, "revision %d of its descriptor arrived after its start", round.Revision)
	}
	return true
}

// hasMissedStart reports whether a source has left a new round's first second. The round could not be completed in any case, but
// would blame the source.
func (r *Relay) hasMissedStart(round *roundState) bool {
	return round.Coverage.HasStarted && slices.ContainsFunc(r.declaration.Sources, func(source string) bool {
		return r.tracker.Latest[source].GetCorrectedDate()/1000 > int64(round.ID)
	})
}

// mayHaveCounts reports whether a frame or a batch can have been added to the round.
func (round *roundState) mayHaveCounts() bool {
	return round.hasCursor() || len(round.Batches.decisions) > 0
}

// mayBeCurrent reports whether a held round takes precedence over a descriptor that overlaps it. Keepers sign no overlap
// with a round that they know, so one that has started without their holding its enrollment has been replaced.
func (r *Relay) mayBeCurrent(round *roundState) bool {
	return round.Phase == counting || round.Phase.isSealed() || !r.clock.now.HasProbablyReached(round.Coverage.Start)
}

// insertRound begins to track the round's sources, from progress.Coverage if that is set.
func (r *Relay) insertRound(verified *protocol.Round, progress roundProgress) *roundState {
	round := &roundState{Round: verified, roundProgress: progress, delayFraction: float64(r.env.DrawRandom()) / (1 << 64)}
	if round.Coverage == nil {
		round.Coverage = coverage.NewRound(r.declaration.Sources)
		if !r.resumed.hasKnownPredecessor(round.Times) {
			round.Coverage.Origin = &r.clock.start
		}
	}
	if round.Batches == nil {
		round.Batches = newBatchSet(r.env.DrawRandom)
	} else {
		round.Batches.drawPaddingSeed(r.env.DrawRandom)
	}
	round.Coverage.HasBatch = round.Batches.hasCommit()
	round.intervalStatistics = round.listIntervalStatistics()
	round.Coverage.Schedule = coverage.Schedule{
		Start: int64(round.ID) * 1000, End: round.Times.End * 1000, Allowance: round.getAllowance().Milliseconds(),
		MaxStaleTime: round.computeMaxStaleTime().Milliseconds(), Intervals: round.listIntervals(),
	}
	if round.Measurement.Schedule.MaxSourceGap == 0 {
		round.Coverage.Margin = max(minDefaultGapLimit-round.getAllowance(), 0).Milliseconds()
	}
	r.restoreLoss(round)
	r.requireTables(round)
	r.tracker.AddRound(round.Coverage)
	index, _ := slices.BinarySearchFunc(r.rounds, round.ID, func(other *roundState, id protocol.RoundID) int { return cmp.Compare(other.ID, id) })
	r.rounds = slices.Insert(r.rounds, index, round)
	return round
}

// isAbandoned reports whether a round's frames wait for collectors from which a successor has taken the round. Those would
// never answer its enrollment, so the sources would get no acknowledgment, also of later rounds, until its expiry.
func (r *Relay) isAbandoned(round *roundState) bool {
	return round.hasSource() && round.Phase.awaitsCollectors() && !round.BelongsTo(r.generations)
}

func (r *Relay) dropRound(round *roundState) {
	if round.lacksConfirmedReport() {
		r.env.Logger.Warn("a round has closed without a confirmed report", "round", round.ID)
		r.revokeAcknowledgments(round, unconfirmedReason)
	}
	r.revokeDiscardedReport(round)
	r.retainBatches(round)
	if round.report != nil {
		round.report = nil
		r.startWrite(&r.reportFile)
		// No other descriptor may get the reported events again, with independent noise.
		r.history.ReportedUntil = max(r.history.ReportedUntil, round.Times.End)
	}
	r.removeLossMarker(round)
	r.tracker.RemoveRound(round.Coverage)
	// A session or a request may still refer to the round.
	round.Phase = excluded
	round.Exclusion = cmp.Or(round.Exclusion, "the relay no longer holds it")
	r.rounds = slices.DeleteFunc(r.rounds, func(other *roundState) bool { return other == round })
	// A run that starts with a stale clock would adopt the round again, without its report.
	if round.isScheduled {
		r.saveSchedule()
	}
}
