package relay

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

const (
	// reportsName is the state file with a roundRecord for each round that has a report.
	reportsName = "sealed-reports"
	// saveTimeoutDivisor gives the part of report_grace for which a report waits for its file. A slow disk must not cost the deadline.
	saveTimeoutDivisor = 10
)

// savedReport is a round's entry in the file reportsName.
type savedReport struct {
	record *roundRecord
	// startedAt is zero unless the entry is being written.
	startedAt time.Time
}

// loadReports restores the sealed rounds. It writes an existing file again, which erases every other report in it.
func (r *Relay) loadReports() {
	r.reportFile.name = reportsName
	r.reportFile.snapshot = r.snapshotReports
	r.reportFile.finishWrite = func() {
		r.isReportDeletionPending = r.isReportDeletionPending && r.reportFile.isStale
		for _, round := range r.rounds {
			round.saved.startedAt = time.Time{}
		}
	}
	var records []roundRecord
	if !r.env.LoadOrExit(reportsName, &records) {
		return
	}
	for index, record := range records {
		if record.Enrollment.Header.Relay == r.env.Key.Public() {
			r.restoreReport(&records[index])
		}
	}
	r.startWrite(&r.reportFile)
}

func (r *Relay) restoreReport(record *roundRecord) {
	round := r.restoreRound(record)
	if round == nil {
		return
	}
	round.enrollment = &record.Enrollment
	round.report = record.Report
	round.RestoreSealDigest(r.env.Key.Public(), round.report)
	round.saved.record = record
	if round.Phase != unverified {
		round.Phase = sealed
	}
	if record.Progress.Coverage == nil {
		r.tracker.RemoveRound(round.Coverage)
	}
}

// saveReport stores the round's report with its present evidence.
func (r *Relay) saveReport(round *roundState) {
	// The rest of the progress would make the record's size depend on the timing of the confirmation.
	// The next run withdraws a refuted report again, by the evidence in Coverage.
	progress := roundProgress{
		Roles: round.Roles, Phase: sealed, Chain: round.Chain, IsHeld: round.IsHeld, Coverage: round.Coverage, Batches: round.Batches,
		HasOtherSource: round.HasOtherSource,
	}
	if round.Phase == unverified {
		progress.Phase = unverified
		progress.Sequence = round.Sequence
	}
	round.saved.record = &roundRecord{Descriptor: round.Signed, Progress: progress, Enrollment: *round.enrollment, Report: round.report}
	round.saved.startedAt = r.env.Now()
	r.startWrite(&r.reportFile)
}

// deleteReport removes the round's report from the disk, if need be with the whole file.
func (r *Relay) deleteReport(round *roundState) {
	round.report = nil
	r.isReportDeletionPending = true
	r.startWrite(&r.reportFile)
}

// snapshotReports removes a file that cannot be written, which works on any full disk, if that lacks evidence against a report,
// has a deleted one, or has none that is needed.
func (r *Relay) snapshotReports() (content any, afterWrite func(error)) {
	var records []*roundRecord
	for _, round := range r.rounds {
		if round.report != nil {
			records = append(records, round.saved.record)
		}
	}
	isObsolete := len(records) == 0 || r.isReportDeletionPending ||
		slices.ContainsFunc(r.rounds, func(round *roundState) bool { return round.Phase == withdrawing })
	return records, func(err error) {
		if err != nil && isObsolete {
			_ = r.env.Store.Remove(reportsName) // err has the cause, and the write is repeated.
		}
	}
}

// pollReportSaved reports whether the report's write has ended or timed out. The write can have started after alarm.Now,
// in the same Step, so only a larger difference than stepInterval is taken for a backward step.
func (round *roundState) pollReportSaved(alarm *node.Alarm) bool {
	startedAt := round.saved.startedAt
	timeout := round.Measurement.Schedule.ReportGrace / saveTimeoutDivisor
	return startedAt.IsZero() || alarm.PollElapsed(startedAt.Add(-stepInterval), stepInterval+timeout)
}
