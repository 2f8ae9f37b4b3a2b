package results

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/vector"
)

const overflowMeasurement = `privacy = {epsilon = 1, delta = 1e-9}
statistic = [
  {name = "other_size", event = "download", sum = ["size"], user_bound = 1, expected_total = 1e18},
  {name = "size", event = "upload", sum = ["size"], user_bound = 1, expected_total = 1e18, group_by = "port", values = [80]},
  {name = "uploads", event = "upload", user_bound = 1},
]`

// publishLargeTicks returns the verified views of the result and the summary of a round with tickCount ticks, each of
// which adds 2^62 to the first bin of size. That bin also has 1,000,000 and noise.
func publishLargeTicks(t *testing.T, version, tickCount int) []*View {
	builder := protocoltest.NewBuilder("test", 2, 10)
	var err error
	builder.Measurement, err = measurement.Parse("m.toml", []byte(overflowMeasurement))
	assert.RequireNoError(t, err)
	descriptor := builder.BuildRound(t, 86400).Descriptor
	descriptor.Version = version
	round := builder.SignDescriptorOfRound(t, descriptor)
	result := builder.SignResult(round, protocoltest.Outcome{Counts: map[string][]int64{"size": {1e6}}, HasNoise: true})
	sum, err := vector.FromBytes(round.Shape, result.Proposal.MaskedSum)
	assert.RequireNoError(t, err)
	tick := vector.New(round.Shape)
	classifier := round.NewClassifier(measurement.AllRoles)
	for range 1 << 14 {
		assert.RequireNoError(t, classifier.CountEvent(fmt.Appendf(nil, `{"type":"upload","port":80,"size":%d}`, int64(1<<48)), tick.GetCounters(), tick.GetSketch(), nil))
	}
	tick.SetChecksums()
	for range tickCount {
		sum.Add(tick)
	}
	builder.SignParts(round, result)
	result, err = round.AssembleResult(result.Roster, result.Proposal, result.Votes, result.Releases)
	assert.RequireNoError(t, err)
	view, err := VerifyResult(builder.Generations, result.Encode())
	assert.RequireNoError(t, err)
	round, summary, err := protocol.VerifySummary(builder.Generations, builder.AttestSummary(round.Scope, result.Summarize(result.Encode())))
	assert.RequireNoError(t, err)
	return []*View{view, NewView(round, &summary.Totals)}
}

func TestTotalAboveTheCounterRangeIsExactOrFlagged(t *testing.T) {
	for _, tickCount := range []int{0, 1, 2, 3, 4, 5, 8, 1 << 16} {
		for _, view := range publishLargeTicks(t, protocol.FormatVersion, tickCount) {
			for _, statistic := range view.ListStatistics() {
				if expected := statistic.Name == "size" && tickCount >= 2; statistic.IsImplausible != expected || statistic.HasOverflow != expected {
					t.Errorf("%d times 2^62: %s is %d, implausible %t, overflow %t; expected both to be %t",
						tickCount, statistic.Name, statistic.Values, statistic.IsImplausible, statistic.HasOverflow, expected)
				}
			}
			if size := view.FindStatistic("size"); tickCount < 2 && math.Abs(float64(size.Values[0]-int64(tickCount)<<62-1e6)) > 7*size.Sigma {
				t.Errorf("%d times 2^62 plus 1,000,000 is published as %d", tickCount, size.Values[0])
			}
		}
	}
}

func TestEveryOutputMarksAnOverflow(t *testing.T) {
	view := publishLargeTicks(t, protocol.FormatVersion, 4)[0]
	for format, text := range map[Format]string{
		FormatTable: "overflow: not the total",
		FormatCSV:   ",1,,counter,published,overflow,true,,,,,,1970",
		FormatJSON:  `"implausible":true,"overflow":true,"network_estimate":null`,
	} {
		var output bytes.Buffer
		assert.RequireNoError(t, view.Write(&output, format, true))
		if count := strings.Count(output.String(), text); count != 2 {
			t.Errorf("the %s output has %q %d times, expected once for each of 2 bins:\n%s", format, text, count, &output)
		}
	}
	assert.ExpectText(t, view.FormatRound(), "Overflow: size.")
}

func TestRoundOfVersion2HasNoOverflowWords(t *testing.T) {
	view := publishLargeTicks(t, 2, 1)[0]
	if shape := view.Round.Shape; view.Result.Version != 2 || shape.GetByteCount() != 8*(shape.CounterCount+2) || view.FindStatistic("size").IsImplausible {
		t.Errorf("the result has version %d, %d bytes per vector and the totals %+v", view.Result.Version, shape.GetByteCount(), view.Totals)
	}
}
