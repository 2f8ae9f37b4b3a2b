package keeper

import (
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/ledger/clock"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
)

// A share in escrow expires like any other. Its key may serve later rounds too, so the node keeps that key if it knows that
// its keeper has voted or aborted: both other nodes have then erased their shares.

// expireEscrowKeys erases the keys that may open a share of an expired round. A node that notices the expiry late, as
// after an outage, first has as long to open its later rounds as it has to confirm its clock. The caller holds decisionMutex.
func (k *Keeper) expireEscrowKeys(alarm *node.Alarm) {
	expired, found := k.findExpiredEscrow(alarm)
	k.escrow.isChecked.Store(!found && (k.env.GetUptime() >= k.getClockTimeout() || len(k.escrow.ownKeys.Load().Keys) == 0))
	if !found {
		k.escrow.expiryDeadline = 0
		return
	}
	if uptime, timeout := k.env.GetUptime(), k.getClockTimeout(); k.escrow.expiryDeadline == 0 {
		k.escrow.expiryDeadline = uptime
		if alarm.Now.Sub(expired.GetExpiryTime()) > k.ledger.GetTiming().SyncTimeout || uptime < timeout {
			k.escrow.expiryDeadline += timeout
		}
	}
	if k.pollUptimeDeadline(alarm, k.escrow.expiryDeadline) {
		k.advanceLatestEscrowKeys(expired.ID)
		k.eraseEscrowKeys(expired.ID)
		k.escrow.firstUnexpiredRound = max(k.escrow.firstUnexpiredRound, expired.ID+1)
		// The deadline holds for the other rounds that have expired meanwhile.
		k.env.Wake()
	}
}

// advanceLatestEscrowKeys replaces each of the latest keys that may open a share of expiredRound by one that opens no round that can
// have expired. The siblings of a node that is cut off go on sealing to the latest key that they know.
func (k *Keeper) advanceLatestEscrowKeys(expiredRound protocol.RoundID) {
	k.escrow.keyMutex.Lock()
	defer k.escrow.keyMutex.Unlock()
	own := *k.escrow.ownKeys.Load()
	own.Keys = slices.Clone(own.Keys)
	firstRound := max(expiredRound, k.getEscrowSchedule().findLatestExpiredStart(k.env.Now())) + 1
	var obsoleteKeys []protocol.RoundID
	for index := max(len(own.Keys)-advancingEscrowKeyCount, 0); index < len(own.Keys) && own.Keys[index].FirstRound <= expiredRound; index++ {
		for slices.ContainsFunc(own.Keys, func(key protocol.EscrowKey) bool { return key.FirstRound == firstRound }) {
			firstRound++
		}
		key := &own.Keys[index]
		if err := k.keys.AdvanceEscrowKey(key.FirstRound, firstRound); err != nil {
			k.env.Logger.Warn("cannot advance an escrow key, which is erased instead", "first_round", key.FirstRound, "error", err)
			k.env.ExitOnError(k.keys.EraseEscrowKey(firstRound))
			continue
		}
		obsoleteKeys = append(obsoleteKeys, key.FirstRound)
		key.FirstRound = firstRound
	}
	if len(obsoleteKeys) == 0 {
		return
	}
	// The erasure must not depend on a write that a full disk refuses. After a crash in between, the next start erases the new keys.
	for _, obsolete := range obsoleteKeys {
		k.env.ExitOnError(k.keys.EraseEscrowKey(obsolete))
	}
	k.storeOwnEscrowKeys(own)
}

// HasCheckedEscrowKeys reports whether the latest Step could rely on its clock, and has found no escrow key to erase.
func (k *Keeper) HasCheckedEscrowKeys() bool { return k.escrow.isChecked.Load() }

// findExpiredEscrow returns the earliest expired round that the node's oldest key may have served, and in which its keeper
// is not known to have signed. It assumes a round after the last that it knows, unless the ledger has ruled that out.
func (k *Keeper) findExpiredEscrow(alarm *node.Alarm) (_ protocol.Times, found bool) {
	keys := k.escrow.ownKeys.Load().Keys
	if len(keys) == 0 {
		return protocol.Times{}, false
	}
	forecast := &escrowForecast{schedule: k.getEscrowSchedule()}
	defer k.escrow.forecast.Store(forecast)
	hasExpired := func(times protocol.Times) bool {
		return alarm.PollDeadline(times.GetExpiryTime()) && k.hasPassed(times.GetExpiryTime())
	}
	first := max(keys[0].FirstRound, k.escrow.firstUnsignedRound)
	next := int64(first)
	isPrefixSigned := true
	for _, times := range k.ledger.ListTimesFrom(first.Time().Add(-time.Second)) {
		switch next = max(next, times.End); {
		case times.ID < first:
		case !hasExpired(times):
			isPrefixSigned = false
			forecast.rounds = append(forecast.rounds, times)
		case !k.hasSignedOutcome(times.ID):
			forecast.rounds = append(forecast.rounds, times)
			return times, true
		case isPrefixSigned && k.ledger.IsCaughtUp(first):
			k.escrow.firstUnsignedRound = times.ID + 1
		}
	}
	// The ledger lags by up to two sync timeouts. A confirmed clock shows nothing: it stays so when the node is cut off.
	if k.ledger.IsReadable() {
		k.escrow.readableUntil = alarm.Now.Add(-k.getClockTimeout()).Unix()
	}
	for _, approved := range k.ledger.GetApprovals().Measurements {
		times := predictNextRound(max(next, k.escrow.readableUntil), approved.Content.Schedule)
		if forecast.rounds = append(forecast.rounds, times); hasExpired(times) {
			return times, true
		}
	}
	return protocol.Times{}, false
}

// escrowForecast is what the latest Step has found of the rounds that the node's escrow keys may serve. It is immutable.
type escrowForecast struct {
	rounds   []protocol.Times
	schedule EscrowSchedule
}

// expireEscrowKeysIfStalled assumes that every round expires without a vote, since a node whose disk stalls learns of none.
func (k *Keeper) expireEscrowKeysIfStalled(now clock.KeyTime) {
	forecast := k.escrow.forecast.Load()
	if _, isStalled := k.disk.FindStall(); !isStalled || forecast == nil {
		return
	}
	var lastExpired protocol.RoundID
	for _, times := range forecast.rounds {
		if now.HasPassed(times.GetExpiryTime()) {
			lastExpired = max(lastExpired, times.ID)
		}
	}
	if lastExpired == 0 {
		return
	}
	for _, key := range k.escrow.ownKeys.Load().Keys {
		if now.HasPassed(forecast.schedule.PredictExpiry(key.FirstRound)) {
			lastExpired = max(lastExpired, key.FirstRound)
		}
	}
	k.eraseEscrowKeys(lastExpired)
}

// hasSignedOutcome reports whether this keeper has voted or aborted in a round, or has no part in it.
func (k *Keeper) hasSignedOutcome(id protocol.RoundID) bool {
	entry := k.ledger.Get(id)
	return entry == nil || showsSignedOutcome(entry.Inventory, k.findOwnIndex(entry))
}
