package main

import (
	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/config"
)

func newNodeCommand() *cobra.Command {
	return newParentCommand("node", "Add a node to a keeper or the tally, or replace one", newNodeAddCommand(), newNodeReplaceCommand())
}

func newNodeAddCommand() *cobra.Command {
	var options admin.NodeOptions
	command := &cobra.Command{
		Use:   "add --config FILE --dir DIR --address HOST:PORT",
		Short: "Create the directory of a further node of this collector, and announce its address",
		Long: `Create the directory of a further node of the collector that FILE configures, and announce its address.
A keeper has 1 or 3 nodes, and the tally 1, or 3 to 16. No node restarts, and no other organization acts.
New nodes serve the rounds that are described once there are three. An address that is listed already keeps its index.`,
		Example: `  kalcount node add --config keeper-a/config.toml --dir keeper-a-1 --address a1.example.org:7300
  kalcount node add --config keeper-a/config.toml --dir keeper-a-2 --address a2.example.org:7300`,
		Args: cobra.NoArgs,
	}
	addRequiredFlag(command, &options.Directory, "dir", "`DIR` to create")
	addRequiredFlag(command, &options.Address, "address", "`HOST:PORT` at which other nodes reach the new one")
	addListenerFlags(command, &options.Listeners)
	return runWithConfig(command, config.CollectorRoles, func(cfg *config.Config, _ []string) error {
		return admin.AddNode(command.Context(), command.OutOrStdout(), cfg, options)
	})
}

func newNodeReplaceCommand() *cobra.Command {
	var options admin.NodeOptions
	command := &cobra.Command{
		Use:   "replace --config FILE --index N --dir DIR [--address HOST:PORT]",
		Short: "Create the directory of a node that takes over from a dead one",
		Long: `Create the directory of a node that takes over from a dead node of the collector that FILE configures.
FILE belongs to any other node, and kalcount status lists the indexes. Once started, the new node joins the open rounds.`,
		Example: "  kalcount node replace --config keeper-a/config.toml --index 2 --dir keeper-a-2 --address a3.example.org:7300",
		Args:    cobra.NoArgs,
	}
	addRequiredFlag(command, &options.Directory, "dir", "`DIR` to create")
	index := command.Flags().Int("index", 0, "index `N` of the dead node")
	cobra.CheckErr(command.MarkFlagRequired("index"))
	command.Flags().StringVar(&options.Address, "address", "", "`HOST:PORT` at which other nodes reach the new one (default: that of the dead node)")
	addListenerFlags(command, &options.Listeners)
	return runWithConfig(command, config.CollectorRoles, func(cfg *config.Config, _ []string) error {
		return admin.ReplaceNode(command.Context(), command.OutOrStdout(), cfg, *index, options)
	})
}
