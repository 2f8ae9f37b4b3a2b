package audit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/audit/projection"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	roundID protocol.RoundID = 1_800_057_600
	// These are the exits and the guards among 6,500 relays.
	exitCount, guardCount = 1560, 3445
	// loadSigma gives log-normal errors with which one weight in three is off by over a factor of 2.
	loadSigma = math.Ln2 / 0.9674

	// Both have the bounds of the shipped measurement, and about its budget.
	byteStatistic = `statistic = [{name = "target", event = "e", role = "exit", sum = ["bytes"], user_bound = 4e8, expected_total = 2e14, group_by = "f", values = [1, 2, 3]}]`
	clientSketch  = `distinct = [{name = "target", event = "e", role = "exit", field = "client", epsilon = 0.5, expected_total = 2e6, bits = 8192}]`
)

// scenario describes the rounds of a simulation without masks, which cancel.
type scenario struct {
	definition            string
	relayCount, liarCount int
	// The weight of relay i is proportional to (i + 1)^-weightExponent.
	weightExponent, missingFraction float64
	// surge multiplies every relay's traffic.
	surge   float64
	addLie  lie
	options Options
}

// lie changes the words of an unmasked report. Those of target come first.
type lie func(random *rand.Rand, target *projection.Target, counters, sketch, overflowWords []uint64)

func newScenario(definition string, relayCount, liarCount int, addLie lie) scenario {
	return scenario{definition, relayCount, liarCount, 0.6, 0.15, 1, addLie, DefaultOptions}
}

func sendRandomWords(random *rand.Rand, _ *projection.Target, counters, sketch, overflowWords []uint64) {
	for _, words := range [][]uint64{counters, sketch, overflowWords} {
		for index := range words {
			words[index] = random.Uint64()
		}
	}
}

// addToBins adds multiples of expected_total to the first bins, and keeps the overflow word consistent.
func addToBins(multiples ...float64) lie {
	return func(_ *rand.Rand, _ *projection.Target, counters, _, overflowWords []uint64) {
		for index, multiple := range multiples {
			counters[index] += uint64(int64(multiple * 2e14))
		}
		overflowWords[0] = vector.SumSignedCounters(counters[:4])
	}
}

// simulatedNetwork draws the rounds of a scenario. Its generator is seeded with the test's name.
type simulatedNetwork struct {
	scenario
	*Round
	random *rand.Rand
}

func newSimulatedNetwork(t testing.TB, s scenario) *simulatedNetwork {
	builder := protocoltest.NewBuilder("test", 2, s.relayCount)
	var err error
	builder.Measurement, err = measurement.Parse("m.toml", []byte("audit = {enabled = true}\nprivacy = {epsilon = 0.13, delta = 1e-11, min_included_fraction = 0.63}\n"+s.definition))
	assert.RequireNoError(t, err)
	for index := range builder.Roster.Relays {
		builder.Roster.Relays[index].Weight = uint64(1e9 * math.Pow(float64(index+1), -s.weightExponent))
	}
	round := &Round{Round: builder.BuildRound(t, roundID), Relays: builder.Roster}
	return &simulatedNetwork{s, round, rand.New(rand.NewChaCha8(codec.HashValue(t.Name())))}
}

func (n *simulatedNetwork) drawSeed() codec.Digest { return codec.HashValue(n.random.Uint64()) }

// drawRound replaces the included set and the nonces.
func (n *simulatedNetwork) drawRound(t testing.TB) *partitions {
	n.Proposal = &protocol.Proposal{Inclusions: make([]protocol.Inclusion, n.relayCount)}
	for _, index := range n.random.Perm(n.relayCount)[int(n.missingFraction*float64(n.relayCount)):] {
		n.Proposal.Inclusions[index] = protocol.Included
	}
	nonce := n.drawSeed()
	n.Audit.NonceHashes = []codec.Digest{codec.HashValue(nonce)}
	p, err := n.drawPartitions(n.AuditTargets[0].Role, []codec.Digest{nonce})
	assert.RequireNoError(t, err)
	return p
}

// drawReport overwrites report with the product's noise, and share of the expected traffic. Three relays see each client.
func (n *simulatedNetwork) drawReport(share float64, report vector.Vector) {
	seed := n.drawSeed()
	target := &n.AuditTargets[0]
	n.Noise.WriteSlice(seed, &n.Measurement, measurement.AllRoles, report)
	if target.IsSketch {
		for range int(1.5*share*64*float64(target.Length) + n.random.Float64()) {
			report.GetSketch()[n.random.IntN(target.Length)] ^= 1 << n.random.IntN(64)
		}
	} else {
		report.GetCounters()[0] += uint64(share * 2e14)
	}
	projection.WriteNoise(seed, n.AuditTargets[:1], report)
}

// outcome holds averages per audit: the shares of the liars, and the numbers of honest relays, with each verdict.
type outcome struct{ liars, honest map[Verdict]float64 }

func (o outcome) String() string {
	return fmt.Sprintf("liars: %.1f%% named, %.1f%% suspected; honest relays per audit: %.3f named, %.2f suspected",
		100*o.liars[Named], 100*o.liars[Suspected], o.honest[Named], o.honest[Suspected])
}

func (o outcome) addReport(report *Report, isLiar map[string]bool, auditCount int) {
	for _, finding := range report.Findings {
		if isLiar[finding.Name] {
			o.liars[finding.Verdict] += 1 / float64(auditCount*len(isLiar))
		} else {
			o.honest[finding.Verdict] += 1 / float64(auditCount)
		}
	}
}

func (n *simulatedNetwork) drawLiars(p *partitions) map[string]bool {
	isLiar := map[string]bool{}
	for len(isLiar) < n.liarCount {
		isLiar[n.Relays.Relays[p.members[n.random.IntN(len(p.members))]].Name] = true
	}
	return isLiar
}

// drawLoad returns a relay's traffic as a multiple of its weight's share of expected_total.
func (n *simulatedNetwork) drawLoad() float64 {
	return n.surge * math.Exp(loadSigma*n.random.NormFloat64()-loadSigma*loadSigma/2)
}

// runAudits draws everything anew for each audit: the included set, the traffic, the noise, the liars and both keys.
func runAudits(t *testing.T, s scenario, auditCount int) outcome {
	n := newSimulatedNetwork(t, s)
	o := outcome{map[Verdict]float64{}, map[Verdict]float64{}}
	target := &n.AuditTargets[0]
	report := vector.New(n.Shape)
	totalWeight, _ := n.Relays.SumWeights(target.Role)
	for range auditCount {
		p := n.drawRound(t)
		isLiar := n.drawLiars(p)
		rows := projection.New(projection.Specification{Key: n.drawSeed(), Targets: n.AuditTargets[:1], Layouts: n.ComputeParityLayouts()})
		shares := make([][]uint64, s.relayCount)
		for _, index := range p.members {
			relay := &n.Relays.Relays[index]
			n.drawReport(n.drawLoad()*float64(relay.Weight)/float64(totalWeight), report)
			if isLiar[relay.Name] {
				_, _, overflowWords, _ := report.GetSegment(string(target.Role))
				s.addLie(n.random, target, report.GetCounters(), report.GetSketch(), overflowWords[:cap(overflowWords)])
			}
			shares[index] = rows.ComputeShare(report)
		}
		o.addReport(n.computeVerdicts(target, p, p.sumGroups(target, shares), s.options), isLiar, auditCount)
	}
	t.Logf("%d audits; %s", auditCount, o)
	return o
}

// countSolvableUnknowns returns the number of unit vectors in the span of equations, which it overwrites.
func countSolvableUnknowns(equations [][]float64) (solvableCount int) {
	isNonzero := func(value float64) bool { return math.Abs(value) > 1e-7 }
	rank := 0
	for column := 0; column < len(equations[0]) && rank < len(equations); column++ {
		for index := rank; index < len(equations); index++ {
			if math.Abs(equations[index][column]) > math.Abs(equations[rank][column]) {
				equations[rank], equations[index] = equations[index], equations[rank]
			}
		}
		pivot := equations[rank]
		if !isNonzero(pivot[column]) {
			continue
		}
		for index, equation := range equations {
			if factor := equation[column] / pivot[column]; index != rank {
				for other := range equation {
					equation[other] -= factor * pivot[other]
				}
			}
		}
		rank++
	}
	for _, equation := range equations[:rank] {
		if !slices.ContainsFunc(equation[slices.IndexFunc(equation, isNonzero)+1:], isNonzero) {
			solvableCount++
		}
	}
	return solvableCount
}
