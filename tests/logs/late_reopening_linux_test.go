package logs_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
)

// shredLog rotates the log at path with compress and shred, without telling its writer, and decompresses the result to path.1.
func shredLog(t *testing.T, path string) {
	configPath := t.TempDir() + "/logrotate.conf"
	assert.RequireNoError(t, os.WriteFile(configPath, fmt.Appendf(nil, "%q {\ncreate\nrotate 1\ncompress\nshred\n}\n", path), 0o600))
	rotation := exec.Command(requireTool(t, logrotatePath), "--force", "--state", configPath+".state", configPath)
	assert.RequireNoError(t, errors.Join(rotation.Run(), exec.Command("gzip", "--decompress", path+".1.gz").Run()))
}

func TestGoClientLeavesAShreddedLogBeforeReopenLog(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/log"
	writer, err := client.Open(streamtest.NewRelay(t).SocketPath, client.Options{LogPath: path, Undated: true})
	assert.RequireNoError(t, err)
	defer writer.Abort()
	_, err = writer.Send([]byte(`{"n":1}`))
	assert.RequireNoError(t, err)
	writer.WriteHeartbeat()
	waitForEventCount(t, path, 1)
	shredLog(t, path)
	_, err = writer.Send([]byte(`{"n":2}`))
	assert.RequireNoError(t, errors.Join(err, writer.Close(t.Context())))
	verifyLogs(path+".1", path).ExpectComplete(t, `{"n":1}`, `{"n":2}`)
}

func TestExampleInCLeavesAShreddedLogBeforeItsSignal(t *testing.T) {
	t.Parallel()
	path := t.TempDir() + "/log"
	daemon := startDaemon(t, compileDaemon(t), streamtest.NewRelay(t).SocketPath, path, 100)
	waitForEventCount(t, path, 1)
	assert.RequireNoError(t, daemon.Process.Signal(syscall.SIGSTOP))
	shredLog(t, path)
	assert.RequireNoError(t, daemon.Process.Signal(syscall.SIGCONT))
	eventCount := daemon.stopProcess(t)
	expectWholeChain(t, verifyLogs(path+".1", path), eventCount)
}
