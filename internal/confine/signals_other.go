//go:build !linux && !freebsd

package confine

// blockSignals has no implementation for this system.
func blockSignals() struct{} { return struct{}{} }

func restoreSignals(struct{}) {}
