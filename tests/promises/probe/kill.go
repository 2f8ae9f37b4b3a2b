package probe

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/kalvane/kalcount/tests/promises/record"
)

// Kill describes a `kalcount send` that gets SIGKILL at an exact step of its batch, and its repeat.
type Kill struct {
	// Line starts the control line that is not delivered, in either direction.
	Line string
	// Form is record.FileForm, record.CommandForm or record.KilledForm. Only the last is repeated with --batch-id.
	Form record.BatchForm
}

// SendBatch runs the command until its kill, and returns the function that repeats it. The relay must get no other batch.
func (k Kill) SendBatch(kalcount string, relay Relay, writer *record.Writer) (repeat func() error, err error) {
	directory, err := os.MkdirTemp("", "batch-")
	if err != nil {
		return nil, err
	}
	relaySocket, eventFile, idFile := relay.Socket, filepath.Join(directory, "events.jsonl"), filepath.Join(directory, "id")
	relay.Socket = filepath.Join(directory, "proxy.sock")
	batch := record.Batch{Relay: record.FormatRelayName(relay.Index), Bin: relay.Index, Begin: time.Now(), Form: k.Form}
	sender := batchSender{kalcount: kalcount, relay: relay, batch: &batch, lines: formatBatch(batch.Bin)}
	listener, err := net.Listen("unix", relay.Socket)
	if err = errors.Join(err, os.Symlink(relaySocket+".sources", relay.Socket+".sources"), os.WriteFile(eventFile, sender.lines, 0o600)); err != nil {
		return nil, err
	}
	writer.Append(record.Record{Batches: []record.Batch{batch}})
	arguments := listFormArguments(k.Form, eventFile, idFile)
	ctx, cancel := context.WithTimeout(context.Background(), record.BatchTimeout)
	// The context's end is a SIGKILL.
	killed, kill := context.WithCancel(ctx)
	defer kill()
	go k.serveConnection(listener, relaySocket, kill)
	command := exec.CommandContext(killed, kalcount, append([]string{"send", "--socket", relay.Socket}, arguments...)...)
	output, _ := command.CombinedOutput() // ProcessState has the outcome.
	batch.Statuses = []int{command.ProcessState.ExitCode()}
	if err = errors.Join(listener.Close(), os.Symlink(relaySocket, relay.Socket), ctx.Err()); batch.Statuses[0] != killedStatus {
		err = fmt.Errorf("kalcount send ended with %s before the line %s: %s", command.ProcessState, k.Line, output)
	}
	return func() error {
		defer cancel()
		if id := sender.findBatchID(idFile); id != "" {
			arguments = append([]string{"--batch-id", id}, arguments...)
		}
		status := sender.runSend(ctx, 0, arguments...)
		batch.End = time.Now()
		writer.Append(record.Record{Batches: []record.Batch{batch}})
		if status != committedStatus {
			return fmt.Errorf("the repeat ended with the status %d, expected 0: %s", status, batch.Output)
		}
		return os.RemoveAll(directory)
	}, err
}

// serveConnection forwards the first connection until Line.
func (k Kill) serveConnection(listener net.Listener, relaySocket string, kill func()) {
	sender, err := listener.Accept()
	if err != nil {
		return
	}
	defer sender.Close()
	relay, err := net.Dial("unix", relaySocket)
	if err != nil {
		return
	}
	defer relay.Close()
	copyLines := func(output io.Writer, input io.Reader) {
		for lines := bufio.NewScanner(input); lines.Scan(); {
			if strings.HasPrefix(lines.Text(), k.Line) {
				kill()
			} else {
				_, _ = fmt.Fprintln(output, lines.Text()) // The other direction notices a closed connection.
			}
		}
	}
	go copyLines(sender, relay)
	copyLines(relay, sender)
}
