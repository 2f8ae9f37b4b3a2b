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

const (
	// expiryRequest makes the witness forget the signals that it had at the previous one, and has no answer. send writes one at each
	// signalExpiryInterval, so a pause of send expires nothing.
	expiryRequest        syscall.Signal = 255
	signalExpiryInterval                = time.Second
	// maxSupervisorSignals keeps the supervisor's signals from merging, so that it has one for each that the witness reports.
	maxSupervisorSignals = 16
)

// signalRecorder has the forwardedSignals that this process has got.
type signalRecorder map[os.Signal]chan os.Signal

// startSignalRecorder keeps up to maxCount signals of each number.
func startSignalRecorder(maxCount int) signalRecorder {
	recorder := signalRecorder{}
	for _, number := range forwardedSignals {
		recorder[number] = make(chan os.Signal, maxCount)
		signal.Notify(recorder[number], number)
	}
	return recorder
}

// takeSignal removes a signal that the process has got before the call, and reports whether there was one.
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
	recorder, isOld := startSignalRecorder(1), map[os.Signal]bool{}
	for number := range readSignals(os.Stdin) {
		if number == expiryRequest {
			for recorded, signals := range recorder {
				if isOld[recorded] {
					<-signals
				}
				isOld[recorded] = len(signals) > 0
			}
			continue
		}
		answer := []byte{0}
		if delete(isOld, number); recorder.takeSignal(number) {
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
	answer := []byte{0}
	w.sendRequest(number)
	if _, err := io.ReadFull(w.socket, answer); err != nil {
		w.socket.Close()
	}
	return answer[0] != 0
}

// sendRequest also sets the deadline of the answer.
func (w signalWitness) sendRequest(request syscall.Signal) {
	_ = w.socket.SetDeadline(time.Now().Add(sendShutdownTimeout)) // The write fails too.
	if _, err := w.socket.Write([]byte{byte(request)}); err != nil {
		w.socket.Close()
	}
}
