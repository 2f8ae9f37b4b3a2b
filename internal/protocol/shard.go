package protocol

import (
	"encoding/binary"
	"fmt"

	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/network"
)

// MaxShardCount limits the registers of one round.
const MaxShardCount = 1024

// HashRelay returns the number that assigns a relay to a shard. Public keys are uniform enough to serve as hashes.
func HashRelay(relay identity.PublicKey) int {
	return int(binary.LittleEndian.Uint32(relay[:]) >> 1)
}

// FindShard returns the shard of a relay.
func (d *Descriptor) FindShard(relay identity.PublicKey) int { return HashRelay(relay) % d.ShardCount }

// CountReplicas returns how many of a tally's nodeCount nodes store each register. It is the greatest odd number, so that
// every majority of the nodes has a majority of the replicas.
func CountReplicas(nodeCount int) int { return (nodeCount - 1) | 1 }

// ListShardNodes returns the slots of the tally's nodes that store a shard, in order of preference. Every node is first
// for equally many shards, and the shards of one node have different second nodes, which divides its load if it fails.
func (d *Descriptor) ListShardNodes(shard int) []int {
	nodeCount := d.TallyNodeCount
	first, turn := shard%nodeCount, shard/nodeCount
	slots := []int{first}
	for index := range CountReplicas(nodeCount) - 1 {
		slots = append(slots, (first+1+(turn+index)%(nodeCount-1))%nodeCount)
	}
	return slots
}

func (d *Descriptor) validateShards() error {
	if !d.IsCurrentVersion() {
		return nil
	}
	if count := d.TallyNodeCount; count != network.CountUsableNodes(count) || count > network.MaxTallyNodeCount {
		return fmt.Errorf("tally_node_count is %d, expected 1, or %d to %d", count, network.ReplicaCount, network.MaxTallyNodeCount)
	}
	if d.ShardCount < 1 || d.ShardCount > MaxShardCount || d.ShardCount%d.TallyNodeCount != 0 {
		return fmt.Errorf("shard_count is %d, expected a multiple of %d up to %d", d.ShardCount, d.TallyNodeCount, MaxShardCount)
	}
	return nil
}
