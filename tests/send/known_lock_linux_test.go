package send_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestDaemonWithoutItsLockOutlivesBothKilledProcesses(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	killed := startSend(t, relay, "--continuous", "--", "bash", "-c", closeDescriptors+announceDaemon+"read line; echo survived >&2")
	killed.waitForOutput("ready").sendSignal(syscall.SIGKILL).expectExit(-1)
	killed.killSupervisor()
	lock, err := runfile.LockDaemon(relay.SocketPath, streamtest.SourceName)
	assert.RequireNoError(t, err)
	isFree := harness.WaitUntil(waitTimeout, "the end of the lock", func() bool { return !lock.HasOtherDaemon() }) == nil
	assert.RequireNoError(t, errors.Join(lock.Release(), lock.File.Close()))
	var violation error
	if isFree && !strings.Contains(startSend(t, relay, "--continuous", "--", "true").expectExit(0), "previous daemon") {
		violation = errors.New("the next run counts beside the old daemon")
	}
	killed.writeInput("\n").waitForOutput("survived")
	knownissue.ExpectFailure(t, "old-daemon-escapes-lock", violation, "counts beside")
}
