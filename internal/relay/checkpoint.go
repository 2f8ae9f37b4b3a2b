package relay

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/vector"
)

// maxEpochsPerRound leaves half of protocol.MaxEnrollmentCount for restarts.
const maxEpochsPerRound = protocol.MaxEnrollmentCount / 2

// resumeEpochGap is the least distance from a checkpoint's epoch to that of the run that resumes from it. Within a
// run, epochs grow by one, so those that the checkpoint does not know fall inside the gap whatever the clock says.
const resumeEpochGap = 1 << 24

// checkpointRecord holds the unsealed rounds with the sources' cursors, in one atomic write.
type checkpointRecord struct {
	Relay           identity.PublicKey `cbor:"relay"`
	Epoch           int64              `cbor:"epoch"`
	Rounds          []checkpointRound  `cbor:"rounds"`
	Sources         []*sourceState     `cbor:"sources"`
	CoveredFrom     int64              `cbor:"covered_from"`
	ConsumedThrough int64              `cbor:"consumed_through"`
}

type checkpointRound struct {
	Descriptor        protocol.SignedDescriptor `cbor:"descriptor"`
	Exclusion         string                    `cbor:"exclusion,omitempty"`
	Downtimes         []protocol.Downtime       `cbor:"downtimes"`
	IsStartUnverified bool                      `cbor:"is_start_unverified,omitempty"`
	// Vector is empty if no tick of the round has arrived. It has one layer more than the live vector, so that
	// neither their difference nor that of two checkpoints is a count.
	Vector     []byte              `cbor:"vector"`
	Enrollment protocol.Enrollment `cbor:"enrollment"`
}

// hasReachedRestartLimit reports whether resuming would exceed a limit of the protocol. It adds two layers: one in
// the checkpoint and one on restoring it.
func (round *roundState) hasReachedRestartLimit() bool {
	return len(round.enrollment.Header.Layers)+2 > protocol.MaxLayerCount ||
		len(round.downtimes) >= protocol.MaxLayerCount ||
		len(round.signedEnrollments) >= maxEpochsPerRound
}

func (r *Relay) writeCheckpoint() error {
	record := checkpointRecord{Relay: r.env.Key.Public(), Epoch: r.epoch, Sources: r.sources, CoveredFrom: r.coveredFrom, ConsumedThrough: r.consumedThrough}
	for _, round := range r.rounds {
		if round.report != nil {
			continue
		}
		saved := checkpointRound{Descriptor: round.Signed, Exclusion: round.exclusion, Downtimes: round.downtimes, IsStartUnverified: round.isStartUnverified}
		switch {
		case round.exclusion != "":
		case round.hasReachedRestartLimit():
			saved.Exclusion = "the relay or its source has restarted too often in this round to be resumed"
		case round.masked.IsAllocated() && round.ID <= r.startedRound:
			layered, enrollment, err := r.addLayer(round, round.masked, round.enrollment)
			if err != nil {
				return err
			}
			saved.Vector, saved.Enrollment = layered.Bytes(), enrollment
		}
		record.Rounds = append(record.Rounds, saved)
	}
	if err := r.env.Store.Write(checkpointName, codec.Encode(record)); err != nil {
		return err
	}
	r.releaseTicks()
	return nil
}

func (r *Relay) releaseTicks() {
	for _, source := range r.sources {
		source.checkpointed, source.isSavedAsDisconnected = source.Cursor, source.DisconnectedAt != 0
	}
}

// writePeriodicCheckpoint replaces the checkpoint. If it cannot, it deletes the old one, which would otherwise
// claim to account for ticks and sources that it does not know.
func (r *Relay) writePeriodicCheckpoint() {
	r.lastCheckpoint = r.env.Now()
	if !r.recordStorageOutcome(r.writeCheckpoint()) {
		r.env.Delete(checkpointName)
		r.releaseTicks()
	}
}

// beginEpoch makes every earlier checkpoint detectably outdated. A new source needs that: unlike the source that a
// checkpoint knows, it may have ended by the time the checkpoint is restored, and then no source reveals the gap.
func (r *Relay) beginEpoch() {
	r.epoch++
	for _, round := range r.rounds {
		if round.isCounting() && len(round.signedEnrollments) < maxEpochsPerRound {
			round.needsStoredEnrollment = true
			if round.masked.IsAllocated() {
				r.signEnrollment(round)
			}
		}
	}
	r.writePeriodicCheckpoint()
}

// resume continues from the checkpoint, if there is one, and removes or replaces it before any tick arrives.
func (r *Relay) resume() {
	var record checkpointRecord
	if !r.env.Load(checkpointName, &record) || record.Relay != r.env.Key.Public() {
		return
	}
	// The random part distinguishes two runs from one checkpoint, also if the tally's clock is behind the checkpoint.
	r.epoch = record.Epoch + resumeEpochGap + int64(r.env.Random()%resumeEpochGap)
	r.resumedEpoch = r.epoch
	r.sources, r.coveredFrom, r.consumedThrough = record.Sources, record.CoveredFrom, record.ConsumedThrough
	for _, source := range r.sources {
		source.checkpointed = source.Cursor
		if source.DisconnectedAt == 0 && !source.HasSaidGoodbye {
			r.coveredFrom = 0
		}
	}
	for _, saved := range record.Rounds {
		if described := r.verifyStoredDescriptor(saved.Descriptor); described != nil {
			round := &roundState{Round: described, roles: r.roles, exclusion: saved.Exclusion, downtimes: saved.Downtimes, isStartUnverified: saved.IsStartUnverified}
			round.mayBeIncluded = !r.env.Now().Before(round.Times.EndTime())
			r.insertRound(round)
			// A round that has not started gets the downtime too, because the clock may have stepped back.
			// An unverified round needs no claim: this run reports it only if it began before the start. The epoch of such a
			// checkpoint may predate the first status, and a claim from there would contradict every earlier run.
			round.downtimes = append(slices.Clip(round.downtimes), protocol.Downtime{From: record.Epoch, To: r.epoch, IsWithdrawn: saved.IsStartUnverified})
			r.resumeVector(round, saved)
		}
	}
	if r.options.CheckpointInterval > 0 {
		r.writePeriodicCheckpoint()
	} else {
		r.env.Delete(checkpointName)
	}
	r.env.Logger.Info("resumed from the checkpoint")
}

// clearDowntimes withdraws the claims on a round that, by the tally's clock, is more than clockTolerance away. No
// earlier run can have counted in it, so an outdated checkpoint need not cost that round too.
func (r *Relay) clearDowntimes(round *roundState, tallyTime time.Time) {
	isAhead := tallyTime.Add(clockTolerance*time.Second).Before(round.ID.Time()) && r.env.Now().Before(round.ID.Time())
	hasClaim := slices.ContainsFunc(round.downtimes, func(downtime protocol.Downtime) bool { return !downtime.IsWithdrawn })
	if !isAhead || !hasClaim || round.ID <= r.startedRound || round.exclusion != "" {
		return
	}
	// A withdrawn downtime contradicts a later run from the same checkpoint, and shows a tally with an old disk that
	// the vector is no late restart. Half of the limit is left for restarts in the round.
	round.downtimes = slices.Clone(round.downtimes[max(len(round.downtimes)-protocol.MaxLayerCount/2, 0):])
	for index := range round.downtimes {
		round.downtimes[index].IsWithdrawn = true
	}
	if round.masked.IsAllocated() {
		r.signEnrollment(round)
	}
}

// resumeVector adds a fresh layer, because the checkpoint may still be readable from the disk.
func (r *Relay) resumeVector(round *roundState, saved checkpointRound) {
	if len(saved.Vector) == 0 {
		return
	}
	r.startedRound = max(r.startedRound, round.ID)
	// Two copies of this vector would have equal start claims and withdrawn downtimes, so neither would contradict the other.
	if saved.IsStartUnverified {
		r.exclude(round, "the previous run counted in the round without the tally's clock having confirmed that it began before the start")
		return
	}
	round.roles = saved.Enrollment.Header.Roles
	base, err := vector.FromBytes(round.GetShape(round.roles), saved.Vector)
	if err == nil {
		round.masked, round.enrollment, err = r.addLayer(round, base, saved.Enrollment)
	}
	if err != nil {
		r.exclude(round, "the checkpoint cannot be resumed: %v", err)
		return
	}
	// The enrollments of earlier runs would prompt the claim later, at the cost of another enrollment.
	round.claimStart()
	r.signEnrollment(round)
}
