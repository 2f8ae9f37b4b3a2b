package keeper

import (
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

// EscrowSchedule is what a process without a Keeper needs to erase expired escrow keys. It is stored beside them.
type EscrowSchedule struct {
	// Schedules holds those of the approved measurements.
	Schedules []measurement.Schedule `cbor:"schedules"`
	// ClockTimeout is how long a returning node has to open its later rounds.
	ClockTimeout time.Duration `cbor:"clock_timeout"`
}

func (k *Keeper) getEscrowSchedule() EscrowSchedule {
	result := EscrowSchedule{ClockTimeout: k.getClockTimeout()}
	for _, approved := range k.ledger.GetApprovals().Measurements {
		result.Schedules = append(result.Schedules, approved.Content.Schedule)
	}
	return result
}

// ParseEscrowSchedule returns the schedule in a stored escrow state, or the zero value.
func ParseEscrowSchedule(data []byte) EscrowSchedule {
	var state escrowState
	if codec.Decode(data, &state) != nil {
		return EscrowSchedule{}
	}
	return state.Schedule
}

// PredictExpiry returns the earliest expiry of a round that starts at first or later. Without a schedule that is first.
func (s EscrowSchedule) PredictExpiry(first protocol.RoundID) time.Time {
	earliest := first.Time()
	for index, schedule := range s.Schedules {
		if expiry := predictNextRound(int64(first), schedule).GetExpiryTime(); index == 0 || expiry.Before(earliest) {
			earliest = expiry
		}
	}
	return earliest
}

// findLatestExpiredStart returns the latest start of a round that has expired at now, or 0 without a schedule.
func (s EscrowSchedule) findLatestExpiredStart(now time.Time) (latest protocol.RoundID) {
	for _, schedule := range s.Schedules {
		seconds := int64(schedule.RoundDuration / time.Second)
		latest = max(latest, protocol.RoundID((now.Unix()-protocol.ComputeTimes(0, schedule).Expiry)/seconds*seconds))
	}
	return latest
}

// predictNextRound returns the first round of schedule that starts at earliestStart, in Unix seconds, or later.
func predictNextRound(earliestStart int64, schedule measurement.Schedule) protocol.Times {
	seconds := int64(schedule.RoundDuration / time.Second)
	return protocol.ComputeTimes(protocol.RoundID((earliestStart+seconds-1)/seconds*seconds), schedule)
}

// FindUnsignedExpiry returns the earliest expiry of a round of inventories, from first on, without the vote or abort of the
// keeper with ownKey.
func FindUnsignedExpiry(generations network.Generations, ownKey identity.PublicKey, inventories []protocol.Inventory, first protocol.RoundID) (earliest time.Time, found bool) {
	for _, inventory := range inventories {
		times := inventory.Times
		if times.ID >= first && (!found || times.GetExpiryTime().Before(earliest)) && !showsSignedOutcome(inventory, generations.FindByRoundStart(int64(times.ID)).FindKeeper(ownKey)) {
			earliest = times.GetExpiryTime()
			found = true
		}
	}
	return earliest, found
}

// showsSignedOutcome reports whether the keeper with keeperIndex has voted or aborted in a round. keeperIndex is -1 if it
// has no part in the round.
func showsSignedOutcome(inventory protocol.Inventory, keeperIndex int) bool {
	return keeperIndex < 0 || inventory.HasResult() || inventory.Votes.Has(keeperIndex) || inventory.Aborts.Has(keeperIndex)
}
