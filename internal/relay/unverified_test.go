package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/tick"
)

// The tally is unreachable from second 5 until the scenario ends, so the first round is sealed without its time by second 64.
func TestUnverifiedReportIsWithdrawnOnLaterEvidence(t *testing.T) {
	formatLateHello := func(hello tick.Hello) string {
		hello.Version, hello.Source, hello.Batch, hello.StartMilliseconds = tick.Version, "late", true, hello.Start*1000
		return formatLine(hello)
	}
	scenarios := map[string]scenario{}
	for name, text := range map[string]string{
		"declared loss":           formatLateHello(tick.Hello{Start: startTick + 50, Acknowledged: startTick + 62}) + goodbye,
		"skipped ticks":           formatLateHello(tick.Hello{Start: startTick + 50, Acknowledged: startTick + 49}) + formatTicks(62, 62, 0) + goodbye,
		"ticks that never arrive": formatLateHello(tick.Hello{Start: startTick + 50, Acknowledged: startTick + 49}),
		"stall across the end": formatLateHello(tick.Hello{
			Start: startTick + 62, Acknowledged: startTick + 61, Stall: tick.Stall{First: startTick + 57, Last: startTick + 61, Milliseconds: 4000},
		}) + goodbye,
	} {
		for suffix, interrupt := range map[string]func(*fixture){
			"": func(*fixture) {}, " after a restart": func(f *fixture) { f.restartCleanly() }, " after a crash": func(f *fixture) { f.startRelay() },
		} {
			scenarios[name+suffix] = scenario{func(f *fixture, _ *daemon) {
				f.advanceTo(64)
				f.requireStoredReport()
				interrupt(f)
				f.advanceTo(65)
				f.connectSource(text).Close()
			}, []int64{noReport}}
		}
	}
	runTimedScenarios(t, scenarios)
}

func TestUnverifiedReportOutlivesAReplayOfItsOwnTicks(t *testing.T) {
	runTimedScenarios(t, map[string]scenario{"after a crash": {func(f *fixture, d *daemon) {
		f.advanceTo(64)
		f.requireStoredReport()
		d.hello.Acknowledged = startTick + 55
		f.startRelay()
		f.advanceTo(65)
	}, []int64{60}}})
}

func (f *fixture) requireStoredReport() {
	f.t.Helper()
	if names, _ := f.store.List("reports"); len(names) != 1 {
		f.t.Fatalf("the reports %v are stored, expected one", names)
	}
}

func TestEvidenceAgainstAnUnverifiedReportOutlivesACrash(t *testing.T) {
	scenarios := map[string]scenario{}
	for name, hello := range map[string]tick.Hello{
		"missing ticks": {Start: startTick + 50},
		"stall":         {Start: startTick + 62, Stall: tick.Stall{First: startTick + 57, Last: startTick + 61, Milliseconds: 4000}},
	} {
		hello.Version, hello.Source, hello.Batch, hello.Acknowledged = tick.Version, "late", true, hello.Start-1
		scenarios[name] = scenario{func(f *fixture, _ *daemon) {
			f.advanceTo(64)
			f.requireStoredReport()
			f.connectSource(formatLine(hello)).Close()
			f.advanceTo(65)
			f.startRelay()
		}, []int64{noReport}}
	}
	runTimedScenarios(t, scenarios)
}
