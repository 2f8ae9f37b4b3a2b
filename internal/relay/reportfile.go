package relay

import (
	"sync/atomic"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	reportDirectory = "reports"
	// saveTimeoutDivisor gives the part of report_grace for which a report waits for its file. A slow disk must not cost the deadline.
	saveTimeoutDivisor = 10
)

// reportFile is the state of a round's file in reportDirectory.
type reportFile struct {
	// version identifies the latest update. An earlier one that has not begun is skipped.
	version atomic.Int64
	// isCurrent is set once that update has succeeded. startedAt is zero unless it is running.
	isCurrent bool
	startedAt time.Time
}

func formatReportName(id protocol.RoundID) string { return reportDirectory + "/" + id.String() }

// prepareReportUpdate returns a function that writes the round's present report, or removes the file if it has none.
// That function needs only reportMutex.
func (r *Relay) prepareReportUpdate(round *roundState) (update func() error) {
	var data []byte
	if round.report != nil {
		// The rest of the progress would make the file's size depend on the timing of the source and of the confirmation.
		progress := roundProgress{Roles: round.Roles, Phase: sealed, Chain: round.Chain}
		record := roundRecord{Descriptor: round.Signed, Progress: progress, Enrollment: *round.enrollment, Report: round.report}
		if round.Phase == unverified {
			record.Time, record.Boot = r.observeClock().UnixMilli(), new(r.describeBoot())
			record.Progress.Phase, record.Progress.SealError = unverified, round.SealError
		}
		data = codec.Encode(record)
	}
	version := round.file.version.Add(1)
	round.file.isCurrent, round.file.startedAt = false, time.Time{}
	return func() error {
		r.reportMutex.Lock()
		defer r.reportMutex.Unlock()
		switch {
		case round.file.version.Load() != version:
			return nil
		case data == nil:
			return r.env.Store.Remove(formatReportName(round.ID))
		}
		return r.env.Store.Write(formatReportName(round.ID), data)
	}
}

// startReportUpdate updates the file without the relay's mutex, so that a slow disk delays no tick and no request.
func (r *Relay) startReportUpdate(round *roundState) {
	update, version := r.prepareReportUpdate(round), round.file.version.Load()
	round.file.startedAt = r.env.Now()
	r.env.Go(func() {
		err := update()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if round.file.version.Load() == version {
			round.file.isCurrent, round.file.startedAt = r.recordStorageOutcome(err), time.Time{}
			r.env.Wake()
		}
	})
}

// pollReportSaved reports whether the report's write has ended or timed out.
func (round *roundState) pollReportSaved(alarm *node.Alarm) bool {
	return round.file.startedAt.IsZero() || alarm.PollElapsed(round.file.startedAt, round.Measurement.Schedule.ReportGrace/saveTimeoutDivisor)
}
