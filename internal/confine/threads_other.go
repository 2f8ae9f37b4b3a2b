//go:build !linux

package confine

// eraseThreads has no implementation for this system.
func eraseThreads() {}
