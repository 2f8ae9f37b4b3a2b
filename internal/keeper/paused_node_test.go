package keeper_test

import (
	"errors"
	"testing"

	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestPausedNodeHasNoKeyInMemoryAfterTheVote(t *testing.T) {
	c := newEnrolledCluster(t, 1)
	c.nodes[2].isPaused = true
	c.requireRelease(0, c.buildProposal())
	c.runFor(2 * recoveryTime)
	var violation error
	if len(c.nodes[2].roundKeys.ListWholeKeys()) > 0 {
		violation = errors.New("the memory of node 2 has the whole key after the vote")
	}
	knownissue.ExpectFailure(t, "cut-off-node-keeps-key-in-memory", violation, "node 2 has the whole key")
}
