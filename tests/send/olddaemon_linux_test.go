package send_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
)

// startOldDaemon runs script, which ends with the test's input, and kills its send.
func startOldDaemon(t *testing.T, relay *streamtest.Relay, script string) *process {
	killed := startSend(t, relay, "--continuous", "--", "bash", "-c", closeDescriptors+script).waitForOutput("ready")
	waitForRecordCount(t, relay, 1)
	killed.sendSignal(syscall.SIGKILL).expectExit(-1)
	return killed
}

// waitForRecordCount also does what a running relay does to its run directory.
func waitForRecordCount(t *testing.T, relay *streamtest.Relay, expected int) {
	t.Helper()
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the records of daemons", func() bool {
		syncRunFiles(t, relay)
		paths, _ := filepath.Glob(runfile.GetDirectory(relay.SocketPath) + "/daemon.*")
		return len(paths) == expected
	}))
}

func syncRunFiles(t *testing.T, relay *streamtest.Relay) {
	assert.RequireNoError(t, runfile.SyncDirectory(relay.SocketPath, streamtest.Key, []string{streamtest.SourceName}, -1))
}

// expectBreaksUntilExit requires that the source's chain breaks again and again until the end of old, and then no more.
func expectBreaksUntilExit(relay *streamtest.Relay, old *process, poll func()) {
	breakCount := relay.GetRecord().BreakCount
	relay.WaitUntil(func(record streamtest.Record) bool { poll(); return record.BreakCount > breakCount+2 })
	old.endInput()
	relay.WaitUntil(func(record streamtest.Record) bool {
		poll()
		return continuesChain(record.Heartbeats[len(record.Heartbeats)-2:])
	})
}

func TestDaemonWithoutItsLockOutlivesBothKilledProcesses(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"command":                  announceDaemon + "read line",
		"command in a new session": `exec setsid bash -c "trap '' TERM; echo $PPID ready >&2; read line"`,
		"subprocess":               `exec 3<&0; (trap '' TERM; echo $PPID ready >&2; read line <&3) & wait`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := startRelay(t)
			old := startOldDaemon(t, relay, script)
			old.killSupervisor()
			startSend(t, relay, "--continuous", "--", "cat").waitForOutput("previous daemon")
			expectBreaksUntilExit(relay, old, func() {})
		})
	}
}

func TestOldDaemonBreaksTheChainOfAnyProducer(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"with its supervisor", "after the removal of the run directory", "without its supervisor"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := startRelay(t)
			old := startOldDaemon(t, relay, announceDaemon+"read line")
			poll := func() {}
			switch name {
			case "after the removal of the run directory":
				assert.RequireNoError(t, os.RemoveAll(runfile.GetDirectory(relay.SocketPath)))
				syncRunFiles(t, relay)
			case "without its supervisor":
				old.killSupervisor()
				poll = func() { syncRunFiles(t, relay) }
			}
			next, err := client.Open(relay.SocketPath, client.Options{})
			assert.RequireNoError(t, err)
			defer next.Abort()
			expectBreaksUntilExit(relay, old, poll)
			waitForRecordCount(t, relay, 0)
		})
	}
}

func TestDetachedProcessKeepsTheDaemonLockOnlyIfItMayWriteToTheOutput(t *testing.T) {
	t.Parallel()
	const waitForInput = `echo ready >&2; read line <&3`
	for name, test := range map[string]struct {
		detached  string
		keepsLock bool
	}{
		"pipeline without the output":   {`exec >/dev/null; (` + waitForInput + `) | cat &`, false},
		"that has closed the output":    {`sleep 1; exec >/dev/null; ` + waitForInput, false},
		"pipeline into the output":      {`(` + waitForInput + `) | cat &`, true},
		"worker whose filter has ended": {`(` + waitForInput + `) | true &`, true},
		"child of one without it":       {`(` + waitForInput + `) & exec >/dev/null; wait`, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := startRelay(t)
			old := startOldDaemon(t, relay, `exec 3<&0; setsid -f bash -c '`+test.detached+`'; exec cat`)
			if !test.keepsLock {
				waitForRecordCount(t, relay, 0)
			}
			startSend(t, relay, "--continuous", "--", "cat")
			if test.keepsLock {
				expectBreaksUntilExit(relay, old, func() {})
			}
			relay.WaitUntil(func(record streamtest.Record) bool {
				heartbeats := record.Heartbeats
				return len(heartbeats) > 2 && heartbeats[len(heartbeats)-1].Run != heartbeats[0].Run && continuesChain(heartbeats[len(heartbeats)-2:])
			})
		})
	}
}
