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
	d.CreateCollectors()
	d.CreateRelays("bob", "carol", "dave", "erin")
	lines := d.RunKalcount("init", "relay", "--dir", "alice", "--network", "network.toml", "--operator", "alice", "--roles", "guard", "--count", "20")
	var relays []*node
	for number := 1; number <= 20; number++ {
		relays = append(relays, d.NewNode("relay", fmt.Sprint("alice-", number)))
		d.guardOnlyRelays = append(d.guardOnlyRelays, relays[number-1])
	}
	d.AddToRoster(lines, relays)
	_, statistics, _ := strings.Cut(d.RunKalcount("measurement"), "\n[privacy]")
	d.WriteFile("measurement.toml", scheduleText+"[privacy]"+statistics)
	expectText(t, d.RunKalcount("plan", "--measurement", "measurement.toml", "--roster", "roster.csv"), "exit_bytes_by_port_class", "guard_clients", "365")

	d.WaitForStatus(relays[0], false, "The relay is not running")
	d.startRelays(d.Relays...)
	d.WaitForStatus(relays[0], false, "Problem (collector_unreachable)")
	d.InstallFiles("network.toml", d.ListCollectors()...)
	d.StartNodes(d.ListCollectors()...)
	for _, relay := range d.Relays {
		d.WaitForStatus(relay, true, "will count")
	}
	start := d.waitForFirstRound()

	totals := d.checkRound(d.Tally, start, d.Relays)
	d.expectValue(totals, "exit_bytes_by_port_class", "web", d.sumSentBytes(start, totals.Included), eventBytes)
	for _, collector := range d.ListCollectors() {
		d.checkRound(collector, start, d.Relays)
		expectText(t, d.fetchPage(collector, "/"), "<!doctype html>", "kalvane", "exit_bytes")
		expectText(t, d.fetchPage(collector, "/rounds/"+totals.Round+"/relays"), "alice-20", "erin")
		d.WriteFile("round.result", d.fetchPage(collector, "/v1/rounds/"+totals.Round+"/result"))
		expectText(t, d.RunKalcount("verify", "--network", "network.toml", "round.result"), totals.Round)
	}
}

// expectProblem checks that /healthz and /metrics show a problem of the given kind.
func (d *deployment) expectProblem(collector *node, kind string) {
	d.T.Helper()
	response, err := http.Get(collector.URL + "/healthz")
	assert.RequireNoError(d.T, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	assert.RequireNoError(d.T, err)
	if response.StatusCode != http.StatusServiceUnavailable {
		d.T.Errorf("/healthz of %s has status %d, expected 503", collector.Name, response.StatusCode)
	}
	expectText(d.T, string(body), kind)
	metrics := d.fetchPage(collector, "/metrics")
	series := fmt.Sprintf("kalcount_problems{kind=%q} ", kind)
	if !strings.Contains(metrics, series) || strings.Contains(metrics, series+"0\n") {
		d.T.Errorf("expected a positive %s in:\n%s", series, metrics)
	}
}

func TestMonitoringShowsAStoppedKeeperInTimeToSaveTheRound(t *testing.T) {
	d := startSmallDeployment(t)
	start := d.waitForFirstRound()
	d.WaitForStatus(d.Tally, true, "Round "+api.FormatRoundID(start)+" is counting")
	expectText(t, d.fetchPage(d.Tally, "/healthz"), "ok")

	stopped := d.Keepers[1]
	d.StopNodes(stopped)
	d.WaitForStatus(stopped, false, "kalcount keeper --config "+stopped.GetConfigFile())
	for _, collector := range []*node{d.Tally, d.Keepers[0]} {
		d.WaitForStatus(collector, false, "Problem (collector_unreachable): keeper-b")
		d.expectProblem(collector, "collector_unreachable")
	}
	overdue := d.WaitForStatus(d.Tally, false, "Problem (round_overdue): Round "+api.FormatRoundID(start))
	expectText(t, overdue, "Have every collector running with its disk before")
	d.expectProblem(d.Tally, "round_overdue")

	d.StartNodes(stopped)
	d.checkRound(d.Tally, start, d.Relays)
	d.WaitForStatus(d.Tally, true, "published")
	expectText(t, d.fetchPage(d.Tally, "/healthz"), "ok")
}

func TestRelayWithoutTheKeyExchangeIsToldTheCause(t *testing.T) {
	d := newDeployment(t)
	d.createSmallNetwork()
	d.InstallFiles("network.toml", d.Tally)
	d.StartNodes(d.Tally)
	relay := d.Relays[0]
	d.StartProcess(relay.Name, append([]string{"env", "GODEBUG=tlsmlkem=0"}, d.GetCommandLine(relay)...)...)
	d.WaitForStatus(relay, false, "Action: Remove tlsmlkem=0")
}
