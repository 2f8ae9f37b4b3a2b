package logs_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/harness/api"
)

// startOrphanedDaemon kills a send and its supervisor. Their daemon runs until the call of stop.
func startOrphanedDaemon(t *testing.T, relay *harness.Node) (stop func()) {
	input, inputWriter, err := os.Pipe()
	assert.RequireNoError(t, err)
	defer input.Close()
	t.Cleanup(func() { inputWriter.Close() })
	send := relay.NewCommand("send", "--socket", relay.GetEventSocket(), "--continuous", "--", "sh", "-c", `trap '' TERM; echo $PPID >&2; read line`)
	send.Stdin = input
	output, outputWriter, err := os.Pipe()
	assert.RequireNoError(t, err)
	defer output.Close()
	send.Stderr = outputWriter
	assert.RequireNoError(t, errors.Join(send.Start(), outputWriter.Close()))
	var supervisorID int
	for supervisorID == 0 {
		var word string
		_, err := fmt.Fscan(output, &word)
		assert.RequireNoError(t, err)
		_, _ = fmt.Sscan(word, &supervisorID) // The messages of send have other words.
	}
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the record of the daemon", func() bool {
		paths, _ := filepath.Glob(relay.GetEventSocket() + ".sources/daemon.*")
		return len(paths) == 1
	}))
	assert.RequireNoError(t, errors.Join(send.Process.Kill(), syscall.Kill(supervisorID, syscall.SIGKILL)))
	_ = send.Wait() // It reports the signal.
	return func() { inputWriter.Close() }
}

func TestOrphanedDaemonExcludesARelayThatIsAbsentForTheWholeRound(t *testing.T) {
	setups := []struct {
		name                           string
		isPaused, hasOrphan, endsEarly bool
	}{
		{"stopped", false, false, false},
		{"paused", true, false, false},
		{"stopped, with an orphan", false, true, false},
		{"paused, with an orphan", true, true, false},
		{"stopped, with an orphan that ends before its return", false, true, true},
		{"paused, with an orphan that ends before its return", true, true, true},
	}
	network := newNetwork(t, 12, true)
	logs := startLogs(t, network)
	previous := startNetwork(t, network)
	round := api.Round{Start: previous.End, End: previous.End.Add(roundDuration)}
	// The relays then have the descriptor of round.
	time.Sleep(time.Until(previous.Start.Add(3 * time.Second)))
	var stopFunctions []func()
	for index, setup := range setups {
		l := logs[index]
		if setup.isPaused {
			assert.RequireNoError(t, l.relay.Pause())
		} else {
			assert.RequireNoError(t, l.relay.Stop())
		}
		assert.RequireNoError(t, l.writer.Close(t.Context()))
		if setup.hasOrphan {
			if stop := startOrphanedDaemon(t, l.relay); setup.endsEarly {
				stopFunctions = append(stopFunctions, stop)
			}
		}
		l.openWriter(l.path)
	}
	time.Sleep(time.Until(round.Start.Add(2 * time.Second)))
	for _, l := range logs {
		l.writeEvents(50)
	}
	for _, stop := range stopFunctions {
		stop()
	}
	time.Sleep(time.Until(round.End.Add(100 * time.Millisecond)))
	for index, setup := range setups {
		if setup.isPaused {
			assert.RequireNoError(t, logs[index].relay.Resume())
		} else {
			assert.RequireNoError(t, logs[index].relay.Start())
		}
	}
	for index, setup := range setups {
		logs[index].expectOutcome(setup.name, round, !setup.hasOrphan)
	}
}
