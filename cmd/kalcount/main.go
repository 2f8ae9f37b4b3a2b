// Command kalcount runs the nodes of a measurement network, sets them up, and reads their results.
package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/commandline"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/keystore"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/worker"
)

func main() {
	worker.RunAndExitIfRequested(worker.DrawNoiseSeed, keystore.ServeRoundKey)
	if err := executeCommand(newRootCommand()); err != nil {
		commandline.PrintError(os.Stderr, "kalcount", err)
		os.Exit(getExitStatus(err))
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "kalcount",
		Short: "Private daily statistics for an anonymity network",
		Long: `kalcount publishes network-wide totals with differential privacy. Relays count into masked counters;
the masks cancel only in the sum, and only if the tally and every keeper agree on the set of relays.`,
		Example: `  kalcount init relay --dir myrelay --unique-name --network network.toml --operator alice --roles guard
  kalcount relay --config myrelay/config.toml
  kalcount status --config myrelay/config.toml`,
		Version:       status.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see %s --help)", err, command.CommandPath())
	})
	addGroup := func(id, title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: id, Title: title})
		for _, command := range commands {
			command.GroupID = id
			root.AddCommand(command)
		}
	}
	addGroup("run", "Run a node:", newRunCommand(config.Relay), newRunCommand(config.Keeper), newRunCommand(config.Tally), newStatusCommand(), newSendCommand())
	addGroup("operate", "Set up and maintain a node:", newInitCommand(), newKeygenCommand(), newNodeCommand(), newNetworkCommand(), newApproveCommand(), newBackupCommand(), newRestoreCommand(), newResetSourcesCommand())
	addGroup("measure", "Plan and read measurements:", newMeasurementCommand(), newRosterCommand(), newPlanCommand(), newResultsCommand(), newVerifyCommand(), newAuditCommand())
	addUsageToArgumentErrors(root)
	commandline.RefuseRepeatedFlags(root)
	return root
}

// addUsageToArgumentErrors makes a wrong number of arguments show which ones the command takes.
func addUsageToArgumentErrors(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		addUsageToArgumentErrors(subcommand)
	}
	if validate := command.Args; validate != nil && !command.HasSubCommands() {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if validate(command, arguments) != nil {
				return fmt.Errorf("got the arguments %q; usage: %s %s", arguments, command.Parent().CommandPath(), command.Use)
			}
			return nil
		}
	}
}

// newParentCommand returns a command that only groups others. Unlike cobra's default, it fails on an unknown
// subcommand.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use: name, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

func addRequiredFlag(command *cobra.Command, target *string, name, usage string) {
	command.Flags().StringVar(target, name, "", usage)
	cobra.CheckErr(command.MarkFlagRequired(name))
}

// runWithConfig gives command the flag --config, and makes it call run with that file if the node has one of roles.
func runWithConfig(command *cobra.Command, roles []config.Role, run func(cfg *config.Config, arguments []string) error) *cobra.Command {
	var path string
	addRequiredFlag(command, &path, "config", "the node's configuration `FILE`")
	cobra.CheckErr(command.MarkFlagFilename("config", "toml"))
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cfg, err := config.Load(path)
		if err != nil {
			return err
		}
		if err := cfg.RequireRole(roles...); err != nil {
			return err
		}
		return run(cfg, arguments)
	}
	return command
}
