package keeper

import (
	"cmp"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/ledger/clock"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// The other collectors can hold back the agreed time, so the raw clock, which is neither stepped nor slewed, also bounds a key's life.

const (
	// deadlineSaveInterval bounds the running time that a reboot keeps from counting.
	deadlineSaveInterval = 10 * time.Minute
	// oscillatorErrorDivisor allows the raw clock an error of 1,000 ppm, twice the frequency error that NTP tolerates.
	oscillatorErrorDivisor = 1000
	// maxClockDifference bounds the difference between two readings of the agreed time, at any nodes.
	maxClockDifference = 2 * clock.Tolerance
)

// applyKeyDeadline erases a round's keys at its expiry or deadline. The deadline is the expiry as the first key time
// predicts it, plus the errors of both clocks. No later run extends it. A round has none without a key or a descriptor.
func (k *Keeper) applyKeyDeadline(r *replica, alarm *node.Alarm) {
	if !r.isDescribed() && !k.holdsKey(r.times.ID, heldKey.isStored) {
		r.deadline, r.deadlineExpiry = 0, 0
	} else if now, isKnown := k.readKeyTime().GetTime(); isKnown && r.times.Expiry > r.deadlineExpiry {
		start := r.times.ID.Time()
		lead := min(start.Sub(now), k.computeMaxKeyLead(r.times))
		lifetime := max(lead+r.times.GetExpiryTime().Sub(start), 0)
		r.deadline = k.readRawClock() + lifetime + lifetime/oscillatorErrorDivisor + maxClockDifference
		r.deadlineExpiry = r.times.Expiry
	}
	alarm.ScheduleStep(r.times.GetExpiryTime())
	if r.deadline != 0 {
		alarm.ScheduleStep(alarm.Now.Add(r.deadline - k.readRawClock()))
	}
	if k.isExpired(r) {
		k.abstain(r)
	}
}

func (r *replica) isDescribed() bool { return r.descriptor != codec.Digest{} || r.record != nil }

// eraseShortLivedKeys precedes the choice of a key for a draft. It erases those whose deadline precedes the expiry, because they
// were requested early or while the time was ahead. No relay has used them, so the next key has a deadline of its own.
func (k *Keeper) eraseShortLivedKeys(r *replica) {
	now, isKnown := k.readKeyTime().GetTime()
	if !isKnown || r.deadline == 0 || r.isDescribed() || r.times.ID.Time().Sub(now) > k.computeMaxKeyLead(r.times)+maxClockDifference {
		return
	}
	if r.deadline-k.readRawClock()+maxClockDifference < time.Unix(r.deadlineExpiry, 0).Sub(now) {
		k.eraseRoundKeys(r.times.ID)
		r.deadline, r.deadlineExpiry = 0, 0
		k.publishDeadlines()
	}
}

// computeMaxKeyLead returns how long before a round's start an honest tally asks for its key. An earlier request, as by collectors
// that hold back the time, gains the key no lifetime.
func (k *Keeper) computeMaxKeyLead(times protocol.Times) (lead time.Duration) {
	duration := times.GetEndTime().Sub(times.ID.Time())
	if earlier := k.ledger.ListTimesFrom(times.ID.Time().Add(-time.Second)); len(earlier) == 0 || earlier[0].ID >= times.ID {
		// A new network describes at once the first round whose whole enroll window lies ahead.
		return 2*duration + 2*k.ledger.GetTiming().SyncInterval
	}
	for _, approved := range k.ledger.GetApprovals().Measurements {
		if protocol.ComputeTimes(times.ID, approved.Content.Schedule) == times {
			lead = max(lead, protocol.ComputeDescriptionLead(approved.Content.Schedule))
		}
	}
	// A sibling may have an approval that this node lacks. An enroll window is at most a round long.
	return cmp.Or(lead, protocol.ComputeDescriptionLead(measurement.Schedule{RoundDuration: duration, EnrollWindow: duration}))
}

func (k *Keeper) readRawClock() time.Duration {
	if k.env.RawClock.Read == nil {
		return k.env.GetUptime()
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
	stored := node.KeyDeadlines{BootID: k.env.RawClock.BootID, RawTime: k.readRawClock()}
	for _, r := range replicas {
		stored.Deadlines = append(stored.Deadlines, node.KeyDeadline{Round: r.times.ID, Expiry: r.deadlineExpiry, Remaining: r.deadline - stored.RawTime})
		r.savedDeadline = r.deadline
	}
	k.saveBounds(node.KeyDeadlinesName, &stored)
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
	var stored node.KeyDeadlines
	k.env.LoadOrExit(node.KeyDeadlinesName, &stored)
	stored = stored.ConvertToBoot(k.env.RawClock.BootID, k.readRawClock())
	for _, deadline := range stored.Deadlines {
		if r := k.findReplica(deadline.Round); r != nil && deadline.Expiry >= r.times.Expiry {
			r.deadline = max(stored.RawTime+deadline.Remaining, time.Nanosecond)
			r.deadlineExpiry = deadline.Expiry
		}
	}
}
