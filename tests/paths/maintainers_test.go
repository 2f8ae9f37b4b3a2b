package paths_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const addedStatistic = `
[[statistic]]
name = "exit_bytes_by_port"
event = "exit_stream"
sum = ["bytes_read", "bytes_written"]
user_bound = 1
group_by = "port"
values = [80, 443]
`

// findFirstUndescribedRound returns the start of the first round that is certain to use the files approved so far.
// No described round may start more than roundDuration + enrollWindow/2 from now, so call waitForFirstRound first.
func findFirstUndescribedRound() time.Time {
	const reloadTimeout = 3 * time.Second
	return findNextStart(time.Now().Add(reloadTimeout + roundDuration + enrollWindow/2))
}

func TestStatisticAndRelayAreAddedWithStaggeredApprovalsAndNoLostRound(t *testing.T) {
	d := startSmallDeployment(t)
	first := d.waitForFirstRound()
	oldRelays := d.Relays
	d.WriteFile("old.csv", d.ReadFile("roster.csv"))
	newRelay := d.CreateRelays("erin")[0]
	d.startRelays(newRelay)
	d.WaitForStatus(newRelay, true, "waiting until every collector has approved a roster")
	expectText(t, d.RunKalcount("roster", "compare", "old.csv", "roster.csv"), "+ erin", "1 added, 0 removed")
	d.WriteFile("next.toml", smallMeasurement+addedStatistic)
	expectText(t, d.RunKalcount("plan", "--measurement", "measurement.toml", "--roster", "roster.csv", "--compare", "next.toml"), "exit_bytes_by_port")

	approveBoth := func(collector *node) {
		expectText(t, d.RunAt(collector, "approve", "next.toml"), "+ ", "exit_bytes_by_port", "no restart")
		expectText(t, d.RunAt(collector, "approve", "roster.csv"), "+ erin")
	}
	approveBoth(d.Tally)
	approveBoth(d.Keepers[0])
	expectText(t, d.RunAt(d.Keepers[1], "approve", "--dry-run", "next.toml"), "Nothing was approved")
	lastOld := findFirstUndescribedRound()
	_, err := d.Tally.WaitForRoundState(waitTimeout, api.FormatRoundID(lastOld), "scheduled")
	assert.RequireNoError(t, err)
	approveBoth(d.Keepers[1])
	firstNew := findFirstUndescribedRound()

	for start := first; !start.After(lastOld); start = start.Add(roundDuration) {
		if totals := d.checkRound(d.Tally, start, oldRelays); findCounter(totals, "exit_bytes_by_port", "443") >= 0 || len(totals.Excluded) > 0 {
			t.Errorf("round %s uses a file that keeper-b had not approved", totals.Round)
		}
	}
	for start := lastOld.Add(roundDuration); start.Before(firstNew); start = start.Add(roundDuration) {
		totals := d.fetchVerifiedTotals(d.Tally, start)
		d.expectValue(totals, "exit_bytes", "", d.sumSentBytes(start, totals.Included), eventBytes)
	}
	totals := d.checkRound(d.Tally, firstNew, d.Relays)
	d.expectValue(totals, "exit_bytes_by_port", "443", d.sumSentBytes(firstNew, totals.Included), eventBytes)
	d.expectValue(totals, "exit_bytes_by_port", "80", 0, eventBytes)
}

// approveEverywhere returns the start of the first round that is certain to use the file.
func (d *deployment) approveEverywhere(name string) time.Time {
	d.T.Helper()
	for _, collector := range d.ListCollectors() {
		d.RunAt(collector, "approve", name)
	}
	return findFirstUndescribedRound()
}

// startWithAbsentRelays starts a network whose roster also lists relays that never run.
func startWithAbsentRelays(t *testing.T, running, absent []string) *deployment {
	d := newDeployment(t)
	d.CreateCollectors()
	d.CreateRelays(absent...)
	d.Relays = d.CreateRelays(running...)
	d.WriteFile("measurement.toml", smallMeasurement)
	d.startNetwork()
	return d
}

func TestPruneRemovesARelayThatIsAbsentFromPublishedRounds(t *testing.T) {
	d := startWithAbsentRelays(t, strings.Fields("alice bob carol dave erin frank"), []string{"gone"})
	first := d.waitForFirstRound()
	d.checkRounds(d.Keepers[0], first, first.Add(roundDuration))
	output := d.RunKalcount("roster", "prune", "--roster", "roster.csv", "--url", d.Keepers[0].URL, "--network", "network.toml", "--absent-rounds", "2", "--output", "next.csv")
	expectText(t, output, "- gone", "0 added, 1 removed")
	if totals := d.checkRound(d.Tally, d.approveEverywhere("next.csv"), d.Relays); len(totals.Excluded) > 0 {
		t.Errorf("round %s excludes %v, expected none", totals.Round, totals.Excluded)
	}
}

func TestPruneAtTheTallyResumesPublication(t *testing.T) {
	d := startWithAbsentRelays(t, strings.Fields("alice bob carol dave"), []string{"gone-1", "gone-2", "silent"})
	silent := d.NewNode("relay", "silent")
	d.StartNodes(silent)
	source, err := client.Open(silent.GetEventSocket(), client.Options{})
	assert.RequireNoError(t, err)
	first := d.waitForFirstRound()
	warning := d.WaitForStatus(d.Tally, false, "Too few relays have enrolled for round "+api.FormatRoundID(first))
	expectText(t, warning, "roster prune --tally-config")
	d.expectProblem(d.Tally, "too_few_relays")
	d.WaitForStatus(d.Tally, false, "counting     collecting enrollments and reports; 5 relays have reported or still can (relays: 7 listed, 6 required, 5 enrolled")
	// A relay whose source has ended keeps running, but does not report.
	assert.RequireNoError(t, source.Close(t.Context()))

	prune := []string{"roster", "prune", "--roster", "roster.csv", "--output", "next.csv", "--tally-config"}
	d.expectFailure(`role is "keeper"`, append(prune, d.Keepers[0].GetConfigFile())...)
	prune = append(prune, d.Tally.GetConfigFile())
	expectText(t, d.RunKalcount(prune...), "no enrollment from 2 relays", "- gone-1", "- gone-2", "0 added, 2 removed")
	d.WaitForStatus(d.Tally, false, "Problem (round_overdue): Round "+api.FormatRoundID(first))
	expectText(t, d.RunKalcount(prune...), "no report from 3 relays", "- gone-1", "- gone-2", "- silent", "0 added, 3 removed")
	d.checkRound(d.Tally, d.approveEverywhere("next.csv"), d.Relays)
	if round := d.waitForOutcome(d.Tally, first); round.State != "aborted" {
		t.Errorf("round %s is %s with 4 of 7 relays, expected aborted", round.ID, round.State)
	}
}
