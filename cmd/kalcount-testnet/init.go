package main

import (
	"crypto/rand"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/measurement"
	"github.com/kalvane/kalcount/internal/network"
	"github.com/kalvane/kalcount/internal/roster"
	"github.com/kalvane/kalcount/internal/testnet/layout"
	"github.com/kalvane/kalcount/internal/testnet/workload"
)

const defaultBasePort = 18000

type initOptions struct {
	directory, measurementPath                 string
	relayCount, keeperCount, basePort          int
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
				options.keeperCount, options.relayCount, options.directory, layout.Loopback, options.basePort)
			fmt.Fprintln(command.OutOrStdout(), "A relay reports no round until a source, such as kalcount send, has connected to its events.sock.")
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.directory, "dir", "", "directory to write, which must not hold a network")
	flags.StringVar(&options.measurementPath, "measurement", "", "measurement file, whose schedule the flags replace (default: the shipped one)")
	flags.IntVar(&options.relayCount, "relays", 10, "number of relays")
	flags.IntVar(&options.keeperCount, "keepers", 3, "number of keepers")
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

func checkBasePort(basePort int) error {
	return checkFlagRange("base-port", basePort, 1, math.MaxUint16+1-layout.PortCount)
}

func writeNetwork(options initOptions) (err error) {
	for _, err := range []error{
		checkFlagRange("relays", options.relayCount, 1, roster.MaxRelayCount),
		checkFlagRange("keepers", options.keeperCount, network.MinKeeperCount, network.MaxKeeperCount),
		checkBasePort(options.basePort),
	} {
		if err != nil {
			return err
		}
	}
	m := measurement.Default()
	if options.measurementPath != "" {
		m, err = measurement.Load(options.measurementPath)
		if err != nil {
			return err
		}
	}
	m.Schedule = measurement.NewSchedule(options.roundDuration, options.reportGrace, options.publishTimeout)
	secret := rand.Text()
	files := layout.Layout{
		Directory: options.directory, BasePort: options.basePort, Measurement: m,
		CollectorHosts: slices.Repeat([]string{layout.Loopback}, 1+options.keeperCount),
		DeriveKey:      func(name string) [32]byte { return codec.HashValue([]string{secret, name}) },
	}
	for index := range options.relayCount {
		files.Relays = append(files.Relays, roster.Relay{
			Name: workload.FormatRelayName(index), Operator: workload.FormatOperatorName(index), Roles: roster.Guard | roster.Exit, Weight: 1,
		})
	}
	_, err = files.Write(workload.ListIndexes(1+options.keeperCount), workload.ListIndexes(options.relayCount))
	return err
}
