package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// checkCatchUpAfterLoss replaces the last lostCount keepers, which never return. Its error quotes the problems of the tally, which
// has run throughout, that make kalcount backup exit with 1 after the successor's first result.
func checkCatchUpAfterLoss(t *testing.T, lostCount int) error {
	c := newCluster(t, 1)
	successor := c.rekeyCollectors(lostCount)
	c.runFor(time.Second)
	c.publishRound(roundID - 600)
	keepers := c.peers.Generations[0].Keepers
	for _, keeper := range keepers[len(keepers)-lostCount:] {
		c.findNode(keeper.Address).isDown = true
	}
	for _, keeper := range successor.Keepers[len(keepers)-lostCount:] {
		c.startNode(keeper, 0, c.peers.BuildSettings(), nodetest.NewStore())
	}
	c.runFor(4 * time.Minute)
	c.publishRound(roundID + 120)
	tally := c.findNode("tally/0")
	_, err := tally.ReadResult(roundID + 120)
	assert.RequireNoError(t, err)
	if problems := tally.listProblems(node.CatchingUp); len(problems) > 0 {
		return fmt.Errorf("after the loss of %d keepers the tally reports %s: %q", lostCount, node.CatchingUp, problems)
	}
	return nil
}

func TestSurvivorOfAForcedSuccessorEndsItsCatchUp(t *testing.T) {
	assert.RequireNoError(t, checkCatchUpAfterLoss(t, 1))
	knownissue.ExpectFailure(t, "forced-successor-fails-backups", checkCatchUpAfterLoss(t, 3), "may lack rounds from before its generation's start")
}
