//go:build !linux

package main

import "syscall"

// orphanScanner has nothing to do, because the command's orphans go to process 1.
type orphanScanner struct{}

func adoptOrphans() *orphanScanner { return &orphanScanner{} }

func (*orphanScanner) scanDescendants(int) {}

func (*orphanScanner) reapChild() (processID int, status syscall.WaitStatus, mayHaveOutput bool, err error) {
	processID, err = syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
	return processID, status, true, err
}

func (*orphanScanner) hasWriter() bool { return false }
