package results

import (
	"fmt"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/vector"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestTotalAboveTheCounterRangeIsExactOrFlagged(t *testing.T) {
	builder := protocoltest.NewBuilder("test", 2, 10)
	var err error
	builder.Measurement, err = measurement.Parse("m.toml", []byte(`privacy = {epsilon = 1, delta = 1e-9}
statistic = [{name = "size", event = "upload", sum = ["size"], user_bound = 1, expected_total = 1e18}]`))
	assert.RequireNoError(t, err)
	const roundID = 86400
	round := builder.BuildRound(t, roundID)
	sum, classifier := vector.New(round.Shape), round.NewClassifier(measurement.AllRoles)
	// Each of four relays counts 2^62 in one tick.
	for range 4 {
		tick := vector.New(round.Shape)
		for range 1 << 14 {
			assert.RequireNoError(t, classifier.CountEvent(fmt.Appendf(nil, `{"type":"upload","size":%d}`, int64(1<<48)), tick.Counters(), tick.Sketch(), nil))
		}
		sum.Add(tick)
	}
	published := builder.BuildPublication(t, roundID, protocoltest.Outcome{Counts: map[string][]int64{"size": {int64(sum.Counters()[0])}}})
	view, err := VerifyResult(builder.Chain, published.Encoded)
	assert.RequireNoError(t, err)
	var violation error
	if statistic := view.FindStatistic("size"); !statistic.IsImplausible {
		violation = fmt.Errorf("a total of 2^64 is published as %d, without a flag", statistic.Values[0])
	}
	knownissue.ExpectFailure(t, "total-wraps", violation)
}
