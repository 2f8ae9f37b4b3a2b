package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/commandline"
	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/results"
)

type resultsFlags struct {
	url, networkPath, round, from, to, format string
	statistics, bins                          []string
	verifyFully                               bool
}

func newResultsCommand() *cobra.Command {
	var options resultsFlags
	command := &cobra.Command{
		Use:   "results --url URL --network FILE [--round ID | --from DATE --to DATE]",
		Short: "Fetch, verify and print totals",
		Long: `Fetch results from the tally or a keeper, verify them against the collectors that the network file
pins, and print their totals. The default is the latest published round.

--from and --to print a time series with a row for each round that has no result. A series is read
from summaries that a majority of the keepers have signed, unless --verify-full is set.`,
		Example: `  kalcount results --url https://tally.example.org --network network.toml
  kalcount results --url https://tally.example.org --network network.toml --round 20270106T000000Z --format json
  kalcount results --url https://tally.example.org --network network.toml \
      --from 2027-01-01 --to 2027-01-31 --statistic exit_bytes,guard_clients --format csv`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			// An unset variable of a script would otherwise select the latest round.
			for _, name := range []string{"round", "from", "to"} {
				if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
					return fmt.Errorf("--%s is empty: give it a value, or omit it", name)
				}
			}
			return options.printResults(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.url, "url", "", "`URL` of the public HTTP API of the tally or a keeper")
	flags.StringVar(&options.round, "round", "", "round `ID`, such as 20270106T000000Z")
	flags.StringVar(&options.from, "from", "", "first `DATE` (UTC) of a series, such as 2027-01-06, or a time or round ID (default: the first round)")
	flags.StringVar(&options.to, "to", "", "last `DATE` of a series, inclusive (default: now)")
	flags.StringVar(&options.format, "format", "table", "output format: table, csv or json")
	flags.StringSliceVar(&options.statistics, "statistic", nil, "print only these statistics, with all their bins (comma-separated `NAMES`)")
	flags.StringArrayVar(&options.bins, "bin", nil, "print only this `BIN` in a series; repeat the flag for several")
	flags.BoolVar(&options.verifyFully, "verify-full", false, "verify the whole result of each round of a series, which downloads much more")
	addNetworkFlag(command, &options.networkPath)
	cobra.CheckErr(command.MarkFlagRequired("url"))
	command.MarkFlagsMutuallyExclusive("round", "from")
	command.MarkFlagsMutuallyExclusive("round", "to")
	return command
}

func (f *resultsFlags) printResults(ctx context.Context, output, stderr io.Writer) error {
	format, err := results.ParseFormat(f.format)
	if err != nil {
		return err
	}
	for index, name := range f.statistics {
		f.statistics[index] = strings.TrimSpace(name)
	}
	generations, err := config.LoadNetwork(f.networkPath)
	if err != nil {
		return err
	}
	client, err := results.NewClient(f.url, generations)
	if err != nil {
		return err
	}
	defer client.Close()
	if f.from != "" || f.to != "" {
		return f.printSeries(ctx, client, output, stderr, format)
	}
	if len(f.bins) > 0 {
		return errors.New("--bin selects the rows of a series: add --from or --to")
	}
	view, err := f.fetchRound(ctx, client)
	if err != nil {
		return err
	}
	for _, name := range f.statistics {
		if view.FindStatistic(name) == nil {
			return fmt.Errorf("round %s has no statistic %q, expected one of %s", view.Round.ID, name, strings.Join(view.ListNames(), ", "))
		}
	}
	if f.round != "" {
		if err := client.AddLateDisputes(ctx, view); err != nil {
			commandline.PrintError(stderr, "warning: cannot check for disputes after the signature", err)
		}
	}
	if view.Staleness != "" {
		fmt.Fprintln(stderr, "warning:", view.Staleness)
	}
	view.KeepStatistics(f.statistics)
	return view.Write(output, format, len(f.statistics) > 0)
}

func (f *resultsFlags) fetchRound(ctx context.Context, client *results.Client) (*results.View, error) {
	if f.round == "" {
		return client.FetchLatestResult(ctx)
	}
	id, err := protocol.ParseRoundID(f.round)
	if err != nil {
		return nil, err
	}
	view, err := client.FetchResult(ctx, id)
	return view, client.ExplainError(ctx, id, err)
}

func (f *resultsFlags) printSeries(ctx context.Context, client *results.Client, output, stderr io.Writer, format results.Format) error {
	from, to, err := results.ParsePeriod("--", f.from, f.to)
	if err != nil {
		return err
	}
	return client.WriteSeries(ctx, output, results.SeriesOptions{
		From: from, To: to, Format: format, Statistics: f.statistics, Bins: f.bins, VerifyFully: f.verifyFully, Warnings: stderr,
	})
}
