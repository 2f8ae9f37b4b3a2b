package send_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/runfile"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
	"github.com/kalvane/kalcount/tests/knownissue"
)

func TestDetachedPipelineWithoutTheOutputDoesNotKeepTheDaemonLock(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	// The pipeline ends with the standard input of send, which the test's cleanup closes.
	const daemon = closeDescriptors + `trap 'echo stopped >&2; exit 0' TERM
		setsid -f sh -c 'exec 3<&0; (echo ready >&2; exec cat <&3) | cat &' >/dev/null
		while :; do sleep 0.05; done`
	killed := startSend(t, relay, "--continuous", "--", "bash", "-c", daemon).waitForOutput("ready")
	killed.sendSignal(syscall.SIGKILL).waitForOutput("stopped").expectExit(-1)
	lock, err := runfile.LockDaemon(relay.SocketPath, streamtest.SourceName)
	assert.RequireNoError(t, err)
	isFree := func() bool { return !lock.HasOtherDaemon() }
	var violation error
	if harness.WaitUntil(3*time.Second, "the end of the lock", isFree) != nil {
		violation = errors.New("the pipeline keeps the lock, although no process has the output")
	}
	killed.endInput()
	assert.RequireNoError(t, harness.WaitUntil(waitTimeout, "the end of the lock", isFree))
	assert.RequireNoError(t, errors.Join(lock.Release(), lock.File.Close()))
	knownissue.ExpectFailure(t, "detached-pipeline-keeps-daemon-lock", violation, "keeps the lock")
}
