package relay

import (
	"slices"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// contradictOtherRuns enrolls again if this run has begun to count and the tally lists an enrollment that it has not signed.
// That of an earlier run contradicts nothing in the new one. That of a copy which counts too does, and the collectors
// then take neither's report. stored is in the tally's order of arrival. See journal/lost-acknowledgments.md.
func (r *Relay) contradictOtherRuns(round *roundState, stored []codec.Digest) {
	isFromOtherRun := func(digest codec.Digest) bool { return !slices.Contains(round.signedEnrollments, digest) }
	hasCounted := round.report == nil && round.submission != nil && round.ID <= r.startedRound
	if !hasCounted || len(round.signedEnrollments) >= maxEpochsPerRound || !slices.ContainsFunc(stored, isFromOtherRun) {
		return
	}
	if round.exclusion != "" {
		r.contradictAfterExclusion(round, stored)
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
	if index := slices.Index(stored, round.submission.enrollment); isClaimNew || index >= 0 && slices.ContainsFunc(stored[index:], isFromOtherRun) {
		r.beginEpoch()
	}
}

// contradictAfterExclusion keeps a copy's report out if this run may have acknowledged ticks before it was excluded.
// The next status repeats a request that fails.
func (r *Relay) contradictAfterExclusion(round *roundState, stored []codec.Digest) {
	l := r.findLink(round.Network)
	if round.isStartUnverified || !round.hasStartedAtTally || l == nil {
		return
	}
	if round.claimStart() {
		r.signEnrollment(round)
	}
	if !slices.Contains(stored, round.submission.enrollment) {
		request := &protocol.EnrollRequest{Round: round.ID, Enrollment: round.enrollment, StoreOnly: true}
		node.Request(r.env, l.Collector, request, minReportTimeout, func(*protocol.Confirmation, error) {})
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
