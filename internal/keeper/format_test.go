package keeper_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/node/nodetest"
)

func TestKeeperSignsNoNewDraftWithoutOverflowWords(t *testing.T) {
	f := newFixture(t, 1)
	nodetest.RequireRefusal(t, f.requestRoundKey(roundID), "")
	descriptor := f.DraftDescriptor(t, roundID)
	descriptor.Version = 2
	nodetest.RequireRefusal(t, f.sendRequest(f.buildDescribeRequest(descriptor)), "has format version 2, expected 4")
}
