package relay_test

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/node"
)

func TestStatusReportsWholeRoundWithoutSource(t *testing.T) {
	f := newDescribedFixture(t, 0)
	f.advanceTo(5)
	f.connectSource(prologue + formatTicks(0, 0, 1) + goodbye).Close()
	f.advanceTo(64)
	if health := f.relay.GetHealth(); len(health.Problems) != 0 {
		t.Errorf("problems are %v within one round of the last source, expected none", health.Problems)
	}
	f.advanceTo(66)
	health := f.relay.GetHealth()
	if len(health.Problems) != 1 || health.Problems[0].Kind != node.NoSource {
		t.Errorf("problems are %v, expected %s", health.Problems, node.NoSource)
	}
	assert.ExpectText(t, health.Headline, "will count with no events")
}
