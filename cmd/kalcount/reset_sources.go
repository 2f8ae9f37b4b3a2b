package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/storage"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// A relay looks for a reset once a second.
const resetTimeout, resetPollInterval = 10 * time.Second, 200 * time.Millisecond

func newResetSourcesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reset-sources --config FILE",
		Short: "Tell a relay that fewer daemons feed it than before",
		Long: `A relay remembers the most daemons that have fed it at once, and reports a round only if as many cover it.
This command resets that number to source_count, or in batch mode to none. A running relay also reloads source_count and source_mode,
and the command waits for that.
It also ends the wait for each followed log whose follower has stopped.`,
		Example: "  kalcount reset-sources --config myrelay/config.toml",
		Args:    cobra.NoArgs,
	}
	return runWithConfig(command, []config.Role{config.Relay}, func(cfg *config.Config, _ []string) error {
		statePath := filepath.Join(cfg.StateDirectory, relay.SourceCountName)
		// An earlier reset that the relay is still applying must not confirm this one.
		wasReady := waitForRelayFile(command.Context(), cfg, statePath)
		// The relay notices the removal of the second file, and may then write both again.
		for _, path := range []string{cfg.GetSourceCountPath(), statePath} {
			if err := removeDurably(path); err != nil {
				return err
			}
		}
		if err := runfile.FindDirectory(cfg.EventSocket).RemoveAllLogRuns(); err != nil {
			return err
		}
		if !wasReady || !waitForRelayFile(command.Context(), cfg, statePath) {
			return fmt.Errorf("the stored number is reset, but the running relay has not confirmed that within %s: restart it", resetTimeout)
		}
		text := fmt.Sprintf("Rounds now need source_count = %d sources.", max(cfg.SourceCount, 1))
		if cfg.SourceMode == config.BatchSourceMode {
			text = "Rounds now need no daemon."
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), text)
		return err
	})
}

// waitForRelayFile reports whether, within resetTimeout, the file at path exists or no relay serves the status socket.
func waitForRelayFile(ctx context.Context, cfg *config.Config, path string) bool {
	for deadline := time.Now().Add(resetTimeout); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(resetPollInterval) {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return true
		}
		if connection, err := unixsocket.Dial(ctx, cfg.GetStatusSocket()); err == nil {
			_ = connection.Close()
		} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
			return true
		}
	}
	return false
}

// removeDurably takes a missing file or directory for no error.
func removeDurably(path string) error {
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := storage.SyncDirectory(filepath.Dir(path)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
