package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/keeper"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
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
			peers, store := nodetest.NewPeersWithKeepers(t, keeperCount), nodetest.NewStore()
			if test.hasThreeAddresses {
				peers.Chain[0].Keepers[0].OtherAddresses = []string{formatAddress(1), formatAddress(2)}
			}
			env, _ := nodetest.NewEnvironment(peers.GetKeeperKey(0), store, peers.BuildSettings(), first.Time())
			if env.NodeIndex = test.nodeIndex; test.firstSplitRound != 0 {
				env.SaveOrExit("first-split-round", test.firstSplitRound)
			}
			if test.hasBallot {
				env.SaveOrExit("ballots/"+second.String(), protocol.Ballot{})
			}
			for _, id := range []protocol.RoundID{first, second} {
				log, err := store.OpenLog(keeper.ReleasedPartDirectory+"/"+id.String(), nil)
				assert.RequireNoError(t, err)
				records := [][]byte{codec.Encode(protocol.Enrollment{})}
				if id <= test.lastMarked {
					records = append(records, codec.Encode(true))
				}
				_, err = log.Append(records)
				assert.RequireNoError(t, err)
				assert.RequireNoError(t, log.Close())
			}
			if id, err := keeper.FindReleasedRound(env, 0); id != test.expected || err != nil {
				t.Errorf("the round is %d with the error %v, expected %d", id, err, test.expected)
			}
			if id, err := keeper.FindReleasedRound(env, test.expected); id != 0 || err != nil {
				t.Errorf("the round after %d is %d with the error %v, expected 0", test.expected, id, err)
			}
		})
	}
}
