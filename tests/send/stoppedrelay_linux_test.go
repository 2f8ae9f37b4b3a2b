package send_test

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// waitForSupervisorExit returns once no thread of the supervisor can write to the run file.
func (p *process) waitForSupervisorExit() {
	supervisorID := regexp.MustCompile(`(\d+) ready`).FindStringSubmatch(p.readOutput())[1]
	assert.RequireNoError(p.T, harness.WaitUntil(waitTimeout, "the exit of the supervisor", func() bool {
		status, err := os.ReadFile("/proc/" + supervisorID + "/status")
		return errors.Is(err, os.ErrNotExist) || strings.Contains(string(status), "State:\tZ") && strings.Contains(string(status), "Threads:\t1\n")
	}))
}

// checkRoundWithOrphanedDaemon returns an error if the chain of a client is unbroken in a round during which the source's previous
// daemon runs without send and its supervisor. The test triggers each heartbeat and each check of the run files.
func checkRoundWithOrphanedDaemon(t *testing.T, isRelayStopped bool) error {
	const roundSeconds = 10
	relay := startRelay(t)
	old := startOldDaemon(t, relay, announceDaemon+`read line; echo "received $line" >&2; read line`)
	defer old.endInput()
	old.killSupervisor()
	old.waitForSupervisorExit()
	// The restart closes the connection of the killed send, so none of its heartbeats arrives later.
	relay.Start(streamtest.Behavior{})

	var unixSeconds atomic.Int64
	// The offset separates these heartbeats from those of the killed send.
	unixSeconds.Store(time.Now().Add(time.Hour).Unix())
	next, err := client.Open(relay.SocketPath, client.Options{Undated: true, Now: func() time.Time { return time.Unix(unixSeconds.Load(), 0) }})
	assert.RequireNoError(t, err)
	defer next.Abort()
	writeHeartbeat := func() int64 {
		milliseconds := unixSeconds.Add(1) * 1000
		next.WriteHeartbeat()
		return milliseconds
	}
	waitForHeartbeat := func(milliseconds int64) {
		relay.WaitUntil(func(record streamtest.Record) bool {
			return hasHeartbeat(record) && record.Heartbeats[len(record.Heartbeats)-1].TimeMilliseconds == milliseconds
		})
	}
	// The break between the two runs precedes the round.
	waitForHeartbeat(writeHeartbeat())
	breakCount := relay.GetRecord().BreakCount

	if isRelayStopped {
		relay.Stop()
	}
	var roundEndMilliseconds int64
	for range roundSeconds {
		if !isRelayStopped {
			syncRunFiles(t, relay)
		}
		roundEndMilliseconds = writeHeartbeat()
	}
	old.writeInput("traffic\n").waitForOutput("received traffic")
	if isRelayStopped {
		syncRunFiles(t, relay)
		relay.Start(streamtest.Behavior{})
	}
	waitForHeartbeat(roundEndMilliseconds)
	if relay.GetRecord().BreakCount == breakCount {
		return fmt.Errorf("the chain has no break in a round of %d s during which the previous daemon ran", roundSeconds)
	}
	return nil
}

func TestOrphanedDaemonBreaksTheChainWhileTheRelayIsStopped(t *testing.T) {
	t.Parallel()
	assert.RequireNoError(t, checkRoundWithOrphanedDaemon(t, false))
	knownissue.ExpectFailure(t, "stopped-relay-misses-old-daemon", checkRoundWithOrphanedDaemon(t, true), "the chain has no break")
}
