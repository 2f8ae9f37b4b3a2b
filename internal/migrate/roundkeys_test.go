package migrate

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

const (
	roundID     = protocol.RoundID(1_800_000_000)
	keeperCount = 3
)

func TestReleasedPartLogShowsAKeyOnlyAtItsHolder(t *testing.T) {
	const first, second = roundID, roundID + 60
	for name, test := range map[string]struct {
		nodeIndex                             int
		hasThreeAddresses, hasBallot          bool
		firstSplitRound, lastMarked, expected protocol.RoundID
	}{
		"only node":                          {expected: second},
		"only node after its ballot":         {hasBallot: true, expected: first},
		"first node of a grown keeper":       {firstSplitRound: second + 1, expected: second},
		"added node":                         {nodeIndex: 1, firstSplitRound: second + 1, lastMarked: second},
		"added node without an announcement": {nodeIndex: 2, lastMarked: second},
		"added node with a share":            {nodeIndex: 1, firstSplitRound: first + 1, lastMarked: second, expected: second},
		"node 0 has missed the latest key":   {firstSplitRound: 1, lastMarked: first, expected: first},
		"node 2 has missed every key":        {nodeIndex: 2, firstSplitRound: 1},
		"node 0 has never run":               {nodeIndex: 1, hasThreeAddresses: true, lastMarked: second, expected: second},
	} {
		t.Run(name, func(t *testing.T) {
			peers := nodetest.NewPeersWithKeepers(t, keeperCount)
			store := nodetest.NewStore()
			if test.hasThreeAddresses {
				peers.Generations[0].Keepers[0].OtherAddresses = []string{"node-1.invalid:7000", "node-2.invalid:7000"}
			}
			env, _ := nodetest.NewEnvironment(peers.GetKeeperKey(0), store, peers.BuildSettings(), first.Time())
			env.NodeIndex = test.nodeIndex
			if test.firstSplitRound != 0 {
				env.SaveOrExit("first-split-round", test.firstSplitRound)
			}
			if test.hasBallot {
				env.SaveOrExit("ballots/"+second.String(), protocol.Ballot{})
			}
			for _, id := range []protocol.RoundID{first, second} {
				log, err := store.OpenLog(LegacyPartDirectory+"/"+id.String(), nil)
				assert.RequireNoError(t, err)
				records := [][]byte{codec.Encode(protocol.Enrollment{})}
				if id <= test.lastMarked {
					records = append(records, codec.Encode(true))
				}
				_, err = log.Append(records)
				assert.RequireNoError(t, err)
				assert.RequireNoError(t, log.Close())
			}
			if id, err := findLegacyKeyRound(env, 0); id != test.expected || err != nil {
				t.Errorf("the round is %d with the error %v, expected %d", id, err, test.expected)
			}
			if id, err := findLegacyKeyRound(env, test.expected); id != 0 || err != nil {
				t.Errorf("the round after %d is %d with the error %v, expected 0", test.expected, id, err)
			}
		})
	}
}

// v0.2.0 stores the marker and the share of a join separately, in either order. The node has stopped between the two.
// See "Proven limits" in docs/threat-model.md.
func TestOnlyTheMarkerOfAnInterruptedJoinMakesANodeAwaitItsShare(t *testing.T) {
	for name, hasShare := range map[string]bool{"only the marker": false, "only the share": true} {
		t.Run(name, func(t *testing.T) {
			peers := nodetest.NewPeersWithKeepers(t, keeperCount)
			store := nodetest.NewStore()
			env, _ := nodetest.NewEnvironment(peers.GetKeeperKey(0), store, peers.BuildSettings(), roundID.Time())
			env.NodeIndex = 1
			env.SaveOrExit("first-split-round", roundID)
			log, err := store.OpenLog(LegacyPartDirectory+"/"+roundID.String(), nil)
			assert.RequireNoError(t, err)
			if !hasShare {
				_, err = log.Append([][]byte{codec.Encode(true)})
			}
			assert.RequireNoError(t, errors.Join(err, log.Close()))
			id, err := findLegacyKeyRound(env, 0)
			assert.RequireNoError(t, err)
			if isAwaited := id == roundID; isAwaited == hasShare {
				t.Errorf("isAwaited is %t, expected %t", isAwaited, !hasShare)
			}
		})
	}
}
