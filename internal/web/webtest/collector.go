// Package webtest serves signed synthetic rounds through the real public handler, for tests of the site and of clients.
package webtest

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/ledger"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/node/nodetest"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/protocol/protocoltest"
	"github.com/kalvane/kalcount/internal/web"
)

// Day is the difference between the IDs of consecutive daily rounds.
const Day protocol.RoundID = 24 * 60 * 60

// GetToday returns the ID of the daily round that is counting now.
func GetToday() protocol.RoundID { return protocol.RoundID(time.Now().Unix()) / Day * Day }

// Collector is an in-memory web.Ledger. Its methods are safe for concurrent use.
type Collector struct {
	*protocoltest.Builder

	mutex     sync.Mutex
	rounds    []ledger.RoundInfo
	results   map[protocol.RoundID][]byte
	summaries map[protocol.RoundID]*protocol.AttestedSummary
	health    node.Health
	failure   error
}

// NewCollector returns a collector of the network "Kalvane" without rounds.
func NewCollector(keeperCount, relayCount int) *Collector {
	return &Collector{
		Builder: protocoltest.NewBuilder("Kalvane", keeperCount, relayCount),
		results: map[protocol.RoundID][]byte{}, summaries: map[protocol.RoundID]*protocol.AttestedSummary{},
	}
}

// SkewWeights gives the relays unequal weights, of which relay 0 has the largest.
func (c *Collector) SkewWeights() {
	for index := range c.Roster.Relays {
		c.Roster.Relays[index].Weight = uint64(1e6 / math.Pow(float64(index+10), 0.8))
	}
}

// GetSource returns the source of a handler that serves c.
func (c *Collector) GetSource() web.Source {
	return web.Source{Ledger: c, GetGenerations: func() network.Generations { return c.Generations }, GetHealth: func() node.Health {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.health
	}}
}

// StartServer serves c on a loopback port until the test ends, and returns the URL.
func (c *Collector) StartServer(t testing.TB) string {
	server := httptest.NewServer(web.NewHandler(c.GetSource()))
	t.Cleanup(server.Close)
	return server.URL
}

// SetRound adds a round under the current schedule, or changes its state.
func (c *Collector) SetRound(id protocol.RoundID, state ledger.State, reason string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index, isListed := slices.BinarySearchFunc(c.rounds, id, func(round ledger.RoundInfo, id protocol.RoundID) int { return int(round.Times.ID - id) })
	if !isListed {
		c.rounds = slices.Insert(c.rounds, index, ledger.RoundInfo{Times: protocol.ComputeTimes(id, c.Measurement.Schedule)})
	}
	c.rounds[index].State, c.rounds[index].Reason = state, reason
}

// Publish builds and publishes a round.
func (c *Collector) Publish(t testing.TB, id protocol.RoundID, outcome protocoltest.Outcome) *protocoltest.Publication {
	t.Helper()
	publication := c.BuildPublication(t, id, outcome)
	c.Store(id, publication.Encoded, publication.Summary)
	return publication
}

// Store publishes result and summary under id without any check.
func (c *Collector) Store(id protocol.RoundID, result []byte, summary *protocol.AttestedSummary) {
	c.mutex.Lock()
	c.results[id] = result
	c.summaries[id] = summary
	c.mutex.Unlock()
	c.SetRound(id, ledger.Published, "")
}

// SetProgress sets the open rounds of the collector's health.
func (c *Collector) SetProgress(rounds ...node.RoundProgress) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.health.Rounds = rounds
}

// SetNodes sets the collectors' nodes of the collector's health.
func (c *Collector) SetNodes(nodes ...node.CollectorNodes) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.health.Nodes = nodes
}

// SetParticipation sets the Participation of a listed round.
func (c *Collector) SetParticipation(id protocol.RoundID, participation *protocol.Participation) {
	c.EditRound(id, func(round *ledger.RoundInfo) { round.Participation = participation })
}

// SetGapReason sets the GapReason of a listed round.
func (c *Collector) SetGapReason(id protocol.RoundID, reason string) {
	c.EditRound(id, func(round *ledger.RoundInfo) { round.GapReason = reason })
}

// EditRound applies edit to a listed round.
func (c *Collector) EditRound(id protocol.RoundID, edit func(*ledger.RoundInfo)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	edit(&c.rounds[slices.IndexFunc(c.rounds, func(round ledger.RoundInfo) bool { return round.Times.ID == id })])
}

// ConfirmRead implements web.Ledger.
func (c *Collector) ConfirmRead(_ protocol.RoundID, done func(error)) { done(nil) }

// SetFailure makes the list, and the reads of rounds that are not published, return err, unless it is nil.
func (c *Collector) SetFailure(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failure = err
}

// ListRounds implements web.Ledger.
func (c *Collector) ListRounds() ([]ledger.RoundInfo, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.rounds), c.failure
}

// ReadResult implements web.Ledger. Like a read from disk, it returns a new copy.
func (c *Collector) ReadResult(id protocol.RoundID) ([]byte, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.results[id] == nil {
		return nil, cmp.Or(c.failure, ledger.ErrNotPublished)
	}
	return slices.Clone(c.results[id]), nil
}

// ReadResultPart implements web.Ledger.
func (c *Collector) ReadResultPart(id protocol.RoundID, offset, maxSize int) ([]byte, int, error) {
	data, err := c.ReadResult(id)
	return nodetest.SelectPart(data, offset, maxSize), len(data), err
}

// ReadSummary implements web.Ledger.
func (c *Collector) ReadSummary(id protocol.RoundID) (*protocol.AttestedSummary, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.summaries[id] == nil {
		return nil, cmp.Or(c.failure, ledger.ErrNotPublished)
	}
	return c.summaries[id], nil
}

// DrawOutcome returns noisy synthetic traffic near the measurement's expected totals, with a weekly cycle and
// about 3% of the relays excluded.
func (c *Collector) DrawOutcome(id protocol.RoundID) protocoltest.Outcome {
	random := rand.New(rand.NewPCG(uint64(id), 0))
	outcome := protocoltest.Outcome{
		Counts: map[string][]int64{}, DistinctCounts: map[string]float64{}, Excluded: map[int]protocol.Inclusion{}, HasNoise: true,
	}
	for range len(c.Roster.Relays) * (25 + random.IntN(10)) / 1000 {
		outcome.Excluded[random.IntN(len(c.Roster.Relays))] = protocol.Inclusion(random.IntN(2))
	}
	drawLevel := func(event string) float64 {
		dayNumber, phase := float64(id/Day), float64(len(event))
		jitter := rand.New(rand.NewPCG(uint64(id), uint64(len(event)))).NormFloat64()
		return 1 + 0.03*math.Sin(2*math.Pi*dayNumber/7) + 0.08*math.Sin(dayNumber/19+phase) + 0.01*jitter
	}
	for _, statistic := range c.Measurement.Statistics {
		if statistic.ExpectedTotal != "" {
			outcome.Counts[statistic.Name] = splitTotal(&statistic, statistic.ExpectedTotal.ToFloat()*drawLevel(statistic.Event))
		}
	}
	for _, distinct := range c.Measurement.Distincts {
		outcome.DistinctCounts[distinct.Name] = distinct.ExpectedTotal.ToFloat() * drawLevel(distinct.Event)
	}
	return outcome
}

// binWeights holds the popular bins of the default measurement. Any other value of a statistic stays empty.
var binWeights = map[string]float64{"": 1, "web": 78, "443": 61, "80": 17, "other": 14, "p2p": 7, "6881": 3, "51413": 2, "interactive": 0.8, "22": 0.6}

func splitTotal(statistic *measurement.Statistic, total float64) []int64 {
	var weights []float64
	weightSum := 0.0
	for index, bin := range statistic.ListBinNames() {
		weight := binWeights[bin]
		if len(statistic.Edges) > 0 {
			weight = math.Exp(-math.Pow(float64(index)-3.5, 2) / 7)
		}
		weights = append(weights, weight)
		weightSum = weightSum + weight
	}
	counts := make([]int64, len(weights))
	for index, weight := range weights {
		counts[index] = int64(total * weight / weightSum)
	}
	return counts
}
