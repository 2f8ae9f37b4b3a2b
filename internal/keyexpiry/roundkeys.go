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
	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/unixsocket"
	"golang.org/x/sync/singleflight"
)

const (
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
	if len(keys) == 0 {
		return err
	}
	if index := slices.IndexFunc(keys, isDueByWallClock); index >= 0 {
		e.Logger.Error("cannot start, and exits once it has checked the time and erased its expired round keys", "error", cause, "timeout", computeClockTimeout(keys[index]))
	}
	check := e.NewExpiryCheck()
	if !check.waitUntilDecided(ctx, keys) {
		return err
	}
	hasValidKey := slices.ContainsFunc(keys, func(times protocol.Times) bool { return !check.HasExpired(times) })
	for _, directory := range directories {
		err = errors.Join(err, keystore.EraseExpiredKeys(directory, check.HasExpired))
	}
	if hasValidKey {
		e.convertStoredDeadlines(check)
	} else if err == nil {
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
	check := e.NewExpiryCheck()
	for delay := startTimeout; node.WaitForDelay(ctx, delay); delay = time.Second {
		isExpired := func(times protocol.Times) bool { return check.HasExpired(times) && ctx.Err() == nil }
		if keys, _ := keystore.ListKeyTimes(directory); slices.ContainsFunc(keys, isExpired) {
			_ = keystore.EraseExpiredKeyFiles(directory, isExpired) // The next iteration tries again.
		}
	}
}

// convertStoredDeadlines lets the time count in which the starts of a new boot keep failing.
func (e *Eraser) convertStoredDeadlines(check *ExpiryCheck) {
	if len(check.deadlines.Deadlines) == 0 || e.loadDeadlines().BootID == check.deadlines.BootID {
		return
	}
	if store, err := storage.Open(e.Config.StateDirectory); err == nil {
		_ = errors.Join(store.Write(node.KeyDeadlinesName, codec.Encode(check.deadlines)), store.Close())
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
