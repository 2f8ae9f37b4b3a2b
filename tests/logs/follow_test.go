// Package logs_test feeds real relays from log files, and checks the published totals.
package logs_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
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
value_ranges = ["0-13"]
`

func TestMain(m *testing.M) {
	// The logs stay on the disk, whose file system reuses inodes.
	harness.StoreNodesInMemory()
	os.Exit(harness.RunMain(m))
}

// followedLog is the log of one relay, with its writer and its follower.
type followedLog struct {
	*testing.T
	network    *harness.Network
	relayIndex int
	relay      *harness.Node
	path       string
	writer     *client.Client
	follower   *exec.Cmd
	// eventCounts is indexed by the start of the round in which the writer has dated them, in Unix seconds.
	eventCounts map[int64]int
}

func newNetwork(t *testing.T, relayCount int, hasDaemons bool) *harness.Network {
	return harness.NewNetwork(t, harness.Options{
		RelayCount: relayCount, KeeperCount: 2, RoundDuration: roundDuration, ReportGrace: 4 * time.Second, PublishTimeout: 20 * time.Second,
		Measurement: measurementText, HasDaemons: hasDaemons,
	})
}

// startNetwork returns a round that has not begun.
func startNetwork(t *testing.T, network *harness.Network) api.Round {
	assert.RequireNoError(t, network.StartAll())
	earliest := time.Now().Add(4 * time.Second)
	round, err := network.Tally.WaitForRound(waitTimeout, "a future round", func(round api.Round) bool { return round.Start.After(earliest) })
	assert.RequireNoError(t, err)
	return round
}

func startLogs(t *testing.T, network *harness.Network) (logs []*followedLog) {
	for index, relay := range network.Relays {
		l := &followedLog{T: t, network: network, relayIndex: index, relay: relay, path: t.TempDir() + "/events.jsonl", eventCounts: map[int64]int{}}
		l.openWriter(l.path)
		l.startFollower()
		logs = append(logs, l)
	}
	return logs
}

func fetchTotals(t *testing.T, network *harness.Network, round api.Round) api.Totals {
	_, err := network.Tally.WaitForRoundState(waitTimeout, round.ID, "published")
	assert.RequireNoError(t, err)
	totals, err := api.FetchTotals(network.Tally.URL, round.ID)
	assert.RequireNoError(t, err)
	return totals
}

func formatEvent(relayIndex int) string {
	return fmt.Sprintf(`{"type":"line","relay":%d,"value":%d}`+"\n", relayIndex, eventValue)
}

func countEvents(totals api.Totals, relayIndex int) int {
	index := slices.IndexFunc(totals.Counters, func(counter api.Counter) bool { return counter.Bin == strconv.Itoa(relayIndex) })
	return int(math.Round(float64(totals.Counters[index].Value) / eventValue))
}

// expectOutcome checks every round from first on in which the log has events, since a slow machine writes beyond the first.
// Each must be exact or exclude the relay, and expectsInclusion says whether none does the latter.
func (l *followedLog) expectOutcome(name string, first api.Round, expectsInclusion bool) {
	var exclusions []string
	lastStart := slices.Max(slices.Collect(maps.Keys(l.eventCounts)))
	for start := first.Start; start.Unix() <= lastStart; start = start.Add(roundDuration) {
		round := api.Round{ID: api.FormatRoundID(start)}
		totals := fetchTotals(l.T, l.network, round)
		expected := l.eventCounts[start.Unix()]
		if !slices.Contains(totals.Included, l.relay.Name) {
			exclusions = append(exclusions, round.ID)
			expected = 0
		}
		if count := countEvents(totals, l.relayIndex); count != expected {
			l.Errorf("%s: round %s has %d events, expected %d", name, round.ID, count, expected)
		}
	}
	if (len(exclusions) == 0) != expectsInclusion {
		l.Errorf("%s: the rounds %q exclude the relay, whose expected inclusion is %t", name, exclusions, expectsInclusion)
	}
}

func (l *followedLog) startFollower() {
	command := exec.CommandContext(l.Context(), l.network.Binaries.Kalcount, "send", "--socket", l.relay.GetEventSocket(), "--follow", l.path)
	assert.RequireNoError(l.T, command.Start())
	l.Cleanup(func() { _ = command.Wait() }) // The test's context has killed it.
	l.follower = command
}

func (l *followedLog) replaceFollower() {
	assert.RequireNoError(l.T, l.follower.Process.Kill())
	_ = l.follower.Wait() // It reports the signal.
	l.startFollower()
}

func (l *followedLog) openWriter(path string) {
	writer, err := client.Open(l.relay.GetEventSocket(), client.Options{LogPath: path})
	assert.RequireNoError(l.T, err)
	l.Cleanup(writer.Abort)
	l.writer = writer
}

func (l *followedLog) restartWriter(path string) {
	assert.RequireNoError(l.T, l.writer.Close(l.Context()))
	l.openWriter(path)
}

func (l *followedLog) writeEvents(eventCount int) {
	event := []byte(formatEvent(l.relayIndex))
	for range eventCount {
		second, err := l.writer.Send(event)
		if err != nil {
			l.Fatal(err)
		}
		l.eventCounts[second-second%int64(roundDuration/time.Second)]++
	}
}

var faults = []struct {
	name       string
	isIncluded bool
	inject     func(l *followedLog)
}{
	{"none", true, func(*followedLog) {}},
	{"rename", true, func(l *followedLog) {
		assert.RequireNoError(l.T, os.Rename(l.path, l.path+".1"))
		l.writer.ReopenLog()
	}},
	{"rename without a reopen", true, func(l *followedLog) { assert.RequireNoError(l.T, os.Rename(l.path, l.path+".1")) }},
	{"copytruncate", false, func(l *followedLog) { assert.RequireNoError(l.T, os.Truncate(l.path, 0)) }},
	{"restart of the follower", true, (*followedLog).replaceFollower},
	{"second follower", true, (*followedLog).startFollower},
	{"refused follower", false, func(l *followedLog) {
		assert.RequireNoError(l.T, l.follower.Process.Kill())
		assert.RequireError(l.T, l.relay.NewCommand("send", "--socket", l.relay.GetEventSocket(), "--folow", l.path).Run(), "exit status 1")
	}},
	{"pause of the follower until after the round", true, func(l *followedLog) {
		assert.RequireNoError(l.T, l.follower.Process.Signal(syscall.SIGSTOP))
		resumeAt := time.Now().Truncate(roundDuration).Add(roundDuration + time.Second)
		time.AfterFunc(time.Until(resumeAt), func() { _ = l.follower.Process.Signal(syscall.SIGCONT) }) // A failure excludes the relay.
	}},
	{"another log path", false, func(l *followedLog) { l.restartWriter(l.path + "-elsewhere") }},
	{"edit with a backup", true, func(l *followedLog) {
		assert.RequireNoError(l.T, l.writer.Close(l.Context()))
		text, err := os.ReadFile(l.path)
		assert.RequireNoError(l.T, errors.Join(err, os.WriteFile(l.path+".new", text, 0o600)))
		assert.RequireNoError(l.T, errors.Join(os.Rename(l.path, l.path+".bak"), os.Rename(l.path+".new", l.path)))
		l.openWriter(l.path)
	}},
	{"restart of the relay", true, func(l *followedLog) { assert.RequireNoError(l.T, errors.Join(l.relay.Stop(), l.relay.Start())) }},
	{"crash of the daemon", false, func(l *followedLog) {
		l.writer.Abort()
		l.openWriter(l.path)
	}},
	{"reboot with the log on a tmpfs", true, func(l *followedLog) {
		assert.RequireNoError(l.T, errors.Join(l.writer.Close(l.Context()), l.follower.Process.Signal(syscall.SIGTERM), l.relay.Stop()))
		assert.RequireNoError(l.T, errors.Join(l.follower.Wait(), os.Remove(l.path)))
		l.openWriter(l.path)
		l.startFollower()
		assert.RequireNoError(l.T, l.relay.Start())
	}},
}

func TestFollowedLogCountsExactlyOrItsRelayIsExcluded(t *testing.T) {
	network := newNetwork(t, 14, true)
	logs := startLogs(t, network)
	round := startNetwork(t, network)
	for _, offset := range []time.Duration{time.Second, 2500 * time.Millisecond} {
		time.Sleep(time.Until(round.Start.Add(offset)))
		for _, l := range logs {
			l.writeEvents(50)
		}
	}
	for index, fault := range faults {
		fault.inject(logs[index])
		logs[index].writeEvents(50)
	}
	for index, fault := range faults {
		logs[index].expectOutcome(fault.name, round, fault.isIncluded)
	}
}
