package failover

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/protocol"
)

func TestSpreadGrowsWithTheNetwork(t *testing.T) {
	const vectorBytes = 81_552
	for _, test := range []struct {
		honestCount     int
		grace, expected time.Duration
	}{
		{3900, 10 * time.Minute, 0},
		{10_800, 10 * time.Minute, 3 * time.Second},
		{60_000, 10 * time.Minute, 28 * time.Second},
		{60_000, 20 * time.Second, 10 * time.Second},
	} {
		round := new(protocol.Round)
		round.Noise.HonestCount, round.TallyNodeCount = 3*test.honestCount, 3
		if actual := computeSpread(round, vectorBytes, test.grace).Round(time.Second); actual != test.expected {
			t.Errorf("spread for honestCount %d and grace %s is %s, expected %s", test.honestCount, test.grace, actual, test.expected)
		}
	}
}
