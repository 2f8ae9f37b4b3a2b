package node_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

// slowStore advances the time of runtime by latency in each Write.
type slowStore struct {
	node.Store
	runtime *nodetest.Runtime
	latency time.Duration
}

func (s slowStore) Write(name string, data []byte) error {
	s.runtime.SetTime(s.runtime.Now().Add(s.latency))
	return s.Store.Write(name, data)
}

func TestWriteLatencyIgnoresRemovalsAndStalls(t *testing.T) {
	const latency = 2 * time.Second
	env, runtime := nodetest.NewEnvironment(nodetest.GetRelayKey(0), nodetest.NewStore(), nil, nodetest.RoundID.Time())
	disk := &slowStore{env.Store, runtime, latency}
	store := node.NewMonitoredStore(disk, runtime)
	assert.RequireNoError(t, store.Write("file", []byte("content")))
	assert.RequireNoError(t, store.Remove("file"))
	disk.latency = time.Minute
	assert.RequireNoError(t, store.Write("file", []byte("content")))
	if actual := store.GetLatency(); actual != latency {
		t.Errorf("GetLatency returns %s, expected %s", actual, latency)
	}
}
