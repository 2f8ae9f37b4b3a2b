package main

import (
	"fmt"
	"time"

	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	// maxIdleSpeedup keeps the interval between sequence numbers above its minimum.
	maxIdleSpeedup = 7
	// idleIntervalCount is the number of intervals between sequence numbers that are measured. The first begins two intervals
	// after the round's start, when every relay has sent a number.
	idleIntervalCount = 2
)

// buildIdleSchedule returns a schedule with the intervals of the default one, divided by speedup, of which a round starts soon.
func buildIdleSchedule(speedup time.Duration) measurement.Schedule {
	// A longer enroll window or grace period would not lengthen any interval.
	window := (10 * protocol.MaxSyncInterval / speedup).Truncate(time.Second)
	schedule := measurement.Schedule{EnrollWindow: window, ReportGrace: window, PublishTimeout: window}
	schedule.MaxSourceGap = (measurement.NewDefault().Schedule.GetMaxSourceGap() / speedup).Truncate(time.Second)
	earliestStart := time.Now().Add(window + window/4 + 10*time.Second).Unix()
	seconds := int64(6 * window / time.Second)
	for seconds-earliestStart%seconds > 20 {
		seconds++
	}
	schedule.RoundDuration = time.Duration(seconds) * time.Second
	return schedule
}

// measureIdleTime prints the tally's CPU time while the relays count the round.
func (s *swarm) measureIdleTime(id protocol.RoundID) error {
	interval := s.MaxSourceGap / 4
	// The first slot begins with each interval.
	start := id.Time().Add(2*interval - time.Second)
	before, err := s.readCPUTimesAt(start)
	if err != nil {
		return err
	}
	if _, err := s.queryRelays(0); err != nil {
		return err
	}
	after, err := s.readCPUTimesAt(start.Add(idleIntervalCount * interval))
	if err != nil {
		return err
	}
	figures, err := s.queryRelays(0)
	if err != nil {
		return err
	}
	dayShare := float64(idleIntervalCount*interval) * float64(s.IdleSpeedup) / float64(24*time.Hour)
	perDay := (sumValues(after.tallyNodes) - sumValues(before.tallyNodes)).Seconds() / dayShare
	fmt.Printf("calls in %s: %v, failed %v\n", idleIntervalCount*interval, figures.CallCounts, figures.FailureCounts)
	fmt.Printf("tally CPU per day: %.0f s, or %.1f ms per relay\n", perDay, 1000*perDay/float64(s.RelayCount))
	return nil
}
