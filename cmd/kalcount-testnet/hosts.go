package main

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/protocol"
	"github.com/kalvane/kalcount/internal/testnet"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/record"
	"github.com/kalvane/kalcount/internal/testnet/supervisor"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

func newHostCommand() *cobra.Command {
	var flags commonFlags
	var placement supervisor.Placement
	var startTime int64
	var journalPath string
	command := &cobra.Command{
		Use:   "host --hosts A,B,... --index I --start UNIX_TIME",
		Short: "Run one machine's share of a workload, and write its record",
		Long: "Run one machine's share of a workload, and write its record.\n\n" +
			"Give every machine the same workload, --hosts, --start and --base-port. The keys of the nodes follow from\n" +
			"the workload's seed and are not secret, so use a private network.\n\n" +
			"During the run, the same command restarts the machine's nodes with the state that --output-dir still holds,\n" +
			"and continues the record in --journal. A machine with relays needs that journal.",
		Example: "  kalcount-testnet host --workload w.toml --hosts a.example.org,b.example.org,c.example.org --index 1 --start 1800000000 --output-dir out",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := flags.prepare()
			if err != nil {
				return err
			}
			if err := errors.Join(checkFlagRange("index", placement.HostIndex, 0, len(placement.Hosts)-1),
				checkBasePort(placement.BasePort, layout.CountPorts(plan.Network.Topology))); err != nil {
				return err
			}
			schedule := plan.GetSchedule()
			seconds := int64(schedule.RoundDuration / time.Second)
			earliest := time.Unix(startTime, 0).Add(schedule.EnrollWindow + time.Second - 1).Unix()
			placement.FirstRound = protocol.RoundID((earliest + seconds - 1) / seconds * seconds)
			placement.IsLate = startTime <= time.Now().Unix()
			if end := placement.FirstRound.Time().Add(plan.ComputePhaseOffset(plan.RoundCount, workload.Voting) + schedule.PublishTimeout); end.Before(time.Now()) {
				return fmt.Errorf("--start is %d, so the last round expired at %s: expected a Unix time in the future", startTime, end.UTC().Format(time.RFC3339))
			}
			return supervisor.Run(command.Context(), plan, supervisor.Options{
				OutputDirectory: flags.outputDirectory, Placement: placement, Progress: command.OutOrStdout(), WritesProfiles: flags.writesProfiles,
				JournalPath: cmp.Or(journalPath, filepath.Join(flags.outputDirectory, supervisor.JournalFile)),
				Finish: func(observed *record.Record, _ string) error {
					path := filepath.Join(flags.outputDirectory, supervisor.RecordFile)
					fmt.Fprintln(command.OutOrStdout(), "Writing", path)
					return observed.Save(path)
				},
			})
		},
	}
	flags.register(command, true)
	command.Flags().StringSliceVar(&placement.Hosts, "hosts", nil, "address of each machine; the first ones run the tally's nodes, and the next ones the keepers'")
	command.Flags().IntVar(&placement.HostIndex, "index", 0, "index of this machine in --hosts")
	command.Flags().IntVar(&placement.BasePort, "base-port", defaultBasePort, "first of the ports, 100 for each 49 collector nodes")
	command.Flags().Int64Var(&startTime, "start", 0, "Unix time by which all machines are ready; round 1 is the first to enroll from then on")
	command.Flags().StringVar(&journalPath, "journal", "", "file that keeps the record across restarts (default: "+supervisor.JournalFile+" in --output-dir)")
	requireFlags(command, "hosts", "index", "start")
	return command
}

func newCheckCommand() *cobra.Command {
	var flags commonFlags
	command := &cobra.Command{
		Use:     "check RECORD...",
		Short:   "Check the records of the machines of a run, and write its summary",
		Long:    "Check the records of the machines of a run, and write its summary.\n\nThe record of a machine without relays may be missing, if one with a tally node or keeper 0's first node is given.",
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
			plan, err := flags.prepare()
			if err != nil {
				return err
			}
			merged, err := record.Merge(plan, records)
			if err != nil {
				return err
			}
			return testnet.CheckRecord(plan, merged, flags.outputDirectory, command.OutOrStdout())
		},
	}
	flags.register(command, false)
	return command
}
