// Command promise-probe runs the sources, readers and checker of the promise check against nodes
// that something else starts and fails, for example on several machines. See ../README.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/tests/promises/check"
	"github.com/kalvane/kalcount/tests/promises/probe"
	"github.com/kalvane/kalcount/tests/promises/record"
)

const (
	tickBinsPerRelay = 16
	stopTimeout      = time.Minute
)

func main() {
	root := &cobra.Command{Use: "promise-probe", SilenceUsage: true}
	root.AddCommand(newMeasurementCommand(), newSourceCommand(), newReadCommand(), newCheckCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func requireFlags(command *cobra.Command, names ...string) *cobra.Command {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

// newRecordingCommand returns a command that appends to the file of its --record flag.
func newRecordingCommand(use, short string, run func(context.Context, *record.Writer) error) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	path := command.Flags().String("record", "", "record `FILE` to append to")
	command.RunE = func(command *cobra.Command, _ []string) error {
		writer, err := record.OpenWriter(*path)
		if err != nil {
			return err
		}
		return errors.Join(run(command.Context(), writer), writer.Close())
	}
	return requireFlags(command, "record")
}

func newMeasurementCommand() *cobra.Command {
	command := &cobra.Command{Use: "measurement", Short: "Print the measurement file that the network must use", Args: cobra.NoArgs}
	relayCount := command.Flags().Int("relays", 0, "number of relays, at least 8")
	maxSourceGap := command.Flags().Duration("max-source-gap", 4*time.Second, "the measurement's max_source_gap")
	command.RunE = func(*cobra.Command, []string) error {
		_, err := fmt.Print(record.FormatMeasurement(*relayCount, tickBinsPerRelay, *maxSourceGap))
		return err
	}
	return requireFlags(command, "relays")
}

func newSourceCommand() *cobra.Command {
	var relay probe.Relay
	var kalcount string
	command := newRecordingCommand("source", "Send events to one relay until SIGTERM", func(ctx context.Context, writer *record.Writer) error {
		earlier, err := writer.ReadRecord()
		if err != nil {
			return err
		}
		source := probe.StartSource(relay, tickBinsPerRelay, writer)
		if kalcount != "" {
			probe.SendBatches(ctx, kalcount, relay, earlier.Batches, writer)
		}
		<-ctx.Done()
		if !source.Stop(stopTimeout) {
			return fmt.Errorf("the relay has not received the last heartbeat within %s", stopTimeout)
		}
		return nil
	})
	command.Flags().StringVar(&relay.Socket, "socket", "", "`PATH` of the relay's event socket")
	command.Flags().IntVar(&relay.Index, "index", 0, "I in the relay's name, relay-I")
	command.Flags().IntVar(&relay.RelayCount, "relays", 0, "number of relays")
	command.Flags().StringVar(&relay.SourceName, "source", "daemon-1", "`NAME` of the source in the relay's configuration")
	command.Flags().StringVar(&kalcount, "kalcount", "", "`PATH` of the kalcount binary; if set, also run its send command")
	return requireFlags(command, "socket", "index", "relays")
}

func newReadCommand() *cobra.Command {
	var reader probe.Reader
	command := newRecordingCommand("read", "Poll one collector's node until SIGTERM, and then make the final read", func(ctx context.Context, writer *record.Writer) error {
		reader.Writer = writer
		reader.Run(ctx)
		return nil
	})
	command.Flags().StringVar(&reader.Node, "collector", "", "tally, keeper-I, tally-node-J or keeper-I-node-J")
	command.Flags().StringVar(&reader.URL, "url", "", "`URL` of its public HTTP API")
	command.Flags().StringVar(&reader.NetworkFile, "network", "", "network `FILE`")
	command.Flags().StringVar(&reader.Kalcount, "kalcount", "", "`PATH` of the kalcount binary")
	command.Flags().StringVar(&reader.KeyDirectory, "round-keys", "", "the keeper's round key `DIRECTORY`, if it is on this machine")
	return requireFlags(command, "collector", "url", "network", "kalcount")
}

func newCheckCommand() *cobra.Command {
	return &cobra.Command{
		Use: "check RECORD_FILE...", Short: "Check records against the promises; exit 0 only if none is broken", Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			input, err := record.ReadFiles(paths...)
			if err != nil {
				return err
			}
			report := check.VerifyRecord(input)
			fmt.Print(report)
			if len(report.Violations) > 0 {
				return fmt.Errorf("%d violations", len(report.Violations))
			}
			return nil
		},
	}
}
