package keyexpiry

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/kalvane/kalcount/internal/assert"
)

const childVariable = "KALCOUNT_TEST_CALLS_EXIT"

func TestMain(m *testing.M) {
	switch err := FindFatalError(); {
	case err != nil:
		fmt.Printf("process %d has the error %q", os.Getpid(), err)
	case os.Getenv(childVariable) != "":
		WrapRuntime(nil, slog.New(slog.DiscardHandler)).Exit(errors.New("input/output error"))
	default:
		m.Run()
	}
}

func TestExitReplacesTheProcessAndPassesOnTheError(t *testing.T) {
	command := exec.CommandContext(t.Context(), os.Args[0])
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.Output()
	assert.RequireNoError(t, err)
	assert.ExpectText(t, string(output), fmt.Sprintf("process %d has the error %q", command.Process.Pid, "input/output error"))
}
