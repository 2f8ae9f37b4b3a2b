package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/relay"
)

// The rounds last an hour to shorten the test, and have the report_grace and max_source_gap of a shipped day.
func TestShippedScheduleCountsBothRoundsAroundATenMinuteReboot(t *testing.T) {
	const roundSeconds, downSeconds = 3600, 600
	shipped := measurement.Default().Schedule
	f := newFixture(t, relay.ContinuousMode)
	f.Measurement.Schedule = measurement.NewSchedule(roundSeconds*time.Second, shipped.ReportGrace, shipped.PublishTimeout)
	f.Measurement.Schedule.MaxSourceGap = shipped.GetMaxSourceGap()
	for index := range f.rounds {
		f.rounds[index] = f.SignRound(t, f.DraftDescriptor(t, roundID+protocol.RoundID(roundSeconds*index)))
	}
	f.announceRounds()
	d := f.startDaemon()
	f.advanceTo(roundSeconds)
	d.stop()
	f.stopRelay()
	f.advanceTo(roundSeconds + downSeconds)
	f.startRelay()
	f.startDaemon()
	for index, expected := range []int64{roundSeconds, roundSeconds - downSeconds} {
		f.advanceTo(f.rounds[index].GetReportDeadline().Sub(roundID.Time()).Seconds())
		if report := f.readReport(index); !report.IsAllocated() || int64(report.Counters()[0]) != expected {
			t.Errorf("round %d has no report of %d streams at its deadline: %+v", index, expected, f.relay.GetHealth())
		}
	}
}
