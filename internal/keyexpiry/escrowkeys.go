package keyexpiry

import (
	"context"
	"errors"
	"time"

	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/node"
)

// A keeper may erase the escrow key of an expired round only after two to four sync timeouts. These functions apply the
// same rule across starts that fail, hang or soon crash. See journal/bugs/escrow-key-outlives-expiry.md.

// minEscrowTimeout keeps a slow start under a short schedule from costing an escrow key.
const minEscrowTimeout = 3 * startTimeout

func getEscrowTimeout(schedule keeper.EscrowSchedule) time.Duration {
	return max(schedule.ClockTimeout, minEscrowTimeout)
}

// expireEscrowKeys erases an escrow key in directory if a round that it may serve has expired, and no start has lasted for
// the timeout that it returns. A key's mark is the time of the first start after that expiry, or until then of a recent one.
// The other nodes show the rounds, and without them the stored schedule does.
func (e *Eraser) expireEscrowKeys(directory string) (timeout time.Duration) {
	files, state, err := keystore.ReadEscrowFiles(directory)
	schedule := keeper.ParseEscrowSchedule(state)
	timeout = getEscrowTimeout(schedule)
	var answers *collectorAnswers
	for _, file := range files {
		now, expiry := time.Now(), schedule.PredictExpiry(file.FirstRound)
		isMarked, isMarkOld := file.MarkTime.After(file.FirstRound.Time()), now.Sub(file.MarkTime).Abs() >= timeout
		awaitsTimeout := isMarked && !isMarkOld && now.Before(expiry)
		if now.Before(file.FirstRound.Time()) || awaitsTimeout {
			continue
		}
		if isMarked && answers == nil {
			answers = e.pollCollectors(clockRuntime{startedAt: now}, file.FirstRound)
		}
		isExpired := isMarked
		if isMarked && answers.hasAnswer {
			expiry, isExpired = keeper.FindUnsignedExpiry(answers.generations, answers.ownKey, answers.inventories, file.FirstRound)
		}
		// The marks provide the wait for the other collectors.
		isExpired = isExpired && answers.clock.ReadKeyTime(0).HasPassed(expiry)
		if !isExpired || file.MarkTime.Before(expiry) {
			err = errors.Join(err, keystore.MarkEscrowKey(directory, file.FirstRound, now))
		} else if isMarkOld {
			e.Logger.Warn("erasing an escrow key, because its round has expired and no start has lasted", "first_round", file.FirstRound)
			err = errors.Join(err, keystore.EraseEscrowKeyFile(directory, file.FirstRound))
		}
	}
	if err != nil {
		e.Logger.Error("cannot erase the expired escrow keys", "round_key_directory", directory, "error", err)
	}
	return timeout
}

// watchEscrowKeys repeats expireEscrowKeys until ctx ends.
func (e *Eraser) watchEscrowKeys(ctx context.Context, directory string) {
	for delay := startTimeout; node.WaitForDelay(ctx, delay); {
		delay = e.expireEscrowKeys(directory) / 3
	}
}

// ClearEscrowMarks removes the marks whenever machine has applied its own rule, until ctx ends.
func (e *Eraser) ClearEscrowMarks(ctx context.Context, machine *keeper.Keeper) {
	directory := e.Config.RoundKeyDirectory
	for node.WaitForDelay(ctx, time.Second) {
		if !machine.HasCheckedEscrowKeys() {
			continue
		}
		files, _, _ := keystore.ReadEscrowFiles(directory)
		for _, file := range files {
			if unmarked := file.FirstRound.Time(); file.MarkTime.After(unmarked) {
				_ = keystore.MarkEscrowKey(directory, file.FirstRound, unmarked) // The keeper may have erased the key meanwhile.
			}
		}
	}
}
