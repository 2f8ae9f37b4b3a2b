package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/backup"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/installed"
)

func newBackupCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "backup --config FILE --output FILE",
		Short: "Save a node's identity key, installed files and published results",
		Long: `Save a node's identity key, configuration, network file, approvals and published results as a tar.gz file
with mode 0600. The node may be running. A backup never holds a round key, an unreleased mask sum or a relay's
checkpoint. If a result is missing or corrupt, or the running node is catching up, the command writes the rest,
says so, and fails.`,
		Example: "  kalcount backup --config mykeeper/config.toml --output mykeeper.tar.gz",
		Args:    cobra.NoArgs,
	}
	addRequiredFlag(command, &path, "output", "backup `FILE` to create")
	return runWithConfig(command, config.AllRoles, func(cfg *config.Config, _ []string) error {
		if err := backup.Create(cfg, path); err != nil {
			return err
		}
		_, err := fmt.Fprintf(command.OutOrStdout(), "Wrote %s. It holds the identity key: keep it secret.\n", path)
		return err
	})
}

func newRestoreCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "restore --dir DIR BACKUP_FILE",
		Short: "Create a node's directory from a backup",
		Long: `Create a node's directory from a backup. A restored collector fetches newer rounds from the others by itself,
and drops the approvals that those have retired. Repeat any approval or withdrawal that followed the backup.`,
		Example: "  kalcount restore --dir mykeeper mykeeper.tar.gz",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			cfg, err := backup.Restore(arguments[0], directory)
			if err != nil {
				return err
			}
			if _, err := installed.LoadSettings(cfg); err != nil {
				fmt.Fprintf(command.OutOrStdout(), "The node starts only after kalcount approve of a corrected file: %v\n", err)
			}
			if cfg.Role != config.Relay {
				admin.ListPendingApprovals(command.OutOrStdout(), cfg)
			}
			if cfg.Role == config.Keeper {
				fmt.Fprintf(command.OutOrStdout(), "Its round keys belong in %s: if that is another volume, mount it first.\n", cfg.RoundKeyDirectory)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Restored. Stop any other copy of this node, then run:\n  kalcount %s --config %s\n", cfg.Role, cfg.Path)
			return err
		},
	}
	addRequiredFlag(command, &directory, "dir", "`DIR` to create")
	return command
}
