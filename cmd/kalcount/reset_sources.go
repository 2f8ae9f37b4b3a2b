package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/relay"
	"github.com/kalvane/kalcount/internal/runfile"
	"github.com/kalvane/kalcount/internal/storage"
)

func newResetSourcesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reset-sources --config FILE",
		Short: "Tell a relay that fewer daemons feed it than before",
		Long: `A relay remembers the most daemons that have fed it at once, and reports a round only if as many cover it.
This command resets that number to source_count, or in batch mode to none. The relay may be running; it notices within a second.
It also ends the wait for each log without heartbeats whose follower has stopped. Start the other followers again afterwards.`,
		Example: "  kalcount reset-sources --config myrelay/config.toml",
		Args:    cobra.NoArgs,
	}
	return runWithConfig(command, []config.Role{config.Relay}, func(cfg *config.Config, _ []string) error {
		// The relay notices the removal of the second file, and may then write both again.
		for _, path := range []string{cfg.GetSourceCountPath(), filepath.Join(cfg.StateDirectory, relay.SourceCountName)} {
			if err := removeDurably(path); err != nil {
				return err
			}
		}
		if err := runfile.FindDirectory(cfg.EventSocket).RemoveAllLogRuns(); err != nil {
			return err
		}
		text := fmt.Sprintf("Rounds now need source_count = %d sources.", max(cfg.SourceCount, 1))
		if cfg.SourceMode == config.BatchSourceMode {
			text = "Rounds now need no daemon."
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), text)
		return err
	})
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
