//go:build !linux

package confine

// blockSignals does nothing: without cgo, only Linux offers the signal mask of a thread.
func blockSignals() struct{} { return struct{}{} }

func restoreSignals(struct{}) {}
