package relay

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// sealEvidence is what can change about an unverified report, and must outlive a crash.
type sealEvidence struct {
	isWithheld   bool
	sealError    time.Duration
	sourceErrors sourceErrors
}

func (r *Relay) collectSealEvidence(round *roundState) sealEvidence {
	return sealEvidence{r.explainPendingTicks(round, r.env.Now()) != "", round.SealError, round.sourceErrors}
}

// hasUnsavedEvidence reports whether the file of an unverified report may lack what the relay knows against it.
func (r *Relay) hasUnsavedEvidence(round *roundState) bool {
	return round.Phase == unverified && (!round.file.isCurrent || r.collectSealEvidence(round) != round.savedEvidence)
}

// stepSeal turns a covered round's vector into its report. That normally follows the reading of the collectors' time. If
// the reading is overdue, the report is saved unverified, so that a crash in an outage of the tally does not cost it.
func (r *Relay) stepSeal(round *roundState, alarm *node.Alarm) {
	switch isVerified := round.timeRequestCount == 0; {
	case round.Phase == counting && r.pollSealTime(round, alarm) && (isVerified || r.pollUnverifiedSealTime(round, alarm)) && !r.hasUndecidedLag(round) && !r.admitRecordedRuns(alarm.Now):
		round.report, round.classifier = round.SignReport(r.env.Key, round.Chain[len(round.Chain)-1], round.masked.Bytes()), nil
		if isVerified {
			round.applyTransition(vectorSealed)
		} else {
			round.SealError = round.getAllowance() - r.computeSpareAllowance(round, alarm.Now) - round.sumSourceErrors() - r.clock.Offset.Abs()
			round.SealedCursors = r.sources.listCursorsIn(round)
			round.applyTransition(vectorSealedEarly)
		}
	case round.Phase == unverified && r.computeSpareAllowance(round, alarm.Now) < 0 && isVerified:
		r.giveUp(round, sealRevoked, "its gaps and the clock error that is possible since its end exceed max_source_gap (%s); %s", round.getAllowance(), clockAdvice)
		return
	case round.Phase == unverified && isVerified && r.explainPendingTicks(round, alarm.Now) == "":
		round.applyTransition(sealVerified)
	case round.Phase == unverified && r.collectSealEvidence(round) != round.savedEvidence:
	default:
		return
	}
	round.isUnconfirmed, round.isUnsent = true, true
	// A tally that loses its disks asks for a confirmed report again, also after a crash of the relay.
	r.startReportUpdate(round)
}

// pollUnverifiedSealTime requires that a reading has vouched for this boot's clock, or a clock that is ahead would end the round.
func (r *Relay) pollUnverifiedSealTime(round *roundState, alarm *node.Alarm) bool {
	return alarm.PollDeadline(round.sealAt.Add(round.computeReconnectDelay())) && !slices.ContainsFunc(r.clock.outages, func(entry outage) bool { return entry.IsUnchecked })
}

// chargeUnverifiedRounds adds a correction to the rounds whose error no longer follows from the clock's history.
func (r *Relay) chargeUnverifiedRounds(size time.Duration) {
	for _, round := range r.rounds {
		if round.Phase == unverified {
			round.SealError = min(round.SealError+size, maxCorrectionSize)
		}
	}
}

// restoreSealError charges an unverified report with the most by which the clock can have moved since record was written.
func (r *Relay) restoreSealError(round *roundState, record *roundRecord) {
	elapsed := r.env.Now().Sub(time.UnixMilli(record.Time))
	movement, isSameBoot := r.measureMovementSince(*record.Boot, elapsed)
	if !isSameBoot {
		movement = elapsed
	}
	round.SealError = min(round.SealError+limitOffset(movement).Abs(), maxCorrectionSize)
}
