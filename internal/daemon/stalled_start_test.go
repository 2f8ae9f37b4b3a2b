package daemon

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/config/configtest"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/node"
)

// callbackStore calls beforeWrite at the start of each write.
type callbackStore struct {
	node.Store
	beforeWrite func()
}

func (s callbackStore) Write(name string, data []byte) error {
	s.beforeWrite()
	return s.Store.Write(name, data)
}

func TestStartThatHangsInAWriteErasesOnlyExpiredKeys(t *testing.T) {
	cfg := configtest.NewNode(t, config.Keeper, 1)
	options := isolatedOptions
	createRoundKey(t, cfg, -2*time.Hour)
	createRoundKey(t, cfg, time.Hour)
	countKeys := func() int {
		keys, _ := keystore.ListKeyTimes(cfg.RoundKeyDirectory)
		return len(keys)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	options.WrapStore = func(store node.Store) node.Store {
		return callbackStore{store, func() {
			for countKeys() > 1 && ctx.Err() == nil {
				time.Sleep(10 * time.Millisecond)
			}
			cancel()
		}}
	}
	assert.RequireNoError(t, Run(ctx, cfg, options))
	if count := countKeys(); count != 1 || !errors.Is(ctx.Err(), context.Canceled) {
		t.Errorf("%d keys remain and the write has ended with %v, expected one key and no timeout", count, ctx.Err())
	}
}
