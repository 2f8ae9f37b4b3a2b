// Package keyexpiry erases the expired keys of a keeper whose start fails or hangs, or whose steps are blocked.
package keyexpiry

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/control"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/installed"
	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/transport"
	"github.com/kalvane/kalcount/internal/unixsocket"
	"golang.org/x/sync/singleflight"
)

const (
	// timeRequestTimeout bounds one request for the other collectors' time, and timeRequestInterval separates two.
	timeRequestTimeout  = 5 * time.Second
	timeRequestInterval = 200 * time.Millisecond
	// clockWaitsPerRound gives the wait for a first answer: 10 minutes with daily rounds, as at a running keeper.
	clockWaitsPerRound = 144
	// startTimeout is how long a keeper's start may take before WatchStart acts.
	startTimeout = 5 * time.Second
	// erasureInterval separates two checks of a running keeper's keys.
	erasureInterval = 200 * time.Millisecond
)

// Eraser acts for the keeper of Config, and needs no state directory.
type Eraser struct {
	Config *config.Config
	Logger *slog.Logger
	// Dial opens connections to collectors. It is nil for the default.
	Dial     func(ctx context.Context, network, address string) (net.Conn, error)
	RawClock node.RawClock

	// deadlineReads keeps a stalled disk from blocking one thread per attempt.
	deadlineReads singleflight.Group
}

// EraseKeysPeriodically runs beside the steps of machine, which a stalled state directory blocks.
func EraseKeysPeriodically(ctx context.Context, machine *keeper.Keeper) {
	for node.WaitForDelay(ctx, unixsocket.ComputeAlignedDelay(erasureInterval)) {
		machine.EraseExpiredKeys()
	}
}

// EraseKeysAfterFailedStart erases the keys that have expired, since a keeper whose start keeps failing never gets to that.
func (e *Eraser) EraseKeysAfterFailedStart(ctx context.Context, cause error) (err error) {
	var keys []protocol.Times
	directories := e.listKeyDirectories()
	for _, directory := range directories {
		listed, listErr := keystore.ListKeyTimes(directory)
		keys, err = append(keys, listed...), errors.Join(err, listErr)
	}
	now, isDue := e.confirmExpiry(ctx, keys, func(timeout time.Duration) {
		e.Logger.Error("cannot start, and exits once it has checked the time and erased its expired round keys", "error", cause, "timeout", timeout)
	})
	if !isDue {
		return err
	}
	for _, directory := range directories {
		err = errors.Join(err, keystore.EraseExpiredKeys(directory, now))
	}
	if err == nil && !slices.ContainsFunc(keys, func(times protocol.Times) bool { return now.Before(times.GetExpiryTime()) }) {
		e.removeKeyLocation()
	}
	return err
}

// listKeyDirectories returns round_key_directory, and then any earlier one that may still hold keys.
func (e *Eraser) listKeyDirectories() []string {
	return keystore.ListKeyDirectories(e.Config.RoundKeyDirectory, filepath.Dir(e.Config.Path), e.Config.StateDirectory)
}

// WatchStart erases the keys that expire while the start hangs, as on a stalled state directory. It does so until the
// function that it returns is called. It first checks the escrow keys, since a fatal error ends the process at once.
func (e *Eraser) WatchStart(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		if node.WaitForDelay(ctx, startTimeout) {
			e.Logger.Warn("the start has not finished: check state_directory and round_key_directory if this lasts", "duration", startTimeout)
		}
	}()
	watchDirectory := func(directory string) {
		go e.watchExpiredKeys(ctx, directory)
		e.expireEscrowKeys(directory)
		go e.watchEscrowKeys(ctx, directory)
	}
	// The other directories need a read of the state directory, which may hang.
	watchDirectory(e.Config.RoundKeyDirectory)
	for _, directory := range e.listKeyDirectories()[1:] {
		watchDirectory(directory)
	}
	return cancel
}

// watchExpiredKeys erases the expired round keys in directory, from startTimeout on and until ctx ends.
func (e *Eraser) watchExpiredKeys(ctx context.Context, directory string) {
	for delay := startTimeout; node.WaitForDelay(ctx, delay); delay = time.Second {
		keys, _ := keystore.ListKeyTimes(directory)
		if now, isDue := e.confirmExpiry(ctx, keys, func(time.Duration) {}); isDue && ctx.Err() == nil {
			_ = keystore.EraseExpiredKeyFiles(directory, now) // The next iteration tries again.
		}
	}
}

// confirmExpiry returns the time by which to erase keys, unless none has expired by the wall clock or ctx ends. That clock
// may be wrong at boot, so it decides alone only if no other collector answers for the timeout that it passes to onWait.
func (e *Eraser) confirmExpiry(ctx context.Context, keys []protocol.Times, onWait func(timeout time.Duration)) (_ time.Time, isDue bool) {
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
		if answers := e.pollCollectors(); !answers.latestTime.IsZero() || time.Since(startedAt) >= timeout {
			return e.applyDeadlines(answers.limitTime(now), now), true
		}
		if !node.WaitForDelay(ctx, timeRequestInterval) {
			return now, false
		}
	}
}

// applyDeadlines advances peerTime to each expiry that both the wall clock and the raw clock show to have passed.
func (e *Eraser) applyDeadlines(peerTime, wallTime time.Time) time.Time {
	if e.RawClock.Read == nil || !peerTime.Before(wallTime) {
		return peerTime
	}
	stored := e.loadDeadlines()
	elapsed := e.RawClock.Read()
	if stored.BootID == e.RawClock.BootID {
		elapsed -= stored.RawTime
	}
	for _, deadline := range stored.Deadlines {
		if elapsed >= deadline.Remaining && peerTime.Unix() < deadline.Expiry && deadline.Expiry <= wallTime.Unix() {
			peerTime = time.Unix(deadline.Expiry, 0)
		}
	}
	return peerTime
}

// loadDeadlines returns none if the state directory fails or hangs.
func (e *Eraser) loadDeadlines() node.KeyDeadlines {
	result := e.deadlineReads.DoChan(node.KeyDeadlinesName, func() (any, error) {
		var stored node.KeyDeadlines
		content, err := installed.Open(e.Config).GetState().Read(node.KeyDeadlinesName)
		err = errors.Join(err, codec.Decode(content, &stored))
		return stored, err
	})
	select {
	case read := <-result:
		return read.Val.(node.KeyDeadlines)
	case <-time.After(startTimeout):
		return node.KeyDeadlines{}
	}
}

// removeKeyLocation keeps the next start, whose clock may be earlier, from waiting for keys that this one has erased.
// If it fails, that start says which file to delete.
func (e *Eraser) removeKeyLocation() {
	if _, err := os.Stat(filepath.Join(e.Config.StateDirectory, keystore.LocationFileName)); err != nil {
		return
	}
	if store, err := storage.Open(e.Config.StateDirectory); err == nil {
		_ = errors.Join(store.Remove(keystore.LocationFileName), store.Close())
	}
}

// collectorAnswers is the result of one poll of every collector's nodes.
type collectorAnswers struct {
	generations network.Generations
	ownKey      identity.PublicKey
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
func (e *Eraser) pollCollectors() *collectorAnswers {
	key, keyErr := config.LoadKey(e.Config.IdentityKey)
	generations, generationsErr := config.LoadNetwork(e.Config.Network)
	if keyErr != nil || generationsErr != nil {
		return new(collectorAnswers)
	}
	result := &collectorAnswers{generations: generations, ownKey: key.Public()}
	memberships, _ := config.LoadMemberships(e.Config.Membership) // The network file's addresses are then the only ones.
	membership := generations.SelectMembership(key.Public(), time.Now().Unix(), memberships...)
	client := transport.NewClient(key, e.Dial)
	defer client.Close()
	var endpoints []network.Collector
	for _, generation := range generations {
		for _, collector := range generation.ListCollectors() {
			addresses := collector.ListAddresses()
			isSibling := collector.PublicKey == result.ownKey
			if isSibling && membership != nil {
				addresses = membership.Addresses
			}
			for slot, address := range addresses {
				if !isSibling || slot != e.Config.NodeIndex {
					endpoints = append(endpoints, collector.WithAddress(address))
				}
			}
		}
	}
	runtime := control.SystemRuntime{Context: context.Background(), Call: client.Call}
	for _, reply := range runtime.CallAll(endpoints, new(protocol.SyncRequest), timeRequestTimeout) {
		if response, _ := reply.Message.(*protocol.SyncResponse); response != nil {
			if remoteTime := time.UnixMilli(response.Time); remoteTime.After(result.latestTime) {
				result.latestTime = remoteTime
			}
			result.inventories = append(result.inventories, response.Inventories...)
		}
	}
	return result
}
