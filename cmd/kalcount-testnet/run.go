package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/examples/workloads"
	"github.com/kalvane/kalcount/internal/testnet"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/oracle"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/supervisor"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

// commonFlags are those of the commands that take a workload.
type commonFlags struct {
	workloadPath, outputDirectory string
	writesProfiles                bool
}

func (f *commonFlags) register(command *cobra.Command, startsNodes bool) {
	command.Flags().StringVar(&f.workloadPath, "workload", "", "workload file (default: the demo)")
	command.Flags().StringVar(&f.outputDirectory, "output-dir", "", "directory for the output (default: a new temporary directory)")
	if startsNodes {
		command.Flags().BoolVar(&f.writesProfiles, "profile", false, "write CPU profiles of the collectors and of one relay process")
	}
}

// prepare loads the workload and chooses the output directory.
func (f *commonFlags) prepare() (plan *workload.Plan, err error) {
	if f.workloadPath == "" {
		plan, err = workload.Parse("demo", workloads.Demo)
	} else {
		plan, err = workload.Load(f.workloadPath)
	}
	if err == nil && f.outputDirectory == "" {
		f.outputDirectory, err = os.MkdirTemp("", "kalcount-testnet-")
	}
	return plan, err
}

func newRunCommand() *cobra.Command {
	var flags commonFlags
	var keepsRunning bool
	command := &cobra.Command{
		Use:   "run",
		Short: "Start every node as a process, run a workload, and check every promise",
		Example: "  kalcount-testnet run --keep-running\n" +
			"  kalcount-testnet run --workload examples/workloads/full-size.toml --output-dir out",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runWorkload(command, &flags, keepsRunning) },
	}
	flags.register(command, true)
	command.Flags().BoolVar(&keepsRunning, "keep-running", false, "after the workload, keep the network, its traffic and the results site running until interrupted")
	return command
}

func runWorkload(command *cobra.Command, flags *commonFlags, keepsRunning bool) error {
	plan, err := flags.prepare()
	if err != nil {
		return err
	}
	ctx := command.Context()
	output := command.OutOrStdout()
	isChecked := false
	err = supervisor.Run(ctx, plan, supervisor.Options{
		OutputDirectory: flags.outputDirectory, Progress: output, WritesProfiles: flags.writesProfiles, KeepsRunning: keepsRunning,
		Placement: supervisor.Placement{Hosts: []string{layout.Loopback}},
		Finish: func(observed *record.Record, tallyURL string) error {
			isChecked = true
			err := testnet.CheckRecord(plan, observed, flags.outputDirectory, output)
			if keepsRunning {
				fmt.Fprintf(output, "\nThe results site is at %s and gets a new round every %s until you press Ctrl-C.\n", tallyURL, plan.RoundDuration.Duration)
				<-ctx.Done()
			}
			return err
		},
	})
	if err != nil && !isChecked {
		summary := &oracle.Summary{Name: plan.Name, Violations: []string{"the run did not finish: " + err.Error()}, Rounds: []oracle.RoundSummary{}}
		err = errors.Join(err, testnet.WriteSummary(summary, flags.outputDirectory))
	}
	return err
}
