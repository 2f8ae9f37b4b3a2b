package tally

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestEnrollmentsPauseOnlyForAnOldBacklogAtMostKeepers(t *testing.T) {
	peers := nodetest.NewSeededPeers(t)
	env, _ := nodetest.NewEnvironment(peers.GetTallyKey(), nodetest.NewStore(), peers.BuildSettings(), nodetest.RoundID.Time())
	for name, test := range map[string]struct {
		keeperCount, partCount int
		age                    time.Duration
		hasFailed, expected    bool
	}{
		"two of three keepers": {keeperCount: 2, partCount: 600, age: 2 * time.Second, expected: true},
		"one keeper":           {keeperCount: 1, partCount: 600, age: 2 * time.Second},
		"few parts":            {keeperCount: 3, partCount: 100, age: 2 * time.Second},
		"recent parts":         {keeperCount: 3, partCount: 600, age: time.Second / 2},
		"failing keepers":      {keeperCount: 3, partCount: 600, age: 2 * time.Second, hasFailed: true},
	} {
		c := &collection{env: env, round: peers.BuildRound(t, nodetest.RoundID), queues: make([]partQueue, nodetest.KeeperCount)}
		for index := range test.keeperCount {
			queue := &c.queues[index]
			queue.waiting = []*enrollment{{queuedAt: env.GetUptime() - test.age}}
			queue.sentCount = test.partCount - 1
			if test.hasFailed {
				queue.failedSlot = &queue.slots[0]
			}
		}
		if areBehind := c.areKeepersBehind(); areBehind != test.expected {
			t.Errorf("%s: areKeepersBehind returns %t, expected %t", name, areBehind, test.expected)
		}
	}
}
