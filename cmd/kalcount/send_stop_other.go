//go:build !linux

package main

import "syscall"

// signalEachThread sends no signal, because only Linux lists a process's threads in /proc.
func signalEachThread(syscall.Signal, func()) {}
