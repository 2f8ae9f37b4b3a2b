package tally_test

import (
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestLastRoundOfAGenerationNeedsNoKeeperOfItsSuccessor(t *testing.T) {
	f := newFixture(t)
	f.AddGeneration(f.Generations[0].Name, roundID+60, nodetest.KeeperCount)
	f.settings = f.BuildSettings()
	f.onRequest = func(keeperIndex int, _ protocol.Message) protocol.Message {
		if keeperIndex < 0 {
			return protocol.Refuse(protocol.Unavailable, "the successor is down")
		}
		return nil
	}
	f.restartTally()
	f.enrollAllRelays()
	f.advanceTo(f.runtime.Now().Add(time.Second))
	f.restartTally()
	f.sendReports(allRelays)
	f.requireTotal(allRelays)
}
