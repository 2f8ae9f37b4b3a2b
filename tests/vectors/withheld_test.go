package vectors

import (
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// withheldMeasurementText has roles that sort before and after guard, a filter, two dimensions and intervals.
const withheldMeasurementText = `
privacy = {epsilon = 0.3, delta = 1e-11, min_included_fraction = 0.63, noise_fraction = "auto"}
distinct = [{name = "bridge_clients", event = "bridge", role = "bridge", field = "client", epsilon = 2, bits = 128, expected_total = 100}]
[[statistic]]
name = "fetches"
event = "fetch"
role = "hsdir"
user_bound = 1
where.found = true
interval = "12h"
group = [{by = "host", match = "suffix", values = ["example.org"]}, {by = "client", match = "cidr", classes = {xa = ["192.0.2.0/24"]}}]
[[statistic]]
name = "bridge_bytes"
event = "bridge"
role = "bridge"
sum = ["bytes"]
user_bound = 1
[[statistic]]
name = "connections"
event = "connection"
role = "guard"
user_bound = 1
`

// writeWithheldResults writes a round of 4 bridges, 4 guards and 12 directories, whose targets follow an attendance of 90%.
// Each of the small roles needs all its relays, and the directories need 8.
func (g *generator) writeWithheldResults() {
	builder := *g.Builder
	var err error
	builder.Measurement, err = measurement.Parse("withheld.toml", []byte(withheldMeasurementText))
	assert.RequireNoError(g.t, err)
	builder.Roster = protocoltest.NewRoster(20)
	for index := range builder.Roster.Relays {
		builder.Roster.Relays[index].Roles = []roster.RoleSet{"bridge", roster.Guard, "hsdir"}[min(index/4, 2)]
	}
	descriptor := builder.BuildRound(g.t, roundID).Descriptor
	descriptor.NoiseRounds = []protocol.RoundID{roundID - 3*86400}
	descriptor.Noise, err = privacy.Calibrate(builder.Measurement, builder.Roster, func(roster.Role) (int, int) { return 9, 10 })
	assert.RequireNoError(g.t, err)
	// buildResult returns the signed parts, with totals if the included set has a result.
	buildResult := func(excludedIndexes ...int) *protocol.Result {
		round := builder.SignDescriptorOfRound(g.t, descriptor)
		outcome := protocoltest.Outcome{Excluded: map[int]protocol.Inclusion{}, Counts: map[string][]int64{"fetches": {100, 200, 300}}, HasNoise: true}
		for _, index := range excludedIndexes {
			outcome.Excluded[index] = protocol.NoReport
		}
		parts := builder.SignResult(round, outcome)
		for _, sum := range [][]byte{parts.Proposal.MaskedSum, parts.Releases[0].MaskSum, parts.Releases[1].MaskSum} {
			view, err := vector.FromBytes(round.Shape, sum)
			assert.RequireNoError(g.t, err)
			measurement.WithholdSegments(view, round.SelectWithheldRoles(parts.Roster, parts.Proposal.Inclusions))
		}
		builder.SignParts(round, parts)
		if result, err := round.AssembleResult(parts.Roster, parts.Proposal, parts.Votes, parts.Releases); err == nil {
			return result
		}
		return parts
	}
	result := buildResult(0, 4, 8, 9)
	g.writeFile("withheld.result", "", codec.Encode(result))
	result.Totals.Withheld = "bridge"
	g.writeFile("invalid/withheld-role-omitted.result", "totals", codec.Encode(result))
	g.writeFile("invalid/withheld-every-role.result", "threshold", codec.Encode(buildResult(0, 4, 8, 9, 10, 11, 12)))

	// All but one of the guards are directories, and both roles count the fetches.
	builder.Measurement.Statistics[2].Event = "fetch"
	for index := 5; index < len(builder.Roster.Relays); index++ {
		builder.Roster.Relays[index].Roles = "guard hsdir"
	}
	descriptor = builder.BuildRound(g.t, roundID).Descriptor
	result = buildResult()
	g.writeFile("overlapping.result", "", codec.Encode(result))
	result.Totals.Withheld = ""
	g.writeFile("invalid/overlapping-role-omitted.result", "totals", codec.Encode(result))

	// The target is one below the threshold of all relays, 13. The slices meet the budget with fewer honest ones.
	builder.Measurement.Privacy.NoiseFraction = "0.6"
	descriptor.Noise, err = privacy.Calibrate(builder.Measurement, builder.Roster)
	assert.RequireNoError(g.t, err)
	g.writeFile("invalid/automatic-target.result", "segments", codec.Encode(buildResult()))
}
