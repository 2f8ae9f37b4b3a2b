package daemon

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/worker"
)

// A keeper erases the escrow key of an expired round only once it has run for two poll intervals. These functions apply the
// same rule across starts that fail, hang or soon crash. See journal/bugs/escrow-key-outlives-expiry.md.

// minEscrowTimeout keeps a slow start under a short schedule from costing an escrow key.
const minEscrowTimeout = 3 * startTimeout

// expireEscrowKeys checks the escrow keys in directory whose first round can have expired. It marks a key when it first
// finds that, and again whenever a sibling shows that the key opens no share of an expired round. It erases a key whose
// mark is older than the timeout that it returns.
func (d *daemon) expireEscrowKeys(directory string) (timeout time.Duration) {
	files, state, err := worker.ReadEscrowFiles(directory)
	schedule := keeper.ParseEscrowSchedule(state)
	timeout = max(schedule.ClockTimeout, minEscrowTimeout)
	var answers *collectorAnswers
	for _, file := range files {
		now, expiry := time.Now(), schedule.PredictExpiry(file.FirstRound)
		if now.Before(expiry) {
			continue
		}
		isExpired := false
		if !file.MarkTime.Before(expiry) {
			if answers == nil {
				answers = d.pollCollectors()
			}
			if isExpired = !answers.limitTime(now).Before(expiry); len(answers.siblings) > 0 {
				isExpired = keeper.FindLastUnsignedRound(answers.chain, answers.ownKey, slices.Concat(answers.siblings...), answers.limitTime(now)) >= file.FirstRound
			}
		}
		if !isExpired {
			err = errors.Join(err, worker.MarkEscrowKey(directory, file.FirstRound, now))
		} else if now.Sub(file.MarkTime).Abs() >= timeout {
			d.logger.Warn("erasing an escrow key, because its round has expired and no start has lasted", "first_round", file.FirstRound)
			err = errors.Join(err, worker.EraseEscrowKeyFile(directory, file.FirstRound))
		}
	}
	if err != nil {
		d.logger.Error("cannot erase the expired escrow keys", "round_key_directory", directory, "error", err)
	}
	return timeout
}

// watchEscrowKeys repeats expireEscrowKeys until ctx ends.
func (d *daemon) watchEscrowKeys(ctx context.Context, directory string) {
	for delay := startTimeout; waitForDelay(ctx, delay); {
		delay = d.expireEscrowKeys(directory) / 3
	}
}
