// Package send_test runs `kalcount send` as a process, against a relay without rounds.
package send_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kalvane/kalcount/internal/assert"
	"github.com/kalvane/kalcount/internal/stream/streamtest"
	"github.com/kalvane/kalcount/tests/harness"
)

const (
	firstEvent, secondEvent = `{"n":1}`, `{"n":2}`
	waitTimeout             = time.Minute
	// answerTimeout is a --timeout that must expire, but only after the relay's first answer or the commit.
	answerTimeout = "5s"
)

func TestMain(m *testing.M) { os.Exit(harness.RunMain(m)) }

// process is `kalcount send` in a directory and a process group of its own. Its standard input is a pipe.
type process struct {
	*testing.T
	command    *exec.Cmd
	input      *os.File
	outputPath string
}

func prepareSend(t *testing.T, relay *streamtest.Relay, arguments ...string) *process {
	command := exec.Command(harness.GetBinaries(t).Kalcount, append([]string{"send", "--socket", relay.SocketPath}, arguments...)...)
	command.Dir = t.TempDir()
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	reader, writer, err := os.Pipe()
	assert.RequireNoError(t, err)
	output, err := os.Create(command.Dir + "/output")
	assert.RequireNoError(t, err)
	command.Stdin = reader
	command.Stderr = output
	t.Cleanup(func() {
		reader.Close()
		writer.Close()
		output.Close()
	})
	return &process{T: t, command: command, input: writer, outputPath: output.Name()}
}

// prependShell makes a shell run script, and then execute the command.
func (p *process) prependShell(script string) *process {
	p.command.Path = "/bin/sh"
	p.command.Args = append([]string{"sh", "-c", script + "\nexec \"$@\"", "sh"}, p.command.Args...)
	return p
}

func startSend(t *testing.T, relay *streamtest.Relay, arguments ...string) *process {
	return prepareSend(t, relay, arguments...).startProcess()
}

func (p *process) startProcess() *process {
	assert.RequireNoError(p.T, p.command.Start())
	p.Cleanup(func() {
		if p.command.ProcessState == nil {
			_ = syscall.Kill(-p.command.Process.Pid, syscall.SIGKILL) // It may have exited.
			_ = p.command.Wait()
		}
	})
	return p
}

func (p *process) writeInput(text string) *process {
	_, err := p.input.WriteString(text)
	assert.RequireNoError(p.T, err)
	return p
}

func (p *process) endInput() *process {
	assert.RequireNoError(p.T, p.input.Close())
	return p
}

func (p *process) sendSignal(signal syscall.Signal) *process {
	assert.RequireNoError(p.T, p.command.Process.Signal(signal))
	return p
}

func (p *process) readOutput() string {
	output, err := os.ReadFile(p.outputPath)
	assert.RequireNoError(p.T, err)
	return string(output)
}

func (p *process) waitForOutput(text string) *process {
	p.Helper()
	assert.RequireNoError(p.T, harness.WaitUntil(waitTimeout, text, func() bool { return strings.Contains(p.readOutput(), text) }))
	return p
}

// expectExit returns the standard error, which must have each of expectedParts.
func (p *process) expectExit(expectedStatus int, expectedParts ...string) string {
	p.Helper()
	defer time.AfterFunc(waitTimeout, func() { _ = p.command.Process.Kill() }).Stop()
	if err := p.command.Wait(); p.command.ProcessState.ExitCode() != expectedStatus {
		p.Errorf("%q ended with %v, expected exit status %d: %s", p.command.Args[4:], err, expectedStatus, p.readOutput())
	}
	assert.ExpectText(p.T, p.readOutput(), expectedParts...)
	return p.readOutput()
}

func writeFile(t *testing.T, content string) (path string) {
	path = t.TempDir() + "/events.jsonl"
	assert.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func startRelay(t *testing.T) *streamtest.Relay {
	return streamtest.StartRelay(t, streamtest.Behavior{})
}

func hasHeartbeat(record streamtest.Record) bool { return len(record.Heartbeats) > 0 }

func hasEvent(record streamtest.Record) bool { return len(record.Events) > 0 }

func TestUsageErrorIsExplainedAndCostsNoRound(t *testing.T) {
	t.Parallel()
	relay := startRelay(t)
	startSend(t, relay, "--continuous", "--", "true").expectExit(0)
	for arguments, expected := range map[string]string{
		"a b": "expected one FILE", "a -- true": "expected one FILE", "--": "expected a COMMAND", "missing": "no such file",
		".": "is a directory", "--timeout 0s": "positive duration", "--folow log": "unknown flag", "--follow": "needs the path",
		"--follow .": "not a regular file", "--follow --continuous log": "none of the others", "--continuous log": "takes no FILE",
		"--batch-id-file= a": "is empty", "--source exit": "need --continuous", "--continuous --source Exit": "source name", "--continuous -- ./missing": "no such file",
	} {
		startSend(t, relay, strings.Fields(arguments)...).expectExit(1, expected)
	}
	for _, path := range []string{writeFile(t, firstEvent), os.DevNull} {
		file, err := os.Open(path)
		assert.RequireNoError(t, err)
		send := prepareSend(t, relay, "--continuous")
		send.command.Stdin = file
		send.startProcess().expectExit(1, "needs a pipe")
		file.Close()
	}
	startSend(t, relay, "--continuous", "--max-lag", "5s", "--", "true").expectExit(0, "--max-lag is ignored")
	relay.GetRecord().ExpectComplete(t)
}
