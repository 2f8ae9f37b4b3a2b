package keeper

import (
	"time"

	"github.com/kalvane/kalcount/internal/ledger/clock"
	"github.com/kalvane/kalcount/internal/node"
)

// getClockTimeout returns the uptime from which a node whose clock no other collector has confirmed relies on it.
// It leaves time for one failed poll and one that succeeds.
func (k *Keeper) getClockTimeout() time.Duration { return 2 * k.ledger.GetTiming().SyncTimeout }

// readKeyTime returns the time by which keys are erased and rounds aborted. applyKeyDeadline bounds the delay that other
// nodes can cause with it. It takes no lock that a write holds.
func (k *Keeper) readKeyTime() clock.KeyTime {
	return k.ledger.ReadKeyTime(time.Duration(k.clockTimeout.Load()))
}

func (k *Keeper) hasPassed(instant time.Time) bool { return k.readKeyTime().HasPassed(instant) }

// pollUptimeDeadline is node.Alarm.PollDeadline for an uptime.
func (k *Keeper) pollUptimeDeadline(alarm *node.Alarm, uptime time.Duration) bool {
	return alarm.PollDeadline(alarm.Now.Add(uptime - k.env.GetUptime()))
}

// scheduleExpiries schedules a Step for each instant at which a key may have to be erased.
func (k *Keeper) scheduleExpiries(alarm *node.Alarm) {
	k.pollUptimeDeadline(alarm, k.getClockTimeout())
	for _, key := range k.listKeys() {
		alarm.ScheduleStep(key.Times.GetExpiryTime())
	}
}

// isExpired reports whether a round has expired, by the key time or by the raw clock.
func (k *Keeper) isExpired(r *replica) bool {
	return k.hasPassed(r.times.GetExpiryTime()) || r.deadline != 0 && k.readRawClock() >= r.deadline
}
