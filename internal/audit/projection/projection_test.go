package projection

import (
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/noise"
	"github.com/kalvane/kalcount/internal/privacy"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/vector"
)

// newRoster gives the relays the sets of roles in rotation.
func newRoster(relayCount int, roleSets ...roster.RoleSet) *roster.Roster {
	relays := new(roster.Roster)
	for index := range relayCount {
		relays.Relays = append(relays.Relays, roster.Relay{Operator: fmt.Sprint(index), Roles: roleSets[index%len(roleSets)], Weight: 1})
	}
	return relays
}

func selectTargets(t testing.TB, m *measurement.Measurement, relays *roster.Roster) (_ []Target, _ vector.Shape, omissions map[string]string) {
	parameters, err := privacy.Calibrate(m, relays)
	assert.RequireNoError(t, err)
	selection, omissions := Select(m, relays, parameters)
	assert.RequireNoError(t, selection.Validate(m))
	targets, shape := selection.ListTargets(m)
	return targets, shape, omissions
}

func newShippedProjection(t testing.TB) *Projection {
	targets, _, _ := selectTargets(t, measurement.NewDefault().EnableAudit(), newRoster(600, roster.GuardAndExit))
	return New(Specification{Key: codec.Digest{1}, Targets: targets})
}

func drawVector(t testing.TB, roles roster.RoleSet, seed byte) vector.Vector {
	_, shape, _ := selectTargets(t, measurement.NewDefault().EnableAudit(), newRoster(600, roster.GuardAndExit))
	drawn := vector.New(measurement.SelectSegments(shape, roles))
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(drawn.Bytes())
	return drawn
}

func parseMeasurement(t *testing.T, definitions string) *measurement.Measurement {
	m, err := measurement.Parse("m.toml", []byte("audit = {enabled = true}\nprivacy = {epsilon = 0.3, delta = 1e-11}\n"+definitions))
	assert.RequireNoError(t, err)
	return m
}

func TestSharesAreLinear(t *testing.T) {
	p := newShippedProjection(t)
	for _, roles := range []roster.RoleSet{roster.NewRoleSet(), roster.Guard, roster.Exit, roster.GuardAndExit} {
		report, masks := drawVector(t, roles, 1), drawVector(t, roles, 2)
		difference := p.ComputeShare(report)
		p.SubtractShare(roles, difference, p.ComputeShare(masks))
		report.Subtract(masks)
		if len(difference) == 0 || !slices.Equal(difference, p.ComputeShare(report)) {
			t.Errorf("roles %q: the difference of the shares is not the share of the difference", roles)
		}
	}
}

// The bound on the privacy loss needs coefficients of -1, 0 or 1, and no bit in two parities.
func TestOneUnitChangesEachRowByAtMostOneAndAtMostOneParity(t *testing.T) {
	m := parseMeasurement(t, `statistic = [{name = "s", event = "e", user_bound = 1, expected_total = 1e6, group_by = "f", value_ranges = ["1-999"]}]
distinct = [{name = "d", event = "e", field = "f", epsilon = 1, expected_total = 1, bits = 4096}]`)
	targets, shape, _ := selectTargets(t, m, newRoster(600, roster.Guard))
	unit := vector.New(shape)
	rowCount := 0
	parityCount := 0
	rows, parities := New(Specification{Targets: targets[:1]}), New(Specification{Targets: targets[2:]})
	for bin := range 1000 {
		unit.Clear()
		unit.GetCounters()[bin] = 1
		for row, word := range rows.ComputeShare(unit) {
			if word+1 > 2 || word == 0 && row < TotalRowCount {
				t.Fatalf("bin %d has the coefficient %d in row %d", bin, int64(word), row)
			}
			rowCount += int(word & 1)
		}
	}
	for bit := range 4096 {
		unit.Clear()
		unit.GetSketch()[bit/64] = 1 << (bit % 64)
		count := countOnes(parities.ComputeShare(unit))
		if parityCount += count; count > 1 {
			t.Fatalf("bit %d is in %d parities", bit, count)
		}
	}
	if math.Abs(float64(rowCount-9000)) > 200 || math.Abs(float64(parityCount-3072)) > 100 {
		t.Errorf("1000 bins are in %d rows and %d bits in a parity, expected about 9000 and 3072", rowCount, parityCount)
	}
}

func countOnes(words []uint64) (count int) {
	for _, word := range words {
		count += bits.OnesCount64(word)
	}
	return count
}

func TestRelayNoiseHasTheDeclaredDistribution(t *testing.T) {
	const drawCount = 200
	p := newShippedProjection(t)
	output := drawVector(t, roster.GuardAndExit, 0)
	ratios := make([]float64, len(p.Targets))
	for seed := range byte(drawCount) {
		output.Clear()
		WriteNoise([32]byte{seed}, p.Targets, output)
		if output.ComputeResidue() != (vector.Residue{}) || len(output.FindOverflows()) > 0 {
			t.Fatal("the noise fails its checksum or its overflow words")
		}
		share := p.ComputeShare(output)
		for index, target := range p.Targets {
			if target.IsSketch {
				ratios[index] += float64(countOnes(share[:parityWordCount])) / (FlipProbability * ParityCount * drawCount)
			} else {
				for _, row := range share[:RowCount] {
					score := float64(int64(row)) / float64(target.Sigma)
					ratios[index] += score * score / (RowCount * drawCount)
				}
			}
			share = share[target.CountWords():]
		}
	}
	if len(ratios) != 12 || slices.Min(ratios) < 0.88 || slices.Max(ratios) > 1.12 {
		t.Errorf("the targets have %.3f times the declared variance or flips, expected 12 ratios near 1", ratios)
	}
}

func TestTopUpHidesTheSumOfTheNoiseAndChangesNoTotal(t *testing.T) {
	p := newShippedProjection(t)
	topUp := drawVector(t, measurement.AllRoles, 0)
	topUp.Clear()
	HideNoiseSum([32]byte{1}, p.Targets, topUp)
	if topUp.ComputeResidue() != (vector.Residue{}) {
		t.Error("the top-up fails its checksum")
	}
	for _, target := range p.Targets {
		words, _ := target.locateWords(topUp)
		hidden := slices.Concat(words.noise, words.overflowNoise)
		density := float64(countOnes(hidden)) / float64(64*len(hidden))
		if math.Abs(density-0.5) > 0.07 || slices.Contains(hidden, 0) || countOnes(words.values) > 0 || words.overflow != 0 {
			t.Errorf("%s: %.2f of the noise's bits are set, expected half of them and none of the total's", target.Name, density)
		}
	}
}

func TestSelectSaysWhyItOmitsAStatistic(t *testing.T) {
	definitions := `distinct = [
  {name = "small", event = "e", role = "exit", field = "f", epsilon = 1, expected_total = 1, bits = 2048},
  {name = "large", event = "e", role = "exit", field = "f", epsilon = 1, expected_total = 1, bits = 4096},
]
statistic = [
  {name = "exits", event = "e", role = "exit", user_bound = 1, expected_total = 1e6},
  {name = "guards", event = "e", role = "guard", user_bound = 1, expected_total = 1e6},
  {name = "huge", event = "h", role = "exit", user_bound = 1, expected_total = 1e18},
`
	for index := range maxStatisticCount {
		definitions += fmt.Sprintf("{name = \"common_%d\", event = \"c\", user_bound = 1},\n", index)
	}
	m := parseMeasurement(t, definitions+"]")
	for _, test := range []struct {
		relays         *roster.Roster
		name, expected string
	}{
		{newRoster(127, roster.GuardAndExit), "exits", "fewer than 128 relays"},
		{newRoster(128, roster.GuardAndExit), "exits", ""},
		{newRoster(128, roster.GuardAndExit), "guards", "its event is audited in another role of the same relays"},
		{newRoster(256, roster.Guard, roster.Exit), "guards", ""},
		{newRoster(128, roster.GuardAndExit), "huge", "its noise could overflow"},
		{newRoster(128, roster.GuardAndExit), "common_63", ""},
		{newRoster(128, roster.GuardAndExit), "rejected_events", "not among the first 64 statistics of its role"},
		{newRoster(511, roster.GuardAndExit), "large", "fewer than 512 relays"},
		{newRoster(512, roster.GuardAndExit), "large", ""},
		{newRoster(512, roster.GuardAndExit), "small", "fewer than 4096 bits"},
	} {
		targets, _, omissions := selectTargets(t, m, test.relays)
		isAudited := slices.ContainsFunc(targets, func(target Target) bool { return target.Name == test.name })
		if omissions[test.name] != test.expected || isAudited != (test.expected == "") {
			t.Errorf("%s of %d relays is audited: %t, with the omission %q, expected %q", test.name, len(test.relays.Relays), isAudited, omissions[test.name], test.expected)
		}
	}
}

func TestAuditCostsLessThanTheStatisticsBudgetWhateverItsExpectedTotal(t *testing.T) {
	m := parseMeasurement(t, `statistic = [{name = "s", event = "e", user_bound = 1000, expected_total = 1}]`)
	targets, _, _ := selectTargets(t, m, newRoster(600, roster.Guard))
	budget := noise.ComputeRho(0.3, 1e-11) * privacy.ComputeBudgetShares(m)[0]
	if rho := targets[0].ComputeRho(m); rho > 0.75*budget || rho < 0.74*budget {
		t.Errorf("an audit costs rho %g, expected three quarters of the budget %g", rho, budget)
	}
}

func TestPadDependsOnTheKeyAndTheEnrollment(t *testing.T) {
	drawPad := func(key, enrollment byte) uint64 {
		share := []uint64{0}
		ApplyPad(append(make([]byte, 31), key), codec.Digest{31: enrollment}, share)
		return share[0]
	}
	if pad := drawPad(1, 1); pad != drawPad(1, 1) || pad == drawPad(2, 1) || pad == drawPad(1, 2) {
		t.Error("the pad is not a function of both the key and the enrollment")
	}
}

func BenchmarkComputeShare(b *testing.B) {
	p := newShippedProjection(b)
	for _, roles := range []roster.RoleSet{roster.Guard, roster.Exit} {
		report := drawVector(b, roles, 1)
		b.Run(fmt.Sprint(roles), func(b *testing.B) {
			for b.Loop() {
				p.ComputeShare(report)
			}
		})
	}
}

func BenchmarkWriteNoise(b *testing.B) {
	p := newShippedProjection(b)
	for _, roles := range []roster.RoleSet{roster.Guard, roster.Exit} {
		output := drawVector(b, roles, 1)
		b.Run(fmt.Sprint(roles), func(b *testing.B) {
			for seed := byte(0); b.Loop(); seed++ {
				WriteNoise([32]byte{seed}, p.Targets, output)
			}
		})
	}
}
