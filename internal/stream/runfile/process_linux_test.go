package runfile

import (
	"errors"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/bootclock"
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

func TestEndOfAnOrphanedDaemonStaysKnown(t *testing.T) {
	socketPath := t.TempDir() + "/events.sock"
	assert.RequireNoError(t, SyncDirectory(socketPath, "key", []string{"exit"}, -1))
	lock, err := LockDaemon(socketPath, "exit")
	assert.RequireNoError(t, err)
	defer lock.File.Close()
	ended := exec.Command("true")
	assert.RequireNoError(t, errors.Join(ended.Run(), lock.RecordProcesses(ended.Process.Pid, ended.Process.Pid)))
	bootID, err := bootclock.ReadBootID()
	assert.RequireNoError(t, err)
	before := bootclock.ReadUptime().Milliseconds()
	// A later send sees the record before the relay does.
	lock.HasOtherDaemon()
	after := bootclock.ReadUptime().Milliseconds()
	assert.RequireNoError(t, SyncDirectory(socketPath, "key", []string{"exit"}, -1))
	if uptimes := CheckOrphanedDaemons(socketPath, "exit"); len(uptimes) != 1 || uptimes[bootID] < before || uptimes[bootID] > after {
		t.Errorf("the uptimes are %v, expected one from %d to %d in the boot %s", uptimes, before, after, bootID)
	}

	directory := GetDirectory(socketPath)
	assert.RequireNoError(t, os.WriteFile(joinPath(directory, daemonPrefix+"exit."+lock.RunID+".earlier.1-1.2-2.3-3.4-4"), nil, fileMode))
	if uptimes := CheckOrphanedDaemons(socketPath, "exit"); !maps.Equal(uptimes, map[string]int64{"earlier": math.MaxInt64}) {
		t.Errorf("the uptimes are %v after a reboot, expected all of the earlier boot", uptimes)
	}
	assert.RequireNoError(t, os.WriteFile(formatDaemonEndPath(directory, "exit", bootID, math.MaxInt64), nil, fileMode))
	if _, exists := CheckOrphanedDaemons(socketPath, "exit")[bootID]; exists {
		t.Error("an end in the future of this boot is returned, expected none")
	}
}
