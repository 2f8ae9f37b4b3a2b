package unixsocket

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
)

func TestListenerCreatesARemovedSocketAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "run", "events.sock")
	assert.RequireNoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	socket, err := Listen(t.Context(), path, 0o660, -1)
	assert.RequireNoError(t, err)
	defer socket.Close()
	rebinds, accepts := make(chan error, 2), make(chan error, 1)
	socket.OnRebind = func(err error) { rebinds <- err }
	assert.RequireNoError(t, os.RemoveAll(filepath.Dir(path)))
	go func() {
		connection, err := socket.Accept()
		if err == nil {
			connection.Close()
		}
		accepts <- err
	}()
	assert.ExpectError(t, <-rebinds, "no such file")
	assert.ExpectError(t, socket.GetError(), "no such file")

	assert.RequireNoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	assert.RequireNoError(t, <-rebinds)
	assert.RequireNoError(t, socket.GetError())
	if info, err := os.Stat(path); err != nil || info.Mode() != os.ModeSocket|0o660 {
		t.Errorf("socket is %v (error %v), expected mode 0660", info, err)
	}
	connection, err := Dial(t.Context(), path)
	assert.RequireNoError(t, err)
	defer connection.Close()
	assert.RequireNoError(t, <-accepts)
}

func TestCloseLeavesAnotherFileAtThePath(t *testing.T) {
	t.Chdir(t.TempDir())
	socket, err := Listen(t.Context(), "events.sock", 0o600, -1)
	assert.RequireNoError(t, err)
	assert.RequireNoError(t, os.Remove("events.sock"))
	configtest.WriteFile(t, "events.sock", "text")
	assert.RequireNoError(t, socket.Close())
	assert.ExpectText(t, configtest.ReadFile(t, "events.sock"), "text")
}
