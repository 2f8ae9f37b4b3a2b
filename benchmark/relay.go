package main

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/benchmark/procfs"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/testnet/oracle"
)

const (
	shortRoundDuration = 4 * time.Second
	shortEnrollWindow  = 2 * time.Second
	shortReportGrace   = 2 * time.Second
	publishTimeout     = 15 * time.Second
	// emptyEnrollWindow opens after the previous round has closed. The test network samples CPU time until the last
	// round has closed, so with a longer window the sample would hold one more enrollment than there are rounds.
	emptyEnrollWindow = time.Second
)

// emptyWorkload has one process per relay, the roles of the full-size workload, and sources that send no events.
const emptyWorkload = `name = "empty"
rounds = %d
round_duration = %q
enroll_window = %q
report_grace = %q
publish_timeout = %q
[network]
relays = 20
guard_fraction = %g
exit_fraction = %g
keepers = %d
counters = %d
`

type relayFigures struct {
	// roundSeconds is the CPU time of a round, with its worker process and without its idle time.
	roundSeconds float64
	idleFigures
}

type idleFigures struct {
	// idleFraction, of one core, is the mean over the relays of the kalcount binary, and peakResidentBytes the maximum.
	idleFraction      float64
	peakResidentBytes int64
}

// measureRelay runs its two networks at once, because they are idle for most of the time. The rounds of the empty
// workload are short, so that the idle time to subtract is small.
func (b *benchmark) measureRelay(ctx context.Context) error {
	b.relay = new(relayFigures)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		b.relay.idleFigures, err = b.measureIdleRelays(ctx, "short-polls", newShortSchedule(b.roundDuration))
		return err
	})
	roundCount := int(2 * b.roundDuration / shortRoundDuration)
	var summary *oracle.Summary
	group.Go(func() (err error) {
		summary, err = b.runWorkload(ctx, "empty", fmt.Appendf(nil, emptyWorkload, roundCount, shortRoundDuration, emptyEnrollWindow,
			shortReportGrace, publishTimeout, b.plan.Network.GuardFraction, b.plan.Network.ExitFraction, b.plan.Network.KeeperCount, b.plan.Network.CounterCount))
		return err
	})
	if err := group.Wait(); err != nil {
		return err
	}
	// The test network samples CPU time until the last round has closed.
	wallTimePerRound := shortRoundDuration + shortReportGrace/time.Duration(roundCount)
	b.relay.roundSeconds = summary.Resources["relay"].RoundCPU/1000 - b.relay.idleFraction*wallTimePerRound.Seconds()
	return nil
}

func newShortSchedule(roundDuration time.Duration) measurement.Schedule {
	return measurement.Schedule{RoundDuration: roundDuration, EnrollWindow: shortEnrollWindow, ReportGrace: shortReportGrace, PublishTimeout: publishTimeout}
}

// measureIdle has few requests, like the default schedule. In the part relay, each relay makes one per second.
func (b *benchmark) measureIdle(ctx context.Context) error {
	duration := time.Duration(b.scaleCount(3, 1)) * b.roundDuration
	figures, err := b.measureIdleRelays(ctx, "long-polls", measurement.Schedule{
		RoundDuration: duration, EnrollWindow: duration / 2, ReportGrace: duration / 2, PublishTimeout: publishTimeout, MaxSourceGap: duration,
	})
	b.idle = &figures
	return err
}

// measureIdleRelays samples CPU time between a round's start and the next enrollment, and memory after the result.
func (b *benchmark) measureIdleRelays(ctx context.Context, name string, schedule measurement.Schedule) (figures idleFigures, err error) {
	m := measurement.NewDefault()
	m.Schedule = schedule
	n, err := b.createNetwork(ctx, name, m)
	if err != nil {
		return figures, err
	}
	defer n.stopNodes()
	relays, err := n.startNodes()
	if err != nil {
		return figures, err
	}
	// The relays may have missed the enrollment of a round that starts sooner.
	round, err := n.waitForRound(time.Now().Add(schedule.RoundDuration+max(2*shortEnrollWindow, schedule.EnrollWindow/2)), "counting")
	if err != nil {
		return figures, err
	}
	instants := [2]time.Time{round.Start.Add(1500 * time.Millisecond), round.End.Add(-schedule.EnrollWindow - 500*time.Millisecond)}
	var totals [2]time.Duration
	for index, instant := range instants {
		err = errors.Join(err, sleepUntil(n.ctx, instant))
		for _, relay := range relays {
			cpuTime, readErr := procfs.ReadCPUTime(relay.id)
			totals[index] = totals[index] + cpuTime
			err = errors.Join(err, readErr)
		}
	}
	figures.idleFraction = (totals[1] - totals[0]).Seconds() / instants[1].Sub(instants[0]).Seconds() / float64(len(relays))
	_, waitErr := n.waitForRound(round.Start, "published")
	for _, relay := range relays {
		residentBytes, readErr := procfs.ReadPeakResidentBytes(relay.id)
		figures.peakResidentBytes = max(figures.peakResidentBytes, residentBytes)
		err = errors.Join(err, readErr)
	}
	return figures, errors.Join(err, waitErr)
}

type eventFigures struct{ eventsPerSecond, allocationsPerEvent float64 }

var eventMetrics = regexp.MustCompile(`\S+ events/s.*\s\d+ allocs/op`)

// measureEvents runs the relay's own benchmark, which checks the count, with sender and relay on one core.
func (b *benchmark) measureEvents(ctx context.Context) error {
	output, err := newCommand(ctx, "go", "test", "./internal/relay", "-run", "^$", "-bench", "^BenchmarkSocketEvents$", "-cpu", "1",
		"-benchtime", fmt.Sprint(b.scaleCount(20_000_000, 500_000), "x")).readOutput()
	if err != nil {
		return err
	}
	b.events = new(eventFigures)
	var bytesPerEvent float64
	if _, err := fmt.Sscanf(string(eventMetrics.Find(output)), "%f events/s %f B/op %f allocs/op",
		&b.events.eventsPerSecond, &bytesPerEvent, &b.events.allocationsPerEvent); err != nil {
		return fmt.Errorf("parse the output of BenchmarkSocketEvents: %w\n%s", err, output)
	}
	return nil
}
