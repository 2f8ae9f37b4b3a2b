package runfile

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
)

// With hidepid, /proc shows the daemon, but not this process and the supervisor, although they have the reader's user.
func TestHiddenProducerIsNotTakenForAKilledOne(t *testing.T) {
	socketPath := t.TempDir() + "/events.sock"
	assert.RequireNoError(t, SyncDirectory(socketPath, "key", []string{"exit"}, -1))
	lock, err := LockDaemon(socketPath, "exit")
	assert.RequireNoError(t, err)
	defer lock.File.Close()
	supervisor, daemon := exec.Command("sleep", "600"), exec.Command("sleep", "600")
	stopProcess := func(command *exec.Cmd) {
		_ = command.Process.Kill() // It may have been stopped already.
		_ = command.Wait()
	}
	for _, command := range []*exec.Cmd{supervisor, daemon} {
		command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		assert.RequireNoError(t, command.Start())
		defer stopProcess(command)
	}
	assert.RequireNoError(t, lock.RecordProcesses(supervisor.Process.Pid, daemon.Process.Pid))
	processDirectory = t.TempDir()
	defer func() { processDirectory = "/proc" }()
	daemonID := strconv.Itoa(daemon.Process.Pid)
	assert.RequireNoError(t, os.Symlink("/proc/"+daemonID, filepath.Join(processDirectory, daemonID)))
	if lock.HasOtherDaemon() {
		t.Error("the daemon is orphaned, although its producer and its supervisor run")
	}
	if stopProcess(supervisor); !lock.HasOtherDaemon() {
		t.Error("the daemon is not orphaned after the end of its supervisor")
	}
}

func TestDaemonThatEndsBetweenTwoChecksBreaksTheNextRunOnce(t *testing.T) {
	socketPath := t.TempDir() + "/events.sock"
	assert.RequireNoError(t, SyncDirectory(socketPath, "key", []string{"exit"}, -1))
	lock, err := LockDaemon(socketPath, "exit")
	assert.RequireNoError(t, err)
	defer lock.File.Close()
	ended := exec.Command("true")
	assert.RequireNoError(t, ended.Run())
	assert.RequireNoError(t, lock.RecordProcesses(ended.Process.Pid, ended.Process.Pid))
	next := NewRecorder(socketPath, "exit")
	defer next.Close()
	for _, expected := range []bool{false, true} {
		_, err := next.StartRun(time.Minute)
		assert.RequireNoError(t, errors.Join(err, SyncDirectory(socketPath, "key", []string{"exit"}, -1)))
		if next.IsRunCurrent() != expected {
			t.Errorf("IsRunCurrent is %t, expected %t", !expected, expected)
		}
	}
}
