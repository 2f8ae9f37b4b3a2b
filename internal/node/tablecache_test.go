package node_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

// delayedStore calls beforeList once, at the start of a List.
type delayedStore struct {
	node.Store
	beforeList func()
}

func (s *delayedStore) List(directory string) ([]string, error) {
	if run := s.beforeList; run != nil {
		s.beforeList = nil
		run()
	}
	return s.Store.List(directory)
}

func TestDelayedCacheWriteKeepsALaterTable(t *testing.T) {
	store := &delayedStore{Store: nodetest.NewStore()}
	env, _ := nodetest.NewEnvironment(nodetest.GetRelayKey(0), store, nil, nodetest.RoundID.Time())
	var inUse []codec.Digest
	cacheTable := func(text string) {
		inUse = append(inUse, codec.HashBytes([]byte(text)))
		env.CacheTable([]byte(text), func() []codec.Digest { return inUse })
	}
	store.beforeList = func() { cacheTable("second") }
	cacheTable("first")
	for index, digest := range inUse {
		if env.ReadCachedTable(digest) == nil {
			t.Errorf("table %d is not stored", index)
		}
	}
}
