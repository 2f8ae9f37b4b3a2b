package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/benchmark/procfs"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/workload"
	"github.com/kalvane/kalcount/tests/lightrelay"
)

const (
	roundPollInterval = 100 * time.Millisecond
	// pauseDelay follows the end of a round.
	pauseDelay = 1500 * time.Millisecond
	// The interval between the polls for a result is the time since the first divided by resultPollDivisor, or this minimum.
	minResultPollInterval = 5 * time.Millisecond
	resultPollDivisor     = 50
)

// phaseNames divides the time between the openings of two enroll windows. The last phase has the outcome and the audit too.
var phaseNames = []string{"enroll", "describe", "report", "finalize"}

func measureRounds(ctx context.Context, o *options) (err error) {
	basePort, releasePorts, err := layout.ReservePorts(o.Topology)
	if err != nil {
		return err
	}
	defer releasePorts()
	o.BasePort = basePort
	s := &swarm{options: o}
	if s.files, err = o.buildLayout(); err != nil {
		return err
	}
	if err := s.files.Write(s.files.ListNodes(), nil); err != nil {
		return err
	}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	defer s.processes.Wait()
	defer s.cancel(nil)
	err = s.runRounds()
	return cmp.Or(context.Cause(s.ctx), err)
}

func (s *swarm) runRounds() error {
	if err := s.startCollectors(); err != nil {
		return err
	}
	client, err := results.NewClient("http://"+s.files.GetHTTPAddress(workload.Node{}), s.files.BuildGenerations())
	if err != nil {
		return err
	}
	defer client.Close()
	firstID, err := s.waitForRound(client, time.Now())
	if err != nil {
		return err
	}
	startedAt := time.Now()
	if err := s.startRelays(); err != nil {
		return err
	}
	log.Printf("%d relays have connected in %.1f s", s.RelayCount, time.Since(startedAt).Seconds())
	if s.IdleSpeedup > 0 {
		return s.measureIdleTime(firstID)
	}
	id, err := s.waitForRound(client, time.Now().Add(s.files.Measurement.Schedule.EnrollWindow+s.ReportGrace))
	if err != nil {
		return err
	}
	// The previous round, if it is unmeasured, has ended by then.
	if err := s.sleepUntil(id.Time().Add(2 * s.ReportGrace)); err != nil {
		return err
	}
	if _, err := s.queryRelays(0); err != nil {
		return err
	}
	for index := range s.RoundCount {
		if s.PausedNode > 0 && index == s.RoundCount-1 {
			go s.pauseNodeAt(id.Time().Add(s.RoundDuration + pauseDelay))
		}
		if err := s.measureRound(client, id); err != nil {
			return fmt.Errorf("round %s: %w", id, err)
		}
		id += protocol.RoundID(s.RoundDuration / time.Second)
	}
	peaks, err := readUsage(s, procfs.ReadPeakResidentBytes)
	if err == nil {
		fmt.Printf("peak memory: tally node %d MiB, keeper node %d MiB, all relays %d MiB\n", slices.Max(peaks.tallyNodes)>>20, slices.Max(peaks.keeperNodes)>>20, peaks.relays>>20)
	}
	return err
}

// pauseNodeAt makes a node silent for the rest of the run.
func (s *swarm) pauseNodeAt(instant time.Time) {
	if s.sleepUntil(instant) == nil {
		if err := syscall.Kill(s.collectorIDs[s.PausedNode], syscall.SIGSTOP); err != nil {
			s.cancel(err)
		}
	}
}

// waitForRound returns the first round that starts after earliestStart, once the tally has described it.
func (s *swarm) waitForRound(client *results.Client, earliestStart time.Time) (protocol.RoundID, error) {
	for deadline := time.Now().Add(time.Minute + 3*s.RoundDuration); ; {
		entries, err := client.ListRounds(s.ctx)
		if index := slices.IndexFunc(entries, func(entry results.RoundEntry) bool { return entry.Start.After(earliestStart) }); index >= 0 {
			return protocol.RoundID(entries[index].Start.Unix()), nil
		}
		if time.Now().After(deadline) {
			return 0, cmp.Or(err, fmt.Errorf("no round starts after %s", earliestStart))
		}
		if err := s.sleepUntil(time.Now().Add(roundPollInterval)); err != nil {
			return 0, err
		}
	}
}

// publication is the outcome of waitForResult.
type publication struct {
	view       *results.View
	verifiedAt time.Time
	err        error
}

// waitForResult begins to poll at firstPollAt.
func (s *swarm) waitForResult(client *results.Client, times protocol.Times, firstPollAt time.Time) publication {
	for pollAt := firstPollAt; ; pollAt = time.Now().Add(max(time.Since(firstPollAt)/resultPollDivisor, minResultPollInterval)) {
		if err := s.sleepUntil(pollAt); err != nil {
			return publication{err: err}
		}
		view, err := client.FetchResult(s.ctx, times.ID)
		if err == nil || time.Now().After(times.GetExpiryTime()) {
			return publication{view, time.Now(), err}
		}
	}
}

// measureRound covers the last enroll_window of a round and the time until the next such window. That has one burst of each kind.
func (s *swarm) measureRound(client *results.Client, id protocol.RoundID) error {
	schedule := s.files.Measurement.Schedule
	times := protocol.ComputeTimes(id, schedule)
	end := times.GetEndTime()
	finalizeStart := end.Add(s.ReportGrace)
	if s.MissingPercent == 0 {
		// The tally does not wait for the deadline of a complete round.
		finalizeStart = end
	}
	publications := make(chan publication, 1)
	go func() { publications <- s.waitForResult(client, times, finalizeStart) }()
	var cpuTimes []usage[time.Duration]
	for _, offset := range []time.Duration{-schedule.EnrollWindow, -schedule.EnrollWindow / 2, 0, s.ReportGrace, s.RoundDuration - schedule.EnrollWindow} {
		reading, err := s.readCPUTimesAt(end.Add(offset))
		if err != nil {
			return err
		}
		cpuTimes = append(cpuTimes, reading)
	}
	figures, err := s.queryRelays(id)
	published := <-publications
	if err = cmp.Or(err, published.err); err != nil {
		return err
	}
	excludedIndexes, err := lightrelay.CheckTotals(published.view.Result, s.files.Relays)
	if err != nil {
		return err
	}
	fmt.Printf("round %s: exact, with %d of %d relays\n", id, s.RelayCount-len(excludedIndexes), s.RelayCount)
	enrollTime := printBurst("enroll", figures.EnrolledAt, figures.Calls, id.Time().Add(-schedule.EnrollWindow))
	reportTime := printBurst("report", figures.ReportedAt, figures.Calls, end)
	if s.MissingPercent == 0 {
		finalizeStart = end.Add(reportTime)
	}
	finalizeTime := published.verifiedAt.Sub(finalizeStart)
	fmt.Printf("  finalize   %.3f s\n  turnaround %.3f s\n", finalizeTime.Seconds(), (enrollTime + reportTime + finalizeTime).Seconds())
	fmt.Printf("  calls %v, failed %v\n", figures.CallCounts, figures.FailureCounts)
	for index, name := range phaseNames {
		s.printCPUTimes(name, cpuTimes[index], cpuTimes[index+1])
	}
	s.printCPUTimes("all", cpuTimes[0], cpuTimes[len(phaseNames)])
	if healthyIndexes := slices.DeleteFunc(excludedIndexes, s.isMissing); len(healthyIndexes) > 0 {
		return fmt.Errorf("%d healthy relays are excluded, the first has index %d", len(healthyIndexes), healthyIndexes[0])
	}
	return nil
}

// printBurst returns the time from start to the last confirmation. It lists the calls that have led to that one.
func printBurst(name string, confirmedAt map[int]time.Time, calls map[int][]callRecord, start time.Time) time.Duration {
	instants := slices.SortedFunc(maps.Values(confirmedAt), time.Time.Compare)
	if len(instants) == 0 {
		return 0
	}
	computeDelay := func(percent int) time.Duration { return instants[(len(instants)-1)*percent/100].Sub(start) }
	fmt.Printf("  %-10s %.3f s (median %.3f, 99th percentile %.3f)\n", name, computeDelay(100).Seconds(), computeDelay(50).Seconds(), computeDelay(99).Seconds())
	for _, call := range calls[findLastRelay(confirmedAt)] {
		if call.SentAt.After(start) && call.SentAt.Before(instants[len(instants)-1]) {
			fmt.Printf("    %.2f to %.2f s: %s to %s %.80s\n", call.SentAt.Sub(start).Seconds(), call.EndedAt.Sub(start).Seconds(), call.Request, call.Address, call.Outcome)
		}
	}
	return computeDelay(100)
}

// printCPUTimes gives the sum over the nodes of the tally, and of the mean keeper.
func (s *swarm) printCPUTimes(name string, before, after usage[time.Duration]) {
	divideByRelays := func(total time.Duration) int64 { return total.Microseconds() / int64(s.RelayCount) }
	tally := sumValues(after.tallyNodes) - sumValues(before.tallyNodes)
	keeper := (sumValues(after.keeperNodes) - sumValues(before.keeperNodes)) / time.Duration(s.KeeperCount)
	fmt.Printf("  CPU µs per relay, %-9s tally %4d, keeper %4d, relay %4d\n", name+":", divideByRelays(tally), divideByRelays(keeper), divideByRelays(after.relays-before.relays))
}
