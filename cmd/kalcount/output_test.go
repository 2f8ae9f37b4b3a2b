package main

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/config/configtest"
)

type fullWriter struct{}

func (fullWriter) Write([]byte) (int, error) { return 0, syscall.ENOSPC }

func TestCommandFailsIfItsOutputCannotBeWritten(t *testing.T) {
	t.Chdir(t.TempDir())
	configtest.WriteFile(t, "old.csv", configtest.FormatRoster(2))
	configtest.WriteFile(t, "new.csv", configtest.FormatRoster(3))
	for _, arguments := range [][]string{{"roster", "compare", "old.csv", "new.csv"}, {"--help"}, {"plan", "-h"}, {"help", "plan"}} {
		root := newRootCommand()
		root.SetArgs(arguments)
		root.SetOut(fullWriter{})
		if err := executeCommand(root); !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("error of %q is %v, expected ENOSPC", arguments, err)
		}
	}
}

// prepareSigningFiles creates roster.csv, signing.key and the FIFO pipe in a new working directory.
func prepareSigningFiles(t *testing.T) {
	t.Chdir(t.TempDir())
	configtest.WriteFile(t, "roster.csv", configtest.FormatRoster(2))
	requireCommandLine(t, "keygen --output signing.key", "")
	assert.RequireNoError(t, syscall.Mkfifo("pipe", 0o600))
}

func TestOutputReplacesNoSpecialFile(t *testing.T) {
	prepareSigningFiles(t)
	_, err := runCommandLine(t, "roster sign --roster roster.csv --key signing.key --output pipe", "")
	assert.ExpectError(t, err, "not a regular file")
	info, err := os.Lstat("pipe")
	assert.RequireNoError(t, err)
	if info.Mode().Type() != fs.ModeNamedPipe {
		t.Errorf("mode is %s, expected a FIFO", info.Mode())
	}
}

func TestSigningHoldsTheLockWhileItReadsItsInput(t *testing.T) {
	prepareSigningFiles(t)
	done := make(chan error)
	go func() {
		_, err := runCommandLine(t, "roster sign --roster roster.csv --key signing.key --network pipe --output roster.csv", "")
		done <- err
	}()
	// The open returns once the command reads the network file, which follows the roster.
	pipe, err := os.OpenFile("pipe", os.O_WRONLY, 0)
	assert.RequireNoError(t, err)
	directory, err := os.Open(".")
	assert.RequireNoError(t, err)
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
		t.Errorf("error of the lock is %v, expected EWOULDBLOCK", err)
	}
	assert.RequireNoError(t, errors.Join(directory.Close(), pipe.Close()))
	assert.ExpectError(t, <-done, "pipe")
}
