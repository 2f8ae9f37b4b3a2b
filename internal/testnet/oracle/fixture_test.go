package oracle

import (
	"math/bits"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/identity"
	"github.com/kalvane/kalcount/internal/mask"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/sketch"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/workload"
	"github.com/kalvane/kalcount/internal/vector"
)

const (
	fixtureRound = protocol.RoundID(1_800_000_000)
	// killedRelay is killed in the round.
	killedRelay        = 3
	fixtureKeeperCount = 2
	fixtureWorkload    = `round_duration = "10s"
report_grace = "2s"
publish_timeout = "5s"
network = { relays = 10 }
traffic = { events_per_round = 20_000 }
faults = [{ round = 1, phase = "counting", offset = "2s", target = "relay", indexes = [3], action = "kill" }]`
)

// fixture holds the parts of a round, from which a test assembles right and wrong totals. The totals skip
// verification, so that only the oracle can reject them.
type fixture struct {
	oracle *oracle
	round  *protocol.Round
	relays *roster.Roster
	// Each relay's report is the sum of its counts, noise and masks.
	counts, noise, masks []vector.Vector
	// topUps holds the noise of each collector in the latest result.
	topUps []vector.Vector
}

func newFixture(t *testing.T) *fixture {
	t.Helper()
	plan, err := workload.Parse("w.toml", []byte(fixtureWorkload))
	if err != nil {
		t.Fatal(err)
	}
	observed := &record.Record{
		Workload: codec.HashBytes(plan.Text), FirstRound: fixtureRound,
		Faults: []record.FaultSpan{{Began: fixtureRound.Time().Add(2 * time.Second)}},
	}
	f := &fixture{oracle: newOracle(plan, observed), relays: &roster.Roster{Relays: plan.Relays}}
	m := plan.Measurement
	f.round = &protocol.Round{Scope: protocol.Scope{ID: fixtureRound}, Shape: m.ComputeLayout(measurement.AllRoles).Shape}
	f.round.Version = protocol.FormatVersion
	f.round.RoundKeys = make([][]byte, fixtureKeeperCount)
	f.round.Measurement = *m
	f.round.Sketches = []sketch.Parameters{{SampleRate: sketch.FullSampleRate}}
	f.round.Noise, err = privacy.Calibrate(m, f.relays)
	if err != nil {
		t.Fatal(err)
	}
	for index := range plan.Relays {
		key := identity.NewPrivateKey([32]byte{byte(index)}).Public()
		plan.Relays[index].PublicKey = key
		segment := record.Segment{Relay: index, Round: 1, End: f.oracle.model.CountEvents(index), Crossing: record.Crossing{Filed: fixtureRound}}
		f.oracle.segments[fixtureRound] = append(f.oracle.segments[fixtureRound], segment)

		roles := plan.Relays[index].Roles
		counts, masks := vector.New(f.round.Shape), vector.New(f.round.GetShape(roles))
		copy(counts.GetCounters(), f.oracle.countSegments([]record.Segment{segment}).counters)
		noise := protocoltest.DrawSlice(f.round, roles, workload.DeriveNoiseSeed(plan.Seed, int64(fixtureRound), key))
		(&mask.Seed{byte(index)}).Expand(masks)
		f.counts = append(f.counts, counts)
		f.noise = append(f.noise, noise)
		f.masks = append(f.masks, masks)
	}
	return f
}

// buildResult returns the result without killedRelay, after corrupt has changed its unmasked total.
func (f *fixture) buildResult(corrupt func(total vector.Vector)) *protocol.Result {
	result := &protocol.Result{Roster: f.relays, Proposal: new(protocol.Proposal)}
	total := vector.New(f.round.Shape)
	for index := range f.relays.Relays {
		inclusion := protocol.NoReport
		if index != killedRelay {
			inclusion = protocol.Included
			result.Proposal.Enrollments = append(result.Proposal.Enrollments, make([]byte, len(codec.Digest{}))...)
			total.Add(f.counts[index])
			total.Add(f.noise[index])
		}
		result.Proposal.Inclusions = append(result.Proposal.Inclusions, inclusion)
	}
	counts := privacy.CountIncluded(f.relays, func(index int) bool { return index != killedRelay })
	result.Totals.IncludedCount = counts[roster.Common]
	result.Totals.Guard.IncludedCount = counts[roster.Guard]
	result.Totals.Exit.IncludedCount = counts[roster.Exit]
	result.Totals.All.IncludedCount = counts[roster.Common]
	f.topUps = nil
	for index := range fixtureKeeperCount + 1 {
		seed := workload.DeriveTopUpSeed(f.oracle.plan.Seed, int64(fixtureRound), index)
		f.topUps = append(f.topUps, f.round.ComputeTopUp(f.relays, result.Proposal).DrawNoise(f.round.Shape, seed))
		total.Add(f.topUps[index])
	}
	corrupt(total)
	for _, counter := range total.GetCounters()[:f.round.Shape.CounterCount] {
		result.Totals.Counters = append(result.Totals.Counters, int64(counter))
	}
	result.Totals.SketchOneCounts = []int{countOneBits(total.GetSketch()[:f.round.Shape.SketchWordCount])}
	return result
}

func countOneBits(words []uint64) (count int) {
	for _, word := range words {
		count += bits.OnesCount64(word)
	}
	return count
}

func (f *fixture) getTimes() roundTimes {
	getTime := func(seconds time.Duration) time.Time { return fixtureRound.Time().Add(seconds * time.Second) }
	return roundTimes{enroll: getTime(-5), start: getTime(0), end: getTime(10), deadline: getTime(12), closed: getTime(13)}
}
