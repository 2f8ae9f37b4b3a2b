// Package worker handles seeds, masks, noise and round keys where they can be erased, although Go's heap keeps
// copies that a program cannot reach: in child processes of the running executable, or under package confine.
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
	roundKeyArgument = argumentPrefix + "round-key/7"
)

const maxMessageSize = 1 << 30

// RunAndExitIfRequested does not return if this process was started as a worker. Call it first in main or TestMain.
// noiseSeed runs in the child that creates a layer; the product passes DrawNoiseSeed.
func RunAndExitIfRequested(noiseSeed func(*mask.LayerRequest) [32]byte) {
	if len(os.Args) != 2 || !strings.HasPrefix(os.Args[1], argumentPrefix) {
		return
	}
	err := ForbidCoreDumps()
	switch {
	case err != nil:
	case os.Args[1] == layerArgument:
		err = serveLayer(noiseSeed)
	case os.Args[1] == roundKeyArgument:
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

// child is a running worker process with unbuffered pipes to its standard input and from its standard output.
type child struct {
	command *exec.Cmd
	input   io.Writer
	output  io.Reader
}

// startChild starts a worker. environment overrides inherited variables.
func startChild(argument string, environment []string) (*child, error) {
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
	return &child{command, input, output}, nil
}

// kill sends SIGKILL. It is harmless after the process has ended.
func (c *child) kill() { _ = c.command.Process.Kill() }

// reap kills the process, waits until it has ended, and returns how it ended. Call it once.
func (c *child) reap() string {
	c.kill()
	_ = c.command.Wait() // ProcessState has the same information.
	return c.command.ProcessState.String()
}

var messageBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// writeMessage writes the length and encoding of message in one call.
func writeMessage(writer io.Writer, message any) error {
	buffer := messageBuffers.Get().(*bytes.Buffer)
	defer messageBuffers.Put(buffer)
	buffer.Reset()
	buffer.Write(make([]byte, 4))
	codec.EncodeTo(buffer, message)
	binary.LittleEndian.PutUint32(buffer.Bytes(), uint32(buffer.Len()-4))
	_, err := writer.Write(buffer.Bytes())
	return err
}

// readMessage is the inverse of writeMessage. It reads no byte past the message.
func readMessage(reader io.Reader, message any) error {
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
