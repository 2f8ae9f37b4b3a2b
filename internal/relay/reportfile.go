package relay

import (
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	reportDirectory = "reports"
	// saveTimeoutDivisor gives the part of report_grace for which a report waits for its file. A slow disk must not cost the deadline.
	saveTimeoutDivisor = 10
)

func formatReportName(id protocol.RoundID) string { return reportDirectory + "/" + id.String() }

// prepareReportWrite returns a function that writes the round's present report, or removes the file if it has none.
// It also removes a file that it cannot replace and that lacks evidence against its report, which works on a full disk.
func (r *Relay) prepareReportWrite(round *roundState) (write func() error) {
	var data []byte
	lacksEvidence := round.Phase.isGivenUp()
	if round.report != nil {
		// The rest of the progress would make the file's size depend on the timing of the confirmation.
		// The next run withdraws a refuted report again, by the evidence in Coverage.
		progress := roundProgress{
			Roles: round.Roles, Phase: sealed, Chain: round.Chain, IsHeld: round.IsHeld, Coverage: round.Coverage, Batches: round.Batches,
		}
		if round.Phase == unverified {
			progress.Phase = unverified
			progress.Sequence = round.Sequence
		}
		record := roundRecord{Descriptor: round.Signed, Progress: progress, Enrollment: *round.enrollment, Report: round.report}
		data = codec.Encode(record)
	}
	return func() error {
		if data == nil {
			return r.env.Store.Remove(formatReportName(round.ID))
		}
		err := r.env.Store.Write(formatReportName(round.ID), data)
		if err != nil && lacksEvidence {
			_ = r.env.Store.Remove(formatReportName(round.ID)) // err has the cause, and the write is repeated.
		}
		return err
	}
}

// pollReportSaved reports whether the report's write has ended or timed out. The write can have started after alarm.Now,
// in the same Step, so only a larger difference than stepInterval is taken for a backward step.
func (round *roundState) pollReportSaved(alarm *node.Alarm) bool {
	startedAt, timeout := round.file.startedAt, round.Measurement.Schedule.ReportGrace/saveTimeoutDivisor
	return startedAt.IsZero() || alarm.PollElapsed(startedAt.Add(-stepInterval), stepInterval+timeout)
}
