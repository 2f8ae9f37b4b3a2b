package unixsocket

import (
	"net"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/tests/knownissue"
)

// The connection can be the only trace of a daemon's run, so a stopping relay must read it before its checkpoint.
func TestConnectionThatIsQueuedAtCloseIsAccepted(t *testing.T) {
	t.Chdir(t.TempDir())
	socket, err := Listen(t.Context(), "events.sock", 0o600, -1)
	assert.RequireNoError(t, err)
	queued, err := new(net.Dialer).DialContext(t.Context(), "unix", "events.sock")
	assert.RequireNoError(t, err)
	defer queued.Close()
	assert.RequireNoError(t, socket.Close())
	accepted, violation := socket.Accept()
	if violation == nil {
		accepted.Close()
	}
	knownissue.ExpectFailure(t, "unwritable-run-directory-hides-crash", violation, "closed network connection")
}
