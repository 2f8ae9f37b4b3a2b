package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/kalvane/kalcount/internal/admin"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/difference"
	"github.com/kalvane/kalcount/internal/results"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/textfile"
)

func newRosterCommand() *cobra.Command {
	return newParentCommand("roster", "Create, change, compare and sign a roster",
		newRosterAddCommand(), newRosterRemoveCommand(), newRosterPruneCommand(), newRosterImportCommand(), newRosterWeightsCommand(),
		newRosterCompareCommand(), newRosterSignCommand())
}

func newRosterAddCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use:   "add --roster FILE [LINES_FILE]...",
		Short: "Add the lines that kalcount init relay printed",
		Long: `Add roster lines from files, or from standard input, to a roster, which is created if it does not exist.
The roster is rewritten in sorted order, with its comments and extra columns.
A new relay gets the weight that the file records for it, or else the median. The weight outside the roster falls by as much.`,
		Example: `  kalcount roster add --roster roster.csv alice.csv bob.csv
  cat relays/*/roster-line.csv | kalcount roster add --roster roster.csv`,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				arguments = []string{"-"}
			}
			var additions []roster.Relay
			for _, name := range arguments {
				relays, err := readRosterLines(name, command.InOrStdin())
				if err != nil {
					return err
				}
				additions = append(additions, relays...)
			}
			return admin.EditRoster(command.OutOrStdout(), admin.RosterEdit{Path: path, MayCreate: true}, func(before *roster.Roster) (*roster.Roster, error) {
				return before.AddRelays(additions), nil
			})
		},
	}
	addRequiredFlag(command, &path, "roster", "roster `FILE` to change")
	return command
}

func readRosterLines(name string, stdin io.Reader) ([]roster.Relay, error) {
	if name != "-" {
		text, err := textfile.Read(name, admin.MaxInputBytes)
		if err != nil {
			return nil, err
		}
		return roster.ParseLines(name, text)
	}
	data, err := io.ReadAll(io.LimitReader(stdin, admin.MaxInputBytes+1))
	if len(data) > admin.MaxInputBytes {
		return nil, fmt.Errorf("stdin: input is larger than the limit of %d bytes", admin.MaxInputBytes)
	}
	text, decodeErr := textfile.DecodeText("stdin", data)
	if err := cmp.Or(err, decodeErr); err != nil {
		return nil, err
	}
	return roster.ParseLines("stdin", text)
}

func newRosterRemoveCommand() *cobra.Command {
	var path string
	var operators []string
	command := &cobra.Command{
		Use:   "remove --roster FILE [--operator OPERATOR]... [NAME_OR_PUBLIC_KEY]...",
		Short: "Remove relays by name, public key or operator",
		Example: `  kalcount roster remove --roster roster.csv relay-7 relay-12
  kalcount roster remove --roster roster.csv --operator alice`,
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments)+len(operators) == 0 {
				return errors.New("expected a relay's name or public key, or --operator")
			}
			return admin.EditRoster(command.OutOrStdout(), admin.RosterEdit{Path: path}, func(before *roster.Roster) (*roster.Roster, error) {
				return admin.RemoveRelays(before, arguments, operators)
			})
		},
	}
	addRequiredFlag(command, &path, "roster", "roster `FILE` to change")
	command.Flags().StringArrayVar(&operators, "operator", nil, "remove every relay of `OPERATOR`; may be repeated")
	return command
}

func newRosterCompareCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "compare OLD_FILE NEW_FILE",
		Short:   "List the relays that a roster adds, removes or changes",
		Example: "  kalcount roster compare roster.csv proposed.csv",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			var before *roster.Roster
			var group errgroup.Group
			group.Go(func() (err error) {
				before, err = roster.Load(arguments[0])
				return err
			})
			after, afterErr := roster.Load(arguments[1])
			if err := errors.Join(group.Wait(), afterErr); err != nil {
				return err
			}
			difference.CompareRosters(difference.Writer{Writer: command.OutOrStdout(), IsComplete: true}, before, after)
			return nil
		},
	}
}

func newRosterPruneCommand() *cobra.Command {
	var path, outputPath, url, networkPath, tallyPath string
	var roundCount int
	command := &cobra.Command{
		Use:   "prune --roster FILE (--url URL --network FILE | --tally-config FILE) --output FILE",
		Short: "Remove the relays that have been absent for N rounds",
		Long: `Write a roster without the relays that each of the latest N published results lists and excludes.
Every result is verified. Prune regularly: rounds publish only while min_included_fraction of the roster reports.
A pruned relay may still carry traffic, so its weight is added to the record that kalcount roster weights has made.

Once rounds have stopped publishing, the tally's operator uses --tally-config instead. It removes the relays
that the running tally is missing in its oldest open round, however briefly they have been absent.`,
		Example: `  kalcount roster prune --roster roster.csv --url https://stats.example.org --network network.toml --absent-rounds 7 --output pruned.csv
  kalcount roster prune --roster roster.csv --tally-config mytally/config.toml --output pruned.csv`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			before, err := roster.Load(path)
			if err != nil {
				return err
			}
			var after *roster.Roster
			if tallyPath != "" {
				after, err = pruneAtTally(command, before, tallyPath)
			} else {
				after, err = pruneByResults(command.Context(), before, url, networkPath, roundCount)
			}
			if err != nil {
				return err
			}
			// The file may have changed while the collector answered.
			return admin.EditRoster(command.OutOrStdout(), admin.RosterEdit{Path: path, OutputPath: outputPath}, func(current *roster.Roster) (*roster.Roster, error) {
				return admin.RepeatRemovals(current, before, after), nil
			})
		},
	}
	addRequiredFlag(command, &path, "roster", "roster `FILE` to read")
	addRequiredFlag(command, &outputPath, "output", "roster `FILE` to write, which may be the same")
	flags := command.Flags()
	flags.StringVar(&url, "url", "", "`URL` of the tally's or a keeper's results site")
	flags.StringVar(&networkPath, "network", "", "network `FILE` against which results are verified")
	flags.IntVar(&roundCount, "absent-rounds", 7, "remove a relay after `N` successive published rounds without it")
	flags.StringVar(&tallyPath, "tally-config", "", "configuration `FILE` of the tally that runs on this machine")
	command.MarkFlagsOneRequired("url", "tally-config")
	command.MarkFlagsRequiredTogether("url", "network")
	command.MarkFlagsMutuallyExclusive("tally-config", "url")
	command.MarkFlagsMutuallyExclusive("tally-config", "absent-rounds")
	return command
}

func pruneAtTally(command *cobra.Command, before *roster.Roster, configPath string) (*roster.Roster, error) {
	cfg, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	return admin.PruneRosterAtTally(command.Context(), command.OutOrStdout(), before, cfg)
}

func pruneByResults(ctx context.Context, before *roster.Roster, url, networkPath string, roundCount int) (*roster.Roster, error) {
	generations, err := config.LoadNetwork(networkPath)
	if err != nil {
		return nil, err
	}
	client, err := results.NewClient(url, generations)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return admin.PruneRoster(ctx, before, client, roundCount)
}
