package main

import (
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// In a terminal's foreground the command shares the process group of send, and must not get a signal to that group a second time. Go
// does not show a signal's sender, so a third process in the group, the witness, says whether it has got the signal too.
// See journal/bugs/foreground-send-drops-sigint.md.

// signalRecorder has the forwardedSignals that this process has got.
type signalRecorder map[os.Signal]chan os.Signal

func startSignalRecorder() signalRecorder {
	recorder := signalRecorder{}
	for _, number := range forwardedSignals {
		recorder[number] = make(chan os.Signal, 1)
		signal.Notify(recorder[number], number)
	}
	return recorder
}

// takeSignal reports whether the process has got the signal since the last call for it.
func (r signalRecorder) takeSignal(number syscall.Signal) bool {
	flushSignals()
	select {
	case <-r[number]:
		return true
	default:
		return false
	}
}

// runWitness answers each signal number on standard input with takeSignal, until send has ended.
func runWitness() {
	recorder := startSignalRecorder()
	for number := range readSignals(os.Stdin) {
		answer := []byte{0}
		if recorder.takeSignal(number) {
			answer[0] = 1
		}
		_, _ = os.Stdin.Write(answer) // The next read notices the end of send.
	}
}

// signalWitness is the socket to a witness. Without one, or after its first failure, every signal passes for one to send alone.
type signalWitness struct{ socket *os.File }

// startWitness returns once the witness records signals. It must follow the command's start, which has got no earlier signal.
func startWitness() (witness signalWitness) {
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return witness
	}
	nonblockErr := unix.SetNonblock(sockets[0], true) // Deadlines need it.
	witness.socket = os.NewFile(uintptr(sockets[0]), "witness")
	input := os.NewFile(uintptr(sockets[1]), "witness input")
	command, err := supervisorConfig{IsWitness: true}.buildCommand([]string{"signal-witness"})
	if command.Stdin = input; errors.Join(nonblockErr, err) == nil {
		_ = command.Start() // The socket then ends.
	}
	input.Close()
	witness.takeSignal(0)
	return witness
}

// takeSignal is that of the witness's signalRecorder.
func (w signalWitness) takeSignal(number syscall.Signal) bool {
	message := []byte{byte(number)}
	err := w.socket.SetDeadline(time.Now().Add(sendShutdownTimeout))
	if err == nil {
		_, err = w.socket.Write(message)
	}
	if err == nil {
		_, err = io.ReadFull(w.socket, message)
	}
	if err != nil {
		w.socket.Close()
	}
	return err == nil && message[0] != 0
}
