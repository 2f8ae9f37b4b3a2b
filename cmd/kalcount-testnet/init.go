package main

import (
	"crypto/rand"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const (
	defaultBasePort = 18000
	batchMode       = "batch"
)

// sourceHints says, for each value of --source-mode, what a relay needs in order to report.
var sourceHints = map[string]string{
	batchMode:    "A relay reports only the rounds in which kalcount send has sent a batch to its events.sock.",
	"continuous": "A relay reports the rounds that its daemon, such as kalcount send --continuous, covers at its events.sock.",
}

type initOptions struct {
	directory, measurementPath, sourceMode     string
	relayCount, basePort                       int
	topology                                   workload.Topology
	roundDuration, reportGrace, publishTimeout time.Duration
}

func newInitCommand() *cobra.Command {
	var options initOptions
	command := &cobra.Command{
		Use:     "init --dir DIR",
		Short:   "Write a loopback network for the kalcount binary, and start nothing",
		Example: "  kalcount-testnet init --dir net --relays 10 --keepers 3 --base-port 18000 --round-duration 20s --report-grace 5s --publish-timeout 15s",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := writeNetwork(options); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote a tally, %d keepers and %d relays to %s. The tally will serve http://%s:%d\n",
				options.topology.KeeperCount, options.relayCount, options.directory, layout.Loopback, options.basePort)
			fmt.Fprintln(command.OutOrStdout(), sourceHints[options.sourceMode])
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", "", "directory to write, which must not hold a network")
	flags.StringVar(&options.measurementPath, "measurement", "", "measurement file, whose schedule the flags replace, apart from max_source_gap (default: the shipped one)")
	flags.StringVar(&options.sourceMode, "source-mode", batchMode, "batch, or continuous to declare one daemon per relay")
	flags.IntVar(&options.relayCount, "relays", 10, "number of relays")
	flags.IntVar(&options.topology.KeeperCount, "keepers", 3, "number of keepers")
	flags.IntVar(&options.topology.TallyNodeCount, "tally-nodes", 1, "number of nodes of the tally: 1, or 3 to 16")
	flags.IntVar(&options.topology.KeeperNodeCount, "keeper-nodes", 1, "number of nodes of each keeper: 1 or 3")
	flags.IntVar(&options.basePort, "base-port", defaultBasePort, "first of 100 ports; the tally serves HTTP on it, and keeper I on base-port+1+I")
	flags.DurationVar(&options.roundDuration, "round-duration", 20*time.Second, "duration of a round, in whole seconds")
	flags.DurationVar(&options.reportGrace, "report-grace", 5*time.Second, "time from the end of a round to the report deadline")
	flags.DurationVar(&options.publishTimeout, "publish-timeout", 15*time.Second, "time from the report deadline to expiry")
	requireFlags(command, "dir")
	return command
}

func checkFlagRange(name string, value, low, high int) error {
	if value < low || value > high {
		return fmt.Errorf("--%s is %d, expected %d to %d", name, value, low, high)
	}
	return nil
}

func checkBasePort(basePort, portCount int) error {
	return checkFlagRange("base-port", basePort, 1, math.MaxUint16+1-portCount)
}

func checkNodeFlag(role workload.Target, nodeCount int) error {
	if err := workload.CheckNodeCount(role, nodeCount); err != nil {
		return fmt.Errorf("--%s-nodes %w", role, err)
	}
	return nil
}

func writeNetwork(options initOptions) (err error) {
	for _, err := range []error{
		checkFlagRange("relays", options.relayCount, 1, roster.MaxRelayCount),
		checkFlagRange("keepers", options.topology.KeeperCount, network.MinKeeperCount, network.MaxKeeperCount),
		checkNodeFlag(workload.Tally, options.topology.TallyNodeCount),
		checkNodeFlag(workload.Keeper, options.topology.KeeperNodeCount),
		checkBasePort(options.basePort, layout.BlockSize),
	} {
		if err != nil {
			return err
		}
	}
	if sourceHints[options.sourceMode] == "" {
		return fmt.Errorf("--source-mode is %q, expected batch or continuous", options.sourceMode)
	}
	nodes := options.topology.ListNodes()
	if len(nodes) > layout.NodesPerBlock {
		return fmt.Errorf("the collectors have %d nodes, but %d ports fit at most %d: lower --keepers, --keeper-nodes or --tally-nodes", len(nodes), layout.BlockSize, layout.NodesPerBlock)
	}
	applySchedule := func(m *measurement.Measurement) {
		schedule := measurement.NewSchedule(options.roundDuration, options.reportGrace, options.publishTimeout)
		schedule.MaxSourceGap = min(m.Schedule.MaxSourceGap, options.roundDuration)
		m.SetSchedule(schedule)
	}
	m := measurement.NewDefault()
	applySchedule(m)
	if options.measurementPath != "" {
		m, err = measurement.Load(options.measurementPath, applySchedule)
		if err != nil {
			return err
		}
	}
	secret := rand.Text()
	files := layout.Layout{
		Directory: options.directory, BasePort: options.basePort, Measurement: m,
		Topology: options.topology, Hosts: []string{layout.Loopback}, IsBatchMode: options.sourceMode == batchMode,
		DeriveKey: func(name string) [32]byte { return codec.HashValue([]string{secret, name}) },
	}
	roles := roster.NewRoleSet(m.ListSegmentRoles()...).Union(roster.GuardAndExit)
	for index := range options.relayCount {
		files.Relays = append(files.Relays, roster.Relay{
			Name: workload.FormatRelayName(index), Operator: workload.FormatOperatorName(index), Roles: roles, Weight: 1,
		})
	}
	return files.Write(nodes, workload.ListIndexes(options.relayCount))
}
