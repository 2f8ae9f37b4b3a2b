package main

import (
	"os"
	"strconv"
	"syscall"
)

// signalEachThread calls waitForSignal after each signal that it has sent. Without /proc it sends none.
func signalEachThread(number syscall.Signal, waitForSignal func()) {
	entries, _ := os.ReadDir("/proc/self/task")
	for _, entry := range entries {
		if threadID, err := strconv.Atoi(entry.Name()); err == nil && syscall.Tgkill(os.Getpid(), threadID, number) == nil {
			waitForSignal()
		}
	}
}
