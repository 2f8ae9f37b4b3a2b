package ledger

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

// A peer's QueueDelay outlasts a slow period by many polls.
func TestReadAfterASlowPeriodGetsItsPollBeforeItsTimeout(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
	env, runtime := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), peers.BuildSettings(), nodetest.RoundID.Time())
	l := Open(env)
	l.Step(node.NewAlarm(runtime.Now(), time.Minute))
	p := l.peers[0]
	p.QueueDelay = 8 * time.Second
	for readIndex := range 3 {
		// The poll of the previous read has begun.
		l.pollCount++
		p.pollNumber, p.isSyncRequested = l.pollCount, false
		l.reads = nil
		l.addRead(pendingRead{isConfirmed: func(func(*peer) bool) bool { return false }, done: func(err error) {
			t.Fatalf("read %d has ended with %v before its poll", readIndex, err)
		}})
		for !p.isSyncRequested {
			runtime.SetTime(runtime.Now().Add(100 * time.Millisecond))
			l.stepReads(node.NewAlarm(runtime.Now(), time.Minute))
		}
	}
}
