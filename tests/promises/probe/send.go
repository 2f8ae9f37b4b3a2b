package probe

import (
	"bytes"
	"context"
	"errors"
	"os/exec"
	"syscall"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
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
		writer.Append(record.Record{Batches: []record.Batch{batch}})
		output, err := runSend(ctx, kalcount, relay.Socket, batch.Bin)
		batch.End, batch.Succeeded, batch.Output = time.Now(), err == nil, string(output)
		exitError, hasExited := errors.AsType[*exec.ExitError](err)
		batch.Failed = hasExited && exitError.ExitCode() == 1
		writer.Append(record.Record{Batches: []record.Batch{batch}})
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(begin.Add(record.BatchInterval))):
		}
	}
}

func runSend(ctx context.Context, kalcount, socket string, bin int) ([]byte, error) {
	var lines []byte
	for index := range record.BatchEventCount {
		lines = record.AppendEvent(lines, record.BatchStatistic, bin, record.Unit<<(2*index))
	}
	ctx, cancel := context.WithTimeout(ctx, record.BatchTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, kalcount, "send", "--socket", socket)
	command.Stdin = bytes.NewReader(lines)
	// After SIGTERM, the exit status still says whether the batch counts.
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.WaitDelay = 10 * time.Second
	return command.CombinedOutput()
}
