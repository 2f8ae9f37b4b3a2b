package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestUnresponsiveTallyOfASuccessorIsAProblemOnlyTwoRoundsBeforeItsStart(t *testing.T) {
	f := newDescribedFixture(t, batchOnly)
	f.AddGeneration("test", roundID+180, nodetest.KeeperCount)
	successor := f.Generations[1]
	successor.Tally.Address = "incoming.invalid:7000"
	for index, collector := range f.Generations[0].ListCollectors() {
		successor.Endorsements[index] = successor.Endorse(f.Keys[collector.PublicKey])
	}
	f.tally.news.Successors = f.Generations[1:]
	f.startRelay()
	f.sendBatch(0)
	f.advanceTo(20)
	f.requireHealth("will count")
	f.sendBatch(62)
	f.advanceTo(70)
	f.requireHealth("incoming.invalid", node.CollectorUnreachable)
}
