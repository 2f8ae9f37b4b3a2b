package keeper

import (
	"time"

	"github.com/kalvane/kalcount/internal/node"
)

// getClockTimeout returns the uptime from which a node whose clock no other collector has confirmed relies on it.
// It leaves time for one failed poll and one that succeeds.
func (k *Keeper) getClockTimeout() time.Duration { return 2 * k.ledger.GetTiming().SyncTimeout }

// readTrustedClock returns the agreed time. That starts as this node's wall clock, which may be wrong at boot, so no
// key is erased and no round aborted by it before isTrusted is set. Until its first confirmation, the result is the
// earliest of that time and those of the nodes that answer. applyKeyDeadline bounds the delay that they can cause.
func (k *Keeper) readTrustedClock() (now time.Time, isTrusted bool) {
	now, _, isConfirmed := k.ledger.ReadClock()
	if isConfirmed {
		k.wasClockConfirmed.Store(true)
	}
	if k.wasClockConfirmed.Load() {
		return now, true
	}
	wallTime := k.ledger.ConvertToWallClock(now)
	for _, generation := range k.ledger.GetGenerations() {
		for _, collector := range generation.ListCollectors() {
			for _, status := range k.ledger.ListNodes(collector.PublicKey) {
				if peerTime := wallTime.Add(status.ClockOffset); status.IsReachable && peerTime.Before(now) {
					now = peerTime
				}
			}
		}
	}
	return now, k.env.GetUptime() >= k.getClockTimeout()
}

func (k *Keeper) hasPassed(instant time.Time) bool {
	now, isTrusted := k.readTrustedClock()
	return isTrusted && !now.Before(instant)
}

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

// isExpired reports whether a round has expired, by the agreed time or by the uptime.
func (k *Keeper) isExpired(r *replica) bool {
	return k.hasPassed(r.times.GetExpiryTime()) || r.deadline != 0 && k.env.GetUptime() >= r.deadline
}

// erasingRuntime erases the keys that seem expired before it stops the node. A node whose state directory fails at
// every start would otherwise never run for long enough to trust its clock.
type erasingRuntime struct {
	node.Runtime
	keeper *Keeper
}

// Exit implements node.Runtime. It takes no lock of the keeper, since the caller may hold any.
func (r erasingRuntime) Exit(err error) {
	for _, key := range r.keeper.listKeys() {
		if !r.keeper.env.Now().Before(key.Times.GetExpiryTime()) {
			// The next start repeats what fails.
			for _, escrowKey := range r.keeper.escrow.ownKeys.Load().Keys {
				if escrowKey.FirstRound <= key.Times.ID {
					_ = r.keeper.keys.EraseEscrowKey(escrowKey.FirstRound)
				}
			}
			_ = r.keeper.keys.Erase(key.KeyID)
		}
	}
	r.Runtime.Exit(err)
}
