package main

import (
	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/config"
)

func newApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve --config FILE NEW_FILE",
		Short: "Approve a measurement or roster at this collector, and show what it changes",
		Long: `Approve a measurement (a .toml file) or a roster (any other file) at this collector, and show how it differs
from the previous approval. Rounds go on with the previous file until every collector has approved the new one.
Approving an earlier file again withdraws the approvals since.`,
		Example: `  kalcount approve --config mykeeper/config.toml --dry-run roster.csv
  kalcount approve --config mykeeper/config.toml roster.csv
  kalcount approve --config mykeeper/config.toml measurement.toml`,
		Args: cobra.ExactArgs(1),
	}
	var options admin.ApproveOptions
	command.Flags().BoolVar(&options.ListsAll, "full", false, "list every change instead of a summary of many")
	command.Flags().BoolVar(&options.IsDryRun, "dry-run", false, "show the changes and approve nothing")
	return runWithConfig(command, config.CollectorRoles, func(cfg *config.Config, arguments []string) error {
		return admin.Approve(command.Context(), command.OutOrStdout(), cfg, arguments[0], options)
	})
}
