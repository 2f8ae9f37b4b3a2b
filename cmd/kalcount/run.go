package main

import (
	"fmt"
	"os/signal"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/daemon"
	"github.com/kalvane/kalcount/internal/system"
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
		system.TuneProcess(role)
		if err := worker.ForbidCoreDumps(); err != nil {
			return err
		}
		ctx, stop := signal.NotifyContext(command.Context(), listStopSignals()...)
		defer stop()
		return daemon.Run(ctx, cfg, daemon.Options{})
	})
}
