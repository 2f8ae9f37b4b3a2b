package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/stream/sender"
	"github.com/kalvane/kalcount/internal/worker"
)

const sendHelp = `Send JSON Lines events to a relay.

A daemon's events are a stream, which lasts for as long as the daemon runs:

  --continuous -- COMMAND  runs the daemon, passes on signals, and sends its standard output, which is a
                           pseudo-terminal. Any exit status but 0 is a crash, which costs the current round.
  --continuous             reads a pipe from the daemon instead. It cannot tell a crash from an exit, so the
                           end of the pipe costs the current round.
  --follow LOG             copies a log, or "-" for a pipe, in which the daemon itself writes the heartbeats of
                           event protocol 2. The log may be rotated with logrotate's "create".

Any other input is a batch, which counts once or not at all. The relay needs a running daemon too, or
source_mode = "batch" in its config.toml. To have such a relay report zeros, send /dev/null.

  -- COMMAND               runs a job, and commits its standard output only if it exits with status 0.
  FILE                     commits a file, or the file on standard input if FILE is absent or "-". A pipe is refused.

  Exit status 0: the batch counts.  1: it does not; send it again.  3: it may; follow the printed advice.
  After status 3 or a kill, the same command is safe to repeat. Only a repeat with the batch's ID, or of an
  unchanged FILE, is sure to keep the round.

A rejected line is reported on standard error and affects no other line.
A missing field that a statistic reads, or a type that looks misspelled, gets one warning.
Line numbers would put a relay's counts in a log, so they are shown only for a batch, and on a terminal.`

// eventSender is one run of the send command.
type eventSender struct {
	socketPath                string
	isFollowing, isContinuous bool
	// usesPipe triples a daemon's throughput, and lets its processes share the output. It is off by default, because runtimes buffer
	// for a pipe, unnoticed. See journal/bugs/buffered-daemon-is-miscounted.md.
	usesPipe             bool
	sourceName           string
	eventTypes           []string
	batchID, batchIDPath string
	timeout              time.Duration
	// isTimeoutSet makes timeout bound the wait for a daemon's exit after a signal. Otherwise the service manager does.
	isTimeoutSet bool

	// The input is the output of commandLine, or the file at inputPath, or else stdin.
	commandLine []string
	inputPath   string
	inputName   string
	stdin       io.Reader
	stderr      *queuedWriter
	log         sender.Log

	// isIDSaved is set while the batch's ID is kept for a repeat of the unchanged command.
	isIDSaved atomic.Bool
	// waitsForOutcome is nil for a stream.
	waitsForOutcome func() bool
	// rejectionToken is 0 until the first rejection, and gets a new random value at each. A counter would be a count of events.
	rejectionToken atomic.Uint64
}

func newSendCommand() *cobra.Command {
	s := &eventSender{}
	command := &cobra.Command{
		Use:   "send --socket PATH [--continuous | --follow] [FILE | -- COMMAND...]",
		Short: "Send JSON Lines events from a daemon, a job, a file or a log to a relay",
		Long:  sendHelp,
		Example: `  kalcount send --socket myrelay/events.sock --continuous -- kalvane --events-to-stdout
  kalcount send --socket myrelay/events.sock -- ./export-events.sh
  kalcount send --socket myrelay/events.sock events.jsonl
  kalcount send --socket myrelay/events.sock --follow /run/kalvane/events.jsonl`,
		PreRunE: func(command *cobra.Command, _ []string) error {
			// Cobra's own check follows, and bypasses FlagErrorFunc.
			if err := cmp.Or(command.ValidateRequiredFlags(), command.ValidateFlagGroups()); err != nil {
				return command.FlagErrorFunc()(command, err)
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := confine.RestartForHeap(); err != nil {
				return s.explainUnsentBatch(err)
			}
			go confine.EraseGarbageRegularly(command.Context())
			// One thread sends faster than a relay counts, and further ones only add wake-ups.
			runtime.GOMAXPROCS(1)
			s.stdin = command.InOrStdin()
			s.stderr = &queuedWriter{output: command.ErrOrStderr()}
			defer s.stderr.flush()
			defer s.log.FlushEntries()
			if s.stderr.output == os.Stderr {
				log.SetOutput(s.stderr) // A sender.Log writes there.
			}
			if err := s.checkIDFile(); err != nil {
				return err
			}
			if err := s.parseArguments(command, arguments); err != nil {
				return s.explainUnsentBatch(err)
			}
			// A COMMAND must start first, or it would inherit the limit.
			if s.commandLine == nil {
				if err := worker.ForbidCoreDumps(); err != nil {
					return s.explainUnsentBatch(err)
				}
			}
			switch {
			case s.isFollowing:
				return s.followLog(command.Context())
			case s.isContinuous && s.commandLine != nil:
				return s.runDaemon(command.Context())
			case s.isContinuous:
				return s.forwardPipe(command.Context())
			}
			return s.sendBatch(command.Context())
		},
	}
	// The exit status 1 would ask for a batch again that may have committed. Parsing stops at the first invalid flag.
	command.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		err = command.Parent().FlagErrorFunc()(command, err)
		if slices.ContainsFunc(os.Args, func(argument string) bool { return strings.HasPrefix(argument+"=", "--batch-id=") }) {
			return exitError{err, undecidedExitStatus}
		}
		return err
	})
	addRequiredFlag(command, &s.socketPath, "socket", "`PATH` of the relay's event socket (required)")
	flags := command.Flags()
	flags.BoolVar(&s.isContinuous, "continuous", false, "the events come straight from a daemon, which writes each at once")
	flags.BoolVar(&s.isFollowing, "follow", false, "copy the stream in the log FILE until stopped")
	flags.BoolVar(&s.usesPipe, "pipe", false, "with --continuous -- COMMAND: give a daemon that flushes each event a pipe, which several processes can share")
	flags.StringVar(&s.sourceName, "source", "", "with --continuous: the daemon's `NAME` among the relay's sources (default: an unused one)")
	flags.StringSliceVar(&s.eventTypes, "event-types", nil, "with --continuous: the `TYPES` that the daemon reports (default: all)")
	flags.StringVar(&s.batchID, "batch-id", "", "repeat, with the same events, the batch that may have committed under this `ID`")
	flags.StringVar(&s.batchIDPath, "batch-id-file", "", "save the batch's ID in the new file `PATH` before the commit")
	flags.DurationVar(&s.timeout, "timeout", time.Minute, "longest wait for the relay: to take a batch, and to confirm the last event")
	flags.Duration("max-lag", 0, "ignored")
	cobra.CheckErr(flags.MarkHidden("max-lag"))
	command.MarkFlagsMutuallyExclusive("follow", "continuous", "batch-id")
	command.MarkFlagsMutuallyExclusive("follow", "continuous", "batch-id-file")
	return command
}

func (s *eventSender) parseArguments(command *cobra.Command, paths []string) error {
	flags := command.Flags()
	s.isTimeoutSet = flags.Changed("timeout")
	if flags.Changed("max-lag") {
		fmt.Fprintln(s.stderr, "warning: --max-lag is ignored, because the round's max_source_gap limits stalls")
	}
	s.inputName = "stdin"
	if index := command.ArgsLenAtDash(); index >= 0 && index < len(paths) {
		s.commandLine = paths[index:]
		s.inputName = paths[index]
		paths = paths[:index]
	} else if len(paths) > 0 && paths[0] != "-" {
		s.inputPath = paths[0]
		s.inputName = paths[0]
	}
	for index, eventType := range s.eventTypes {
		s.eventTypes[index] = strings.TrimSpace(eventType)
	}
	hasInvalidPath := len(paths) == 1 && (s.commandLine != nil || paths[0] == "")
	switch {
	case len(paths) > 1 || hasInvalidPath:
		return fmt.Errorf("got the paths %q, expected one FILE or a COMMAND after --", paths)
	case command.ArgsLenAtDash() >= 0 && s.commandLine == nil:
		return errors.New("expected a COMMAND after --")
	case s.timeout <= 0:
		return fmt.Errorf("--timeout is %v, expected a positive duration", s.timeout)
	case s.isFollowing && len(paths) == 0:
		return errors.New("--follow needs the path of a log file, or - for standard input")
	case s.isContinuous && s.inputPath != "":
		return errors.New("--continuous takes no FILE: put a daemon's command after --, redirect a FIFO with <, or use --follow for a log")
	case !s.isContinuous && (flags.Changed("source") || flags.Changed("event-types")):
		return errors.New("--source and --event-types need --continuous: a log names its own source, and a batch has none")
	case s.usesPipe && (!s.isContinuous || s.commandLine == nil):
		return errors.New("--pipe needs --continuous -- COMMAND")
	case flags.Changed("batch-id") && s.batchID == "":
		return errEmptyBatchID
	case flags.Changed("batch-id-file") && s.batchIDPath == "":
		return errors.New("--batch-id-file is empty, expected a path")
	}
	return nil
}

func (s *eventSender) buildOptions() client.Options {
	options := client.Options{Retention: max(s.timeout, client.DefaultRetention), OnOutage: s.printOutage, OnUncounted: s.printUncounted}
	options.OnRejected = s.printRejection
	options.OnWarning = s.printWarning
	return options
}
