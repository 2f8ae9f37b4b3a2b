package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestKeeperLimitsInventoriesOfOnePeer(t *testing.T) {
	const inventoryLimit = 1 << 18
	for fillerCount, isExpected := range map[int]bool{0: true, inventoryLimit: false} {
		f := newFixture(t, 1)
		response := &protocol.SyncResponse{Time: f.runtime.Now().UnixMilli(), Inventories: make([]protocol.Inventory, fillerCount)}
		for index := range response.Inventories {
			response.Inventories[index].Times.ID = protocol.RoundID(index + 1)
		}
		response.Inventories = append(response.Inventories, protocol.Inventory{Times: protocol.Times{ID: roundID}, Summary: codec.Digest{1}})
		isFetched := false
		f.runtime.SetTime(f.runtime.Now().Add(f.Measurement.Schedule.ReportGrace))
		f.runtime.RunUntilIdle(f.keeper, func(peer network.Collector, request protocol.Message) protocol.Message {
			if _, isSync := request.(*protocol.SyncRequest); !isSync {
				isFetched = true
			} else if peer.Equal(f.Generations[0].Tally) {
				return response
			}
			return nil
		})
		if isFetched != isExpected {
			t.Errorf("after %d other inventories, isFetched is %t, expected %t", fillerCount, isFetched, isExpected)
		}
	}
}
