package main

import (
	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/config"
)

func newNetworkCommand() *cobra.Command {
	return newParentCommand("network", "Create the network file, and change the collectors that it pins",
		newNetworkCreateCommand(), newNetworkProposeCommand(), newNetworkEndorseCommand(), newNetworkInstallCommand(), newNetworkExportCommand(), newNetworkShowCommand())
}

func newNetworkCreateCommand() *cobra.Command {
	var name, path string
	command := &cobra.Command{
		Use:     "create --name NAME --output FILE ENTRY_FILE...",
		Short:   "Assemble a network file from the entries of one tally and at least two keepers",
		Example: "  kalcount network create --name kalvane --output network.toml tally.toml keeper-a.toml keeper-b.toml",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			entries, err := config.LoadEntries(arguments)
			if err != nil {
				return err
			}
			return admin.CreateNetwork(command.OutOrStdout(), path, name, entries)
		},
	}
	addRequiredFlag(command, &name, "name", "`NAME` of the network")
	addRequiredFlag(command, &path, "output", "network `FILE` to create")
	return command
}

func newNetworkProposeCommand() *cobra.Command {
	var proposal admin.Proposal
	var entryPaths []string
	var path string
	command := &cobra.Command{
		Use:   "propose --config FILE --output FILE [--add ENTRY_FILE]... [--remove NAME]...",
		Short: "Write a network file with a successor generation of collectors",
		Long: `Write a copy of this collector's network file with a successor generation. Nothing is installed.
An added entry replaces the tally, or the keeper of the same name, so --add also changes keys and addresses
from the successor's start on. It must keep more than half of the collectors.
Pass the file from keeper to keeper, and last to the tally, for kalcount network endorse.`,
		Example: `  kalcount network propose --config mykeeper/config.toml --output next.toml --add keeper-d.toml --remove keeper-a`,
		Args:    cobra.NoArgs,
	}
	addRequiredFlag(command, &path, "output", "network `FILE` to create")
	flags := command.Flags()
	flags.StringArrayVar(&entryPaths, "add", nil, "`ENTRY_FILE` of a collector to add or replace")
	flags.StringArrayVar(&proposal.RemovedNames, "remove", nil, "`NAME` of a keeper to remove")
	flags.BoolVar(&proposal.IsForced, "force", false,
		"replace most collectors at once, or a generation that cannot run; the file is then for network install")
	flags.IntVar(&proposal.RoundsAhead, "rounds-ahead", 7, "start after at least `N` whole rounds; the minimum is 3")
	return runWithConfig(command, config.CollectorRoles, func(cfg *config.Config, _ []string) (err error) {
		proposal.Entries, err = config.LoadEntries(entryPaths)
		if err != nil {
			return err
		}
		return admin.ProposeSuccessor(command.Context(), command.OutOrStdout(), cfg, path, proposal)
	})
}

func newNetworkEndorseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "endorse --config FILE NETWORK_FILE",
		Short: "Sign a proposed successor",
		Long: `Sign the successor in NETWORK_FILE, and add the signature to that file. Read it first with kalcount network show.
A keeper's endorsement changes no round. The tally endorses last, once every keeper's nodes confirm that it has not
withdrawn. That commits the successor, and collectors and relays then fetch it.`,
		Example: "  kalcount network endorse --config mykeeper/config.toml next.toml",
		Args:    cobra.ExactArgs(1),
	}
	return runWithConfig(command, config.CollectorRoles, func(cfg *config.Config, arguments []string) error {
		return admin.EndorseSuccessor(command.Context(), command.OutOrStdout(), cfg, arguments[0])
	})
}

func newNetworkInstallCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "install --config FILE NETWORK_FILE",
		Short: "Install a network file at this node",
		Long: `Install NETWORK_FILE at this node, whether it is endorsed or not. A running node reloads it.
The file may add generations and change addresses, but not drop a generation that has certified a round.
Installing the previous file withdraws an endorsement, until the tally has given its own.`,
		Example: "  kalcount network install --config mykeeper/config.toml network.toml",
		Args:    cobra.ExactArgs(1),
	}
	return runWithConfig(command, config.AllRoles, func(cfg *config.Config, arguments []string) error {
		return admin.InstallNetwork(command.Context(), command.OutOrStdout(), cfg, arguments[0])
	})
}

func newNetworkExportCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "export --config FILE --output FILE",
		Short: "Write the network file with every collector's current addresses, for new relays",
		Long: `Write this collector's network file with the addresses that its running node knows. Publish it after the tally's
nodes have changed: a new relay needs one address that answers. Running nodes need not install it.`,
		Example: "  kalcount network export --config mytally/config.toml --output current.toml",
		Args:    cobra.NoArgs,
	}
	addRequiredFlag(command, &path, "output", "network `FILE` to create")
	return runWithConfig(command, config.CollectorRoles, func(cfg *config.Config, _ []string) error {
		return admin.ExportNetwork(command.Context(), command.OutOrStdout(), cfg, path)
	})
}

func newNetworkShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "show NETWORK_FILE",
		Short:   "List the generations of a network file, and verify their endorsements",
		Example: "  kalcount network show network.toml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			generations, err := config.LoadNetwork(arguments[0])
			if err == nil {
				admin.PrintGenerations(command.OutOrStdout(), generations)
			}
			return err
		},
	}
}
