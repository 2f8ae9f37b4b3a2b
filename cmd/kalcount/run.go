package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os/signal"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/config"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/daemon"
	"github.com/kalvane/kalcount/internal/keyexpiry"
	"github.com/kalvane/kalcount/internal/node"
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
	runWithConfig(command, []config.Role{role}, func(cfg *config.Config, _ []string) error {
		restarts := map[config.Role]func() error{config.Relay: confine.RestartForHeap, config.Tally: confine.RestartForRegisters}
		if restart := restarts[role]; restart != nil {
			if err := restart(); err != nil {
				return err
			}
		}
		system.TuneProcess(role)
		if err := worker.ForbidCoreDumps(); err != nil {
			return err
		}
		ctx, stop := signal.NotifyContext(command.Context(), listStopSignals()...)
		defer stop()
		if role == config.Relay {
			go confine.EraseGarbageRegularly(ctx)
		}
		var options daemon.Options
		if role == config.Keeper {
			options.Logger = system.NewLogger(cfg.LogLevel)
			options.WrapRuntime = func(runtime node.Runtime) node.Runtime { return keyexpiry.WrapRuntime(runtime, options.Logger) }
		}
		return daemon.Run(ctx, cfg, options)
	})
	if role == config.Keeper {
		eraseKeysUnlessRunnable(command)
	}
	return command
}

// eraseKeysUnlessRunnable makes a keeper's command erase the expired round keys and fail, if the configuration is refused,
// the keys could reach swap, or the process replaces a keeper that has had a fatal error.
func eraseKeysUnlessRunnable(command *cobra.Command) {
	run := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		path := command.Flag("config").Value.String()
		_, loadErr := config.Load(path)
		cause := cmp.Or(keyexpiry.FindFatalError(), loadErr, worker.ForbidSwap())
		if cause == nil {
			return run(command, arguments)
		}
		ctx, stop := signal.NotifyContext(command.Context(), listStopSignals()...)
		defer stop()
		logger := system.NewLogger(slog.LevelInfo)
		eraser := keyexpiry.Eraser{Config: config.LoadKeeperPaths(path), Logger: logger, RawClock: system.OpenRawClock(logger)}
		eraser.WatchStart(ctx)()
		return errors.Join(cause, eraser.EraseKeysAfterFailedStart(ctx, cause))
	}
}
