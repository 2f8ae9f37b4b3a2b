package promises

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const inputMeasurement = `[privacy]
epsilon = 1
delta = 1e-6

[rejected_events]
user_bound = 1

[[statistic]]
name = "bytes"
event = "stream"
sum = ["size"]
user_bound = 1
group_by = "port"
classes = { p2p = ["6881-6999"] }

[[distinct]]
name = "clients"
event = "connection"
field = "client"
epsilon = 4
bits = 4096
expected_total = 1000
`

func newInputNetwork(t *testing.T) *harness.Network {
	return harness.NewNetwork(t, harness.Options{
		RelayCount: 4, KeeperCount: 2, Measurement: inputMeasurement,
		RoundDuration: convertSeconds(roundSeconds), ReportGrace: convertSeconds(graceSeconds), PublishTimeout: convertSeconds(timeoutSeconds),
	})
}

func TestInputsThatAreAmbiguousAreRefused(t *testing.T) {
	network := newInputNetwork(t)
	file := filepath.Join(t.TempDir(), "measurement.toml")
	// Each text is refused with a message that quotes the key, unless that is empty.
	for quoted, text := range map[string]string{
		"":           "[schedule]\nround_duration = \"1m\"\nreport_grace = \"10s\"\n" + inputMeasurement,
		"1M":         "[schedule]\nround_duration = \"1M\"\nreport_grace = \"10s\"\n" + inputMeasurement,
		"6881:6999":  strings.Replace(inputMeasurement, "6881-6999", "6881:6999", 1),
		"6881..6999": strings.Replace(inputMeasurement, "6881-6999", "6881..6999", 1),
	} {
		requireNoError(t, os.WriteFile(file, []byte(text), 0o600))
		output, err := exec.Command(network.Binaries.Kalcount, "plan", "--measurement", file, "--roster", filepath.Join(network.Directory, "roster.csv")).CombinedOutput()
		if (err == nil) != (quoted == "") || !strings.Contains(string(output), quoted) {
			t.Errorf("kalcount plan with %q: %v\n%s", quoted, err, output)
		}
	}
}

func TestInputsThatAreMisspelledShowOrCountOnce(t *testing.T) {
	t.Parallel()
	if !*isExtended {
		t.Skip("runs a real round, with -extended")
	}
	const eventCount = 1000
	var events []byte
	for index := range eventCount {
		events = append(events, `{"type":"stream","port":6900,"size":5}`+"\n"+`{"type":"stream","port":6900,"sise":5}`+"\n"...)
		for _, format := range []string{"2001:db8::%x", "[2001:db8::%x]", "[2001:DB8::%x]:443", "[2001:db8:0::%x]:50000"} {
			events = fmt.Appendf(events, `{"type":"connection","client":"`+format+`"}`+"\n", index+1)
		}
	}
	network := newInputNetwork(t)
	requireNoError(t, network.StartAll())
	round, err := network.Tally.WaitForRound(startupTimeout, "a round", func(api.Round) bool { return true })
	requireNoError(t, err)
	time.Sleep(time.Until(round.Start))
	for index, relay := range network.Relays {
		command := exec.Command(network.Binaries.Kalcount, "send", "--socket", relay.GetEventSocket(), "--", "cat")
		if index == 0 {
			command.Stdin = bytes.NewReader(events)
		}
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("kalcount send to %s: %v\n%s", relay.Name, err, output)
		}
	}
	_, err = network.Tally.WaitForRoundState(startupTimeout, round.ID, "published")
	requireNoError(t, err)
	totals, err := api.FetchTotals(network.Tally.URL, round.ID)
	requireNoError(t, err)

	compareTotal := func(name string, value, sigma, expected float64) {
		if math.Abs(value-expected) > 6*sigma || sigma > eventCount/12 {
			t.Errorf("%s is %.0f with sigma %.1f, expected %.0f", name, value, sigma, expected)
		}
	}
	expected := map[string]float64{"bytes p2p": 5 * eventCount, "rejected_events ": eventCount}
	for _, counter := range totals.Counters {
		name := counter.Statistic + " " + counter.Bin
		compareTotal(name, float64(counter.Value), counter.Sigma, expected[name])
		delete(expected, name)
	}
	if len(expected) > 0 || len(totals.Distinct) != 1 {
		t.Fatalf("the result lacks %v, and has the distinct counts %v", expected, totals.Distinct)
	}
	compareTotal("clients", totals.Distinct[0].Estimate, totals.Distinct[0].StandardError, eventCount)
}
