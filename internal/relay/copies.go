package relay

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/protocol"
)

// contradictOtherRuns enrolls again if this run is counting and the tally lists an enrollment that it has not signed.
// That of an earlier run contradicts nothing in the new one. That of a copy which counts too does, and the collectors
// then take neither's report. stored is in the tally's order of arrival. See journal/lost-acknowledgments.md.
func (r *Relay) contradictOtherRuns(round *roundState, stored []codec.Digest) {
	isForeign := func(digest codec.Digest) bool { return !slices.Contains(round.signedEnrollments, digest) }
	hasCounted := round.isCounting() && round.masked.IsAllocated() && round.ID <= r.startedRound
	if !hasCounted || len(round.signedEnrollments) >= maxEpochsPerRound || !slices.ContainsFunc(stored, isForeign) {
		return
	}
	isClaimNew := round.claimStart()
	if r.options.CheckpointInterval == 0 {
		if isClaimNew {
			r.signEnrollment(round)
		}
		return
	}
	// A copy that has resumed a periodic checkpoint shares this vector, and has the next epoch inside its downtime.
	// beginEpoch also checkpoints the vector, so that no later run replaces one that has claimed the start.
	if index := slices.Index(stored, round.submission.enrollment); isClaimNew || index >= 0 && slices.ContainsFunc(stored[index:], isForeign) {
		r.beginEpoch()
	}
}

// claimStart adds the start claim of the round's vector to its downtimes, and reports whether it is new.
func (round *roundState) claimStart() bool {
	claim := round.enrollment.Header.ComputeStartClaim()
	if slices.Contains(round.downtimes, claim) || len(round.downtimes) >= protocol.MaxLayerCount {
		return false
	}
	round.downtimes = append(slices.Clip(round.downtimes), claim)
	return true
}
