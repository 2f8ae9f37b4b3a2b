package unixsocket

import (
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
)

func TestListenServesALongPathAndRemovesItsSocket(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("long socket paths need Linux")
	}
	path := filepath.Join(t.TempDir(), strings.Repeat("d", 200), "events.sock")
	assert.RequireNoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	socket, err := Listen(t.Context(), path, 0o660, os.Getgid())
	assert.RequireNoError(t, err)
	if info, err := os.Stat(path); err != nil || info.Mode() != os.ModeSocket|0o660 {
		t.Errorf("socket is %v (error %v), expected mode 0660", info, err)
	}
	_, err = Listen(t.Context(), path, 0o660, -1)
	assert.ExpectError(t, err, "another process is listening")
	assert.RequireNoError(t, socket.Close())
	_, err = Dial(t.Context(), path)
	assert.ExpectError(t, err, path+": connect: no such file")

	_, err = Listen(t.Context(), path+strings.Repeat("s", 100), 0o660, -1)
	assert.ExpectError(t, err, "more than the system's limit")
}

func TestListenReplacesOnlyAStaleSocket(t *testing.T) {
	t.Chdir(t.TempDir())
	stale, err := net.ListenUnix("unix", &net.UnixAddr{Name: "events.sock", Net: "unix"})
	assert.RequireNoError(t, err)
	stale.SetUnlinkOnClose(false)
	assert.RequireNoError(t, stale.Close())
	socket, err := Listen(t.Context(), "events.sock", 0o600, -1)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, socket.Close())

	_, err = Listen(t.Context(), configtest.WriteFile(t, "notes", "text"), 0o600, -1)
	assert.ExpectError(t, err, "is not a socket")
	assert.ExpectText(t, configtest.ReadFile(t, "notes"), "text")
}
