package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
)

func TestKeyCreationWaitsBrieflyForNodeThatIsCatchingUp(t *testing.T) {
	for _, catchesUp := range []bool{true, false} {
		c := newCluster(t, 1, nodeCount)
		c.isCutFromCollectors[2] = true
		c.restartNode(2, newDisk())
		c.runFor(2 * clockTick)
		nodetest.RequireRefusal(t, c.sendRequest(0, c.buildKeyRequest()), "every running node is ready")
		c.isCutFromCollectors[2] = !catchesUp
		c.runFor(clockTick)
		nodetest.RequireAnswer[protocol.RoundKeyResponse](t, c.sendRequest(0, c.buildKeyRequest()))
		if survives := c.canRebuildKey(1, 2); survives != catchesUp {
			t.Errorf("canRebuildKey(1, 2) = %t with catchesUp = %t, expected them to be equal", survives, catchesUp)
		}
	}
}
