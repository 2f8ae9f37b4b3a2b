package paths_test

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness/api"
)

var successorStart = regexp.MustCompile(`starts at (\S+Z)`)

// proposeSuccessor writes next.toml, and returns the start of its last generation.
func (d *deployment) proposeSuccessor(flags ...string) time.Time {
	d.t.Helper()
	if !slices.Contains(flags, "--rounds-ahead") {
		flags = append(flags, "--rounds-ahead", "3")
	}
	output := d.runAt(d.keepers[0], append([]string{"network", "propose", "--output", "next.toml"}, flags...)...)
	match := successorStart.FindStringSubmatch(output)
	if match == nil {
		d.t.Fatalf("expected the successor's start in:\n%s", output)
	}
	start, err := time.Parse(time.RFC3339, match[1])
	assert.RequireNoError(d.t, err)
	return start
}

// changeCollectors follows the runbook for an endorsed change, in which joining takes over from leaving. It installs
// nothing at the relays.
func (d *deployment) changeCollectors(leaving, joining *node, flags ...string) {
	first := d.waitForFirstRound()
	change := d.proposeSuccessor(append(flags, "--add", joining.getEntryFile())...)
	d.expectFailure("the tally endorses last", "network", "endorse", "--config", d.tally.GetConfigFile(), "next.toml")
	for _, keeper := range d.keepers {
		d.runAt(keeper, "network", "endorse", "next.toml")
	}
	d.runAt(d.tally, "network", "endorse", "next.toml")
	expectText(d.t, d.run("network", "show", "next.toml"), "Endorsed by every previous collector")
	d.installFiles("next.toml", joining)
	d.startNodes(joining)

	d.checkRounds(leaving, first, change.Add(-roundDuration))
	d.waitForOutcome(joining, change.Add(-roundDuration))
	d.stopNodes(leaving)
	// A relay keeps the successor over a restart, although its installed file lacks it.
	d.stopNodes(d.relays[0])
	d.startNodes(d.relays[0])

	d.waitForOutcome(joining, change)
	// Readers follow the successor from the first network file, as relays do.
	d.checkRounds(joining, first, change)
	d.writeFile("network.toml", d.readFile("next.toml"))
	d.checkRounds(joining, first, change.Add(roundDuration))
	for _, n := range append(d.listNodes(), joining) {
		if n != leaving {
			d.waitForStatus(n, true, "")
		}
	}
}

func TestEndorsedSuccessorReplacesAKeeper(t *testing.T) {
	d := startSmallDeployment(t)
	d.changeCollectors(d.keepers[1], d.createCollector("keeper", "keeper-c"), "--remove", "keeper-b")
}

func TestEndorsedSuccessorChangesAKeeperKey(t *testing.T) {
	d := startSmallDeployment(t)
	d.changeCollectors(d.keepers[0], d.createCollector("keeper", "keeper-a-new", "--name", "keeper-a"))
}

func TestEndorsedSuccessorChangesTheTallyKey(t *testing.T) {
	d := startSmallDeployment(t)
	d.changeCollectors(d.tally, d.createCollector("tally", "tally-new", "--name", "tally"))
}

func TestUnendorsedSuccessorReachesRelaysOnlyThroughTheirOperators(t *testing.T) {
	d := startSmallDeployment(t)
	first, joining := d.waitForFirstRound(), d.createCollector("keeper", "keeper-c")
	change := d.proposeSuccessor("--remove", "keeper-b", "--add", joining.getEntryFile())
	d.runAt(d.keepers[0], "network", "endorse", "next.toml")
	d.runAt(d.keepers[0], "network", "install", "next.toml")
	expectText(t, d.runAt(d.tally, "network", "install", "next.toml"), "relays do not accept it by themselves")
	d.installFiles("next.toml", joining)
	d.startNodes(joining)
	d.writeFile("network.toml", d.readFile("next.toml"))

	d.checkRounds(d.tally, first, change.Add(-roundDuration))
	d.stopNodes(d.keepers[1])
	d.waitForStatus(d.tally, false, "Too few relays have enrolled for round "+api.FormatRoundID(change)+": too few relays are included: 0 of 4")
	for _, relay := range d.relays {
		expectText(t, d.waitForStatus(relay, false, "This relay is not counting"), "Install the current network file")
	}
	for _, relay := range d.relays {
		d.runAt(relay, "network", "install", "next.toml")
	}
	// A relay reloads its network file within ten seconds.
	d.checkRound(joining, findNextStart(time.Now().Add(12*time.Second)), d.relays)
	d.checkRound(joining, first, d.relays)
}
