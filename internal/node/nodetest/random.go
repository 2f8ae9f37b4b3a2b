package nodetest

import (
	"hash/fnv"
	"sync"
	"testing"
	"testing/cryptotest"
)

// seededTests holds the running tests for which SeedRandom has been called.
var seededTests sync.Map

// SeedRandom derives all of crypto/rand, and so Runtime.DrawRandom, from the name of t until t ends. Each run of the test then has the same
// keys and delays. Further calls continue the sequence. It panics in a parallel test, and ignores benchmarks and the set-up of fuzz tests.
func SeedRandom(t testing.TB) {
	test, isTest := t.(*testing.T)
	if !isTest {
		return
	}
	if _, isSeeded := seededTests.LoadOrStore(test, true); !isSeeded {
		test.Cleanup(func() { seededTests.Delete(test) })
		hash := fnv.New64a()
		hash.Write([]byte(test.Name()))
		cryptotest.SetGlobalRandom(test, hash.Sum64())
	}
}

// NewSeededPeers is NewPeers after SeedRandom.
func NewSeededPeers(t testing.TB) *Peers {
	SeedRandom(t)
	return NewPeers(t)
}
