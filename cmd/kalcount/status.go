package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/status"
)

// statusReport is a *status.Report or a status.Fleet.
type statusReport interface {
	WriteText(io.Writer) error
	CheckHealth() error
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status {--config FILE | --dir DIR}",
		Short: "Show what a node is doing, and what its operator must fix",
		Long: `Show what a node is doing, and what its operator must fix. On a relay, the first line says whether
this round will count. The exit status is 0 only if every node is running and reports no problem.`,
		Example: `  kalcount status --config myrelay/config.toml
  kalcount status --config mykeeper/config.toml --format json
  kalcount status --dir /var/lib/kalcount-relay`,
		Args: cobra.NoArgs,
	}
	path := command.Flags().String("config", "", "the node's configuration `FILE`")
	directory := command.Flags().String("dir", "", "show every node whose directory is `DIR` or directly in it")
	format := command.Flags().String("format", "text", "output format: text or json")
	cobra.CheckErr(command.MarkFlagFilename("config", "toml"))
	command.MarkFlagsOneRequired("config", "dir")
	command.MarkFlagsMutuallyExclusive("config", "dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *format != "text" && *format != "json" {
			return fmt.Errorf("--format is %q, expected text or json", *format)
		}
		report, err := fetchStatusReport(command.Context(), *path, *directory)
		if err != nil {
			return err
		}
		if *format == "json" {
			err = json.NewEncoder(command.OutOrStdout()).Encode(report)
		} else {
			err = report.WriteText(command.OutOrStdout())
		}
		if err != nil {
			return err
		}
		return report.CheckHealth()
	}
	return command
}

func fetchStatusReport(ctx context.Context, configPath, directory string) (statusReport, error) {
	if directory != "" {
		return status.FetchFleet(ctx, directory)
	}
	cfg, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	return status.Fetch(ctx, cfg)
}
