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
	currentBinary := d.binary
	d.binary = *releasedBinary
	d.createSmallNetwork()
	d.writeFile("alice/config.toml", d.readFile("alice/config.toml")+"checkpoint_interval = '2s'\n")
	d.installFiles("network.toml", d.listCollectors()...)
	d.startNodes(d.listNodes()...)
	releasedSources := map[*node]*harness.Process{}
	var inputs []io.Writer
	for _, relay := range d.relays {
		command := exec.Command(d.binary, "send", "--socket", relay.GetEventSocket())
		input, err := command.StdinPipe()
		assert.RequireNoError(t, err)
		inputs = append(inputs, input)
		releasedSources[relay] = d.startCommand(relay.Name+"-send", command)
	}
	published := d.waitForFirstRound()
	sleepIntoRound(published)
	_, err := fmt.Fprintf(inputs[0], `{"type":"exit_stream","port":443,"bytes_read":%d,"bytes_written":0}`+"\n", eventBytes)
	assert.RequireNoError(t, err)
	d.traffic.ticks = map[string][]int64{d.relays[0].Name: {published.Unix()}}
	d.checkRound(d.tally, published, d.relays)
	resultPath := "/v1/rounds/" + api.FormatRoundID(published) + "/result"
	result := d.fetchPage(d.tally, resultPath)
	open := findNextStart(time.Now())
	sleepIntoRound(open)
	d.runAt(d.keepers[1], "backup", "--output", "keeper.tar.gz")

	d.binary = currentBinary
	upgradeNodes := func(nodes ...*node) {
		d.stopNodes(nodes...)
		d.startNodes(nodes...)
		// A relay's daemon is upgraded after it.
		for _, n := range nodes {
			if source := releasedSources[n]; source != nil {
				source.Kill()
				d.startSources(n)
			}
		}
	}
	upgradeNodes(d.keepers[0], d.relays[0])
	for _, n := range []*node{d.tally, d.keepers[0], d.relays[0]} {
		d.waitForStatus(n, false, "upgrade kalcount")
	}
	upgradeNodes(d.tally, d.keepers[1])
	d.waitForStatus(d.relays[1], false, "upgrade kalcount")
	upgradeNodes(d.relays[1:]...)

	// The rounds up to this one may have been described before the upgrade.
	next := findFirstUndescribedRound()
	for _, collector := range d.listCollectors() {
		if round := d.waitForOutcome(collector, open); round.State != "aborted" {
			t.Errorf("round %s is %s at %s, expected aborted", round.ID, round.State, collector.Name)
		}
		if keys, _ := filepath.Glob(filepath.Join(collector.GetRoundKeyDirectory(), fmt.Sprint(open.Unix(), "-*"))); len(keys) > 0 {
			t.Errorf("%s keeps %q", collector.Name, keys)
		}
		d.checkRound(collector, published, d.relays)
		if d.fetchPage(collector, resultPath) != result {
			t.Errorf("%s serves other bytes at %s after the upgrade", collector.Name, resultPath)
		}
	}
	d.checkRounds(d.tally, next, next.Add(roundDuration))
	for _, n := range d.listNodes() {
		d.waitForStatus(n, true, "")
	}
	d.replaceDisk(d.keepers[1], "keeper.tar.gz")
	d.checkRound(d.keepers[1], published, d.relays)
	d.checkRound(d.keepers[1], findFirstUndescribedRound(), d.relays)
}
