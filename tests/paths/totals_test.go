package paths_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const (
	// eventBytes is the size of every generated stream. It far exceeds the noise, also of the default measurement.
	eventBytes    = 1 << 44
	eventInterval = 300 * time.Millisecond
	// noiseBound is the accepted error in sigmas. Noise exceeds it with a probability below 1e-11.
	noiseBound = 7
)

// traffic records the streams that the test's sources have sent.
type traffic struct {
	mutex sync.Mutex
	// ticks holds one element per stream, by relay name.
	ticks map[string][]int64
	// furtherTypes holds, by relay name, the types of further streams. Their key in ticks is "RELAY TYPE".
	furtherTypes map[string][]string
}

// startRelays starts relays, and gives each a source that sends streams until the test ends.
func (d *deployment) startRelays(relays ...*node) {
	d.T.Helper()
	d.StartNodes(relays...)
	d.startSources(relays...)
}

func (d *deployment) startSources(relays ...*node) {
	d.T.Helper()
	for _, relay := range relays {
		source, err := client.Open(relay.GetEventSocket(), client.Options{})
		assert.RequireNoError(d.T, err)
		var sender sync.WaitGroup
		sender.Go(func() { d.sendStreams(relay, source) })
		d.T.Cleanup(func() {
			sender.Wait()
			// Streams outside the checked rounds need not count, so the error is irrelevant.
			ctx, cancel := context.WithTimeout(context.Background(), eventInterval)
			defer cancel()
			_ = source.Close(ctx)
		})
	}
}

func (d *deployment) sendStreams(relay *node, source *client.Client) {
	for ; d.T.Context().Err() == nil; time.Sleep(eventInterval) {
		d.traffic.mutex.Lock()
		tick, err := source.SendExitStream(443, eventBytes-1, 1)
		if d.traffic.ticks == nil {
			d.traffic.ticks = map[string][]int64{}
		}
		if !slices.Contains(d.guardOnlyRelays, relay) {
			d.traffic.ticks[relay.Name] = append(d.traffic.ticks[relay.Name], tick)
		}
		for _, eventType := range d.traffic.furtherTypes[relay.Name] {
			tick, sendErr := source.Send(fmt.Appendf(nil, `{"type":%q,"bytes_read":%d,"bytes_written":1}`, eventType, eventBytes-1))
			key := relay.Name + " " + eventType
			d.traffic.ticks[key] = append(d.traffic.ticks[key], tick)
			err = errors.Join(err, sendErr)
		}
		d.traffic.mutex.Unlock()
		if err != nil {
			d.T.Errorf("source of %s: %v", relay.Name, err)
			return
		}
	}
}

// sumSentBytes returns the bytes that the sources of relayNames have sent in the round that starts at start.
func (d *deployment) sumSentBytes(start time.Time, relayNames []string) (byteCount int64) {
	d.traffic.mutex.Lock()
	defer d.traffic.mutex.Unlock()
	for _, name := range relayNames {
		for _, tick := range d.traffic.ticks[name] {
			if time.Unix(tick, 0).Truncate(roundDuration).Equal(start) {
				byteCount += eventBytes
			}
		}
	}
	return byteCount
}

// findNextStart returns the start of the first round that begins after instant. Truncate counts from a midnight,
// and roundDuration divides a day.
func findNextStart(instant time.Time) time.Time {
	return instant.Truncate(roundDuration).Add(roundDuration).UTC()
}

// waitForFirstRound returns the start of the first round that the tally lists and that starts at least half an
// enroll window from now. Every node that is already running takes part in it. It first sleeps until that start is at
// most roundDuration + enrollWindow/2 away, which findFirstUndescribedRound requires.
func (d *deployment) waitForFirstRound() time.Time {
	d.T.Helper()
	earliest := time.Now().Add(enrollWindow / 2)
	round, err := d.Tally.WaitForRound(waitTimeout, "a future round", func(round api.Round) bool { return round.Start.After(earliest) })
	assert.RequireNoError(d.T, err)
	firstStart := round.Start
	// A tally that has no future round, as at its first start or after an outage, describes one up to three rounds ahead.
	time.Sleep(time.Until(firstStart.Add(-roundDuration - enrollWindow/2)))
	return firstStart
}

// waitForOutcome returns the round that starts at start once collector lists it as closed.
func (d *deployment) waitForOutcome(collector *node, start time.Time) api.Round {
	d.T.Helper()
	round, err := collector.WaitForRoundState(waitTimeout, api.FormatRoundID(start), "published", "aborted", "unconfirmed")
	assert.RequireNoError(d.T, err)
	return round
}

// fetchVerifiedTotals waits until the round is published, and verifies it against network.toml.
func (d *deployment) fetchVerifiedTotals(collector *node, start time.Time) (totals api.Totals) {
	d.T.Helper()
	round := d.waitForOutcome(collector, start)
	if round.State != "published" {
		d.T.Fatalf("round %s is %s at %s (%s), expected published", round.ID, round.State, collector.Name, round.Reason)
	}
	output := d.RunKalcount("results", "--url", collector.URL, "--network", "network.toml", "--round", round.ID, "--format", "json")
	assert.RequireNoError(d.T, json.Unmarshal([]byte(output), &totals))
	return totals
}

func findCounter(totals api.Totals, statistic, bin string) int {
	return slices.IndexFunc(totals.Counters, func(counter api.Counter) bool { return counter.Statistic == statistic && counter.Bin == bin })
}

// expectValue checks a counter, and that its noise could not hide an error of resolution.
func (d *deployment) expectValue(totals api.Totals, statistic, bin string, expected, resolution int64) {
	d.T.Helper()
	index := findCounter(totals, statistic, bin)
	if index < 0 {
		d.T.Fatalf("round %s has no counter %s[%s]", totals.Round, statistic, bin)
	}
	counter := totals.Counters[index]
	if bound := noiseBound * counter.Sigma; math.Abs(float64(counter.Value-expected)) > bound || 2*bound >= float64(resolution) {
		d.T.Errorf("round %s: %s[%s] is %d with sigma %g, expected %d at a resolution of %d", totals.Round, statistic, bin, counter.Value, counter.Sigma, expected, resolution)
	}
}

// checkRound checks that a round includes exactly relays, and that its total is what their sources have sent.
func (d *deployment) checkRound(collector *node, start time.Time, relays []*node) api.Totals {
	d.T.Helper()
	totals := d.fetchVerifiedTotals(collector, start)
	var names []string
	for _, relay := range relays {
		names = append(names, relay.Name)
	}
	slices.Sort(names)
	if !slices.Equal(slices.Sorted(slices.Values(totals.Included)), names) {
		d.T.Fatalf("round %s includes %q and excludes %v, expected it to include %q", totals.Round, totals.Included, totals.Excluded, names)
	}
	expected := d.sumSentBytes(start, names)
	if expected == 0 {
		d.T.Fatalf("no stream was sent in round %s", totals.Round)
	}
	d.expectValue(totals, "exit_bytes", "", expected, eventBytes)
	return totals
}

// checkRounds is checkRound, with every relay, for each round from first to last.
func (d *deployment) checkRounds(collector *node, first, last time.Time) {
	d.T.Helper()
	for start := first; !start.After(last); start = start.Add(roundDuration) {
		d.checkRound(collector, start, d.Relays)
	}
}

func (d *deployment) fetchPage(collector *node, path string) string {
	d.T.Helper()
	body, err := api.FetchBytes(collector.URL + path)
	assert.RequireNoError(d.T, err)
	return string(body)
}
