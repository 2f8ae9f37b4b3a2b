package tally

import "testing"

func TestShardsDivideAFailedNodesRelaysFromAHundredPerShardOn(t *testing.T) {
	for _, test := range []struct{ nodeCount, relayCount, expected int }{{1, 250_000, 1}, {3, 100, 3}, {3, 600, 6}, {3, 6500, 6}, {3, 100_000, 6}, {12, 250_000, 48}} {
		if actual := chooseShardCount(test.nodeCount, test.relayCount); actual != test.expected {
			t.Errorf("%+v: shard count is %d", test, actual)
		}
	}
}
