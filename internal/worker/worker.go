// Package worker handles seeds, masks and noise where they can be erased, although Go's heap keeps copies that a program
// cannot reach: in child processes of the running executable, or under package confine. Package keystore uses its children too.
package worker

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"

	"github.com/kalvane/kalcount/internal/codec"
	"github.com/kalvane/kalcount/internal/confine"
	"github.com/kalvane/kalcount/internal/mask"
)

// The only argument of a child. It ends with the version of the pipe protocol. It has the form of a flag so that
// an executable that does not call RunAndExitIfRequested exits with a usage error.
const (
	argumentPrefix   = "--kalcount-worker="
	layerArgument    = argumentPrefix + "layer/2"
	RoundKeyArgument = argumentPrefix + "round-key/9"
)

const maxMessageSize = 1 << 30

// ErrFailed reports a worker that ended, or was killed at its timeout, before it had answered.
var ErrFailed = errors.New("worker process ended without an answer")

// RunAndExitIfRequested does not return if this process was started as a worker. Call it first in main or TestMain.
// noiseSeed runs in the child that creates a layer; the product passes DrawNoiseSeed. serveRoundKey is keystore.ServeRoundKey.
func RunAndExitIfRequested(noiseSeed func(*mask.LayerRequest) [32]byte, serveRoundKey func() error) {
	if len(os.Args) != 2 || !strings.HasPrefix(os.Args[1], argumentPrefix) {
		return
	}
	err := ForbidCoreDumps()
	switch {
	case err != nil:
	case os.Args[1] == layerArgument:
		err = serveLayer(noiseSeed)
	case os.Args[1] == RoundKeyArgument:
		_ = LockMemory() // The parent has checked with ForbidSwap whether a failure matters.
		err = serveRoundKey()
	default:
		err = errors.New("the parent process is from another release: restart it")
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "kalcount %s: %v\n", os.Args[1], err)
		os.Exit(1)
	}
	// Unlike os.Exit, this skips the one-second exit delay of a binary built with the race detector.
	syscall.Exit(0)
}

// DrawNoiseSeed returns a seed from the operating system's generator.
func DrawNoiseSeed(*mask.LayerRequest) (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

// ForbidCoreDumps keeps the memory of this process out of core files. On Linux it also denies ptrace and
// /proc/PID/mem to processes without CAP_SYS_PTRACE.
func ForbidCoreDumps() error {
	if err := errors.Join(syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}), clearDumpable()); err != nil {
		return fmt.Errorf("disable core dumps: %w", err)
	}
	return nil
}

// Child is a running worker process with unbuffered pipes to its standard input and from its standard output.
type Child struct {
	command *exec.Cmd
	Input   io.Writer
	Output  io.Reader
}

// StartChild starts a worker. environment overrides inherited variables.
func StartChild(argument string, environment []string) (*Child, error) {
	path, err := findExecutable()
	if err != nil {
		return nil, fmt.Errorf("start worker: %w", err)
	}
	command := &exec.Cmd{
		Path: path,
		Args: []string{os.Args[0], argument},
		// A traceback prints registers and arguments, which may be secret.
		Env:         append(append(os.Environ(), "GOTRACEBACK=none"), environment...),
		Stderr:      os.Stderr,
		SysProcAttr: newProcessAttributes(),
	}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	err = errors.Join(inputErr, outputErr)
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, fmt.Errorf("start worker: %w", err)
	}
	return &Child{command, input, output}, nil
}

// ReplaceProcess ends all threads of this process, and runs the same command in it with a further environment variable.
// It returns only an error.
func ReplaceProcess(variable string) error {
	path, err := findExecutable()
	if err == nil {
		err = syscall.Exec(path, os.Args, append(os.Environ(), variable))
	}
	return fmt.Errorf("replace the process: %w", err)
}

// GetPID returns the process ID.
func (c *Child) GetPID() int { return c.command.Process.Pid }

// Kill sends SIGKILL. It is harmless after the process has ended.
func (c *Child) Kill() { _ = c.command.Process.Kill() }

// Reap kills the process, waits until it has ended, and returns how it ended. Call it once.
func (c *Child) Reap() string {
	c.Kill()
	_ = c.command.Wait() // ProcessState has the same information.
	return c.command.ProcessState.String()
}

var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// WriteMessage writes the length and encoding of message in one call.
func WriteMessage(writer io.Writer, message any) error {
	buffer := messageBuffers.Get().(*bytes.Buffer)
	defer messageBuffers.Put(buffer)
	buffer.Reset()
	buffer.Write(make([]byte, 4))
	codec.EncodeTo(buffer, message)
	binary.LittleEndian.PutUint32(buffer.Bytes(), uint32(buffer.Len()-4))
	_, err := writer.Write(buffer.Bytes())
	return err
}

// ReadMessage is the inverse of WriteMessage. It reads no byte past the message.
func ReadMessage(reader io.Reader, message any) error {
	var header [4]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > maxMessageSize {
		return fmt.Errorf("worker message of %d bytes exceeds the limit of %d", size, maxMessageSize)
	}
	data := make([]byte, size)
	defer confine.Erase(data)
	if _, err := io.ReadFull(reader, data); err != nil {
		return err
	}
	return codec.Decode(data, message)
}
