package paths_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness/api"
)

func TestNewNetworkPublishesTheDefaultMeasurementWithTwentyRelaysOnOneMachine(t *testing.T) {
	d := newDeployment(t)
	d.createCollectors()
	d.createRelays("bob", "carol", "dave", "erin")
	lines := d.run("init", "relay", "--dir", "alice", "--network", "network.toml", "--operator", "alice", "--roles", "guard", "--count", "20")
	var relays []*node
	for number := 1; number <= 20; number++ {
		relays = append(relays, d.newNode("relay", fmt.Sprint("alice-", number)))
		relays[number-1].isGuardOnly = true
	}
	d.addToRoster(lines, relays)
	_, statistics, _ := strings.Cut(d.run("measurement"), "\n[privacy]")
	d.writeFile("measurement.toml", scheduleText+"[privacy]"+statistics)
	expectText(t, d.run("plan", "--measurement", "measurement.toml", "--roster", "roster.csv"), "exit_bytes_by_port_class", "guard_clients", "365")

	d.waitForStatus(relays[0], false, "The relay is not running")
	d.startRelays(d.relays...)
	d.waitForStatus(relays[0], false, "Problem (collector_unreachable)")
	d.installFiles("network.toml", d.listCollectors()...)
	d.startNodes(d.listCollectors()...)
	for _, relay := range d.relays {
		d.waitForStatus(relay, true, "will count")
	}
	start := d.waitForFirstRound()

	totals := d.checkRound(d.tally, start, d.relays)
	d.expectValue(totals, "exit_bytes_by_port_class", "web", d.sumSentBytes(start, totals.Included), eventBytes)
	for _, collector := range d.listCollectors() {
		d.checkRound(collector, start, d.relays)
		expectText(t, d.fetchPage(collector, "/"), "<!doctype html>", "kalvane", "exit_bytes")
		expectText(t, d.fetchPage(collector, "/rounds/"+totals.Round+"/relays"), "alice-20", "erin")
		d.writeFile("round.result", d.fetchPage(collector, "/v1/rounds/"+totals.Round+"/result"))
		expectText(t, d.run("verify", "--network", "network.toml", "round.result"), totals.Round)
	}
}

// expectProblem checks that /healthz and /metrics show a problem of the given kind.
func (d *deployment) expectProblem(collector *node, kind string) {
	d.t.Helper()
	response, err := http.Get(collector.URL + "/healthz")
	assert.RequireNoError(d.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	assert.RequireNoError(d.t, err)
	if response.StatusCode != http.StatusServiceUnavailable {
		d.t.Errorf("/healthz of %s has status %d, expected 503", collector.Name, response.StatusCode)
	}
	expectText(d.t, string(body), kind)
	metrics, series := d.fetchPage(collector, "/metrics"), fmt.Sprintf("kalcount_problems{kind=%q} ", kind)
	if !strings.Contains(metrics, series) || strings.Contains(metrics, series+"0\n") {
		d.t.Errorf("expected a positive %s in:\n%s", series, metrics)
	}
}

func TestMonitoringShowsAStoppedKeeperInTimeToSaveTheRound(t *testing.T) {
	d := startSmallDeployment(t)
	start := d.waitForFirstRound()
	d.waitForStatus(d.tally, true, "Round "+api.FormatRoundID(start)+" is counting")
	expectText(t, d.fetchPage(d.tally, "/healthz"), "ok")

	stopped := d.keepers[1]
	d.stopNodes(stopped)
	d.waitForStatus(stopped, false, "kalcount keeper --config "+stopped.GetConfigFile())
	for _, collector := range []*node{d.tally, d.keepers[0]} {
		d.waitForStatus(collector, false, "Problem (collector_unreachable): keeper-b")
		d.expectProblem(collector, "collector_unreachable")
	}
	overdue := d.waitForStatus(d.tally, false, "Problem (round_overdue): Round "+api.FormatRoundID(start))
	expectText(t, overdue, "Have every collector running with its disk before")
	d.expectProblem(d.tally, "round_overdue")

	d.startNodes(stopped)
	d.checkRound(d.tally, start, d.relays)
	d.waitForStatus(d.tally, true, "published")
	expectText(t, d.fetchPage(d.tally, "/healthz"), "ok")
}

func TestRelayWithoutTheKeyExchangeIsToldTheCause(t *testing.T) {
	d := newDeployment(t)
	d.createSmallNetwork()
	d.installFiles("network.toml", d.tally)
	d.startNodes(d.tally)
	relay := d.relays[0]
	d.startProcess(relay.Name, append([]string{"env", "GODEBUG=tlsmlkem=0"}, d.getCommandLine(relay)...)...)
	d.waitForStatus(relay, false, "Action: Remove tlsmlkem=0")
}
