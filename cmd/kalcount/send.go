package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/kalvane/kalcount/client"
	"github.com/kalvane/kalcount/internal/unixsocket"
)

// defaultMaxLag is the least default max_source_gap, so that no event moves further in time than a round declares.
const defaultMaxLag = 2 * time.Second

type dialFunc = func(ctx context.Context, socketPath string) (net.Conn, error)

// eventSender is one run of the send command.
type eventSender struct {
	inputName string
	stdin     io.Reader // nil if inputName is a path
	stderr    io.Writer
	timeout   time.Duration
	maxLag    time.Duration
	// writerTimeout bounds the wait for a daemon's exit after a signal. If it is zero, the service manager does.
	writerTimeout time.Duration
	// interrupted ends when the user gives up a clean stop.
	interrupted context.Context
	dial        dialFunc
	source      *client.Client
	lines       lineNumberIndex
	// isRegularFile allows event counts in the output. Those of a pipe or a followed log can be a relay's live counts, which no log may hold.
	isRegularFile bool
	isBatch       bool
	// firstEventOnce sets hasFirstEvent, unless abandonBatch precedes the first event. Then no event is sent.
	firstEventOnce sync.Once
	hasFirstEvent  bool
	progress       batchProgress
	// inputID is the same in a repetition of a batch. It is empty for a device, such as a terminal, which holds no batch.
	inputID string
	// inputInfo describes a regular file at the start, and is nil for any other input.
	inputInfo os.FileInfo
	// markedAt is the time of the last markCaughtUp, or of openForwarder.
	markedAt time.Time
	// lossCauses are those that printLoss has printed.
	lossCauses []string
	// hasStarted is unset while waitUntilCounting prints an outage itself.
	hasStarted atomic.Bool
}

func newSendCommand() *cobra.Command {
	var socketPath string
	var isFollowing, isContinuous bool
	s := &eventSender{inputName: "stdin", dial: unixsocket.Dial}
	recordUsageError := func(command *cobra.Command, paths []string, err error) error {
		if err != nil {
			recordUnsentInputs(command, sendArguments{socketPath: socketPath, paths: paths, isFollowing: isFollowing, isContinuous: isContinuous})
		}
		return err
	}
	command := &cobra.Command{
		Use:   "send --socket PATH [--follow | --continuous] [FILE]",
		Short: "Send JSON Lines events from a file, a pipe or a log to a relay",
		Long: `Send JSON Lines events from FILE, or from standard input if FILE is absent or "-", to a relay.

The command first waits until the relay is counting. It exits 0 only once the relay has counted
every event, and has given up no round since the first.
A rejected line is reported on standard error and affects no other line.
A missing field that a statistic reads, or a type that looks misspelled, gets one warning and is no failure.
Line numbers would put a relay's live counts in a log, so those of a pipe are shown only on a terminal.

A relay reports a round only if its sources cover it, and a file or a pipe covers no time. So the relay needs
a daemon too, or source_mode = "batch" in its config.toml. To have such a relay report zeros, send /dev/null.

Two forms run for as long as a daemon does, and cover that time:

  --follow      sends the lines that are appended to a log, also after the log is renamed and created again.
                It covers the time in which the daemon writes a heartbeat to the log every second:
                  {"type":"heartbeat","sequence":0,"event_count":0,"time_ms":1800000000000}
                sequence counts the run's heartbeats, and event_count the events since the previous one.
                At a clean exit, a further one has "last":true. A bare {"type":"heartbeat"} proves less.
                If it may have missed a line, as after copytruncate or its own restart, the round does not count.
  --continuous  covers the time in which a pipe is open. Its writer must be the daemon itself, not tail -f.
                It needs no heartbeats, and checks numbered ones as --follow does.

With both, the daemon must flush each event. After SIGTERM, SIGINT or SIGHUP they wait for it to stop: without
a limit, unless --timeout is given. A further SIGINT gives up the round.`,
		Example: `  kalcount send --socket myrelay/events.sock events.jsonl
  echo '{"type":"exit_circuit"}' | kalcount send --socket myrelay/events.sock
  kalcount send --socket myrelay/events.sock --follow /run/kalvane/events.jsonl`,
		Args: func(command *cobra.Command, arguments []string) error {
			return recordUsageError(command, arguments, cobra.MaximumNArgs(1)(command, arguments))
		},
		PreRunE: func(command *cobra.Command, arguments []string) error {
			err := cmp.Or(command.ValidateFlagGroups(), s.validateDurations())
			if err == nil && isFollowing && (len(arguments) == 0 || arguments[0] == "-") {
				err = errors.New("--follow needs the path of a log file")
			}
			return recordUsageError(command, arguments, err)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("timeout") {
				s.writerTimeout = s.timeout
			}
			stderr := &queuedWriter{output: command.ErrOrStderr()}
			if s.stdin, s.stderr = command.InOrStdin(), stderr; stderr.output == os.Stderr {
				log.SetOutput(stderr) // The client's default callbacks log there.
			}
			if len(arguments) == 1 && arguments[0] != "-" {
				s.inputName, s.stdin = arguments[0], nil
			}
			ctx, interrupted, release := watchSignals(command.Context())
			s.interrupted = interrupted
			defer func() {
				release() // The source has ended, so a signal may now end the process.
				stderr.flush()
			}()
			if isFollowing {
				return s.followLog(ctx, socketPath)
			}
			if err := s.inspectInput(); err != nil {
				return recordUsageError(command, arguments, err)
			}
			if !isContinuous {
				return s.sendBatch(ctx, socketPath)
			}
			err := s.forwardPipe(ctx, socketPath)
			if s.source == nil {
				return recordUsageError(command, arguments, err)
			}
			return err
		},
	}
	command.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		recordInvalidCommandLine(command, socketPath)
		if command.HasParent() {
			return command.Parent().FlagErrorFunc()(command, err)
		}
		return err
	})
	addRequiredFlag(command, &socketPath, "socket", "`PATH` of the relay's event socket (required)")
	command.Flags().BoolVar(&isFollowing, "follow", false, "send the lines that are appended to FILE until stopped")
	command.Flags().BoolVar(&isContinuous, "continuous", false, "the pipe comes straight from a daemon, which writes each event at once")
	command.MarkFlagsMutuallyExclusive("follow", "continuous")
	command.Flags().DurationVar(&s.timeout, "timeout", time.Minute,
		"longest wait for the relay: to start counting, to free buffer space, and to acknowledge the last event")
	command.Flags().DurationVar(&s.maxLag, "max-lag", defaultMaxLag,
		"with --follow or --continuous: longest stall of this command, and longest time between heartbeats")
	return command
}

func (s *eventSender) validateDurations() error {
	if s.timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", s.timeout)
	}
	if s.maxLag < defaultMaxLag {
		return fmt.Errorf("--max-lag is %v, expected at least %v", s.maxLag, defaultMaxLag)
	}
	return nil
}

// inspectInput sets isRegularFile, inputID and inputInfo. It does not open the input, because opening a FIFO blocks until it has a writer.
func (s *eventSender) inspectInput() (err error) {
	var info os.FileInfo
	var status unix.Stat_t
	if file, isFile := s.stdin.(*os.File); isFile {
		if info, err = file.Stat(); err == nil && info.Mode().IsRegular() {
			err = unix.Fstat(int(file.Fd()), &status)
		}
	} else if s.stdin == nil {
		if info, err = os.Stat(s.inputName); err == nil {
			err = unix.Stat(s.inputName, &status)
		}
	}
	if err == nil && info != nil && info.IsDir() {
		return fmt.Errorf("%s is a directory", s.inputName)
	}
	s.isRegularFile = err == nil && info != nil && info.Mode().IsRegular()
	if s.isRegularFile {
		s.inputInfo, s.inputID = info, formatFileID(&status)
	} else if info != nil && info.Mode()&(os.ModeNamedPipe|os.ModeSocket) != 0 {
		s.inputID = rand.Text() // Nothing shows that a later pipe has the same events.
	}
	return err
}

// formatFileID uses the change time, because other content can get the same inode and modification time. The size would show the
// event count. The first line has the fields that a change of metadata or a reboot keeps.
func formatFileID(status *unix.Stat_t) string {
	return fmt.Sprintln(status.Ino, status.Mtim.Nano()) + fmt.Sprintln(status.Dev, status.Ctim.Nano())
}

// formatPathID stands for the inputID of a file that cannot be found.
func (s *eventSender) formatPathID() string {
	absolute, _ := filepath.Abs(s.inputName) // Without a working directory, a relative path names no file.
	return absolute
}

func (s *eventSender) buildOptions() client.Options {
	options := client.Options{
		ConnectTimeout: min(s.timeout, client.DefaultConnectTimeout),
		Retention:      max(s.timeout, client.DefaultRetention),
		Dial:           s.dial,
		OnOutage:       s.printOutage,
	}
	// Otherwise the client logs each cause once, without a line number.
	if s.showsLineNumbers() {
		options.OnRejected, options.OnWarning = s.printRejection, s.printWarning
	}
	return options
}
