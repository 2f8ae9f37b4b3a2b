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
	d.T.Helper()
	if !slices.Contains(flags, "--rounds-ahead") {
		flags = append(flags, "--rounds-ahead", "3")
	}
	output := d.RunAt(d.Keepers[0], append([]string{"network", "propose", "--output", "next.toml"}, flags...)...)
	match := successorStart.FindStringSubmatch(output)
	if match == nil {
		d.T.Fatalf("expected the successor's start in:\n%s", output)
	}
	start, err := time.Parse(time.RFC3339, match[1])
	assert.RequireNoError(d.T, err)
	return start
}

// changeCollectors follows the runbook for an endorsed change, in which joining takes over from leaving. It installs
// nothing at the relays.
func (d *deployment) changeCollectors(leaving, joining *node, flags ...string) {
	first := d.waitForFirstRound()
	change := d.proposeSuccessor(append(flags, "--add", joining.GetEntryFile())...)
	d.expectFailure("the tally endorses last", "network", "endorse", "--config", d.Tally.GetConfigFile(), "next.toml")
	for _, keeper := range d.Keepers {
		d.RunAt(keeper, "network", "endorse", "next.toml")
	}
	d.RunAt(d.Tally, "network", "endorse", "next.toml")
	expectText(d.T, d.RunKalcount("network", "show", "next.toml"), "Endorsed by every previous collector")
	d.InstallFiles("next.toml", joining)
	d.StartNodes(joining)

	d.checkRounds(leaving, first, change.Add(-roundDuration))
	d.waitForOutcome(joining, change.Add(-roundDuration))
	d.StopNodes(leaving)
	// A relay keeps the successor over a restart, although its installed file lacks it.
	d.StopNodes(d.Relays[0])
	d.StartNodes(d.Relays[0])

	d.waitForOutcome(joining, change)
	// Readers follow the successor from the first network file, as relays do.
	d.checkRounds(joining, first, change)
	d.WriteFile("network.toml", d.ReadFile("next.toml"))
	d.checkRounds(joining, first, change.Add(roundDuration))
	for _, n := range append(d.ListNodes(), joining) {
		if n != leaving {
			d.WaitForStatus(n, true, "")
		}
	}
}

func TestEndorsedSuccessorReplacesAKeeper(t *testing.T) {
	d := startSmallDeployment(t)
	d.changeCollectors(d.Keepers[1], d.CreateCollector("keeper", "keeper-c"), "--remove", "keeper-b")
}

func TestEndorsedSuccessorChangesAKeeperKey(t *testing.T) {
	d := startSmallDeployment(t)
	d.changeCollectors(d.Keepers[0], d.CreateCollector("keeper", "keeper-a-new", "--name", "keeper-a"))
}

func TestEndorsedSuccessorChangesTheTallyKey(t *testing.T) {
	d := startSmallDeployment(t)
	d.changeCollectors(d.Tally, d.CreateCollector("tally", "tally-new", "--name", "tally"))
}

func TestUnendorsedSuccessorReachesRelaysOnlyThroughTheirOperators(t *testing.T) {
	d := startSmallDeployment(t)
	first := d.waitForFirstRound()
	joining := d.CreateCollector("keeper", "keeper-c")
	change := d.proposeSuccessor("--remove", "keeper-b", "--add", joining.GetEntryFile())
	d.RunAt(d.Keepers[0], "network", "endorse", "next.toml")
	d.RunAt(d.Keepers[0], "network", "install", "next.toml")
	expectText(t, d.RunAt(d.Tally, "network", "install", "next.toml"), "relays do not accept it by themselves")
	d.InstallFiles("next.toml", joining)
	d.StartNodes(joining)
	d.WriteFile("network.toml", d.ReadFile("next.toml"))

	d.checkRounds(d.Tally, first, change.Add(-roundDuration))
	d.StopNodes(d.Keepers[1])
	d.WaitForStatus(d.Tally, false, "Too few relays have enrolled for round "+api.FormatRoundID(change)+": too few relays are included: 0 of 4")
	for _, relay := range d.Relays {
		expectText(t, d.WaitForStatus(relay, false, "This relay is not counting"), "Install the current network file")
	}
	for _, relay := range d.Relays {
		d.RunAt(relay, "network", "install", "next.toml")
	}
	// A relay reloads its network file within ten seconds.
	d.checkRound(joining, findNextStart(time.Now().Add(12*time.Second)), d.Relays)
	d.checkRound(joining, first, d.Relays)
}
