package daemon

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/node"
)

// newKeeperWithPendingMove returns a keeper with a new round_key_directory, and a function that counts the keys in the
// previous one. One of those two has expired.
func newKeeperWithPendingMove(t *testing.T) (cfg *config.Config, countKeys func() int) {
	cfg = configtest.NewNode(t, config.Keeper, 1)
	previous := t.TempDir()
	cfg.RoundKeyDirectory = previous
	startNode(t, cfg, isolatedOptions)()
	createRoundKey(t, cfg, -2*time.Hour)
	createRoundKey(t, cfg, time.Hour)
	// A goroutine of the ended run has read the first configuration, and nothing orders that before this change.
	cfg = new(*cfg)
	cfg.RoundKeyDirectory = filepath.Join(t.TempDir(), "keys")
	return cfg, func() int {
		keys, _ := keystore.ListKeyTimes(previous)
		return len(keys)
	}
}

func TestStartThatHangsErasesExpiredKeysInThePreviousDirectory(t *testing.T) {
	t.Parallel()
	cfg, countKeys := newKeeperWithPendingMove(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	options := isolatedOptions
	remainingCount := 0
	options.WrapStore = func(store node.Store) node.Store {
		for countKeys() > 1 && ctx.Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		remainingCount = countKeys()
		cancel()
		return store
	}
	if assert.RequireNoError(t, Run(ctx, cfg, options)); remainingCount != 1 || !errors.Is(ctx.Err(), context.Canceled) {
		t.Errorf("%d keys remain and the wait has ended with %v, expected one key and no timeout", remainingCount, ctx.Err())
	}
}

func TestStartThatFailsEarlyErasesExpiredKeysInThePreviousDirectory(t *testing.T) {
	cfg, countKeys := newKeeperWithPendingMove(t)
	cfg.IdentityKey += ".missing"
	if assert.ExpectError(t, Run(t.Context(), cfg, isolatedOptions), ".missing"); countKeys() != 1 {
		t.Errorf("%d keys remain, expected one", countKeys())
	}
}
