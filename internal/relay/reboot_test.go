package relay_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The rounds last an hour to shorten the test, and have the report_grace and max_source_gap of a shipped day.
func TestShippedScheduleCountsBothRoundsAroundATenMinuteReboot(t *testing.T) {
	const roundSeconds, downSeconds = 3600, 600
	shipped := measurement.NewDefault().Schedule
	f := newFixture(t, oneSource)
	f.Measurement.Schedule = measurement.NewSchedule(roundSeconds*time.Second, shipped.ReportGrace, shipped.PublishTimeout)
	f.Measurement.Schedule.MaxSourceGap = shipped.GetMaxSourceGap()
	for index := range f.rounds {
		f.rounds[index] = f.SignRound(t, f.DraftDescriptor(t, roundID+protocol.RoundID(roundSeconds*index)))
	}
	f.announceRounds()
	d := f.startDaemon()
	f.reboot(d, roundSeconds, roundSeconds+downSeconds, 0)
	for index, expected := range []int64{roundSeconds, roundSeconds - downSeconds} {
		f.advanceTo(f.rounds[index].GetReportDeadline().Sub(roundID.Time()).Seconds())
		if report := f.readReport(index); !report.IsAllocated() || int64(report.GetCounters()[0]) != expected {
			t.Errorf("round %d has no report of %d streams at its deadline: %+v", index, expected, f.relay.GetHealth())
		}
	}
}

func TestRebootWithinTheAllowanceKeepsTheRound(t *testing.T) {
	scenarios := map[string]scenario{
		"inside the round":                     {func(f *fixture, d *daemon) { f.restartCleanly(); f.reboot(d, 20.6, 22.4, 0) }, []int64{59, 60}},
		"across the end":                       {func(f *fixture, d *daemon) { f.reboot(d, 59.6, 61.4, 0) }, []int64{60, 59}},
		"across the end, beyond the allowance": {func(f *fixture, d *daemon) { f.reboot(d, 57, 63, 0) }, []int64{noReport, noReport, 60}},
		"relay that starts long after its daemon": {func(f *fixture, d *daemon) {
			f.advanceTo(20.6)
			f.powerOff(d)
			f.advanceTo(21.4)
			f.powerOn()
			f.startDaemon()
			f.advanceTo(63)
			f.startRelay()
		}, []int64{60, 60}},
		"clock that is hours behind at first": {func(f *fixture, d *daemon) {
			f.reboot(d, 10, 10.1, -3*time.Hour)
			f.stepClockAt(25, 3*time.Hour)
		}, []int64{60, 60}},
		"clock that is years ahead in the enroll window": {func(f *fixture, d *daemon) {
			f.reboot(d, 46, 47, 700*day)
			f.stepClockAt(49, -700*day)
		}, []int64{59, 60}},
	}
	t.Run("with the tally", func(t *testing.T) { runScenarios(t, scenarios) })
	t.Run("without the tally", func(t *testing.T) { runCutOffScenarios(t, scenarios) })
}
