package accuracy

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness/api"
)

var (
	relayCount = flag.Int("relays", 20, "number of relays")
	roundCount = flag.Int("rounds", 2, "rounds for each share of missing relays")
	// With 3 of 10 guards missing, the top-up brings a sketch of a quarter of this size within 1.4 sigma of saturation.
	bitCount        = flag.Int("bits", 1<<19, "size of each sketch")
	missingPercents = flag.String("missing", "0,30", "ascending percentages of missing relays")
)

const (
	binCount      = 500
	distinctCount = 16
	// Each client connects to two guards.
	clientCount = 40_000
	// maxZScore makes a test of a mean or a variance fail falsely with probability 2e-9.
	maxZScore = 6
)

// statisticRoles has a statistic of each segment. Each counts the type of event that has its name.
var statisticRoles = map[string]string{"at_all": "", "at_guards": "guard", "at_exits": "exit"}

// buildMeasurement has the shipped privacy parameters. Every distinct count has its own salt, and so its own error.
func buildMeasurement() string {
	text := "[privacy]\nepsilon = 0.3\ndelta = 1e-11\nmin_included_fraction = 0.6\n"
	for _, name := range slices.Sorted(maps.Keys(statisticRoles)) {
		text += fmt.Sprintf("[[statistic]]\nname = %q\nevent = %[1]q\nrole = %q\nsum = ['size']\nuser_bound = 100\ngroup_by = 'bin'\nvalue_ranges = ['1-%d']\n",
			name, statisticRoles[name], binCount-1)
	}
	for index := range distinctCount {
		text += fmt.Sprintf("[[distinct]]\nname = 'clients_%d'\nevent = 'visit'\nrole = 'guard'\nfield = 'client'\nepsilon = 0.5\nbits = %d\nexpected_total = %d\n", index, *bitCount, clientCount)
	}
	return text
}

// assignRoles spreads 53% guards and 40% exits evenly, so that the last relays are a like share of each role.
func assignRoles() []string {
	roles := make([]string, *relayCount)
	for index := range roles {
		var names []string
		for name, percent := range map[string]int{"guard": 53, "exit": 40} {
			if (index+1)*percent/100 > index*percent/100 {
				names = append(names, name)
			}
		}
		roles[index] = strings.Join(names, " ")
	}
	return roles
}

// truth holds what one relay's source has sent in one round.
type truth struct {
	sizes   map[string]int64
	clients []int
}

// trafficLog holds the truth by round ID and relay name.
type trafficLog map[[2]string]*truth

func (l trafficLog) getTruth(roundID string, r *relay) *truth {
	key := [2]string{roundID, r.Name}
	if l[key] == nil {
		l[key] = &truth{sizes: map[string]int64{}}
	}
	return l[key]
}

// sendTraffic gives each relay flows that are far larger than the noise, and each guard its clients.
func (l trafficLog) sendTraffic(t *testing.T, relays []*relay) {
	var guards []*relay
	for _, r := range relays {
		for range 20 {
			for name, role := range statisticRoles {
				if bin, size := 1+rand.IntN(binCount-1), rand.Int64N(1e9); strings.Contains(r.roles, role) {
					l.getTruth(r.sendEvent(t, `{"type":%q,"bin":%d,"size":%d}`, name, bin, size), r).sizes[name+strconv.Itoa(bin)] += size
				}
			}
		}
		if strings.Contains(r.roles, "guard") {
			guards = append(guards, r)
		}
	}
	for index := range 2 * clientCount {
		guard := guards[rand.IntN(len(guards))]
		sent := l.getTruth(guard.sendEvent(t, `{"type":"visit","client":"client-%d"}`, index/2), guard)
		sent.clients = append(sent.clients, index/2)
	}
}

// sample holds errors in units of their declared deviation, and the sum of the declared deviations.
type sample struct {
	scores       []float64
	deviationSum float64
}

func (s *sample) addError(deviation, declared float64) {
	s.scores = append(s.scores, deviation/declared)
	s.deviationSum = s.deviationSum + declared
}

// addRound adds the errors of a round to samples, which is indexed by statistic.
func (l trafficLog) addRound(t *testing.T, samples map[string]*sample, totals api.Totals, relays []*relay) {
	included := slices.DeleteFunc(slices.Clone(relays), func(r *relay) bool { return !slices.Contains(totals.Included, r.Name) })
	for _, counter := range totals.Counters {
		if role, isSampled := statisticRoles[counter.Statistic]; isSampled {
			for _, r := range included {
				if strings.Contains(r.roles, role) {
					counter.Value -= l.getTruth(totals.Round, r).sizes[counter.Statistic+counter.Bin]
				}
			}
			samples[counter.Statistic].addError(float64(counter.Value), counter.Sigma)
		}
	}
	clients := map[int]bool{}
	for _, r := range included {
		for _, client := range l.getTruth(totals.Round, r).clients {
			clients[client] = true
		}
	}
	for _, distinct := range totals.Distinct {
		if distinct.Saturated || distinct.Implausible {
			t.Errorf("round %s: %+v, expected an estimate", totals.Round, distinct)
			continue
		}
		samples["clients"].addError(distinct.Estimate-float64(len(clients)), distinct.StandardError)
	}
}

// checkStandardNormal tests the mean and, by the Wilson-Hilferty transform, the variance.
func (s *sample) checkStandardNormal(t *testing.T, name string) {
	count := float64(len(s.scores))
	var mean, variance, coveredShare float64
	for _, score := range s.scores {
		mean, variance = mean+score/count, variance+score*score/count
		if math.Abs(score) <= 1.96 {
			coveredShare += 1 / count
		}
	}
	t.Logf("%s: %d values, mean declared deviation %.0f; observed / declared %.3f ± %.3f, mean %+.3f, %.1f%% within 1.96",
		name, len(s.scores), s.deviationSum/count, math.Sqrt(variance), 1/math.Sqrt(2*count), mean, 100*coveredShare)
	varianceScore := (math.Cbrt(variance) - 1 + 2/(9*count)) / math.Sqrt(2/(9*count))
	if isNormal := math.Abs(mean)*math.Sqrt(count) <= maxZScore && math.Abs(varianceScore) <= maxZScore; !isNormal {
		t.Errorf("%s: the errors have mean %.3f and variance %.3f in declared deviations, expected 0 and 1", name, mean, variance)
	}
}

func TestDeclaredErrorsMatchObservedErrors(t *testing.T) {
	n := startNetwork(t, buildMeasurement(), assignRoles())
	sent := trafficLog{}
	for text := range strings.SplitSeq(*missingPercents, ",") {
		percent, err := strconv.Atoi(text)
		assert.RequireNoError(t, err)
		running := n.relays[:*relayCount-*relayCount*percent/100]
		for _, r := range n.relays[len(running):] {
			r.Kill()
		}
		var roundIDs []string
		for range *roundCount {
			roundIDs = append(roundIDs, waitForNextRound())
			sent.sendTraffic(t, running)
		}
		samples := map[string]*sample{"clients": {}, "at_all": {}, "at_guards": {}, "at_exits": {}}
		includedCount := 0
		for _, roundID := range roundIDs {
			totals := n.waitForTotals(t, roundID)
			sent.addRound(t, samples, totals, running)
			includedCount += len(totals.Included)
		}
		t.Logf("%d%% missing: %d rounds with a mean of %.1f included relays", percent, len(roundIDs), float64(includedCount)/float64(len(roundIDs)))
		for _, name := range slices.Sorted(maps.Keys(samples)) {
			samples[name].checkStandardNormal(t, fmt.Sprintf("%d%% missing, %s", percent, name))
		}
	}
}
