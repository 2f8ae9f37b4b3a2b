package daemon

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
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
	directories := d.listKeyDirectories()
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

func (d *daemon) listKeyDirectories() []string {
	return worker.ListKeyDirectories(d.config.RoundKeyDirectory, filepath.Dir(d.config.Path), d.config.StateDirectory)
}

// watchStart erases the keys that expire while the start hangs, as on a stalled state directory. It does so until the
// function that it returns is called. It first checks the escrow keys, since a fatal error ends the process at once.
func (d *daemon) watchStart(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		if waitForDelay(ctx, startTimeout) {
			d.logger.Warn("the start has not finished: check state_directory and round_key_directory if this lasts", "duration", startTimeout)
		}
	}()
	watchDirectory := func(directory string) {
		go d.watchExpiredKeys(ctx, directory)
		d.expireEscrowKeys(directory)
		go d.watchEscrowKeys(ctx, directory)
	}
	// The other directories need a read of the state directory, which may hang.
	watchDirectory(d.config.RoundKeyDirectory)
	for _, directory := range d.listKeyDirectories()[1:] {
		watchDirectory(directory)
	}
	return cancel
}

// watchExpiredKeys erases the expired round keys in directory, from startTimeout on and until ctx ends.
func (d *daemon) watchExpiredKeys(ctx context.Context, directory string) {
	for delay := startTimeout; waitForDelay(ctx, delay); delay = time.Second {
		keys, _ := worker.ListKeyTimes(directory)
		if now, isDue := d.confirmExpiry(ctx, keys, func(time.Duration) {}); isDue && ctx.Err() == nil {
			_ = worker.EraseExpiredKeyFiles(directory, now) // The next iteration tries again.
		}
	}
}

// waitForDelay returns false if ctx ends before delay has passed.
func waitForDelay(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(delay):
		return true
	}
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
		if answers := d.pollCollectors(); !answers.latestTime.IsZero() || time.Since(startedAt) >= timeout {
			return answers.limitTime(now), true
		}
		if !waitForDelay(ctx, timeRequestInterval) {
			return now, false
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

// collectorAnswers is the result of one poll of every collector's nodes.
type collectorAnswers struct {
	chain  network.Chain
	ownKey identity.PublicKey
	// latestTime is the latest wall clock among the answers, so that no minority can delay an erasure, or the zero value.
	latestTime time.Time
	// inventories holds those of all answers, so any node that knows of a round counts.
	inventories []protocol.Inventory
}

// limitTime returns the earlier of now and a.latestTime, if any node has answered.
func (a *collectorAnswers) limitTime(now time.Time) time.Time {
	if !a.latestTime.IsZero() && a.latestTime.Before(now) {
		return a.latestTime
	}
	return now
}

// pollCollectors gets no answer if the identity key or the network file cannot be loaded.
func (d *daemon) pollCollectors() *collectorAnswers {
	key, keyErr := config.LoadKey(d.config.IdentityKey)
	chain, chainErr := config.LoadNetwork(d.config.Network)
	if keyErr != nil || chainErr != nil {
		return new(collectorAnswers)
	}
	result := &collectorAnswers{chain: chain, ownKey: key.Public()}
	memberships, _ := config.LoadMemberships(d.config.Membership) // The network file's addresses are then the only ones.
	membership := chain.SelectMembership(key.Public(), time.Now().Unix(), memberships...)
	client := transport.NewClient(key, d.options.Dial)
	defer client.Close()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, generation := range chain {
		for _, collector := range generation.ListCollectors() {
			addresses, isSibling := collector.ListAddresses(), collector.PublicKey == result.ownKey
			if isSibling && membership != nil {
				addresses = membership.Addresses
			}
			for slot, address := range addresses {
				if isSibling && slot == d.config.NodeIndex {
					continue
				}
				calls.Add(1)
				go client.Call(collector.At(address), new(protocol.SyncRequest), timeRequestTimeout, func(answer protocol.Message, _ error) {
					defer calls.Done()
					mutex.Lock()
					defer mutex.Unlock()
					if response, _ := answer.(*protocol.SyncResponse); response != nil {
						result.recordResponse(response)
					}
				})
			}
		}
	}
	calls.Wait()
	return result
}

func (a *collectorAnswers) recordResponse(response *protocol.SyncResponse) {
	if remoteTime := time.UnixMilli(response.Time); remoteTime.After(a.latestTime) {
		a.latestTime = remoteTime
	}
	a.inventories = append(a.inventories, response.Inventories...)
}
