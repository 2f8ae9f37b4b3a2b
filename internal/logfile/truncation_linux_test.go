package logfile

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/internal/assert"
)

// A mount needs a namespace, so the test repeats itself in a second process.
func TestOnlyOverwritingIsALossInAnOverlay(t *testing.T) {
	const directoryVariable = "LOGFILE_TEST_OVERLAY"
	directory := os.Getenv(directoryVariable)
	if directory == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
		command.Env, command.SysProcAttr = append(os.Environ(), directoryVariable+"="+t.TempDir()), &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
		output, err := command.CombinedOutput()
		if errors.Is(err, os.ErrPermission) {
			t.Skip("this user cannot create a mount namespace")
		} else if t.Logf("%s", output); err != nil {
			t.Error(err)
		}
		return
	}
	for _, name := range []string{"lower", "upper", "work", "merged"} {
		assert.RequireNoError(t, os.Mkdir(directory+"/"+name, 0o700))
	}
	assert.RequireNoError(t, os.WriteFile(directory+"/lower/log", []byte("{}\n"), 0o600))
	assert.RequireNoError(t, os.WriteFile(directory+"/lower/empty", nil, 0o600))
	time.Sleep(50 * time.Millisecond) // A birth time has the resolution of the kernel's timer.
	if err := unix.Mount("overlay", directory+"/merged", "overlay", 0, fmt.Sprintf("lowerdir=%[1]s/lower,upperdir=%[1]s/upper,workdir=%[1]s/work", directory)); err != nil {
		t.Skipf("overlayfs is unavailable: %v", err)
	}
	l := openTestLogAt(t, directory+"/merged/log", directory+"/merged/log")
	for range 2 {
		l.expectPoll(nil)
		l.runShell("echo {} > log")
		l.expectPoll(errTruncated)
	}
	l = openTestLogAt(t, directory+"/merged/empty", directory+"/merged/empty")
	for range 2 {
		l.expectPoll(nil)
		l.appendOnce("{}\n")
		l.expectPoll(nil, "{}")
	}
}
