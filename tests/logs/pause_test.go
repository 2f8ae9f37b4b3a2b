package logs_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
)

// One relay stays stopped for longer than max_source_gap plus 2 s, which could hide a revert. Another is stopped only briefly, and has
// a daemon's crash in its listen backlog when it exits.
func TestPausedBatchRelayIsExcludedAfterALongPauseOrADaemon(t *testing.T) {
	network := newNetwork(t, 12, false)
	paused, withDaemon, withOtherTypes := network.Relays[0], network.Relays[1], network.Relays[2]
	assert.RequireNoError(t, withOtherTypes.SetConfigValue("event_types", []string{"kalvane.line"}))
	round := startNetwork(t, network)
	time.Sleep(time.Until(round.Start))
	for index, relay := range network.Relays {
		send := relay.NewCommand("send", "--socket", relay.GetEventSocket(), "--", "cat")
		send.Stdin = strings.NewReader(formatEvent(index) + "\n" + `{"type":"kalvane.cell"}`)
		expected := "neither measured nor among the event_types"
		if relay == withOtherTypes {
			send.Args = slices.Insert(send.Args, len(send.Args)-2, "--timeout", "1s")
			expected = `the event_types of config.toml lack "line"`
		}
		output, _ := send.CombinedOutput() // The totals show whether it has committed.
		assert.ExpectText(t, string(output), expected)
		if relay == paused {
			assert.RequireNoError(t, relay.Pause())
		}
	}
	assert.RequireNoError(t, withDaemon.Pause())
	daemon, err := client.Open(withDaemon.GetEventSocket(), client.Options{})
	assert.RequireNoError(t, err)
	daemon.Abort()
	time.AfterFunc(100*time.Millisecond, func() { _ = withDaemon.Resume() }) // After a failure, Stop times out.
	assert.RequireNoError(t, errors.Join(withDaemon.Stop(), withDaemon.Start()))
	time.Sleep(time.Until(round.End.Add(-3 * time.Second)))
	assert.RequireNoError(t, paused.Resume())

	totals := fetchTotals(t, network, round)
	for index, relay := range network.Relays {
		isExpected := relay != paused && relay != withDaemon && relay != withOtherTypes
		if count := countEvents(totals, index); (count == 1) != isExpected || slices.Contains(totals.Included, relay.Name) != isExpected {
			t.Errorf("the round has %d events of %s, whose expected inclusion is %t; excluded: %+v", count, relay.Name, isExpected, totals.Excluded)
		}
	}
}
