package succession

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
)

func TestDecisionsConvergeAfterRandomCommandsAndResets(t *testing.T) {
	first := &network.Generation{Name: "test"}
	base := network.Generations{first}
	isEqual := func(a, b Decision) bool { return bytes.Equal(codec.Encode(a), codec.Encode(b)) }
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		initial := Decision{Generations: base}.Advance(0)
		nodes := []Decision{initial, initial, initial}
		backups := []Decision{initial}
		for step := range 20 {
			slot := random.IntN(len(nodes))
			successor := &network.Generation{Name: "test", Start: 1 + random.Int64N(2), Previous: first.ComputeDigest()}
			commands := []Decision{{Generations: base}, {Generations: base, Endorsed: successor}, {Generations: network.Generations{first, successor}}}
			switch choice := random.IntN(8); {
			case choice < len(commands):
				nodes[slot] = commands[choice].Follow(nodes[slot], slot)
			case choice == len(commands):
				nodes[slot] = backups[random.IntN(len(backups))].Reset(int64(100+step), base)
				for _, other := range nodes {
					if merged := other.Merge(nodes[slot]); len(merged.listDigests()) > 1 {
						t.Fatalf("seed %d: a successor survives the reset of step %d", seed, step)
					}
				}
			default:
				other := nodes[random.IntN(len(nodes))]
				if !isEqual(nodes[slot].Merge(other), other.Merge(nodes[slot])) {
					t.Fatalf("seed %d: the merge of step %d depends on the order", seed, step)
				}
				nodes[slot] = nodes[slot].Merge(other)
			}
			backups = append(backups, nodes[slot])
		}
		for index := range 3 * len(nodes) {
			nodes[index%len(nodes)] = nodes[index%len(nodes)].Merge(nodes[(index+1)%len(nodes)])
		}
		if !isEqual(nodes[0], nodes[1]) || !isEqual(nodes[0], nodes[2]) {
			t.Errorf("seed %d: the nodes keep the decisions %+v", seed, nodes)
		}
	}
}

// The stale node merges once with the restored one, which does not learn of that. Its counts exceed those of the backup.
func TestStaleNodeIncludesNoLaterCommandOfARestoredOne(t *testing.T) {
	first := &network.Generation{Name: "test"}
	base := network.Generations{first}
	withdrawal := Decision{Generations: base}
	endorsement := Decision{Generations: base, Endorsed: &network.Generation{Name: "test", Start: 1, Previous: first.ComputeDigest()}}
	backup := withdrawal.Advance(0)
	for _, staleCommand := range []Decision{endorsement, withdrawal} {
		stale := staleCommand.Follow(endorsement.Follow(backup, 0), 0).Advance(0).Advance(0)
		restored := endorsement.Follow(backup.Reset(100, base), 0)
		stale = stale.Merge(restored)
		restored = withdrawal.Follow(restored, 0)
		if stale.Version.Includes(restored.Version) || stale.Merge(restored).Endorses(endorsement.Endorsed) {
			t.Errorf("the stale version %v overrides the withdrawal %v", stale.Version, restored.Version)
		}
	}
}
