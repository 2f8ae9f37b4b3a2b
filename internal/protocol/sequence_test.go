package protocol_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestEachNodeGetsItsSequenceNumbersInSlotsOfSimilarSize(t *testing.T) {
	const relayCount = 60_000
	d := &protocol.Descriptor{Round: 86400, Measurement: *measurement.NewDefault(), TallyNodeCount: 6, ShardCount: 24}
	d.Noise.TargetCount = relayCount
	interval := d.ComputeSequenceInterval()
	counts := map[time.Duration]int{}
	for index := range uint64(relayCount) {
		key := identity.PublicKey(codec.HashBytes(binary.AppendUvarint(nil, index)))
		if d.ListShardNodes(d.FindShard(key))[0] == 0 {
			counts[d.ComputeFirstSequenceTime(key).Sub(d.Round.Time())]++
		}
	}
	for offset, count := range counts {
		if offset < interval || offset >= 2*interval || count < 800 || count > 1200 {
			t.Errorf("%d relays begin at %s, expected 800 to 1200 in the second interval of %s", count, offset, interval)
		}
	}
}
