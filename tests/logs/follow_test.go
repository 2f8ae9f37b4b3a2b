// Package logs_test feeds real relays from log files, and checks the published totals.
package logs_test

import (
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

const (
	roundDuration = 12 * time.Second
	waitTimeout   = time.Minute
	// eventValue far exceeds the noise.
	eventValue = 1_000_000
)

const measurementText = `[privacy]
epsilon = 1
delta = 1e-6
min_included_fraction = 0.5
[[statistic]]
name = "events"
event = "line"
sum = ["value"]
user_bound = 1
group_by = "relay"
value_ranges = ["0-9"]
`

func TestMain(m *testing.M) { os.Exit(harness.RunMain(m)) }

// followedLog is the log of one relay, with its writer and its follower.
type followedLog struct {
	*testing.T
	network  *harness.Network
	relay    *harness.Node
	path     string
	writer   *os.File
	follower *exec.Cmd
}

func (l *followedLog) startFollower() {
	command := exec.CommandContext(l.Context(), l.network.Binaries.Kalcount, "send", "--socket", l.relay.GetEventSocket(), "--follow", "--max-lag=4s", l.path)
	assert.RequireNoError(l.T, command.Start())
	l.Cleanup(func() { _ = command.Wait() }) // The test's context has killed it.
	l.follower = command
}

func (l *followedLog) openWriter(path string) {
	writer, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	assert.RequireNoError(l.T, err)
	l.Cleanup(func() { writer.Close() })
	l.writer = writer
}

func (l *followedLog) writeText(text string) {
	_, err := l.writer.WriteString(text)
	assert.RequireNoError(l.T, err)
}

var faults = []struct {
	name       string
	isIncluded bool
	inject     func(l *followedLog)
}{
	{"none", true, func(*followedLog) {}},
	{"rename", true, func(l *followedLog) {
		assert.RequireNoError(l.T, os.Rename(l.path, l.path+".1"))
		l.openWriter(l.path)
	}},
	{"rename without a reopen", true, func(l *followedLog) { assert.RequireNoError(l.T, os.Rename(l.path, l.path+".1")) }},
	{"copytruncate", false, func(l *followedLog) { assert.RequireNoError(l.T, os.Truncate(l.path, 0)) }},
	{"restart of the follower", false, func(l *followedLog) {
		assert.RequireNoError(l.T, l.follower.Process.Kill())
		_ = l.follower.Wait() // It reports the signal.
		l.startFollower()
	}},
	{"another log path", false, func(l *followedLog) { l.openWriter(l.path + "-elsewhere") }},
	{"edit with a backup", false, func(l *followedLog) {
		text, err := os.ReadFile(l.path)
		assert.RequireNoError(l.T, errors.Join(err, os.WriteFile(l.path+".new", text, 0o600), os.Rename(l.path, l.path+".bak"), os.Rename(l.path+".new", l.path)))
		l.openWriter(l.path)
	}},
	{"restart of the relay", true, func(l *followedLog) {
		assert.RequireNoError(l.T, l.relay.Stop())
		assert.RequireNoError(l.T, l.relay.Start())
	}},
}

func TestFollowedLogCountsExactlyOrItsRelayIsExcluded(t *testing.T) {
	network := harness.NewNetwork(t, harness.Options{
		RelayCount: 12, KeeperCount: 2, RoundDuration: roundDuration, ReportGrace: 4 * time.Second, PublishTimeout: 20 * time.Second, Measurement: measurementText,
	})
	var logs []*followedLog
	for _, relay := range network.Relays {
		assert.RequireNoError(t, relay.SetConfigValue("source_mode", "continuous"))
		l := &followedLog{T: t, network: network, relay: relay, path: t.TempDir() + "/events.jsonl"}
		l.openWriter(l.path)
		l.startFollower()
		logs = append(logs, l)
	}
	assert.RequireNoError(t, network.StartAll())
	earliest := time.Now().Add(4 * time.Second)
	writeHeartbeatsUntil := func(end time.Time) {
		for ; time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
			for _, l := range logs {
				l.writeText(`{"type":"heartbeat"}` + "\n")
			}
		}
	}
	writeEvents := func() {
		for index, l := range logs[:len(faults)] {
			l.writeText(strings.Repeat(fmt.Sprintf(`{"type":"line","relay":%d,"value":%d}`+"\n", index, eventValue), 50))
		}
	}
	round, err := network.Tally.WaitForRound(waitTimeout, "a future round", func(round api.Round) bool { return round.Start.After(earliest) })
	assert.RequireNoError(t, err)

	writeHeartbeatsUntil(round.Start.Add(2 * time.Second))
	writeEvents()
	for index, fault := range faults {
		fault.inject(logs[index])
	}
	writeEvents()
	writeHeartbeatsUntil(round.End.Add(3 * time.Second))

	_, err = network.Tally.WaitForRoundState(waitTimeout, round.ID, "published")
	assert.RequireNoError(t, err)
	totals, err := api.FetchTotals(network.Tally.URL, round.ID)
	assert.RequireNoError(t, err)
	for index, fault := range faults {
		expected := 0.0
		if fault.isIncluded {
			expected = 100
		}
		counter := totals.Counters[slices.IndexFunc(totals.Counters, func(counter api.Counter) bool { return counter.Bin == strconv.Itoa(index) })]
		isIncluded := slices.Contains(totals.Included, logs[index].relay.Name)
		if count := math.Round(float64(counter.Value) / eventValue); isIncluded != fault.isIncluded || count != expected {
			t.Errorf("%s: included is %t with %v events, expected %t with %v", fault.name, isIncluded, count, fault.isIncluded, expected)
		}
	}
}
