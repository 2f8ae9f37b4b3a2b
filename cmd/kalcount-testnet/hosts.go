package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/supervisor"
)

func newHostCommand() *cobra.Command {
	var flags commonFlags
	var placement supervisor.Placement
	var startTime int64
	command := &cobra.Command{
		Use:   "host --hosts A,B,... --index I --start UNIX_TIME",
		Short: "Run one machine's share of a workload, and write its record",
		Long: "Run one machine's share of a workload, and write its record.\n\n" +
			"Give every machine the same workload, --hosts, --start and --base-port. The keys of the nodes follow from\n" +
			"the workload's seed and are not secret, so use a private network.",
		Example: "  kalcount-testnet host --workload w.toml --hosts a.example.org,b.example.org,c.example.org --index 1 --start 1800000000 --output-dir out",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := errors.Join(checkFlagRange("index", placement.HostIndex, 0, len(placement.Hosts)-1), checkBasePort(placement.BasePort)); err != nil {
				return err
			}
			if startTime <= time.Now().Unix() {
				return fmt.Errorf("--start is %d, expected a Unix time in the future", startTime)
			}
			plan, err := flags.prepare()
			if err != nil {
				return err
			}
			schedule := plan.GetSchedule()
			seconds := int64(schedule.RoundDuration / time.Second)
			earliest := time.Unix(startTime, 0).Add(schedule.EnrollWindow + time.Second - 1).Unix()
			placement.FirstRound = protocol.RoundID((earliest + seconds - 1) / seconds * seconds)
			return supervisor.Run(command.Context(), plan, supervisor.Options{
				OutputDirectory: flags.outputDirectory, Placement: placement, Progress: command.OutOrStdout(), WritesProfiles: flags.writesProfiles,
				Finish: func(observed *record.Record, _ string) error {
					path := filepath.Join(flags.outputDirectory, supervisor.RecordFile)
					fmt.Fprintln(command.OutOrStdout(), "Writing", path)
					return observed.Save(path)
				},
			})
		},
	}
	flags.register(command, true)
	command.Flags().StringSliceVar(&placement.Hosts, "hosts", nil, "address of each machine; the first runs the tally")
	command.Flags().IntVar(&placement.HostIndex, "index", 0, "index of this machine in --hosts")
	command.Flags().IntVar(&placement.BasePort, "base-port", defaultBasePort, "first of 100 ports")
	command.Flags().Int64Var(&startTime, "start", 0, "Unix time by which all machines are ready; round 1 is the first to enroll from then on")
	requireFlags(command, "hosts", "index", "start")
	return command
}

func newCheckCommand() *cobra.Command {
	var flags commonFlags
	command := &cobra.Command{
		Use:     "check RECORD...",
		Short:   "Check the records of all machines of a run, and write its summary",
		Example: "  kalcount-testnet check --workload w.toml --output-dir out *.example.org/record.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			records := make([]*record.Record, len(paths))
			for index, path := range paths {
				records[index], err = record.Load(path)
				if err != nil {
					return err
				}
			}
			merged, err := record.Merge(records)
			if err != nil {
				return err
			}
			plan, err := flags.prepare()
			if err != nil {
				return err
			}
			return testnet.CheckRecord(plan, merged, flags.outputDirectory, command.OutOrStdout())
		},
	}
	flags.register(command, false)
	return command
}
