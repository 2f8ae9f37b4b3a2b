package keeper

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The other collectors can hold back the agreed time, so the time that this machine has run also bounds a key's life.

const (
	deadlinesName = "key-deadlines"
	// deadlineSaveInterval bounds the running time that a reboot keeps from counting.
	deadlineSaveInterval = 10 * time.Minute
)

// storedDeadlines is the content of deadlinesName, as of the reading RawTime of a boot's raw clock.
type storedDeadlines struct {
	BootID    string           `cbor:"boot_id"`
	RawTime   time.Duration    `cbor:"raw_time"`
	Deadlines []storedDeadline `cbor:"deadlines"`
}

type storedDeadline struct {
	Round     protocol.RoundID `cbor:"round"`
	Expiry    int64            `cbor:"expiry"`
	Remaining time.Duration    `cbor:"remaining"`
}

// applyKeyDeadline erases a round's keys at its expiry or deadline. The deadline is one round's duration after the
// expiry as the first trusted reading of a run predicts it. No later run extends it.
func (k *Keeper) applyKeyDeadline(r *replica, alarm *node.Alarm) {
	if now, isTrusted := k.readTrustedClock(); isTrusted && (r.times.Expiry > r.deadlineExpiry || !r.isDeadlinePredicted) {
		start := r.times.ID.Time()
		duration := r.times.GetEndTime().Sub(start)
		lead := min(start.Sub(now), protocol.MaxRoundsAhead*duration)
		predicted := k.env.GetUptime() + max(lead+r.times.GetExpiryTime().Sub(start), 0) + duration
		if r.times.Expiry > r.deadlineExpiry || r.times.Expiry == r.deadlineExpiry && predicted < r.deadline {
			r.deadline, r.deadlineExpiry = predicted, r.times.Expiry
		}
		r.isDeadlinePredicted = true
	}
	alarm.ScheduleStep(r.times.GetExpiryTime())
	if r.deadline != 0 && k.pollUptimeDeadline(alarm, r.deadline) || k.isExpired(r) {
		k.abstain(r)
	}
}

func (k *Keeper) readRawClock() time.Duration {
	if k.env.RawClock.Read == nil {
		return 0
	}
	return k.env.RawClock.Read()
}

func (k *Keeper) publishDeadlines() {
	deadlines := map[protocol.Times]time.Duration{}
	for _, key := range k.listKeys() {
		if r := k.findReplica(key.Times.ID); r != nil && r.deadline != 0 && r.deadlineExpiry >= key.Times.Expiry {
			deadlines[key.Times] = r.deadline
		}
	}
	k.deadlines.Store(&deadlines)
}

// saveDeadlines stores the deadlines of the rounds with a key, if one is new or the stored ones are old.
func (k *Keeper) saveDeadlines() {
	replicas := slices.DeleteFunc(slices.Clone(k.replicas), func(r *replica) bool { return r.deadline == 0 || !k.holdsKey(r.times.ID, heldKey.isStored) })
	uptime := k.env.GetUptime()
	if k.isSavingBounds.Load() || !slices.ContainsFunc(replicas, func(r *replica) bool { return r.deadline != r.savedDeadline || uptime >= k.nextDeadlineSave }) {
		return
	}
	stored := storedDeadlines{BootID: k.env.RawClock.BootID, RawTime: k.readRawClock()}
	for _, r := range replicas {
		stored.Deadlines, r.savedDeadline = append(stored.Deadlines, storedDeadline{r.times.ID, r.deadlineExpiry, r.deadline - uptime}), r.deadline
	}
	k.saveBounds(deadlinesName, &stored)
	k.nextDeadlineSave = uptime + deadlineSaveInterval
}

// saveBounds stores a file for which no message waits, without decisionMutex. It requires that isSavingBounds is not set.
func (k *Keeper) saveBounds(name string, value any) {
	k.isSavingBounds.Store(true)
	k.env.Go(func() {
		k.env.SaveOrExit(name, value)
		k.isSavingBounds.Store(false)
		k.env.Wake()
	})
}

// restoreDeadlines deducts the time since the save if the machine has not rebooted. That time is otherwise unknown.
func (k *Keeper) restoreDeadlines() {
	var stored storedDeadlines
	var elapsed time.Duration
	if k.env.LoadOrExit(deadlinesName, &stored) && stored.BootID != "" && stored.BootID == k.env.RawClock.BootID {
		elapsed = max(k.readRawClock()-stored.RawTime, 0)
	}
	for _, deadline := range stored.Deadlines {
		if r := k.findReplica(deadline.Round); r != nil && deadline.Expiry >= r.times.Expiry {
			r.deadline, r.deadlineExpiry = max(k.env.GetUptime()+deadline.Remaining-elapsed, time.Nanosecond), deadline.Expiry
		}
	}
}
