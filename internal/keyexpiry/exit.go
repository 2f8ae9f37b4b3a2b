package keyexpiry

import (
	"errors"
	"log/slog"
	"os"

	"github.com/kalvane/kalcount/internal/node"
	"github.com/kalvane/kalcount/internal/worker"
)

// A keeper whose disk fails soon after each start never learns the time, and after a failed write it must not run on to
// learn it. So its process starts again as one that only checks the time, erases the expired keys, and exits.

// fatalErrorVariable holds the error of the keeper that this process has replaced.
const fatalErrorVariable = "KALCOUNT_KEEPER_FATAL_ERROR"

// FindFatalError returns the argument of Exit if WrapRuntime has started this process, and otherwise nil.
func FindFatalError() error {
	if text, isSet := os.LookupEnv(fatalErrorVariable); isSet {
		return errors.New(text)
	}
	return nil
}

// WrapRuntime returns a runtime whose Exit replaces this process by the same command. That must call FindFatalError.
func WrapRuntime(runtime node.Runtime, logger *slog.Logger) node.Runtime {
	return erasingRuntime{runtime, logger}
}

type erasingRuntime struct {
	node.Runtime
	logger *slog.Logger
}

// Exit implements node.Runtime.
func (r erasingRuntime) Exit(err error) {
	r.logger.Error("stopping after a fatal error", "error", err)
	r.Runtime.Exit(errors.Join(err, worker.ReplaceProcess(fatalErrorVariable+"="+err.Error())))
}
