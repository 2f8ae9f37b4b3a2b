package paths_test

import (
	"flag"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

var releasedBinary = flag.String("released-binary", "", "absolute `path` of the kalcount binary of v0.1.0; without it, the upgrade from that release is not tested")

func TestNetworkOfProtocol1IsUpgradedInPlace(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("needs -released-binary")
	}
	d := newDeployment(t)
	currentBinary := d.Binary
	d.Binary = *releasedBinary
	d.createSmallNetwork()
	d.WriteFile("alice/config.toml", d.ReadFile("alice/config.toml")+"checkpoint_interval = '2s'\n")
	d.InstallFiles("network.toml", d.ListCollectors()...)
	d.StartNodes(d.ListNodes()...)
	releasedSources := map[*node]*harness.Process{}
	var inputs []io.Writer
	for _, relay := range d.Relays {
		command := exec.Command(d.Binary, "send", "--socket", relay.GetEventSocket())
		input, err := command.StdinPipe()
		assert.RequireNoError(t, err)
		inputs = append(inputs, input)
		releasedSources[relay] = d.StartCommand(relay.Name+"-send", command)
	}
	published := d.waitForFirstRound()
	sleepIntoRound(published)
	_, err := fmt.Fprintf(inputs[0], `{"type":"exit_stream","port":443,"bytes_read":%d,"bytes_written":0}`+"\n", eventBytes)
	assert.RequireNoError(t, err)
	d.traffic.ticks = map[string][]int64{d.Relays[0].Name: {published.Unix()}}
	d.checkRound(d.Tally, published, d.Relays)
	resultPath := "/v1/rounds/" + api.FormatRoundID(published) + "/result"
	result := d.fetchPage(d.Tally, resultPath)
	open := findNextStart(time.Now())
	sleepIntoRound(open)
	d.RunAt(d.Keepers[1], "backup", "--output", "keeper.tar.gz")

	d.Binary = currentBinary
	upgradeNodes := func(nodes ...*node) {
		d.StopNodes(nodes...)
		d.StartNodes(nodes...)
		// A relay's daemon is upgraded after it.
		for _, n := range nodes {
			if source := releasedSources[n]; source != nil {
				source.Kill()
				d.startSources(n)
			}
		}
	}
	upgradeNodes(d.Keepers[0], d.Relays[0])
	for _, n := range []*node{d.Tally, d.Keepers[0], d.Relays[0]} {
		d.WaitForStatus(n, false, "upgrade kalcount")
	}
	upgradeNodes(d.Tally, d.Keepers[1])
	d.WaitForStatus(d.Relays[1], false, "upgrade kalcount")
	upgradeNodes(d.Relays[1:]...)

	// The rounds up to this one may have been described before the upgrade.
	next := findFirstUndescribedRound()
	for _, collector := range d.ListCollectors() {
		if round := d.waitForOutcome(collector, open); round.State != "aborted" {
			t.Errorf("round %s is %s at %s, expected aborted", round.ID, round.State, collector.Name)
		}
		if keys, _ := filepath.Glob(filepath.Join(collector.GetRoundKeyDirectory(), fmt.Sprint(open.Unix(), "-*"))); len(keys) > 0 {
			t.Errorf("%s keeps %q", collector.Name, keys)
		}
		d.checkRound(collector, published, d.Relays)
		if d.fetchPage(collector, resultPath) != result {
			t.Errorf("%s serves other bytes at %s after the upgrade", collector.Name, resultPath)
		}
	}
	d.checkRounds(d.Tally, next, next.Add(roundDuration))
	for _, n := range d.ListNodes() {
		d.WaitForStatus(n, true, "")
	}
	d.replaceDisk(d.Keepers[1], "keeper.tar.gz")
	d.checkRound(d.Keepers[1], published, d.Relays)
	d.checkRound(d.Keepers[1], findFirstUndescribedRound(), d.Relays)
}
