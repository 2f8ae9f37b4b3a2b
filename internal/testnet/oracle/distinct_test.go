package oracle

import (
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

func TestOracleCatchesClientsInTheWrongCountry(t *testing.T) {
	plan, err := workload.Parse("w.toml", []byte(`round_duration = "10s"
report_grace = "2s"
publish_timeout = "5s"
network = { relays = 100, countries = 3 }
traffic = { clients = 200_000 }`))
	assert.RequireNoError(t, err)
	builder := protocoltest.NewBuilder("test", 2, 100)
	builder.Measurement = plan.Measurement
	counts := []float64{120_000, 79_000, 1000, 0}
	publication := builder.BuildPublication(t, fixtureRound, protocoltest.Outcome{GroupCounts: map[string][]float64{"guard_clients": counts}})
	for expected, trueCounts := range map[string][]float64{"": counts, `bin "c001", level 0`: {79_000, 120_000, 1000, 0}} {
		var o oracle
		var summary RoundSummary
		o.checkDistinctCount(&summary, publication.Round, &publication.Result.Totals, trueCounts)
		requireViolation(t, o.violations, expected)
		if summary.PreciseGroupCount != 2 {
			t.Errorf("%d groups are within 10%%, expected 2: %+v", summary.PreciseGroupCount, summary.Distinct)
		}
	}
}
