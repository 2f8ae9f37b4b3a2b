//go:build !linux

package main

// orphanScanner has nothing to do, because the command's orphans go to process 1.
type orphanScanner struct{}

func adoptOrphans() *orphanScanner { return &orphanScanner{} }

func (*orphanScanner) scanDescendants(int) {}

func (*orphanScanner) removeChild(int) bool { return true }

func (*orphanScanner) hasWriter() bool { return false }
