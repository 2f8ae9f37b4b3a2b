package daemon

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/worker"
)

const (
	// timeRequestTimeout bounds one request for the other collectors' time, and timeRequestInterval separates two.
	timeRequestTimeout  = 5 * time.Second
	timeRequestInterval = 200 * time.Millisecond
	// clockWaitsPerRound gives the wait for a first answer: 10 minutes with daily rounds, as at a running keeper.
	clockWaitsPerRound = 144
	// startTimeout is how long a keeper's start may take before watchStart acts.
	startTimeout = 5 * time.Second
)

// eraseKeysAfterFailedStart erases the keys that have expired, since a keeper whose start keeps failing never gets to that.
func (d *daemon) eraseKeysAfterFailedStart(ctx context.Context, cause error) (err error) {
	var keys []protocol.Times
	directories := slices.Compact([]string{d.config.RoundKeyDirectory, d.recordedKeyDirectory})
	for _, directory := range directories {
		listed, listErr := worker.ListKeyTimes(directory)
		keys, err = append(keys, listed...), errors.Join(err, listErr)
	}
	now, isDue := d.confirmExpiry(ctx, keys, func(timeout time.Duration) {
		d.logger.Error("cannot start, and exits once it has checked the time and erased its expired round keys", "error", cause, "timeout", timeout)
	})
	if !isDue {
		return err
	}
	for _, directory := range directories {
		err = errors.Join(err, worker.EraseExpiredKeys(directory, now))
	}
	if err == nil && !slices.ContainsFunc(keys, func(times protocol.Times) bool { return now.Before(times.GetExpiryTime()) }) {
		d.removeKeyLocation()
	}
	return err
}

// watchStart erases the keys that expire while the start hangs, as on a stalled state directory. It does so until the
// function that it returns is called.
func (d *daemon) watchStart(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for delay := startTimeout; ; delay = time.Second {
			select {
			case <-ctx.Done():
				return
			case <-time.After(delay):
			}
			if delay == startTimeout {
				d.logger.Warn("the start has not finished: check state_directory and round_key_directory if this lasts", "duration", startTimeout)
			}
			keys, _ := worker.ListKeyTimes(d.config.RoundKeyDirectory)
			if now, isDue := d.confirmExpiry(ctx, keys, func(time.Duration) {}); isDue && ctx.Err() == nil {
				_ = worker.EraseExpiredKeyFiles(d.config.RoundKeyDirectory, now) // The next iteration tries again.
			}
		}
	}()
	return cancel
}

// confirmExpiry returns the time by which to erase keys, unless none has expired by the wall clock or ctx ends. That clock
// may be wrong at boot, so it decides alone only if no other collector answers for the timeout that it passes to onWait.
func (d *daemon) confirmExpiry(ctx context.Context, keys []protocol.Times, onWait func(timeout time.Duration)) (_ time.Time, isDue bool) {
	for startedAt, isFirst := time.Now(), true; ; isFirst = false {
		now := time.Now()
		index := slices.IndexFunc(keys, func(times protocol.Times) bool { return !now.Before(times.GetExpiryTime()) })
		if index < 0 {
			return now, false
		}
		timeout := keys[index].GetEndTime().Sub(keys[index].ID.Time()) / clockWaitsPerRound
		if isFirst {
			onWait(timeout)
		}
		latest := d.requestLatestTime()
		if !latest.IsZero() && latest.Before(now) {
			now = latest
		}
		if !latest.IsZero() || time.Since(startedAt) >= timeout {
			return now, true
		}
		select {
		case <-ctx.Done():
			return now, false
		case <-time.After(timeRequestInterval):
		}
	}
}

// removeKeyLocation keeps the next start, whose clock may be earlier, from waiting for keys that this one has erased.
// If it fails, that start says which file to delete.
func (d *daemon) removeKeyLocation() {
	if _, err := os.Stat(filepath.Join(d.config.StateDirectory, worker.LocationFileName)); err != nil {
		return
	}
	if store, err := storage.Open(d.config.StateDirectory); err == nil {
		_ = errors.Join(store.Remove(worker.LocationFileName), store.Close())
	}
}

// requestLatestTime returns the latest wall clock of the other collectors' nodes, so that no minority can delay an
// erasure. It returns the zero value if none answers, or the identity key or network file cannot be loaded.
func (d *daemon) requestLatestTime() (latest time.Time) {
	key, keyErr := config.LoadKey(d.config.IdentityKey)
	chain, chainErr := config.LoadNetwork(d.config.Network)
	if keyErr != nil || chainErr != nil {
		return latest
	}
	client := transport.NewClient(key, d.options.Dial)
	defer client.Close()
	answers, callCount := make(chan protocol.Message), 0
	for _, generation := range chain {
		for _, collector := range generation.ListCollectors() {
			for _, address := range collector.ListAddresses() {
				if collector.PublicKey != key.Public() {
					callCount++
					go client.Call(collector.At(address), new(protocol.SyncRequest), timeRequestTimeout, func(answer protocol.Message, _ error) { answers <- answer })
				}
			}
		}
	}
	for range callCount {
		if response, isResponse := (<-answers).(*protocol.SyncResponse); isResponse && response != nil && time.UnixMilli(response.Time).After(latest) {
			latest = time.UnixMilli(response.Time)
		}
	}
	return latest
}
