package measurements_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

// A round has two intervals.
const roundDuration, timeout = 8 * time.Second, time.Minute

func TestMain(m *testing.M) { os.Exit(harness.RunMain(m)) }

// example is what each of four relays gets in a round, and the totals that follow from it.
type example struct {
	// events maps each line to its number, in the first and in the second half of the round. A line's "#" stands for its index.
	events [2]map[string]int
	// expected is indexed by "statistic/bin". Every other counter and distinct count is 0.
	expected map[string]float64
	// variancePerIdentifier bounds the variance of a distinct count over its true value. It is 2 / sample fraction - 1, plus collisions.
	variancePerIdentifier float64
}

var examples = map[string]example{
	"users-by-country.toml": {
		events: [2]map[string]int{{
			`"guard_connection","client":"192.0.2.#"`: 200, `"guard_connection","client":"2001:db8::#"`: 3000,
			`"guard_connection","client":"203.0.113.#"`: 100, `"directory_request","client":"192.0.2.7"`: 500,
			`"directory_request","client":"10.1.#.1"`: 200, `"directory_request","client":"10.1.#.129"`: 100,
		}},
		expected: map[string]float64{
			"clients_by_country/xa": 200, "clients_by_country/xb": 3000, "clients_by_country/other": 100, "clients_by_country/": 3300,
			"users_by_country/xa": 2000, "users_by_country/xb": 800, "users_by_country/other": 400,
		},
		variancePerIdentifier: 1.25,
	},
	"bridges-by-transport.toml": {
		events: [2]map[string]int{{
			`"bridge_connection","client":"2001:db8::#","transport":"obfs4"`: 5000, `"bridge_connection","client":"2001:db8::#","transport":"Snowflake"`: 2000,
			`"bridge_connection","client":"192.0.2.#","transport":null`: 250, `"bridge_connection","client":"2001:db8::#","transport":"meek"`: 750,
		}},
		expected: map[string]float64{
			"bridge_connections/obfs4|ipv6": 20_000, "bridge_connections/snowflake|ipv6": 8000, "bridge_connections/other|ipv4": 1000,
			"bridge_connections/other|ipv6": 3000,
			"bridge_clients/obfs4":          5000, "bridge_clients/snowflake": 2000, "bridge_clients/other": 1000,
		},
		variancePerIdentifier: 7.7,
	},
	"onion-services.toml": {
		events:   [2]map[string]int{{`"descriptor_upload","service":"key#"`: 1500, `"descriptor_fetch","found":true`: 1000, `"descriptor_fetch","found":false`: 3000}},
		expected: map[string]float64{"onion_services/": 1500, "descriptor_fetches/": 16_000, "failed_descriptor_fetches/": 12_000, "fetch_failure_rate/": 0.75},

		variancePerIdentifier: 2.1,
	},
	"top-sites.toml": {
		events: [2]map[string]int{{
			`"exit_stream","host":"WWW#.example.org","port":443,"initial":true`: 500, `"exit_stream","host":"a.wiki.example.org","port":80,"initial":true`: 300,
			`"exit_stream","host":"notexample.net","port":443,"initial":true`: 200, `"exit_stream","host":"example.net","port":22,"initial":true`: 400,
			`"exit_stream","host":"example.com","port":443,"initial":false`: 400, `"exit_stream","host":"example.com","port":443`: 400,
		}},
		expected: map[string]float64{"visits_by_site/example.org": 2000, "visits_by_site/wiki.example.org": 1200, "visits_by_site/other": 800},
	},
	"port-class-by-size.toml": {
		events: [2]map[string]int{{
			`"exit_stream","port":443,"bytes_read":600`: 3000, `"exit_stream","port":80,"bytes_read":3000`: 1000, `"exit_stream","port":6881,"bytes_read":100000`: 1000,
		}},
		expected: map[string]float64{
			"streams_by_port_class_and_size/web|(-inf, 1024)": 12_000, "streams_by_port_class_and_size/web|[1024, 65536)": 4000,
			"streams_by_port_class_and_size/p2p|[65536, inf)": 4000, "streams_by_port_class/web": 16_000, "streams_by_port_class/p2p": 4000,
			"streams_by_size/[256, 1024)": 12_000, "streams_by_size/[1024, 4096)": 4000, "streams_by_size/[65536, 262144)": 4000,
			"bytes_by_port_class/web": 19_200_000, "bytes_by_port_class/p2p": 4e8,
			"mean_stream_bytes/web": 1200, "mean_stream_bytes/p2p": 100_000, "streams_by_size/0.5": 600, "streams_by_size/0.9": 100_000,
		},
	},
	"hourly-connections.toml": {
		events: [2]map[string]int{
			{`"guard_connection","client":"192.0.2.7"`: 500, `"guard_connection","client":"10.9.9.9"`: 300},
			{`"guard_connection","client":"192.0.2.7"`: 200},
		},
		expected: map[string]float64{
			"connections_by_country_and_hour/xa|00:00:00": 2000, "connections_by_country_and_hour/xb|00:00:00": 1200,
			"connections_by_country_and_hour/xa|00:00:04": 800,
		},
	},
}

// startNetwork runs an example with short rounds and the least noise. Its countries become a table that relays must fetch.
func startNetwork(t *testing.T, name string, hasDaemons bool) *harness.Network {
	text, err := os.ReadFile(name)
	assert.RequireNoError(t, err)
	var prefixes strings.Builder
	for index := range 40_000 {
		fmt.Fprintf(&prefixes, `"10.%d.%d.0/25", `, index/256, index%256)
	}
	network := harness.NewNetwork(t, harness.Options{
		RelayCount: 4, KeeperCount: 2, RoundDuration: roundDuration, ReportGrace: 10 * time.Second, PublishTimeout: timeout, HasDaemons: hasDaemons,
		Measurement: strings.NewReplacer("epsilon = 0.3", "epsilon = 1e17", "epsilon = 0.5", "epsilon = 20", `"1h"`, `"4s"`, "xb = [", "xb = ["+prefixes.String()).Replace(string(text)),
	})
	assert.RequireNoError(t, network.StartAll())
	for _, relay := range network.Relays {
		assert.RequireNoError(t, relay.WaitUntilListening(timeout))
	}
	return network
}

func waitForNextRound(t *testing.T, network *harness.Network) api.Round {
	round, err := network.Tally.WaitForRound(timeout, "a future round", func(round api.Round) bool { return time.Until(round.Start) > 3*time.Second })
	assert.RequireNoError(t, err)
	return round
}

func TestExamplePublishesTheTotalsOfItsEvents(t *testing.T) {
	names, _ := filepath.Glob("*.toml")
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			if name != "hourly-connections.toml" {
				harness.RequireLongTests(t)
			}
			t.Parallel()
			network := startNetwork(t, name, true)
			var daemons []*client.Client
			for _, relay := range network.Relays {
				daemon, err := client.Open(relay.GetEventSocket(), client.Options{})
				assert.RequireNoError(t, err)
				defer daemon.Abort()
				daemons = append(daemons, daemon)
			}
			round := waitForNextRound(t, network)
			for half, events := range examples[name].events {
				time.Sleep(time.Until(round.Start.Add(time.Duration(half)*roundDuration/2 + 100*time.Millisecond)))
				for _, daemon := range daemons {
					assert.RequireNoError(t, daemon.SendLines(formatEvents(events)))
				}
			}
			_, err := network.Tally.WaitForRoundState(timeout, round.ID, "published")
			assert.RequireNoError(t, err)
			checkTotals(t, network.Tally.URL+"/v1/rounds/"+round.ID+"/totals.json", examples[name])
		})
	}
}

func formatEvents(events map[string]int) (lines []byte) {
	for template, count := range events {
		for index := range count {
			lines = fmt.Appendf(lines, "{\"type\":%s}\n", strings.ReplaceAll(template, "#", fmt.Sprint(index)))
		}
	}
	return lines
}

func checkTotals(t *testing.T, url string, e example) {
	var totals struct {
		Counters, Distinct, Derived []struct {
			Statistic, Bin                    string
			Value, Sigma, Estimate, Low, High float64
			StandardError                     float64 `json:"standard_error"`
		}
	}
	body, err := api.FetchBytes(url)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, json.Unmarshal(body, &totals))
	expected := e.expected
	foundCount := 0
	checkInterval := func(name string, low, high float64) {
		value, isListed := expected[name]
		if isListed {
			foundCount++
		}
		if value < low || value > high || isListed && low <= 0 {
			t.Errorf("%s is from %g to %g, expected %g", name, low, high, value)
		}
	}
	for _, row := range totals.Counters {
		checkInterval(row.Statistic+"/"+row.Bin, row.Value-7*row.Sigma, row.Value+7*row.Sigma)
	}
	for _, row := range totals.Distinct {
		// The tolerance follows from the true count: a declared standard error shrinks with its estimate, so that errors of over
		// 6 of them are not rare. One flipped bit moves an estimate by at most 8. A false failure has a probability below 1e-7.
		name := row.Statistic + "/" + row.Bin
		deviation := math.Sqrt(e.variancePerIdentifier * expected[name])
		tolerance := max(6*deviation, 20)
		if math.Abs(row.Estimate-expected[name]) > tolerance || row.StandardError < deviation/2 || row.StandardError > 1.3*deviation+12 {
			t.Errorf("%s is %+v, expected %g within %.0f and a standard error of about %.0f", name, row, expected[name], tolerance, deviation)
		}
		if expected[name] > 0 {
			foundCount++
		}
	}
	for _, row := range totals.Derived {
		if name := row.Statistic + "/" + row.Bin; expected[name] > 0 {
			checkInterval(name, 0.99*row.Low, 1.01*row.High)
		}
	}
	if foundCount != len(expected) || foundCount == 0 {
		t.Errorf("%d of %d expected values are in %s", foundCount, len(expected), body)
	}
}

func TestBatchOfHourlyEventsFailsAtOnce(t *testing.T) {
	t.Parallel()
	network := startNetwork(t, "hourly-connections.toml", false)
	time.Sleep(time.Until(waitForNextRound(t, network).Start))
	command := network.Relays[0].NewCommand("send", "--socket", network.Relays[0].GetEventSocket(), "--", "cat")
	command.Stdin = bytes.NewReader(formatEvents(examples["hourly-connections.toml"].events[1]))
	output, err := command.CombinedOutput()
	assert.RequireError(t, err, "exit status 1")
	assert.ExpectText(t, string(output), "a statistic with an interval")
}
