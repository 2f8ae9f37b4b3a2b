package probe

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// The exit statuses of `kalcount send`, and that of a process that a signal has ended.
const committedStatus, failedStatus, undecidedStatus, killedStatus = 0, 1, 3, -1

const (
	// maxKillDelay is about twice the duration of a batch on an idle machine.
	maxKillDelay   = 30 * time.Millisecond
	maxRepeatCount = 3
)

var (
	printedBatchID = regexp.MustCompile(`--batch-id (\S+)`)
	batchForms     = []record.BatchForm{record.PipeForm, record.FileForm, record.KilledForm, record.CommandForm, record.KilledForm, record.FailingCommandForm, record.TornPipeForm}
)

// SendBatches runs `kalcount send` again and again until ctx ends, one run at a time. It takes the
// relay's bins in sequence, starting after that of the last of earlierBatches, so that neither a
// clock step nor a restart of the probe makes two runs in one round share a bin.
func SendBatches(ctx context.Context, kalcount string, relay Relay, earlierBatches []record.Batch, writer *record.Writer) {
	bin := relay.Index - relay.RelayCount
	if len(earlierBatches) > 0 {
		bin = earlierBatches[len(earlierBatches)-1].Bin
	}
	for ctx.Err() == nil {
		begin := time.Now()
		bin = (bin + relay.RelayCount) % (relay.RelayCount * record.BatchBinsPerRelay)
		batch := record.Batch{Relay: record.FormatRelayName(relay.Index), Bin: bin, Begin: begin}
		if relay.BatchDirectory != "" {
			batch.Form = batchForms[bin/relay.RelayCount%len(batchForms)]
		}
		writer.Append(record.Record{Batches: []record.Batch{batch}})
		sender := batchSender{kalcount: kalcount, relay: relay, batch: &batch}
		if err := sender.sendBatch(ctx); err != nil {
			writer.AppendFailure("send-status", "the probe cannot write its batch: %v", err)
		}
		batch.End = time.Now()
		writer.Append(record.Record{Batches: []record.Batch{batch}})
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(begin.Add(record.BatchInterval))):
		}
	}
}

// batchSender sends one batch, and stores each outcome in it.
type batchSender struct {
	kalcount string
	relay    Relay
	batch    *record.Batch
	lines    []byte
}

func formatBatch(bin int) (lines []byte) {
	for index := range record.BatchEventCount {
		lines = record.AppendEvent(lines, record.BatchStatistic, bin, record.Unit<<(2*index))
	}
	return lines
}

func listFormArguments(form record.BatchForm, eventFile, idFile string) []string {
	return map[record.BatchForm][]string{
		record.FileForm:           {eventFile},
		record.KilledForm:         {"--batch-id-file", idFile, eventFile},
		record.TornPipeForm:       {"--", "cat"},
		record.CommandForm:        {"--", "cat", eventFile},
		record.FailingCommandForm: {"--", "sh", "-c", `cat "$0"; exit 3`, eventFile},
	}[form]
}

func (s *batchSender) sendBatch(ctx context.Context) error {
	s.lines = formatBatch(s.batch.Bin)
	ctx, cancel := context.WithTimeout(ctx, record.BatchTimeout)
	defer cancel()
	if s.batch.Form == "" {
		s.runSend(ctx, 0, "--", "cat")
		return nil
	}
	directory, err := os.MkdirTemp(s.relay.BatchDirectory, "batch-")
	if err != nil {
		return err
	}
	eventFile, idFile := filepath.Join(directory, "events.jsonl"), filepath.Join(directory, "id")
	if err := os.WriteFile(eventFile, s.lines, 0o600); err != nil {
		return err
	}
	// A short timeout leaves the outcome undecided in more outages.
	arguments := append([]string{"--timeout", "2s"}, listFormArguments(s.batch.Form, eventFile, idFile)...)
	var killDelay time.Duration
	switch s.batch.Form {
	case record.KilledForm:
		killDelay = 1 + rand.N(maxKillDelay)
	case record.TornPipeForm:
		s.lines = s.lines[:len(s.lines)-2]
	}
	status := s.runSend(ctx, killDelay, arguments...)
	for repeatCount := 0; (status == undecidedStatus || status == killedStatus) && repeatCount < maxRepeatCount && ctx.Err() == nil; repeatCount++ {
		batchID := s.findBatchID(idFile)
		if batchID == "" {
			// The ID is saved before the commit.
			s.batch.Failed = s.batch.Form == record.KilledForm
			break
		}
		outputSize := len(s.batch.Output)
		status = s.runSend(ctx, 0, append([]string{"--batch-id", batchID}, arguments...)...)
		// Without --batch-id-file, only a repeat that learns the outcome keeps the round.
		if s.batch.Form != record.KilledForm && strings.Contains(s.batch.Output[outputSize:], "--timeout 2s expired") {
			repeatCount--
		}
	}
	return nil
}

// findBatchID returns the ID in idFile if the batch has one, and otherwise the last that `kalcount send` has printed.
func (s *batchSender) findBatchID(idFile string) string {
	if s.batch.Form == record.KilledForm {
		text, _ := os.ReadFile(idFile) // A command that is killed early has not created it.
		return strings.TrimSpace(string(text))
	}
	if matches := printedBatchID.FindAllStringSubmatch(s.batch.Output, -1); matches != nil {
		return matches[len(matches)-1][1]
	}
	return ""
}

// runSend returns the exit status. It kills the command after killDelay, unless that is zero.
func (s *batchSender) runSend(ctx context.Context, killDelay time.Duration, arguments ...string) int {
	command := exec.CommandContext(ctx, s.kalcount, append([]string{"send", "--socket", s.relay.Socket}, arguments...)...)
	var output bytes.Buffer
	command.Stdin = bytes.NewReader(s.lines)
	command.Stdout = &output
	command.Stderr = &output
	// After SIGTERM, the exit status still says whether the batch counts.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 10 * time.Second
	if command.Start() == nil {
		if killDelay > 0 {
			defer time.AfterFunc(killDelay, func() { _ = command.Process.Kill() }).Stop()
		}
		_ = command.Wait() // ProcessState has the outcome.
	}
	status := command.ProcessState.ExitCode()
	s.batch.Statuses = append(s.batch.Statuses, status)
	s.batch.Succeeded, s.batch.Failed = status == committedStatus, status == failedStatus
	s.batch.Output += output.String()
	return status
}
