package tally

import (
	"crypto/rand"
	"runtime"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/roster"
)

func measureLiveHeap() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkSnapshotSum measures the time for which one commit of the sum excludes reports, and the memory of a round.
func BenchmarkSnapshotSum(b *testing.B) {
	const relayCount = 100_000
	peers := nodetest.NewPeers(b)
	round := peers.SignRound(b, peers.DraftDescriptor(b, 86400*20_000))
	env, _ := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), peers.BuildSettings(), round.ID.Time())
	relays := &node.Roster{Roster: &roster.Roster{Relays: make([]roster.Relay, relayCount)}}
	initialSize := measureLiveHeap()
	c := openCollection(env, round, relays, 1)
	for index := range relayCount {
		var digest codec.Digest
		_, _ = rand.Read(digest[:])
		// Relays enroll in another order than that of the roster.
		c.markIncluded(c.addEnrollment(digest, index*7919%relayCount, &protocol.EnrollmentHeader{Layers: []protocol.Layer{{digest}}}))
	}
	size := measureLiveHeap() - initialSize
	for b.Loop() {
		c.snapshotSum()
	}
	b.ReportMetric(size/relayCount, "heap-B/relay")
}
