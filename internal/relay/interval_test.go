package relay_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/stream"
)

// newFixtureWithStatistic is newFixture with further keys in the statistic that counts streams.
func newFixtureWithStatistic(t *testing.T, sourceCount int, keys string) *fixture {
	f := newFixture(t, sourceCount)
	m, err := measurement.Parse("m.toml", []byte("schedule.round_duration = '60s'\nprivacy = {epsilon = 1, delta = 1e-9}\n"+
		"[[statistic]]\nname = 'exit_streams'\nevent = 'exit_stream'\nuser_bound = 1\n"+keys))
	assert.RequireNoError(t, err)
	f.Measurement.Statistics[0] = m.Statistics[0]
	for index := range f.rounds {
		f.rounds[index] = f.SignRound(t, f.DraftDescriptor(t, roundID+protocol.RoundID(60*index)))
	}
	return f
}

func TestEventsStayInTheirTrueInterval(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(f *fixture, d *daemon)
		// secondCount is the expected count from second 10 to 20. Every other interval has 10 events.
		secondCount uint64
	}{
		"no fault":            {func(*fixture, *daemon) {}, 10},
		"clock ahead":         {func(f *fixture, _ *daemon) { f.offsetClockBetween(5.2, 25.2, 20*time.Second) }, 10},
		"clock behind":        {func(f *fixture, _ *daemon) { f.offsetClockBetween(25.2, 45.2, -20*time.Second) }, 10},
		"relay restarts":      {func(f *fixture, _ *daemon) { f.stopRelayBetween(15, 35) }, 10},
		"daemon restarts":     {func(f *fixture, d *daemon) { f.replaceDaemon(d, 15.2, 16.8) }, 8},
		"machine is rebooted": {func(f *fixture, d *daemon) { f.reboot(d, 15.2, 16.8, 0) }, 8},
		"the same without the tally": {func(f *fixture, d *daemon) {
			f.advanceTo(15)
			f.isCutOff = true
			f.reboot(d, 15.2, 16.8, 0)
			f.advanceTo(25)
			f.isCutOff = false
		}, 8},
		"tally's clock ahead": {func(f *fixture, _ *daemon) {
			f.advanceTo(5)
			f.tally.timeOffset = 20 * time.Second
			f.announceRounds()
			f.advanceTo(14)
			f.tally.timeOffset = 0
		}, 10},
		"the same for two intervals, without recent votes": {func(f *fixture, _ *daemon) {
			f.advanceTo(5)
			f.tally.timeOffset, f.tally.news.MayBeStale = 20*time.Second, true
			f.announceRounds()
			f.advanceTo(25)
			f.tally.timeOffset, f.tally.news.MayBeStale = 0, false
		}, 10},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixtureWithStatistic(t, oneSource, "interval = '10s'")
			f.announceRounds()
			test.injectFault(f, f.startDaemon())
			f.requireCounts(10)
			if actual, expected := f.readReport(0).GetCounters()[:6], []uint64{10, test.secondCount, 10, 10, 10, 10}; !slices.Equal(actual, expected) {
				t.Errorf("counts are %v, expected %v", actual, expected)
			}
		})
	}
}

func TestBatchWithAnEventOfAnIntervalStatisticCostsTheRound(t *testing.T) {
	f := newFixtureWithStatistic(t, oneSource, "interval = '10s'")
	f.announceRounds()
	f.startDaemon()
	f.advanceTo(1)
	f.sendBatch(1).requireOutcome(stream.Absent)
	f.sendBatch(1).requireRefusal("a statistic with an interval")
	f.advanceTo(61)
	f.sendBatch(0).requireOutcome(stream.Committed)
	f.requireCounts(noReport, 10)
}

func TestIntervalOfAnUndeclaredTypeExcludesNoBatchRelay(t *testing.T) {
	f := newFixtureWithStatistic(t, batchOnly, "interval = '10s'")
	f.Measurement.Statistics[0].Event = "kalvane.cell"
	f.setAllowance(0)
	f.advanceTo(1)
	f.sendBatch(0).requireOutcome(stream.Committed)
	f.requireCounts(0)
}

func TestDeclaredEventTypesExcludeABatchRelayFromIntervalsWithoutAnEvent(t *testing.T) {
	f := newFixtureWithStatistic(t, batchOnly, "interval = '10s'")
	f.declareEventTypes("exit_stream", "exit_circuit", "guard_circuit", "guard_connection")
	f.announceRounds()
	f.sendBatch(0)
	f.advanceTo(1)
	f.requireCause(2, "a statistic with an interval")
	f.requireCounts(noReport)
}

func TestPlainPipeMustBeReadAtAnIntervalsEnd(t *testing.T) {
	stall := func(from, until float64) func(*fixture, *daemon) {
		return func(f *fixture, d *daemon) { f.stallDaemon(d, from, until) }
	}
	restart := func(from, until float64, configure func(*daemon)) func(*fixture, *daemon) {
		return func(f *fixture, d *daemon) { f.replaceDaemon(d, from, until, configure) }
	}
	addBacklog := func(d *daemon) { d.editStamp = func(stamp *stream.Stamp) { stamp.IsUndated = true } }
	for name, test := range map[string]struct {
		injectFault func(*fixture, *daemon)
		isReported  bool
	}{
		"stall inside an interval":    {stall(16.6, 18.9), true},
		"short stall across its end":  {stall(19.6, 20.4), true},
		"long stall across its end":   {stall(19.6, 20.6), false},
		"stall from an earlier frame": {stall(18.6, 21), false},
		"restart across its end":      {restart(19.2, 20.8, usePlainPipe), true},
		"the same with a backlog":     {restart(19.2, 20.2, addBacklog), false},
		"backlog inside an interval":  {restart(15.2, 16.8, addBacklog), true},
		"step of the clock":           {func(f *fixture, _ *daemon) { f.offsetClockBetween(19.2, 29.2, 20700*time.Millisecond) }, true},
	} {
		for _, eventCount := range []int{0, 1} {
			t.Run(fmt.Sprintf("%s, %d events a second", name, eventCount), func(t *testing.T) {
				f := newFixtureWithStatistic(t, oneSource, "interval = '10s'")
				f.announceRounds()
				test.injectFault(f, f.startDaemon(usePlainPipe, func(d *daemon) { d.eventCount = eventCount }))
				if !test.isReported {
					f.requireCause(25, "an interval's end")
				}
				if f.advanceTo(129); f.readReport(0).IsAllocated() != test.isReported || !f.readReport(1).IsAllocated() {
					t.Errorf("expected a report of the first round: %t, and one of the second; rounds: %+v", test.isReported, f.relay.GetHealth().Rounds)
				}
			})
		}
	}
}
