package logs_test

import (
	"errors"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness/api"
)

func TestBatchThatFailsInARoundsLastSecondCostsNoRound(t *testing.T) {
	network := newNetwork(t, 6, false)
	round := startNetwork(t, network)
	startSend := func(relayIndex int, script string) *exec.Cmd {
		relay := network.Relays[relayIndex]
		send := relay.NewCommand("send", "--socket", relay.GetEventSocket(), "--", "sh", "-c", script)
		send.Stdin = strings.NewReader(formatEvent(relayIndex))
		assert.RequireNoError(t, send.Start())
		return send
	}
	commitBatches := func(roundStart time.Time) {
		time.Sleep(time.Until(roundStart.Add(time.Second)))
		var sends []*exec.Cmd
		for index := range network.Relays {
			sends = append(sends, startSend(index, "cat"))
		}
		for _, send := range sends {
			assert.RequireNoError(t, send.Wait())
		}
	}
	// The relay has staged most events of such a batch.
	startLargeBatch := func(relayIndex int) *client.Client {
		batch, err := client.Open(network.Relays[relayIndex].GetEventSocket(), client.Options{Batch: true, BufferBytes: client.MinBufferBytes})
		for count := 0; count < 20_000 && err == nil; count++ {
			_, err = batch.Send([]byte(formatEvent(relayIndex)))
		}
		assert.RequireNoError(t, err)
		return batch
	}

	commitBatches(round.Start)
	const endlessJob = "cat; while echo; do sleep 0.1; done"
	killed, signaled := startSend(0, endlessJob), startSend(1, endlessJob)
	aborted, late := startLargeBatch(2), startLargeBatch(3)
	time.Sleep(time.Until(round.End.Add(-300 * time.Millisecond)))
	aborted.Abort()
	assert.RequireNoError(t, errors.Join(killed.Process.Kill(), signaled.Process.Signal(syscall.SIGTERM)))
	assert.ExpectError(t, startSend(4, "cat; exit 2").Wait(), "exit status 1")
	assert.ExpectError(t, signaled.Wait(), "exit status 1")
	assert.ExpectError(t, killed.Wait(), "killed")
	commitBatches(round.End)
	if err := late.Close(t.Context()); !errors.Is(err, client.ErrDiscarded) || errors.Is(err, client.ErrUndecided) {
		t.Errorf("a batch that is streamed across the boundary ends with %v, expected ErrDiscarded", err)
	}

	for _, id := range []string{round.ID, api.FormatRoundID(round.End)} {
		totals := fetchTotals(t, network, api.Round{ID: id})
		for index, relay := range network.Relays {
			if count := countEvents(totals, index); count != 1 || !slices.Contains(totals.Included, relay.Name) {
				t.Errorf("round %s has %d events of %s, expected 1; excluded: %+v", id, count, relay.Name, totals.Excluded)
			}
		}
	}
}
