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
)

func newResetSourcesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reset-sources --config FILE",
		Short: "Tell a relay that fewer daemons feed it than before",
		Long: `A relay remembers the most sources that have fed it at once, and reports a round only if as many cover it.
This command resets that number to source_count. The relay may be running; it notices within a second.`,
		Example: "  kalcount reset-sources --config myrelay/config.toml",
		Args:    cobra.NoArgs,
	}
	return runWithConfig(command, []config.Role{config.Relay}, func(cfg *config.Config, _ []string) error {
		if err := os.Remove(filepath.Join(cfg.StateDirectory, relay.SourceCountName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Rounds now need source_count = %d sources.\n", max(cfg.SourceCount, 1))
		return err
	})
}
