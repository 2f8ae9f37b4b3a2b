package main

import (
	"encoding/json"
	"fmt"
	"os/signal"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/daemon"
	"github.com/kalvane/kalcount/internal/status"
	"github.com/kalvane/kalcount/internal/worker"
)

func newRunCommand(role config.Role) *cobra.Command {
	summaries := map[config.Role]string{
		config.Relay:  "Count a relay daemon's events into masked counters",
		config.Keeper: "Hold one share of every relay's masks",
		config.Tally:  "Sum the relays' reports and publish the results",
	}
	command := &cobra.Command{
		Use:     string(role) + " --config FILE",
		Short:   summaries[role],
		Long:    summaries[role] + ".\n\nThe node runs in the foreground and logs to standard error. SIGTERM, SIGINT or SIGHUP stops it cleanly.",
		Example: fmt.Sprintf("  kalcount %s --config my%[1]s/config.toml", role),
		Args:    cobra.NoArgs,
	}
	return runWithConfig(command, []config.Role{role}, func(cfg *config.Config, _ []string) error {
		if role == config.Relay {
			if err := confine.RestartForHeap(); err != nil {
				return err
			}
		}
		daemon.TuneProcess(role)
		if err := worker.ForbidCoreDumps(); err != nil {
			return err
		}
		ctx, stop := signal.NotifyContext(command.Context(), listStopSignals()...)
		defer stop()
		return daemon.Run(ctx, cfg, daemon.Options{})
	})
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status --config FILE",
		Short: "Show what a node is doing, and what its operator must fix",
		Long: `Show what a node is doing, and what its operator must fix. On a relay, the first line says whether
this round will count. The exit status is 0 only if the node is running and reports no problem.`,
		Example: `  kalcount status --config myrelay/config.toml
  kalcount status --config mykeeper/config.toml --format json`,
		Args: cobra.NoArgs,
	}
	format := command.Flags().String("format", "text", "output format: text or json")
	return runWithConfig(command, config.AllRoles, func(cfg *config.Config, _ []string) error {
		if *format != "text" && *format != "json" {
			return fmt.Errorf("--format is %q, expected text or json", *format)
		}
		report, err := status.Fetch(command.Context(), cfg)
		if err != nil {
			return err
		}
		if *format == "json" {
			err = json.NewEncoder(command.OutOrStdout()).Encode(report)
		} else {
			err = report.WriteText(command.OutOrStdout())
		}
		if err == nil && len(report.Problems) > 0 {
			err = fmt.Errorf("the %s needs attention", cfg.Role)
		}
		return err
	})
}
